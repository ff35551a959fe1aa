// Quota measures baseline's p99 in a server under a real CPU quota, with extra work off and on in
// turn. The extra work allocates as fast as it can, and more is offered than fits. The server is a
// child process in a cgroup of its own, with the gate's defaults. It needs root.
//
//	go build -C bench -o ../bin/ ./quota && sudo bin/quota --cpus 2.5
package main

import (
	"fmt"
	"slices"
	"time"

	"github.com/alecthomas/kong"
)

// workload is what the server does.
type workload struct {
	Cost      time.Duration `default:"4ms" help:"Mean CPU time of a baseline call."`
	LiveMB    int           `default:"64" help:"The server's live heap, all of it pointers."`
	LitterKB  int           `default:"16" help:"What a baseline call allocates."`
	Computing bool          `help:"Extra work computes, and allocates nothing."`
}

type compareCmd struct {
	CPUs   float64       `name:"cpus" default:"4" help:"The quota."`
	Load   float64       `default:"0.4" help:"Baseline's share of the quota."`
	Pairs  int           `default:"3"`
	WarmUp time.Duration `default:"5s" help:"Time under load before a run is measured."`
	For    time.Duration `default:"15s" help:"Length of a run."`
	Cgroup string        `default:"/sys/fs/cgroup" help:"Where the server's cgroup is made. With cgroup v1, give /sys/fs/cgroup/cpu."`
	workload
}

func main() {
	var cli struct {
		Compare compareCmd `cmd:"" default:"withargs"`
		Serve   serveCmd   `cmd:"" hidden:""`
	}
	parsed := kong.Parse(&cli)
	parsed.FatalIfErrorf(parsed.Run())
}

func (c *compareCmd) Run() error {
	var ratios []float64
	for pair := range c.Pairs {
		var p99 [2]time.Duration
		for arm, name := range []string{"off", "on"} {
			r, err := c.measure(name == "on", uint64(pair))
			if err != nil {
				return err
			}
			p99[arm] = r.quantile(0.99)
			fmt.Printf("%-3s p50 %5.2f p99 %6.2f ms  extra %.3f of %d cores  share %.3f  GCs %3d  throttled %3d\n", name,
				r.quantile(0.5).Seconds()*1e3, p99[arm].Seconds()*1e3, r.extra.Seconds()/c.For.Seconds(), r.last.Gate.Cores,
				r.last.Gate.Share, r.collections, r.throttled)
		}
		ratios = append(ratios, float64(p99[1])/float64(p99[0]))
	}
	slices.Sort(ratios)
	fmt.Printf("%g CPUs: p99 on/off %.2f\n", c.CPUs, ratios)
	return nil
}
