package services

import (
	"math"
	"testing"

	"github.com/lanternfeed/ebb/internal/control/cells"
)

func TestLoansFollowTheServicesSharesAndNotTheirSizes(t *testing.T) {
	w := newWorld(t, twoServices+"services: {a: {shares: {model: 80%}}}")
	w.all.Reach(map[string][]cells.Reach{"model": {{Cores: 10}}})
	for name, cores := range map[string]float64{"a": 20, "b": 2000} {
		w.all.byName[name].out.Needs = []*cells.Need{{Pool: "model", Demand: []cells.Want{{Place: cells.Place{Cell: name}, Cores: cores}}}}
	}
	if needs := w.all.Needs(); math.Abs(needs[0].Wanted()/needs[1].Wanted()-4) > 0.01 {
		t.Errorf("they count as wanting %v and %v", needs[0].Demand, needs[1].Demand)
	}
}
