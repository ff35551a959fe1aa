package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"github.com/lanternfeed/ebb/lab/check"
	"github.com/lanternfeed/ebb/lab/raw"
	"github.com/lanternfeed/ebb/lab/report"
	"github.com/lanternfeed/ebb/lab/rig"
	"github.com/lanternfeed/ebb/lab/scenario"
)

type labCmd struct {
	Run   labRunCmd   `cmd:"" help:"Run a scenario on real processes, in pairs with and without extra work, and check it."`
	Sim   labSimCmd   `cmd:"" help:"Run a scenario on virtual time, driving the same decision code, and check it."`
	Check labCheckCmd `cmd:"" help:"Make the report again from the raw files alone."`
	Swarm swarmCmd    `cmd:"" help:"Measure the control plane with thousands of clients and gates."`
}

// pairFlags are what a real run and a simulated one both take.
type pairFlags struct {
	Out        string        `required:"" placeholder:"DIR" help:"Folder for the raw files and the report."`
	Overwrite  bool          `help:"Delete the runs that the folder already holds."`
	Hosts      *int          `placeholder:"N" help:"How many hosts (default: the scenario's, or 25)."`
	HostCores  *int          `placeholder:"N" help:"Cores for each host (default: the scenario's, or 1)."`
	Shards     *int          `placeholder:"N" help:"How many feature shards (default: the scenario's)."`
	Cells      int           `help:"How many cells (default: as many as leave each 25 hosts)."`
	Pairs      int           `default:"3" help:"Pairs of runs (default ${default}). More are added, up to 9, while the verdict is inconclusive."`
	NoMore     bool          `name:"no-more-pairs" help:"Add no pairs."`
	Seed       *uint64       `placeholder:"S" help:"The first pair's seed (default: the scenario's)."`
	Interleave bool          `help:"Give both halves extra work in every other second, and judge latency by on against off. For noisy machines."`
	RoundTrip  time.Duration `placeholder:"2ms" help:"Add this round trip, and up to a fifth more, to every link between two nodes."`
	FormCells  bool          `group:"Variants" help:"Have no process name its cell, so that Ebb forms them."`
	Config     string        `group:"Variants" placeholder:"FILE" help:"Ebb's configuration, in place of the one made from the scenario."`
}

func (f *pairFlags) shape() scenario.Shape {
	unset := new(int)
	return scenario.Shape{Hosts: *cmp.Or(f.Hosts, unset), HostCores: *cmp.Or(f.HostCores, unset), Cells: f.Cells, Shards: *cmp.Or(f.Shards, unset)}
}

// hasZero reports whether a size was given as 0, which a Shape would take for the default.
func (f *pairFlags) hasZero() bool {
	return slices.ContainsFunc([]*int{f.Hosts, f.HostCores, f.Shards}, func(n *int) bool { return n != nil && *n == 0 })
}

type labRunCmd struct {
	Scenario  string `arg:"" help:"A scenario file, or the name of a built-in one, such as steady."`
	pairFlags `embed:""`
	Add       bool   `help:"Add --pairs pairs to those that the folder holds. Repeat the other options."`
	Work      string `enum:"burn,timed" default:"burn" help:"burn uses real CPU; timed holds a virtual core for as long."`

	Routing         string `group:"Variants" enum:"random,least-loaded" default:"random" help:"How baseline picks a serving host: random or least-loaded."`
	Transport       string `group:"Variants" enum:"lane,grpc" default:"lane" help:"What carries baseline's calls: lane or grpc."`
	Null            bool   `group:"Variants" xor:"arm" help:"Run control against control, to see whether the rig is fit."`
	Bare            bool   `group:"Variants" xor:"arm" help:"Run the control against the service with no Ebb in it."`
	ClientProcesses bool   `group:"Variants" help:"Give each client a process of its own. They still share the clients' cores."`
	NoDetection     bool   `group:"Variants" help:"Switch off the detection of dead and stalled gates."`

	Duration    float64 `group:"Tuning (the report says that the run is not standard)" placeholder:"S" help:"Run only the scenario's first seconds."`
	ControlFrom string  `group:"Tuning (the report says that the run is not standard)" placeholder:"DIR" help:"Take the controls from an earlier run."`
	Profile     bool    `group:"Tuning (the report says that the run is not standard)" help:"Put CPU and allocation profiles of each node beside its log."`

	Machines []string `group:"Many machines" placeholder:"HOST[:PORT]" help:"Every machine, in one order for all, with its first port (default 10000)."`
	Index    int      `group:"Many machines" help:"This machine's place in the list, from 0."`
	Start    instant  `group:"Many machines" placeholder:"TIME" help:"When all begin, in Unix seconds or RFC 3339."`
	Insecure bool     `group:"Many machines" help:"Allow plain text between machines. Whoever can connect then has every role."`

	Split      []int `group:"Many machines" placeholder:"N" help:"Four counts of machines: for the control plane, clients, reserved hosts and replicas (default: by their need of CPU)."`
	WholeCells bool  `group:"Many machines" help:"Give each cell one machine, for its hosts and its clients. The control plane has the first machines."`
}

