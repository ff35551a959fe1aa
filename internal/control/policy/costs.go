package policy

import (
	"math"
	"slices"
	"time"

	"github.com/lanternfeed/ebb/internal/client/choose"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// stageCost is a stage's CPU time per unit of size.
//
// A cost that is too high keeps the stage from running, and so from being measured again.
// It is therefore doubted more and more while the plan is refused or priced out, and none of it runs.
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

// stagesMs is the CPU time of all stages, per unit of size.
func (p *plan) stagesMs() (sum float64) {
	for j := range p.costs {
		sum += p.costMs(j)
	}
	return sum
}

// costMs is a stage's CPU time per unit of size.
func (p *plan) costMs(stage int) float64 {
	const least = 1e-3
	return max(1e3*p.costs[stage].perUnit(), least)
}

// hasLearnedCost reports whether some stage on a pool no longer costs what was declared.
func (p *plan) hasLearnedCost(pool string) bool {
	const rounding = 1e-6
	for j, s := range p.Stages {
		if (s.Pool == pool || s.Or == pool) && math.Abs(p.costs[j].perUnit()-s.Cost.Seconds()) > rounding {
			return true
		}
	}
	return false
}

// learnCosts takes a step's reports for the i'th plan. It returns the CPU seconds of finished work
// that the stages' costs leave out.
func (b *Brain) learnCosts(i int, elapsed time.Duration, r *pb.Report) (apart float64) {
	p, mix := b.plans[i], sizeMix(b.market.SizeMix(i))
	if mix.usual() > 0 {
		p.mix = mix
	}
	if finished, size := p.finishedIn(r.GetClients()); finished > 0 { // Gates report more often than clients, so this stands in between.
		p.finishedClass = choose.SizeClass(size / finished)
	}
	sized, lost := p.stageWork(r)
	work, apart := p.sortBySize(elapsed, &sized)
	p.noteRefusals(elapsed, r.GetClients())
	// Only refusals and prices can be the cost's doing. It outlasts a stop, a lull, an outage or a closed cap.
	ran := slices.ContainsFunc(work, func(w stageWork) bool { return w.units > 0 })
	kept := !ran && (p.refusedFor > 0 || p.Mode >= pb.PlanMode_PLAN_MODE_DARK && b.traffic.sinceRequest <= 2*step && b.market.PricesOut(i))
	trusted := costTrusted
	if !math.IsInf(b.cutTo(p), 1) || slices.ContainsFunc(b.pools, func(on *pool) bool { return on.cutBy != pb.HarmTest_HARM_TEST_NONE && p.runsOn(on.Name) }) {
		trusted = costTrustedInCut
	}
	remembered := costUnits * min(choose.SizeOfClass(p.mix.usual()), 1)
	for j, w := range work {
		c := &p.costs[j]
		keep := min(max(fade(elapsed, costMemory), remembered/c.units), 1)
		c.units, c.seconds = c.units*keep, c.seconds*keep
		switch {
		case w.units > 0:
			c.add(w.units, w.seconds)
		case lost[j] > 0: // It had its chance, and did not finish.
			c.unmeasured, c.doubt = 0, 0
		case kept && p.refusedFor > 0 && p.tooTight:
			c.wait(elapsed, trusted, 0)
		case kept:
			c.wait(elapsed, trusted, p.Stages[j].Cost.Seconds())
		}
	}
	return apart
}

// stageWork is finished work of one stage.
type stageWork struct{ units, seconds float64 }

func (w *stageWork) add(more stageWork) {
	w.units, w.seconds = w.units+more.units, w.seconds+more.seconds
}

// follow adds recent work, if there is any, and fades the rest.
func (w *stageWork) follow(elapsed time.Duration, recent stageWork) {
	if keep := fade(elapsed, costMemory); recent.units > 0 {
		*w = stageWork{w.units*keep + recent.units, w.seconds*keep + recent.seconds}
	}
}

// sizedWork is by class of size, and then by stage. A class with no work is nil.
type sizedWork [choose.SizeClasses][]stageWork

// stageWork is what gates finished, and the CPU seconds that each stage lost.
func (p *plan) stageWork(r *pb.Report) (work sizedWork, lost []float64) {
	lost = make([]float64, len(p.Stages))
	add := func(class, stage int, units, seconds float64) {
		if work[class] == nil {
			work[class] = make([]stageWork, len(p.Stages))
		}
		work[class][stage].add(stageWork{units, seconds})
	}
	for _, pool := range r.GetPools() {
		for _, w := range pool.Gates.GetStages() {
			j := p.stageOf(w)
			if j < 0 || w.Plan != p.Name {
				continue
			}
			lost[j] += w.LostSeconds
			for _, s := range w.Sizes {
				add(int(s.SizeClass), j, s.Units, s.Seconds)
			}
		}
	}
	return work, lost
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

// noteRefusals sets refusedFor and tooTight.
func (p *plan) noteRefusals(elapsed time.Duration, r *pb.ClientReport) {
	var refused, tight uint64
	for _, a := range r.GetAttempts() {
		if a.Plan == p.Name {
			if refused += a.Refused; choose.Tightness(int(a.Class)) >= refusedTightness {
				refused, tight = refused+a.Late, tight+a.Refused+a.Late // A booked plan that is dropped counts as late.
			}
		}
	}
	if p.refusedFor = max(p.refusedFor-elapsed, 0); refused > 0 {
		p.refusedFor, p.tooTight = refusalLasts, 2*tight > refused
	}
}
