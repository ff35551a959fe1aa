// Command stores measures Ebb's window on real redis-server shards, against no extra work and against fixed rates.
//
// Each run has four cores: one for each of two shards, and two for a front end. Ebb's servers run in the first process, on the other cores. Every request reads
// both shards and then waits, as if for other services. Its plan reads three times as much. Runs with one seed have the same requests.
package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/alecthomas/kong"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/lanternfeed/ebb/internal/ops/server"
)

const coresPerRun = shards + 2

type options struct {
	FirstCore  int           `help:"The first core to use."`
	Cores      int           `default:"4" help:"How many cores to use. Each four make one run at a time."`
	Port       int           `default:"26100" help:"The first of the shards' ports on loopback."`
	Seed       uint64        `default:"1"`
	Rate       float64       `default:"1500" help:"Requests a second."`
	Busy       float64       `default:"0.5" help:"Baseline's use of each shard."`
	Warmup     time.Duration `default:"20s" help:"How long every run goes before it is measured. Ebb phases a new plan in."`
	Logs       string        `type:"existingdir" help:"Write each run's replies, and the store's status by the second, to this directory."`
	ShareCores bool          `help:"Let Ebb's servers use the runs' cores too."`
	Run        string        `hidden:"" help:"Make one run, described in JSON."`

	Cases []string `arg:"" optional:"" sep:"none" help:"EVENT/SHARE/DESIGN,... as in neighbor/5/ebb,10,20. An event is steady, neighbor, hot or cost. The share is the store's percentage of baseline's mean time. A design is ebb, a fixed number of plans for 100 requests, or null, which is Ebb with no plan offered."`
}

func main() {
	var o options
	cli := kong.Parse(&o)
	if o.Run == "" {
		cli.FatalIfErrorf(o.compare())
		return
	}
	var r run
	cli.FatalIfErrorf(json.Unmarshal([]byte(o.Run), &r))
	res, err := r.play()
	cli.FatalIfErrorf(err)
	cli.FatalIfErrorf(json.NewEncoder(os.Stdout).Encode(res))
}

// start makes a run in a process of its own, on the lane'th four cores.
func (o *options) start(r run, lane int) (res result, err error) {
	r.Core, r.Port = o.FirstCore+lane*coresPerRun, o.Port+lane*shards
	if r.usesEbb() {
		dir, err := os.MkdirTemp("", "ebb-stores")
		if err != nil {
			return res, err
		}
		defer os.RemoveAll(dir)
		node, err := server.Start(server.Config{
			Controller: true, Ledger: true, Relay: true, Bootstrap: true, DataDir: dir, InitialConfig: []byte(configuration), Logger: slog.New(slog.DiscardHandler),
		})
		if err != nil {
			return res, err
		}
		defer node.Close()
		r.Relay = node.RelayAddr()
		defer r.logStatus(node.Controllers())()
	}
	described, _ := json.Marshal(r)
	cmd := exec.Command("taskset", "-c", fmt.Sprintf("%d-%d", r.Core+shards, r.Core+coresPerRun-1), os.Args[0], "--run", string(described))
	cmd.Stderr = os.Stderr
	out, err := cmd.Output()
	if err != nil {
		return res, err
	}
	return res, json.Unmarshal(out, &res)
}

// leaveCores moves this process off the runs' cores. A server that takes a shard's core for a few milliseconds shows in a p99 of 5 ms.
func (o *options) leaveCores() error {
	var allowed unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil || o.ShareCores {
		return err
	}
	var others []string
	for core := 0; allowed.Count() > 0; core++ {
		if allowed.IsSet(core) && (core < o.FirstCore || core >= o.FirstCore+o.Cores) {
			others = append(others, strconv.Itoa(core))
		}
		allowed.Clear(core)
	}
	if len(others) == 0 {
		return errors.New("the runs leave no core for Ebb's servers: lower --cores, or pass --share-cores")
	}
	return exec.Command("taskset", "--all-tasks", "--pid", "--cpu-list", strings.Join(others, ","), strconv.Itoa(os.Getpid())).Run()
}

// calibrate finds how many keys a read needs to make the shards as busy as asked, and how long a read then takes.
func (o *options) calibrate() (keys float64, read time.Duration, err error) {
	keys = 1e5 / o.Rate
	for round := range 3 {
		res, err := o.start(run{Design: "0", Rate: o.Rate, Keys: keys, Warmup: time.Second, Measured: 2 * time.Second}, 0)
		if err != nil {
			return 0, 0, err
		}
		if round < 2 {
			keys, read = keys*o.Busy/mean(res.Busy), res.Read
		}
		read = min(read, res.Read) // One stall would otherwise set the length of every baseline.
	}
	return keys, read, nil
}

func (o *options) compare() error {
	var runs []run
	for _, text := range o.Cases {
		r, designs := run{Logs: o.Logs, Rate: o.Rate, Seed: o.Seed, Warmup: o.Warmup, Measured: 20 * time.Second}, ""
		if _, err := fmt.Sscan(strings.ReplaceAll(text, "/", " "), &r.Event, &r.Share, &designs); err != nil || !slices.Contains(events, r.Event) {
			return fmt.Errorf("%q is not EVENT/SHARE/DESIGN", text)
		}
		for r.Design = range strings.SplitSeq("0,"+designs, ",") {
			runs = append(runs, r)
		}
	}
	if err := o.leaveCores(); err != nil {
		return err
	}
	keys, read, err := o.calibrate()
	if err != nil {
		return err
	}
	lanes, results := make(chan int, o.Cores), make([]result, len(runs))
	for lane := range o.Cores / coresPerRun {
		lanes <- lane
	}
	var all errgroup.Group
	for first, r := range runs {
		if r.Design != "0" {
			continue
		}
		lane := <-lanes // A case's runs share their cores, since cores differ in speed.
		all.Go(func() (err error) {
			for i := first; err == nil && i < len(runs) && (i == first || runs[i].Design != "0"); i++ {
				r := runs[i]
				r.Keys, r.Other = keys, time.Duration(float64(read)*(100/r.Share-1))
				results[i], err = o.start(r, lane)
			}
			lanes <- lane
			return err
		})
	}
	if err := all.Wait(); err != nil {
		return err
	}
	fmt.Printf("seed %d, %.0f keys a read, %v. Case, design, plans/100, worst rise in p99 %% @ second, rise in baseline's median %%, shard busy %% before and after the event, mean read ms, longest stall ms, most stolen %%, shards' wait for their cores ms\n", o.Seed, keys, read.Round(time.Microsecond))
	var none result
	for i, r := range runs {
		res := results[i]
		if r.Design == "0" {
			none = res
			fmt.Printf("%s/%g p99 %.0f-%.0f ms %s\n", r.Event, r.Share, slices.Min(res.P99).Seconds()*1e3, slices.Max(res.P99).Seconds()*1e3, res.conditions())
			continue
		}
		rise, second := res.worstRise(none)
		fmt.Printf("  %s %.1f %+.1f@%d %+.1f %s\n", r.Design, res.plansPer100(none), 100*rise, second, 100*(float64(res.Median)/float64(none.Median)-1), res.conditions())
	}
	return nil
}
