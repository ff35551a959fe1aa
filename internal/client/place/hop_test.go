package place

import (
	"testing"

	"github.com/lanternfeed/ebb/internal/base/extra"
	"github.com/lanternfeed/ebb/internal/client/choose"
)

func TestAHopIsTheStageOnItsPool(t *testing.T) {
	stages := []choose.Stage{
		{Name: "first", Pool: "front", Draws: []choose.Draw{{Cap: "other", PerSize: 9}}},
		{Name: "fetch", Pool: "store", Draws: []choose.Draw{{Cap: "reads", PerSize: 2}}},
		{Name: "again", Pool: "cache", Or: "store", Draws: []choose.Draw{{Cap: "reads", PerSize: 3}}},
	}
	mark := extra.Mark{Plan: "deep", Units: 4, FinishBy: start.Add(50 * ms)}
	send := func(pool string) (*Attempt, choose.Stage) {
		a := NewAttempt(Hop{Pool: pool, Cost: 8 * ms}.Order(mark, stages), 1, &Line{})
		return a, a.Plan.Stages[0]
	}
	a, st := send("Store")
	order := a.Open(start).Order
	if draws := order.Stages[0].Draws; st.Name != "fetch" || order.Size != 4 || st.Cost != 2*ms || len(draws) != 1 || draws[0].Cap != "reads" || draws[0].Amount != 3 {
		t.Errorf("the order is %v", order)
	}
	if _, st := send("unlisted"); st.Name != "unlisted" || st.Draws != nil {
		t.Errorf("a pool with no stage gives %+v", st)
	}
	if stages[1].Draws[0].PerSize != 2 {
		t.Error("the lease's plan was changed")
	}
}
