package policy

import (
	"slices"

	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// crest follows the most requests a second of late. A burst is over before new terms could
// meet it, so the terms of the lull before it must already be safe for it.
type crest struct {
	reports []volume  // the latest
	rates   []float64 // one for each step of crestMemory
	most    float64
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
	c.reports = keepLast(append(c.reports, volumeOf(r)), referenceSteps)
	var all volume
	for _, v := range slices.Backward(c.reports) {
		if all = all.plus(v); all.clientSeconds >= crestSpan.Seconds()*clients {
			break
		}
	}
	c.keep(all.rate() * clients)
}

func (c *crest) keep(rate float64) {
	c.rates = keepLast(append(c.rates, rate), int(crestMemory/step))
	c.most = slices.Max(c.rates)
}

func (b *Brain) isLull(v volume) bool {
	return v.rate()*b.traffic.clients*lullRatio < b.traffic.crest.most
}

// watchBurst takes a step that is in no lull. A reference from a lull is set aside, since more requests would excuse any slowdown.
func (b *Brain) watchBurst(r *pb.ClientReport) {
	g := &b.growth
	if was := g.watch.reference; g.thin || b.isLull(was.volume) {
		g.watch, g.thin = slowdownWatch{wander: g.watch.wander}, false
		if g.beforeBurst == nil && was.requests >= minSample {
			g.beforeBurst = &was
		}
	}
	if g.watch.add(r, b.busiest()); g.beforeBurst != nil && g.watch.slowerThan(*g.beforeBurst) {
		g.beforeBurst = nil
	}
	for _, p := range b.plans {
		if p.mostTrying, p.mostRunning = max(p.mostTrying, p.trying), max(p.mostRunning, p.running); g.beforeBurst == nil {
			p.mostTrying, p.mostRunning = 0, 0
		}
	}
}

// endBurst takes as shown what plans did in a burst that has passed with no slowdown at all.
func (b *Brain) endBurst() {
	for _, p := range b.plans {
		if b.growth.beforeBurst != nil && p.mostTrying > b.allowedAttempts(p) {
			p.allowed, p.settled, p.proven = p.mostTrying*allowanceRoom, p.mostTrying, max(p.proven, p.mostRunning)
		}
		p.mostTrying, p.mostRunning = 0, 0
	}
	b.growth.beforeBurst = nil
}
