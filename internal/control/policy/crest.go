package policy

import (
	"cmp"
	"slices"

	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// crest follows the most requests a second of late. A burst is over before new terms could
// meet it, so the terms of the lull before it must already be safe for it.
type crest struct {
	reports []stretch  // the latest
	rates   []stepRate // one for each step of crestMemory
	most    float64
}

// stepRate is requests a second. A predecessor's are not known by endpoint.
type stepRate struct {
	all        float64
	byEndpoint map[string]float64
}

type volume struct{ requests, clientSeconds float64 }

// rate is for each client.
func (v volume) rate() float64 { return ratio(v.requests, v.clientSeconds) }

func (v volume) plus(other volume) volume {
	return volume{v.requests + other.requests, v.clientSeconds + other.clientSeconds}
}

func volumeOf(r *pb.ClientReport) volume { return volume{float64(r.Requests), r.ClientSeconds} }

// add takes a step's reports. A rate rests on as few steps as have heard from about every client.
func (c *crest) add(r *pb.ClientReport, clients float64) {
	c.reports = keepLast(append(c.reports, stretchOf(r)), referenceSteps)
	var all stretch
	for _, s := range slices.Backward(c.reports) {
		if all.merge(s); all.clientSeconds >= crestSpan.Seconds()*clients {
			break
		}
	}
	rate := stepRate{all.rate() * clients, map[string]float64{}}
	for name, times := range all.times {
		rate.byEndpoint[name] = ratio(times.Count(), all.clientSeconds) * clients
	}
	c.keep(rate)
}

func (c *crest) keep(rate stepRate) {
	c.rates = keepLast(append(c.rates, rate), int(crestMemory/step))
	c.most = slices.MaxFunc(c.rates, func(a, b stepRate) int { return cmp.Compare(a.all, b.all) }).all
}

func (b *Brain) isLull(g cohort, s stretch) bool {
	most := b.traffic.crest.most
	if g.own != nil {
		most = g.own.crest
	}
	return g.volumeIn(s).rate()*b.traffic.clients*lullRatio < most
}

// watchBurst takes a step that is in no lull. A reference from a lull is set aside, since more requests would excuse any slowdown.
func (b *Brain) watchBurst(g cohort, s stretch) {
	if g.thin || g.watch.seen > 0 && b.isLull(g, g.watch.reference) {
		was := g.beforeRise()
		g.watch, g.thin, g.unforeseen = slowdownWatch{wander: g.watch.wander}, false, true
		if g.beforeBurst == nil && g.volumeIn(was).requests >= minSample {
			g.beforeBurst = &was
		}
	}
	if g.watch.add(s, b.busiest()); g.beforeBurst != nil && g.watch.mayBeSlowerThan(*g.beforeBurst) {
		g.beforeBurst = nil
	}
	g.unforeseen = g.unforeseen && g.watch.seen <= int(longestBurst/step)
	for _, p := range g.plans {
		if p.mostTrying, p.mostRunning = max(p.mostTrying, p.trying), max(p.mostRunning, p.running); g.beforeBurst == nil && !g.unforeseen {
			p.mostTrying, p.mostRunning = 0, 0
		}
	}
}

// beforeRise returns a reference that holds none of a burst's first steps, which may already be harmed, or nothing.
func (g *growth) beforeRise() (calm stretch) {
	if g.thin || !g.inTrial && g.watch.seen >= referenceSteps {
		for _, s := range g.watch.steps[:max(len(g.watch.steps)-risingSteps, 0)] {
			calm.merge(s)
		}
	} else if g.watch.seen >= referenceSteps {
		calm = g.watch.reference
	}
	return calm
}

// endBurst takes as shown what plans did in a burst that has passed with no slowdown at all. Any other that took
// a plan past its allowance may have been harmed, and as a reference would hide that harm for good. So the next ones
// make the reference, with the plan far enough under its allowance that they cannot take it past that.
func (b *Brain) endBurst(g cohort) {
	for _, p := range g.plans {
		switch allowed := b.allowedAttempts(p); {
		case p.mostTrying <= allowed:
		case g.beforeBurst != nil:
			p.allowed, p.settled, p.proven = p.mostTrying*allowanceRoom, p.mostTrying, max(p.proven, p.mostRunning)
		case g.unforeseen:
			p.settled *= shownShare
			p.allowed, p.calm = b.dipAttempts(p), 0
			g.watch, g.inTrial, g.paused, g.dip = slowdownWatch{wander: g.watch.wander}, false, 0, 0
		}
		p.mostTrying, p.mostRunning = 0, 0
	}
	g.beforeBurst, g.unforeseen = nil, false
}
