package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/lanternfeed/ebb/lab/raw"
	"github.com/lanternfeed/ebb/lab/report"
	"github.com/lanternfeed/ebb/lab/rig"
	"github.com/lanternfeed/ebb/lab/scenario"
	"github.com/lanternfeed/ebb/lab/sim"
	"github.com/lanternfeed/ebb/scenarios"
)

const (
	maxSimPairs  = 100
	maxSchedules = 1_000_000
	// A random schedule is held in memory.
	scheduleSeconds, minScheduleSeconds, maxScheduleSeconds = 40, 5, 300
)

type labSimCmd struct {
	Scenarios []string `arg:"" name:"scenario" help:"Scenario files, names of built-in ones such as steady, all (those that run at any size), fleet (those of whole fleets) or practice (shared VMs and hosts of many cores). Several get a folder each, and one table."`
	pairFlags `embed:""`

	Null              bool           `group:"Variants" help:"Run control against control."`
	Costs             string         `group:"Variants" enum:"measured,0.5" default:"measured" help:"What calls cost: as measured on the standard rig, or as release 0.5 assumed."`
	NoDetection       bool           `group:"Variants" help:"Switch off the detection of dead and stalled gates."`
	MaxHeld           uint16         `group:"Variants" placeholder:"N" help:"Have each client state room for so many held replies."`
	Unguarded         bool           `group:"Variants" aliases:"no-quiet-periods,no-spells" help:"Have no trials and no probes, so that harm outside the gates goes unseen."`
	ClientMessageCost *time.Duration `group:"Variants" placeholder:"100us" help:"How long each message holds the core that clients share (default: as on the standard rig)."`
	RandomFaults      int            `group:"Variants" placeholder:"N" help:"In place of the scenario's events, try N random schedules of faults, 40 s each."`
	Duration          float64        `group:"Variants" placeholder:"S" help:"Run only the scenario's first seconds, or make each random schedule this long."`
}

// simulations checks every scenario before it makes any folder.
func (c *labSimCmd) simulations() ([]sim.Options, error) {
	names := c.Scenarios
	if slices.Equal(names, []string{"all"}) {
		names = scenarios.Names()
	} else if slices.Equal(names, []string{"fleet"}) {
		names = scenarios.FleetNames()
	} else if slices.Equal(names, []string{"practice"}) {
		names = scenarios.PracticeNames()
	}
	if len(names) > 1 && c.RandomFaults > 0 {
		return nil, errors.New("--random-faults takes one scenario")
	}
	var all []sim.Options
	for _, name := range names {
		o, err := c.options(name)
		if err != nil {
			return nil, err
		}
		if len(names) > 1 {
			o.Out = filepath.Join(c.Out, strings.TrimSuffix(filepath.Base(name), filepath.Ext(name)))
		}
		if slices.ContainsFunc(all, func(other sim.Options) bool { return other.Out == o.Out }) {
			return nil, fmt.Errorf("two scenarios would share the folder %s", o.Out)
		}
		all = append(all, o)
	}
	for _, o := range all {
		if err := raw.MakeOut(o.Out, c.Overwrite); err != nil {
			return nil, err
		}
	}
	return all, nil
}

func (c *labSimCmd) options(name string) (o sim.Options, err error) {
	switch {
	case c.Pairs < 1 || c.Pairs > maxSimPairs:
		return o, fmt.Errorf("--pairs: %d is not between 1 and %d", c.Pairs, maxSimPairs)
	case c.hasZero():
		return o, errors.New("--hosts, --shards and --host-cores must be at least 1")
	case c.ClientMessageCost != nil && (*c.ClientMessageCost < 0 || *c.ClientMessageCost > time.Second):
		return o, fmt.Errorf("--client-message-cost: %v is not between 0 and 1s", *c.ClientMessageCost)
	case c.RandomFaults < 0 || c.RandomFaults > maxSchedules:
		return o, fmt.Errorf("--random-faults: %d is not between 0 and %d", c.RandomFaults, maxSchedules)
	case c.RandomFaults > 0 && c.Duration != 0 && !(c.Duration >= minScheduleSeconds && c.Duration <= maxScheduleSeconds):
		return o, fmt.Errorf("--duration: %v is not between %d and %d for random schedules", c.Duration, minScheduleSeconds, maxScheduleSeconds)
	}
	o = sim.Options{
		Shape: c.shape(),
		Out:   c.Out, Pairs: c.Pairs, ExactPairs: c.NoMore, Null: c.Null, Interleave: c.Interleave, NoDetection: c.NoDetection,
		Costs: sim.Costs(c.Costs), Unguarded: c.Unguarded, FormCells: c.FormCells, MaxHeld: int(c.MaxHeld), ClientMessageCost: c.ClientMessageCost, RoundTrip: scenario.RoundTrip(c.RoundTrip),
	}
	if err := o.RoundTrip.Validate(); err != nil {
		return o, err
	}
	if o.Scenario, err = scenario.Load(name); err != nil {
		return o, err
	}
	if c.Config != "" {
		if o.Config, _, err = readConfig(c.Config); err != nil {
			return o, err
		}
	}
	if o.Seed = o.Scenario.Seed; c.Seed != nil {
		o.Seed = *c.Seed
	}
	sized := o.Scenario
	if c.RandomFaults > 0 {
		if c.Duration == 0 {
			c.Duration = scheduleSeconds
		}
		sized, err = sim.Schedule(o.Scenario, o.Seed, c.Duration)
	} else if c.Duration != 0 {
		sized, err = rig.Shorten(o.Scenario, scenario.Seconds(c.Duration))
		o.Scenario = sized
	}
	if err == nil {
		_, err = sized.Size(o.Shape, o.Seed)
	}
	return o, err
}

