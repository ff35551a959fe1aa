package place

import (
	"testing"

	"github.com/lanternfeed/ebb/internal/base/extra"
	"github.com/lanternfeed/ebb/internal/client/choose"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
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

func TestAHopMayGoToItsStagesOtherPool(t *testing.T) {
	either := choose.Stage{Name: "rank", Pool: "serving", Or: "model", Price: 2, OrPrice: 1}
	sent := func(pool string, stages ...choose.Stage) *pb.OrderStage {
		return NewAttempt(Hop{Pool: pool}.Order(extra.Mark{}, stages), 1, &Line{}).Open(start).Order.Stages[0]
	}
	if st := sent("serving", either); st.Or != "model" || !st.OrIsCheaper {
		t.Errorf("the stage is %v", st)
	}
	fixed := choose.Stage{Name: "fetch", Pool: "serving"}
	for _, st := range []*pb.OrderStage{sent("model", either), sent("serving", either, fixed), sent("serving", fixed, either)} {
		if st.Or != "" {
			t.Errorf("a call that may be for one pool only has the stage %v", st)
		}
	}
}
