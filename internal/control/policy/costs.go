package policy

import (
	"slices"
	"time"

	"github.com/lanternfeed/ebb/internal/client/choose"
	"github.com/lanternfeed/ebb/internal/ops/config"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// stageCost is a stage's CPU time per unit of size.
//
// A cost that is too high keeps the stage from running, and so from being measured again.
// It is therefore doubted more and more while the stage could run and does not.
type stageCost struct {
	units, seconds float64
	// unmeasured is how long that has lasted, and doubt the share of the cost that is taken off for it.
	unmeasured time.Duration
	doubt      float64
}

func (c *stageCost) measured() float64 { return c.seconds / c.units }

func (c *stageCost) perUnit() float64 { return c.measured() * (1 - c.doubt) }

// add takes finished work.
func (c *stageCost) add(units, seconds float64) {
	if c.doubt > 0 { // Stale evidence counts for no more than a declared cost does.
		weight := min(c.units, units, 1)
		c.units, c.seconds = weight, weight*c.perUnit()
	}
	*c = stageCost{units: c.units + units, seconds: c.seconds + seconds}
}

// wait lowers a cost that has gone unmeasured for longer than it is trusted, to no less than least.
func (c *stageCost) wait(elapsed, trusted time.Duration, least float64) {
	if c.unmeasured += elapsed; c.unmeasured > trusted && c.perUnit() > least {
		c.doubt = min(1-max(c.perUnit()*fade(elapsed, costDoubt), least)/c.measured(), mostCostDoubt)
	}
}

// costMs is a stage's CPU time per unit of size.
func (p *plan) costMs(stage int) float64 {
	const least = 1e-3
	return max(1e3*p.costs[stage].perUnit(), least)
}

// learnCosts takes a step's reports for the i'th plan.
func (b *Brain) learnCosts(i int, elapsed time.Duration, r *pb.Report) {
	p := b.plans[i]
	work := p.stageWork(r)
	finished, size := p.finishedIn(r.GetClients())
	if finished > 0 { // Gates report more often than clients, so this stands in between.
		p.onlyTiny = b.market.mostlyOver(i, wildSmall*size/finished)
	}
	if p.onlyTiny { // Their fixed cost says nothing about the rest.
		clear(work)
		finished = 0
	}
	p.noteTightness(r.GetClients())
	starved, trusted := finished == 0 && b.couldRun(i), costTrusted
	if slices.ContainsFunc(b.pools, func(on *pool) bool { return on.cutBy != pb.HarmTest_HARM_TEST_NONE && p.runsOn(on.Name) }) {
		trusted = costTrustedInCut
	}
	for j, w := range work {
		c := &p.costs[j]
		keep := min(max(fade(elapsed, costMemory), costUnits/c.units), 1)
		c.units, c.seconds = c.units*keep, c.seconds*keep
		switch {
		case w.units > 0:
			c.add(w.units, w.seconds)
		case w.lost > 0: // It had its chance, and did not finish.
			c.unmeasured, c.doubt = 0, 0
		case starved && p.tooTight:
			c.wait(elapsed, trusted, 0)
		case starved:
			c.wait(elapsed, trusted, p.Stages[j].Cost.Seconds())
		}
	}
}

// couldRun reports whether the i'th plan has requests, and capacity for every stage.
// A cost outlasts a lull, a stop or an outage, which are not its doing.
func (b *Brain) couldRun(i int) bool {
	p := b.plans[i]
	closed := func(pool string) bool {
		terms := named(b.out.Terms.GetPools(), pool)
		return terms == nil || terms.Closed
	}
	return p.Mode >= pb.PlanMode_PLAN_MODE_DARK && b.traffic.sinceRequest <= 2*step && b.market.mostlyOver(i, 0) &&
		!slices.ContainsFunc(p.Stages, func(s config.Stage) bool { return closed(s.Pool) && closed(s.Or) })
}

type stageWork struct{ units, seconds, lost float64 }

// stageWork is what gates did of each stage.
func (p *plan) stageWork(r *pb.Report) []stageWork {
	work := make([]stageWork, len(p.Stages))
	for _, pool := range r.GetPools() {
		for _, w := range pool.Gates.GetStages() {
			if i := slices.IndexFunc(p.Stages, func(s config.Stage) bool { return s.Name == w.Stage }); i >= 0 && w.Plan == p.Name {
				work[i] = stageWork{work[i].units + w.Units, work[i].seconds + w.Seconds, work[i].lost + w.LostSeconds}
			}
		}
	}
	return work
}

// finishedIn returns how many of the plan's attempts finished in time, and their size in all.
func (p *plan) finishedIn(r *pb.ClientReport) (count, size float64) {
	for _, e := range r.GetEndings() {
		if reason := choose.Reason(e.Reason); e.Plan == p.Name && (reason == choose.Enhanced || reason == choose.Dark) {
			count, size = count+float64(e.Count), size+e.Size
		}
	}
	return count, size
}

// noteTightness sets tooTight, if there were any attempts.
func (p *plan) noteTightness(r *pb.ClientReport) {
	var all, tight uint64
	for _, a := range r.GetAttempts() {
		if n := a.Finished + a.Late + a.Refused; a.Plan == p.Name {
			if all += n; choose.Tightness(int(a.Class)) >= refusedTightness {
				tight += n
			}
		}
	}
	if all > 0 {
		p.tooTight = 2*tight > all
	}
}
