package policy

import (
	"math"
	"slices"
	"time"

	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// failureGuard holds plans back while more baselines fail than usual. A failed baseline has no time that the
// other tests could see. It bounds attempts and not CPU, since a plan may do its harm before it reaches a gate.
//
// Each cut leaves a third. If the failures end, plans rest there, for twice as long after each relapse, and then
// grow again. Failures that outlast the cuts are the fleet's own, and so are spells that come when little is left.
type failureGuard struct {
	latest []failures // one for each of recentSteps
	usual  failures
	// lasted is for how long too many have failed.
	lasted time.Duration
	// cuts counts those since plans last grew.
	cuts     int
	sinceCut time.Duration
	relapses int
	// rest and patient are the time left in which plans do not grow, and in which short spells bring no cut.
	rest, patient time.Duration
}

type failures struct{ failed, requests float64 }

func (f failures) share() float64 { return ratio(f.failed, f.requests) }

// clearlyOver reports whether one count of failures is over another, beyond chance and a margin.
func clearlyOver(more, fewer, requests float64) bool {
	return more > failuresRatio*fewer+failuresSlack*requests+failuresSigmas*(1+math.Sqrt(fewer))
}

// guardFailures takes a step's reports, and moves every plan's bound.
func (b *Brain) guardFailures(elapsed time.Duration, r *pb.ClientReport) {
	if r.GetRequests() == 0 {
		return
	}
	g, step := &b.failures, failures{float64(r.Failed), float64(r.Requests)}
	g.latest = keepLast(append(g.latest, step), recentSteps)
	var now failures
	for _, f := range g.latest {
		now = failures{now.failed + f.failed, now.requests + f.requests}
	}
	g.sinceCut, g.patient = g.sinceCut+elapsed, max(g.patient-elapsed, 0)
	expected := min(g.usual.share(), mostUsualFailures) * now.requests
	if clearlyOver(now.failed, expected, now.requests) && slices.ContainsFunc(b.plans, (*plan).mayHarm) {
		g.lasted += elapsed
		b.answerFailures(now)
		return
	}
	keep := fade(elapsed, failuresMemory)
	if g.usual = (failures{g.usual.failed*keep + step.failed, g.usual.requests*keep + step.requests}); clearlyOver(expected, now.failed, now.requests) {
		g.usual = now
	}
	if g.lasted, g.rest = 0, max(g.rest-elapsed, 0); g.rest == 0 {
		b.easeBounds(elapsed)
	}
}

func (p *plan) mayHarm() bool { return p.bound > 0 || p.trying > leastBound/10 }

func (b *Brain) answerFailures(now failures) {
	g := &b.failures
	switch brief := g.lasted < briefFailures; {
	case brief && g.patient > 0, g.cuts > 0 && g.sinceCut < dipTakes:
	case brief && g.cuts >= mostFailureCuts-1 && g.sinceCut > briefFailures:
		g.patient, g.rest, g.relapses = patientFor, 0, 0
	case g.cuts < mostFailureCuts:
		if g.cuts == 0 {
			g.rest, g.relapses = firstRest<<g.relapses, min(g.relapses+1, mostRelapses)
		}
		g.cuts, g.sinceCut, g.rest = g.cuts+1, 0, max(g.rest, firstRest)
		for _, p := range b.plans {
			if p.mayHarm() {
				p.bound = max(min(p.mostWhileFailing(), p.trying)*retreatShare, leastBound)
			}
		}
		b.urgent = true
	case g.sinceCut >= failuresOutlast:
		g.usual, g.rest, g.relapses = now, 0, 0
	}
}

// easeBounds lets plans grow again, and lifts a bound that no longer binds. A lull shows little, and counts for little.
func (b *Brain) easeBounds(elapsed time.Duration) {
	g := &b.failures
	if g.cuts = 0; g.sinceCut > patientFor {
		g.relapses = 0
	}
	for _, p := range b.plans {
		if p.bound == 0 {
			continue
		}
		pace := b.pace() * b.paceAfterQueues() * p.partAmong(b.plans)
		if g.relapses > 0 {
			pace = min(pace, max(boundGrowth*p.bound, leastBound))
		}
		if p.bound += pace * b.partOf(p) * elapsed.Seconds(); p.bound > leapRatio*max(p.trying, p.attempts, b.firstAttempts(p)) {
			p.bound = 0
		}
	}
}

func (b *Brain) someBound() bool {
	return slices.ContainsFunc(b.plans, func(p *plan) bool { return p.bound > 0 })
}

// mostWhileFailing is the plan's bound, or infinite if it has none.
func (p *plan) mostWhileFailing() float64 {
	if p.bound == 0 {
		return math.Inf(1)
	}
	return p.bound
}

// restore takes what a predecessor knew. Bounds get a rest of their own.
func (g *failureGuard) restore(usualShare float64) {
	const evidence = 1000
	if g.rest = firstRest; usualShare > 0 {
		g.usual = failures{usualShare * evidence, evidence}
	}
}