func (c *labSimCmd) Run(ctx context.Context, out *console) error {
	all, err := c.simulations()
	if err != nil {
		return badInput(err)
	}
	if os.Getenv("GOGC")+os.Getenv("GOMEMLIMIT") == "" {
		hosts := 0
		for _, o := range all {
			hosts += o.Scenario.Defaults(o.Shape).Hosts
		}
		useHugePages(min(hosts, mostHugeHosts) * heapPerHost)
		defer paceCollector(ctx, simPace)()
	}
	if len(all) > 1 {
		return tabulate(ctx, out, all, c.Out)
	}
	o := all[0]
	o.Progress = simProgress(out)
	if c.RandomFaults > 0 {
		return c.survey(ctx, out, o)
	}
	rep, err := sim.Run(ctx, o)
	if err != nil {
		return err
	}
	return printReport(out, rep, c.Out)
}

// tabulate simulates several scenarios, whose folders are in dir.
func tabulate(ctx context.Context, out *console, all []sim.Options, dir string) error {
	table, err := sim.RunEach(ctx, all, func(r *report.Report) { out.progress("%s: %s", r.Scenario, r.Verdict) })
	if err != nil {
		return err
	}
	err = out.print(table, func(w io.Writer) {
		_ = table.WriteText(w) // print meets the same error, and reports it.
		fmt.Fprintf(w, "reports: %s\n", filepath.Join(dir, "*", "report.html"))
	})
	if code := table.ExitCode(); err == nil && code != 0 {
		return exitError{code: code}
	}
	return err
}

// simProgress speaks at most every two seconds.
func simProgress(out *console) func(share float64) {
	var said atomic.Int64
	began := time.Now()
	return func(share float64) {
		if period := int64(time.Since(began) / (2 * time.Second)); said.Swap(period) < period {
			out.progress("%3.0f%% simulated", 100*share)
		}
	}
}

func (c *labSimCmd) survey(ctx context.Context, out *console, o sim.Options) error {
	trials, err := sim.Survey(ctx, o, c.RandomFaults, c.Duration)
	if err != nil {
		return err
	}
	path := filepath.Join(c.Out, "random-faults.json")
	text, err := json.MarshalIndent(trials, "", "  ")
	if err == nil {
		err = os.WriteFile(path, append(text, '\n'), 0o644)
	}
	if err != nil {
		return err
	}
	others := slices.DeleteFunc(slices.Clone(trials), func(t sim.Trial) bool { return t.Verdict == report.Pass })
	var lost int
	for _, t := range trials {
		lost += t.LostInHand
	}
	err = out.print(trials, func(w io.Writer) {
		for _, t := range others {
			fmt.Fprintf(w, "%s: %s\n", t.File, t.Verdict)
			for _, promise := range slices.Sorted(maps.Keys(t.Broken)) {
				fmt.Fprintf(w, "  %s: %s\n", promise, t.Broken[promise])
			}
		}
		fmt.Fprintf(w, "%d of %d simulated schedules kept every promise and the cap. Each one's figures: %s\n", len(trials)-len(others), len(trials), path)
		if lost > 0 {
			fmt.Fprintf(w, "Killed front ends had %d more requests inside than in the controls: a reply that waits is exposed for longer.\n", lost)
		}
	})
	if err != nil || len(others) == 0 {
		return err
	}
	worst := report.Report{Verdict: report.Undecided}
	if slices.ContainsFunc(others, func(t sim.Trial) bool { return t.Verdict == report.Fail }) {
		worst.Verdict = report.Fail
	}
	return exitError{code: worst.ExitCode()}
}
