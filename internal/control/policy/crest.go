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

// dwarfs reports whether a rate is that of a lull.
func (c *crest) dwarfs(rate float64) bool { return rate*lullRatio < c.most }
