package rig

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"

	"github.com/lanternfeed/ebb/lab/check"
	"github.com/lanternfeed/ebb/lab/raw"
	"github.com/lanternfeed/ebb/lab/report"
	"github.com/lanternfeed/ebb/lab/scenario"
)

// Run runs the pairs, writes the raw files and the report, and returns the report.
// On many machines it returns no report: check.Dir makes one from all their folders.
// It pins the calling process while a run lasts, so calls must not overlap.
func Run(ctx context.Context, o Options) (*report.Report, error) {
	o.Pairs = cmp.Or(o.Pairs, defaultPairs)
	first, err := o.prepare()
	if err != nil {
		return nil, BadInput{err}
	}
	o.firstPair = first
	for pair := first; ; pair++ {
		if err := o.runPair(ctx, pair); err != nil {
			return nil, err
		}
		if pair+1 < first+o.Pairs {
			continue
		}
		if o.many() {
			return nil, nil
		}
		o.Observer.step("checking")
		rep, err := check.Dir(o.Out)
		if err != nil || o.ExactPairs || !rep.WantsMorePairs {
			return rep, err
		}
		o.Observer.step("inconclusive after %d pairs: adding one", rep.Pairs)
	}
}

// prepare finds whatever is wrong with the options, and only then touches Out.
// It returns the number of the first pair to run.
func (o *Options) prepare() (pair int, err error) {
	if err := o.validate(); err != nil {
		return 0, err
	}
	first, err := o.newPlan(0, o.arms(0)[0])
	if err != nil {
		return 0, err
	}
	if o.ControlFrom != "" {
		if err := o.checkControlFrom(first); err != nil {
			return 0, fmt.Errorf("control-from: %w", err)
		}
	}
	if o.many() {
		o.Out = filepath.Join(o.Out, fmt.Sprintf("machine-%d", o.Machines.Index))
	}
	if o.Add {
		return raw.NextPair(o.Out, first.describe())
	}
	return 0, raw.MakeOut(o.Out, o.Overwrite)
}

func (o *Options) checkControlFrom(first *plan) error {
	earlier, err := raw.Open(o.ControlFrom)
	if err != nil {
		return err
	}
	if run := earlier[0].Control.Run; !run.SameSetup(first.describe()) || run.Seed != o.seed(run.Pair) {
		return fmt.Errorf("%s was run with another scenario, size, kind of work, round trip or seed", o.ControlFrom)
	}
	from, _ := os.Stat(o.ControlFrom)
	if out, err := os.Stat(o.Out); err == nil && os.SameFile(from, out) {
		return fmt.Errorf("%s is also the output folder", o.ControlFrom)
	}
	return nil
}

// arms gives a pair's halves in the order in which they run. That alternates,
// unless the control has to replay when the treated run's triggers fired.
func (o *Options) arms(pair int) [2]raw.Arm {
	other := raw.Treated
	if o.Bare {
		other = raw.Bare
	}
	if pair%2 == 0 || o.Scenario.HasTriggers() {
		return [2]raw.Arm{other, raw.Control}
	}
	return [2]raw.Arm{raw.Control, other}
}

func (o *Options) runPair(ctx context.Context, pair int) error {
	var triggered scenario.Triggered
	for half, arm := range o.arms(pair) {
		if arm == raw.Control && o.hasEarlierControl(pair) {
			o.Observer.step("pair %d, control: copied from %s", pair, o.ControlFrom)
			if err := os.CopyFS(raw.Dir(o.Out, pair, arm), os.DirFS(raw.Dir(o.ControlFrom, pair, arm))); err != nil {
				return err
			}
			continue
		}
		p, err := o.newPlan(pair, arm)
		if err != nil {
			return err
		}
		// Interleaved, attempts rise every other second, so a triggered event keeps its latest time.
		p.watch, p.triggered = half == 0 && !o.Interleave, triggered
		if o.many() {
			p.schedule = o.newSchedule(pair, half, p.fleet)
			o.Observer.step("load starts at %s; machines: %s", p.schedule.start.UTC().Format("15:04:05.000 MST"), p.whoRunsWhat())
			o.Observer.step("this machine: %v", p.cores)
		}
		o.Observer.step("pair %d, %s: %v s with seed %d", pair, arm, o.Scenario.DurationS, p.fleet.Seed)
		if err := p.run(ctx); err != nil {
			return fmt.Errorf("pair %d, %s: %w", pair, arm, err)
		}
		triggered = p.triggered
	}
	return nil
}

func (o *Options) hasEarlierControl(pair int) bool {
	if o.ControlFrom == "" {
		return false
	}
	earlier, _ := raw.Open(o.ControlFrom) // prepare has opened it.
	for _, p := range earlier {
		if p.Control.Run.Pair == pair {
			return true
		}
	}
	return false
}
