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
	"runtime/debug"
	"slices"
	"sync/atomic"
	"time"

	"github.com/lanternfeed/ebb/lab/raw"
	"github.com/lanternfeed/ebb/lab/report"
	"github.com/lanternfeed/ebb/lab/rig"
	"github.com/lanternfeed/ebb/lab/scenario"
	"github.com/lanternfeed/ebb/lab/sim"
)

const (
	maxSimPairs  = 100
	maxSchedules = 1_000_000
	// A random schedule is held in memory.
	scheduleSeconds, minScheduleSeconds, maxScheduleSeconds = 40, 5, 300
	// A simulation makes much garbage and keeps little, so it collects rarely until it nears this much memory.
	simMemory    = 12 << 30
	simGCPercent = 400
)

type labSimCmd struct {
	pairFlags `embed:""`

	Null              bool          `group:"Variants" help:"Run control against control."`
	NoDetection       bool          `group:"Variants" help:"Switch off the detection of dead and stalled gates."`
	NoSpells          bool          `group:"Variants" help:"Have clients ignore quiet spells, so that harm outside the gates goes unseen."`
	ClientMessageCost time.Duration `group:"Variants" placeholder:"100us" help:"Have clients share machines, on which each message takes this long."`
	RandomFaults      int           `group:"Variants" placeholder:"N" help:"In place of the scenario's events, try N random schedules of faults, 40 s each."`
	Duration          float64       `group:"Variants" placeholder:"S" help:"Run only the scenario's first seconds, or make each random schedule this long."`
}

func (c *labSimCmd) options() (o sim.Options, err error) {
	switch {
	case c.Pairs < 1 || c.Pairs > maxSimPairs:
		return o, fmt.Errorf("--pairs: %d is not between 1 and %d", c.Pairs, maxSimPairs)
	case c.HostCores < 1:
		return o, errors.New("--host-cores must be at least 1")
	case c.ClientMessageCost < 0 || c.ClientMessageCost > time.Second:
		return o, fmt.Errorf("--client-message-cost: %v is not between 0 and 1s", c.ClientMessageCost)
	case c.RandomFaults < 0 || c.RandomFaults > maxSchedules:
		return o, fmt.Errorf("--random-faults: %d is not between 0 and %d", c.RandomFaults, maxSchedules)
	case c.RandomFaults > 0 && c.Duration != 0 && !(c.Duration >= minScheduleSeconds && c.Duration <= maxScheduleSeconds):
		return o, fmt.Errorf("--duration: %v is not between %d and %d for random schedules", c.Duration, minScheduleSeconds, maxScheduleSeconds)
	}
	o = sim.Options{
		Shape: c.shape(),
		Out:   c.Out, Pairs: c.Pairs, ExactPairs: c.NoMore, Null: c.Null, NoDetection: c.NoDetection,
		NoSpells: c.NoSpells, ClientMessageCost: c.ClientMessageCost,
	}
	if o.Scenario, err = scenario.Load(c.Scenario); err != nil {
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
	if err == nil {
		err = raw.MakeOut(c.Out, c.Overwrite)
	}
	return o, err
}

func (c *labSimCmd) Run(ctx context.Context, out *console) error {
	o, err := c.options()
	if err != nil {
		return badInput(err)
	}
	if os.Getenv("GOGC")+os.Getenv("GOMEMLIMIT") == "" {
		defer debug.SetGCPercent(debug.SetGCPercent(simGCPercent))
		defer debug.SetMemoryLimit(debug.SetMemoryLimit(simMemory))
	}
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
	others := slices.DeleteFunc(slices.Clone(trials), sim.Trial.AsDesigned)
	var passed, lost int
	for _, t := range trials {
		if lost += t.LostInHand; t.Verdict == report.Pass {
			passed++
		}
	}
	err = out.print(trials, func(w io.Writer) {
		for _, t := range others {
			fmt.Fprintf(w, "%s: %s\n", t.File, t.Verdict)
			for _, promise := range slices.Sorted(maps.Keys(t.Broken)) {
				fmt.Fprintf(w, "  %s: %s\n", promise, t.Broken[promise])
			}
		}
		fmt.Fprintf(w, "%d of %d simulated schedules kept every promise and the cap. Each one's figures: %s\n", passed, len(trials), path)
		if lost > 0 {
			fmt.Fprintf(w, "%d more failed only because killed clients had %d more requests in hand than in the controls, a known limit.\n", len(trials)-len(others)-passed, lost)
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
