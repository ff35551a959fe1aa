package fanout

import (
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/control/lease"
	"github.com/lanternfeed/ebb/internal/control/meter"
	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
)

func TestADrawLargerThanItsWholeCapIsNoDemand(t *testing.T) {
	now, q := mono.Time(time.Hour), &Quota{}
	q.claim(now, roundEvery, meter.NewMerger(1))
	q.apply(now, &ebbv1.RelayGrant{
		Offer:        lease.Offer{Version: lease.Version{Epoch: 1, Serial: 1}, Request: 1, Life: lease.Max}.Proto(),
		OwnAllowance: &ebbv1.GateAllowance{Share: 1, Slices: map[string]float64{"reads": 100}},
		Delegation:   &ebbv1.Delegation{Caps: map[string]float64{"reads": 400}},
	})
	for _, size := range []float64{300, 401} {
		order := &ebbv1.Order{Size: size, Stages: []*ebbv1.OrderStage{{Draws: []*ebbv1.Draw{{Cap: "reads", Amount: 1}}}}}
		if got := q.Begin(now, order); got != ebbv1.Verdict_VERDICT_CAPPED {
			t.Errorf("a draw of %v gets %v", size, got)
		}
	}
	if got := q.claim(now, time.Second, meter.NewMerger(1)); got.Wants["reads"] != 300 || got.Draws["reads"] != 300 {
		t.Errorf("the claim is %v", got)
	}
}
