package policy

import (
	"testing"

	"github.com/lanternfeed/ebb/internal/base/slowtest"
	"github.com/lanternfeed/ebb/internal/control/cells"
	"github.com/lanternfeed/ebb/internal/control/meter"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// inZones runs a world whose clients report as if from the zones, in turn. Those of the zone "" are not heard.
// It returns the last price of the replicas in each zone.
func (w *world) inZones(seconds int, zones ...string) map[string]float64 {
	w.cutOff = true
	for turn := range seconds * len(w.clients) {
		w.run(worldStep)
		n := turn % len(w.clients)
		r := w.clients[n].meter.Drain(w.now.Sub(w.clients[n].reported))
		if w.clients[n].reported = w.now; zones[n%len(zones)] != "" {
			meter.Locate(r, zones[n%len(zones)], "")
			w.brain.Report(w.now, &pb.Report{Clients: r})
			w.clients[n].Renew(w.now, w.terms, w.now.Add(4*second))
		}
	}
	prices := map[string]float64{}
	for _, z := range w.out.Terms.Zones {
		prices[z.Name] = named(z.Pools, "spot").Price
	}
	return prices
}

func TestEachZoneIsPricedForItsOwnSupplyAndOnlyWhileItLives(t *testing.T) {
	slowtest.Sweep(t)
	const config = noLevers + "plans: {big: {uses: {spot: 12ms}, mode: live}}"
	alone := func(cores int, rate float64) float64 {
		w := newWorld(t, config)
		w.rate = rate
		w.setCores("spot", cores)
		w.run(25 * second)
		return named(w.out.Terms.Pools, "spot").Price
	}
	w := newWorld(t, config)
	w.rate = 2000
	w.setCores("spot", 8)
	in := func(zone string, cores float64) cells.Reach {
		return cells.Reach{Zone: zone, Serves: []cells.Place{{Zone: zone}}, Cores: cores}
	}
	w.brain.Reach(map[string][]cells.Reach{"spot": {in("a", 3), in("b", 1), in("c", 4)}})
	rich, poor := alone(3, 500), alone(1, 500)
	for _, third := range []string{"c", ""} {
		prices := w.inZones(map[string]int{"c": 25, "": 5}[third], "a", "b", third, third)
		w.within("the rich zone's price", prices["a"]/rich, 0.85, 1.15)
		w.within("the poor zone's price", prices["b"]/poor, 0.85, 1.15)
		if zones := w.explain("big").Zones; len(zones) != 2+len(third) || zones[0].Target < 2*zones[1].Target {
			t.Errorf("explain gives %v", zones)
		}
	}
}