// instant is a time on the command line.
type instant struct{ time time.Time }

func (t *instant) UnmarshalText(text []byte) error {
	if seconds, err := strconv.ParseInt(string(text), 10, 64); err == nil {
		t.time = time.Unix(seconds, 0)
		return nil
	}
	return t.time.UnmarshalText(text)
}

func (c *labRunCmd) options() (o rig.Options, err error) {
	o = rig.Options{
		Shape: c.shape(), RoundTrip: scenario.RoundTrip(c.RoundTrip),
		Out: c.Out, Overwrite: c.Overwrite, Add: c.Add, Pairs: c.Pairs, ExactPairs: c.NoMore, Seed: c.Seed,
		Timed: c.Work == "timed", GRPC: c.Transport == "grpc", LeastLoaded: c.Routing == "least-loaded",
		Interleave: c.Interleave, Null: c.Null, Bare: c.Bare, NoDetection: c.NoDetection, ControlFrom: c.ControlFrom, Profile: c.Profile,
		ClientProcesses: c.ClientProcesses, FormCells: c.FormCells,
		Machines: rig.Machines{Addrs: c.Machines, Index: c.Index, Start: c.Start.time, Insecure: c.Insecure, Split: c.Split, WholeCells: c.WholeCells},
	}
	if c.Pairs == 0 || c.hasZero() {
		return o, errors.New("--pairs, --hosts, --shards and --host-cores must be at least 1")
	}
	if o.Scenario, err = scenario.Load(c.Scenario); err == nil && c.Duration != 0 {
		o.Scenario, err = rig.Shorten(o.Scenario, scenario.Seconds(c.Duration))
	}
	if err == nil && c.Config != "" {
		o.Config, _, err = readConfig(c.Config)
	}
	return o, err
}

func (c *labRunCmd) Run(ctx context.Context, out *console) error {
	o, err := c.options()
	if err != nil {
		return badInput(err)
	}
	o.Observer = labProgress(out)
	rep, err := rig.Run(ctx, o)
	if err != nil {
		return err
	}
	if rep == nil {
		return out.print(map[string]string{"out": c.Out}, func(w io.Writer) {
			fmt.Fprintf(w, "This machine's share is in %s. Gather every machine's and run `ebb lab check` on them.\n", c.Out)
		})
	}
	return printReport(out, rep, c.Out)
}

func labProgress(out *console) rig.Observer {
	const every = 5 * time.Second
	return rig.Observer{
		Step:  func(text string) { out.progress("%s", text) },
		Event: func(_ raw.Arm, at time.Duration, text string) { out.progress("  %5.1f s  %s", at.Seconds(), text) },
		Second: func(s rig.Second) {
			if s.At%every == 0 && s.Requests > 0 {
				out.progress("  %5.1f s  %d replies/s, %d failed, %d%% attempted, %d%% enhanced, p50 %.1f ms, p99 %.1f ms",
					s.At.Seconds(), s.Requests, s.Failed, 100*s.Attempts/s.Requests, 100*s.Enhanced()/s.Requests, s.P50.Seconds()*1e3, s.P99.Seconds()*1e3)
			}
		},
	}
}

type labCheckCmd struct {
	Dirs []string `arg:"" name:"dir" help:"A run's folder, or one from each machine. The report goes in the first."`

	Null        string `group:"On a noisy machine (the run's folder remembers these)" placeholder:"DIR" help:"The first run with --null, made beforehand."`
	Interleaved string `group:"On a noisy machine (the run's folder remembers these)" placeholder:"DIR" help:"The first run with --interleave."`
	Simulated   string `group:"On a noisy machine (the run's folder remembers these)" placeholder:"DIR" help:"A simulation with the same options."`
	Standard    string `group:"On a noisy machine (the run's folder remembers these)" placeholder:"DIR" help:"A run on the standard rig, if the report asks for one."`
}

func (c *labCheckCmd) Run(out *console) error {
	defer out.whenSlow("checking")()
	rep, err := check.DirWith(check.Companions{Null: c.Null, Interleaved: c.Interleaved, Simulated: c.Simulated, Standard: c.Standard}, c.Dirs...)
	if err != nil {
		return badInput(err)
	}
	return printReport(out, rep, c.Dirs[0])
}

// printReport shows a report that has been saved in dir, and ends with its exit status.
func printReport(out *console, rep *report.Report, dir string) error {
	err := out.print(rep, func(w io.Writer) {
		_ = rep.WriteText(w) // print meets the same error, and reports it.
		fmt.Fprintf(w, "\nreport: %s\n", filepath.Join(dir, "report.html"))
	})
	if code := rep.ExitCode(); err == nil && code != 0 {
		return exitError{code: code}
	}
	return err
}
