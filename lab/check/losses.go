package check

import (
	"time"

	"github.com/lanternfeed/ebb/lab/oracle"
	"github.com/lanternfeed/ebb/lab/report"
	"github.com/lanternfeed/ebb/lab/scenario"
)

// The causes of lost harvest that belong to no resource and no reason.
const (
	lostToCap     = "unused_cap"
	lostToPromise = "broken_promise"
	lostOtherwise = "other"
	// A request's cause is its reason, after this prefix.
	lostByRequest = "request_"
)

// regret books what a second's requests lost by getting no plan or the wrong one, at the oracle's prices.
func (p *pair) regret(sec *second, solution *oracle.Solution, requests []oracle.Request, in span) {
	got, drawn := make([]scenario.Plan, len(requests)), 0.0
	for i := range got {
		if got[i] = p.facts[in.from+i].delivered; got[i].Includes(scenario.Deep) {
			drawn += scenario.DeepDraw * requests[i].Size
		}
	}
	sec.unusedCap, sec.regrets = solution.CapPrice*(solution.Cap-drawn), make([]float64, len(p.treated.reasonNames)+1)
	for i, regret := range solution.Regrets(requests, got) {
		if got[i] == scenario.Baseline {
			sec.regrets[1+p.treated.rows[in.from+i].reason] += regret
		} else {
			sec.regrets[0] += regret
		}
	}
}

// measureLosses sums the value that was lost after the warm-up, by cause.
func (p *pair) measureLosses() {
	p.losses = map[string]float64{}
	// By resource: what its unused time is worth, and what a share of all its cores would be.
	unused, worth := make([]float64, len(p.overheads)), make([]float64, len(p.overheads))
	kinds := resourceKinds(p.fleet)
	for n := range p.seconds {
		sec, weight := &p.seconds[n], p.measured(n)
		p.losses[lostToCap] += weight * sec.unusedCap
		p.losses[lostByRequest+"wrong_plan"] += weight * sec.regrets[0]
		for reason, name := range p.treated.reasonNames {
			p.losses[lostByRequest+name] += weight * sec.regrets[1+reason]
		}
		for r, u := range sec.resources {
			price := weight * u.Price
			p.losses["wasted_"+kinds[r]] += price * u.wasted
			if unused[r] += price * (u.Limit - u.delivered - u.wasted); u.Spare > 0 {
				worth[r] += price * u.Capacity * u.Spare / (u.Capacity - u.Baseline) // An operator's limit leaves room for overheads.
			}
		}
	}
	for r, o := range p.overheads {
		calls := max(0, min(worth[r]*o.extra, unused[r]))
		machine := max(0, min(worth[r]*o.baseline, unused[r]-calls))
		p.losses["calls_"+kinds[r]] += calls
		p.losses["machine"] += machine
		p.losses["idle_"+kinds[r]] += unused[r] - calls - machine
	}
}

// measured is the part of a second that lies after the warm-up.
func (p *pair) measured(n int) float64 {
	s, from := p.fleet.Scenario, time.Duration(n)*time.Second
	to := min(from+time.Second, s.DurationS.Duration())
	return max(0, float64(to-max(from, s.WarmupS.Duration()))) / float64(max(to-from, 1))
}

// resourceKinds has a word for each of a fleet's resources.
func resourceKinds(f *scenario.Fleet) []string {
	all := oracle.ResourcesOf(f)
	kinds := make([]string, all.Count())
	for r := range kinds {
		switch {
		case r < all.Replicas():
			kinds[r] = "serving"
		case r == all.Replicas():
			kinds[r] = "replicas"
		default:
			kinds[r] = "shards"
		}
	}
	return kinds
}

// reportLosses follows reportHarvest.
func (j *Judge) reportLosses(r *report.Report) {
	if r.Interleaved {
		return
	}
	var whole tally
	for _, p := range j.pairs {
		whole.add(&p.whole)
	}
	earned, rest := orZero(whole.harvest(scenario.Baseline)), 1-r.Harvest
	r.Losses = report.Losses{}
	book := func(cause string, share report.Number) {
		if share = orZero(share); share != 0 {
			r.Losses[cause] += share
		}
	}
	book(lostToPromise, earned-r.Harvest)
	for _, p := range j.pairs {
		for cause, value := range p.losses {
			book(cause, ratio(value, whole.oracleValue.of(scenario.Baseline)))
		}
	}
	for _, loss := range r.Losses.Sorted() {
		rest -= loss.Share
	}
	r.Losses[lostOtherwise] = rest
}
