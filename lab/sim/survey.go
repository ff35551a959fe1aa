package sim

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/lanternfeed/ebb/lab/report"
)

// Trial is how one random schedule went.
type Trial struct {
	Seed    uint64         `json:"seed"`
	Verdict report.Verdict `json:"verdict"`
	Pairs   int            `json:"pairs"`
	// Broken holds the checker's evidence for each promise that did not hold.
	Broken      map[report.Promise]string `json:"broken,omitempty"`
	WorstWindow report.Number             `json:"p99_ratio_worst_window"`
	DecayS      report.Number             `json:"decay_s"`
	CapUse      report.Number             `json:"cap_use"`
	// LostInHand is how many more requests killed clients had inside than in the controls.
	LostInHand int `json:"lost_in_hand,omitempty"`
	// File, for a schedule that did not pass, is a scenario that replays it.
	File string `json:"file,omitempty"`
}

// Survey runs o's scenario for some seconds under each of n random schedules of
// faults, whose seeds count from o.Seed. Only those that do not pass leave a file in o.Out.
func Survey(ctx context.Context, o Options, n int, seconds float64) ([]Trial, error) {
	trials := make([]Trial, n)
	var done atomic.Int64
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	for i := range trials {
		group.Go(func() (err error) {
			if trials[i], err = try(ctx, o, o.Seed+uint64(i), seconds); err == nil && o.Progress != nil {
				o.Progress(float64(done.Add(1)) / float64(n))
			}
			return err
		})
	}
	return trials, group.Wait()
}

func try(ctx context.Context, o Options, seed uint64, seconds float64) (t Trial, err error) {
	if err := ctx.Err(); err != nil {
		return t, err
	}
	out := o.Out
	o.Out, o.Seed, o.Progress = "", seed, nil
	if o.Scenario, err = Schedule(o.Scenario, seed, seconds); err != nil {
		return t, fmt.Errorf("schedule %d: %w", seed, err)
	}
	rep, err := Run(ctx, o)
	if err != nil {
		return t, fmt.Errorf("schedule %d: %w", seed, err)
	}
	t = Trial{Seed: seed, Verdict: rep.Verdict, Pairs: rep.Pairs, WorstWindow: rep.P99Ratio.WorstWindow, DecayS: rep.DecayS, CapUse: rep.CapUse, LostInHand: rep.Failures.ExcessInHand}
	if rep.Verdict == report.Pass {
		return t, nil
	}
	t.Broken = map[report.Promise]string{}
	for promise, status := range rep.Promises {
		if status != report.Hold && status != report.NotExercised {
			t.Broken[promise] = rep.Evidence[promise]
		}
	}
	if out == "" {
		return t, nil
	}
	t.File = filepath.Join(out, o.Scenario.Name+".yaml")
	return t, os.WriteFile(t.File, []byte(o.Scenario.Source), 0o644)
}
