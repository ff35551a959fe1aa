// Package sim runs the lab's scenarios on virtual time.
//
// Every decision is made by the code that ships: packages choose, meter, place,
// sched, renew, lease, fanout, directory, leader, policy and uplift. This package
// stands in for what is round them: processes, cores, sockets, Raft and disks.
// Its runs are judged by the same checker as real ones, and one seed gives one result.
package sim

import (
	"cmp"
	"context"
	"fmt"
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lanternfeed/ebb/lab/check"
	"github.com/lanternfeed/ebb/lab/raw"
	"github.com/lanternfeed/ebb/lab/report"
	"github.com/lanternfeed/ebb/lab/scenario"
)

const defaultPairs = 3

// Options describes a simulation.
type Options struct {
	Scenario *scenario.Scenario
	Shape    scenario.Shape
	// Seed is the first pair's.
	Seed uint64
	// Pairs is 3 if zero. More are added while the verdict is inconclusive, unless ExactPairs.
	Pairs      int
	ExactPairs bool
	// Out is the folder for raw files and the report, and must hold no runs. If it is
	// empty nothing is written, and every row is kept in memory.
	Out string
	// Config, if set, is Ebb's configuration in place of the one made from the scenario.
	Config []byte
	// Costs is Early if it is not set.
	Costs Costs
	// Null turns extra work off in the treated runs too.
	Null bool
	// Interleave gives both halves extra work, in every other second.
	Interleave bool
	// NoDetection keeps relays from spreading the news of lost gates.
	NoDetection bool
	// ClientMessageCost is how long each message to or from a host holds up all the
	// clients of a machine. Nil is as on the standard rig, and zero gives them unlimited CPU.
	ClientMessageCost *time.Duration
	// StoreCost is how long each call to a feature host, baseline's or a plan's, holds up a store that a cell's hosts share.
	StoreCost time.Duration
	// MaxHeld is the room for held replies that each client states, as in ebb.Config.
	MaxHeld int
	// RoundTrip is added to every link between two nodes.
	RoundTrip scenario.RoundTrip
	// Unguarded leaves out the trials and the probes, in cells and at the leader.
	Unguarded bool
	// FormCells has no process name its cell, so that Ebb forms them. Baseline keeps to the fleet's.
	FormCells bool
	// Progress, if set, is told the share of the pairs in hand that is simulated, a
	// hundredth at a time. Calls may overlap.
	Progress func(share float64)

	progress *progress
}

// Run simulates the pairs, all at once, and judges them.
func Run(ctx context.Context, o Options) (*report.Report, error) {
	var judge check.Judge
	for first, end := 0, cmp.Or(o.Pairs, defaultPairs); ; first, end = end, min(end+defaultPairs, check.MaxPairs) {
		pairs, err := o.simulate(ctx, first, end)
		if err != nil {
			return nil, err
		}
		var rep *report.Report
		if o.Out != "" {
			rep, err = check.Dir(o.Out)
		} else {
			rep, err = judgeAll(&judge, pairs)
		}
		if err != nil || o.ExactPairs || !rep.WantsMorePairs || end >= check.MaxPairs {
			return rep, err
		}
	}
}

// RunEach runs several simulations side by side, and calls done as each ends. Calls may overlap.
func RunEach(ctx context.Context, all []Options, done func(*report.Report)) (report.Table, error) {
	table := make(report.Table, len(all))
	group, ctx := errgroup.WithContext(ctx)
	// Each takes a core for each of its runs, but only one while it is checked.
	group.SetLimit(max(1, runtime.GOMAXPROCS(0)/2))
	for i, o := range all {
		group.Go(func() (err error) {
			if table[i], err = Run(ctx, o); err != nil {
				return fmt.Errorf("%s: %w", o.Scenario.Name, err)
			}
			done(table[i])
			return nil
		})
	}
	return table, group.Wait()
}

func judgeAll(judge *check.Judge, pairs []raw.Pair) (*report.Report, error) {
	for _, pair := range pairs {
		if err := judge.Add(pair); err != nil {
			return nil, err
		}
	}
	return judge.Report(), nil
}

// simulate runs the pairs numbered from first up to end.
func (o Options) simulate(ctx context.Context, first, end int) ([]raw.Pair, error) {
	pairs := make([]raw.Pair, end-first)
	perRun := settle + o.Scenario.DurationS.Duration() + o.Scenario.Service.TimeoutMs.Duration() + aftermath
	o.progress = &progress{whole: 2 * time.Duration(len(pairs)) * perRun, tell: o.Progress}
	runs, ctx := errgroup.WithContext(ctx)
	runs.SetLimit(runtime.GOMAXPROCS(0))
	for i := range pairs {
		pair := &pairs[i]
		run := func(into **raw.Recording, arm raw.Arm, triggered scenario.Triggered) error {
			w, err := newWorld(&o, first+i, arm, triggered)
			if err == nil {
				*into, err = w.simulate(ctx)
			}
			return err
		}
		if !o.Scenario.HasTriggers() {
			runs.Go(func() error { return run(&pair.Treated, raw.Treated, nil) })
			runs.Go(func() error { return run(&pair.Control, raw.Control, nil) })
			continue
		}
		runs.Go(func() error {
			if err := run(&pair.Treated, raw.Treated, nil); err != nil {
				return err
			}
			return run(&pair.Control, raw.Control, pair.Treated.Run.Triggered)
		})
	}
	return pairs, runs.Wait()
}

func (o *Options) notes(f *scenario.Fleet) []string {
	var notes []string
	if len(f.Cells) > 1 {
		notes = append(notes, fmt.Sprintf("All outcomes reach the estimator, but the records counted are those of one cell in %d.", len(f.Cells)))
	}
	if o.Costs != Measured {
		notes = append(notes, "Calls cost what release 0.5 assumed.")
	}
	if o.NoDetection {
		notes = append(notes, "Failure detection is off.")
	}
	if o.ClientMessageCost != nil {
		notes = append(notes, fmt.Sprintf("Clients share machines, %d to each, on which a message takes %v.", clientsPerMachine, *o.ClientMessageCost))
	}
	if o.MaxHeld > 0 {
		notes = append(notes, fmt.Sprintf("Each client states room for %d held replies.", o.MaxHeld))
	}
	if o.FormCells {
		notes = append(notes, "No process names its cell, so Ebb forms them.")
	}
	if o.Unguarded {
		notes = append(notes, "There are no trials and no probes.")
	}
	return notes
}

// progress sums the virtual time of runs that go at once.
type progress struct {
	whole time.Duration
	done  atomic.Int64
	tell  func(share float64)
}

func (p *progress) advance(d time.Duration) {
	done := time.Duration(p.done.Add(int64(d)))
	if p.tell != nil && 100*done/p.whole > 100*(done-d)/p.whole {
		p.tell(min(1, float64(done)/float64(p.whole)))
	}
}
