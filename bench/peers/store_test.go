package peers

import (
	"math/rand/v2"
	"testing"

	"github.com/lanternfeed/ebb/lab/scenario"
	"github.com/lanternfeed/ebb/lanternfeed"
	"github.com/lanternfeed/ebb/lanternfeed/ranking"
)

func TestAStoresLimitFallsWithSlowReadsAndReturnsToItsCap(t *testing.T) {
	setting, random := Settings["host-priority"], rand.New(rand.NewPCG(1, 1))
	setting.Store = 0.1
	c := newChooser(setting, must(must(scenario.Load("wide-store")).Size(scenario.Shape{Hosts: 25}, 1)))
	deepShare := func(slow bool) (share float64) {
		const requests = 20_000
		for range requests {
			value := random.ExpFloat64()
			r := lanternfeed.Request{Request: ranking.Request{Size: 1}, Hints: [ranking.NumPlans]float64{0, value, 4 * value, 5 * value}}
			if c.choose(&r).plan.IsDeep() {
				c.hearRead(slow)
				share += 1.0 / requests
			}
		}
		return share
	}
	// Baseline leaves 2.37 ms of the store for each request, and a plan takes 2.88 ms.
	const capped = 0.1 * 2.37 / 2.88
	before, during, after := deepShare(false), deepShare(true), deepShare(false)
	if max(before, after) > 1.1*capped || min(before, after) < 0.8*capped || during > 0.2*capped {
		t.Errorf("%.3f of requests went deep, then %.3f and %.3f, under a cap of %.3f", before, during, after, capped)
	}
}
