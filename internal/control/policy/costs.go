package policy

import (
	"math"
	"slices"
	"strconv"
	"time"

	"github.com/lanternfeed/ebb/internal/cost"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// stageCost is a stage's CPU time.
//
// A cost that is too high may price the plan out, and so keep it from being measured again.
// It is therefore doubted more and more while that lasts, down to the declared one, or further if it has never been measured.
type stageCost struct {
	bySize cost.Model
	// measured is the mean for a unit of size. It begins as declared.
	measured float64
	// unmeasured is how long it has been priced out, and doubt the share of the cost that is taken off for that.
	unmeasured time.Duration
	doubt      float64
	// parts is the most that it has lately been split into.
	parts float64
	ends  callEnds
}

func (c *stageCost) perUnit() float64 { return c.measured * (1 - c.doubt) }

// add takes a step's work.
func (c *stageCost) add(elapsed time.Duration, w *measuredWork) {
	if c.doubt > 0 || w.samples.Empty() {
		c.bySize = cost.Model{}
	}
	if c.bySize.Learn(elapsed, &w.samples); c.bySize.Known() {
		c.measured = c.bySize.PerUnit()
	} else { // Gates and relays of 0.5 send no samples.
		c.measured = w.seconds/w.units + (c.perUnit()-w.seconds/w.units)*fade(elapsed, costMemory)
	}
	c.ends.add(elapsed, w)
	c.unmeasured, c.doubt, c.parts = 0, 0, max(float64(w.parts), c.parts*fade(elapsed, 10*time.Minute))
}

// wait lowers a cost that has gone unmeasured for longer than it is trusted, to no less than least.
func (c *stageCost) wait(elapsed, trusted time.Duration, least float64) {
	if c.unmeasured += elapsed; c.unmeasured > trusted && c.perUnit() > least {
		c.doubt = 1 - max(c.perUnit()*fade(elapsed, costDoubt), least)/c.measured
	}
}

// curve is the stage's cost by a request's size, before any doubt.
func (c *stageCost) curve(declared time.Duration) cost.Curve {
	if !c.bySize.Known() {
		return cost.Proportional(c.measured)
	}
	return c.bySize.Curve(min(declared.Seconds(), c.measured))
}

// charged is the size that a request pays for, by its own. That times the stages' costs per unit is what the request costs.
func (p *plan) charged() (sum cost.Curve) {
	for j, stage := range p.Stages {
		c := &p.costs[j]
		sum = sum.Plus(c.curve(stage.Cost), (1-c.doubt)*1e3/p.stagesMs())
	}
	return sum
}

func (p *plan) stageStatus(j int) *pb.StageStatus {
	stage, c := p.Stages[j], &p.costs[j]
	s := &pb.StageStatus{Name: stage.Name, Pool: stage.Pool, DeclaredMs: millis(stage.Cost), LearnedMs: p.costMs(j), LeastMs: rough(1e3 * c.least())}
	if c.bySize.Known() {
		toMs, usual := 1e3*(1-c.doubt), c.bySize.UsualSize()
		fixed, perUnit := c.bySize.Line()
		s.LearnedMs, s.FixedMs, s.PerSizeMs, s.Spread = rough(toMs*c.curve(stage.Cost).At(usual)/usual), rough(toMs*fixed), rough(toMs*perUnit), rough(c.bySize.Spread())
	}
	return s
}

// rough keeps three digits, since no cost is known better.
func rough(x float64) float64 {
	x, _ = strconv.ParseFloat(strconv.FormatFloat(x, 'g', 3, 64), 64)
	return x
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

// learnCosts takes a step's reports for the i'th plan.
func (b *Brain) learnCosts(i int, elapsed time.Duration, r *pb.Report) {
	p := b.plans[i]
	work := p.measuredWork(r)
	// Only prices can be the cost's doing, since dispatchers go by their own. It outlasts a stop, a lull, an outage or a closed cap.
	ran := slices.ContainsFunc(work, measuredWork.ran)
	pricedOut := !ran && p.Mode >= pb.PlanMode_PLAN_MODE_DARK && b.traffic.sinceRequest <= 2*step && b.market.PricesOut(i)
	trusted := costTrusted
	if !math.IsInf(b.cutTo(p), 1) || slices.ContainsFunc(b.pools, func(on *pool) bool { return on.cut && p.runsOn(on.Name) }) {
		trusted = costTrustedInCut
	}
	for j := range work {
		switch w, c := &work[j], &p.costs[j]; {
		case w.ran():
			c.add(elapsed, w)
		case w.lost > 0: // It had its chance, and did not finish.
			c.unmeasured, c.doubt = 0, 0
		case pricedOut && c.bySize.Known():
			c.wait(elapsed, trusted, p.Stages[j].Cost.Seconds())
		case pricedOut:
			c.wait(elapsed, trusted, p.Stages[j].Cost.Seconds()/mostOverstated)
		}
	}
}

// stageWork is work of one stage.
type stageWork struct{ units, seconds float64 }

// follow adds recent work, if there is any, and fades the rest.
func (w *stageWork) follow(elapsed time.Duration, recent stageWork) {
	if keep := fade(elapsed, costMemory); recent.units > 0 {
		*w = stageWork{w.units*keep + recent.units, w.seconds*keep + recent.seconds}
	}
}

// measuredWork is what gates told of one stage in a step. lost is the CPU seconds of work that did not finish.
type measuredWork struct {
	stageWork
	samples cost.Samples
	lost    float64
	parts   uint32
}

func (w measuredWork) ran() bool { return w.units > 0 || !w.samples.Empty() }

func (p *plan) measuredWork(r *pb.Report) []measuredWork {
	all := make([]measuredWork, len(p.Stages))
	for _, pool := range r.GetPools() {
		for _, w := range pool.Gates.GetStages() {
			if j := p.stageOf(w); j >= 0 && w.Plan == p.Name {
				into := &all[j]
				into.units, into.seconds, into.lost = into.units+w.Units, into.seconds+w.Seconds, into.lost+w.LostSeconds
				into.samples.Merge(w.Costs)
				into.parts = max(into.parts, w.MostParts)
			}
		}
	}
	return all
}
