package dispatch

import (
	"testing"
	"time"

	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

func TestOrdersAreTakenUpToTheLimitsOfAClientAndOfACell(t *testing.T) {
	r := newRig(t)
	o := r.order(on("model"))
	o.Begun, o.Stages[0].CostNs, o.Cutoff = true, 1, int64(r.time.Add(time.Second))
	for clients := 1; clients <= MaxOrders/MaxClientOrders+1; clients++ {
		client := r.Join(r.time, nil, "")
		for id := range uint64(MaxClientOrders + 1) {
			r.FromClient(r.time, client, &pb.FromClient{Id: id + 1, Order: o})
		}
		if want := min(clients*MaxClientOrders, MaxOrders); len(r.orders) != want {
			t.Fatalf("%d clients have %d orders, want %d", clients, len(r.orders), want)
		}
		if got := r.about(MaxClientOrders + 1).GetVerdict(); got != pb.Verdict_VERDICT_DROPPED {
			t.Errorf("the order past the limit was %v", got)
		}
		r.told = nil
	}
}
