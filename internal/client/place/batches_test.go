package place

import (
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/client/choose"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

func TestAPlanIsNotSplitIntoPartsThatCostLittleBesideTheirBatches(t *testing.T) {
	plan := &choose.Plan{Stages: []choose.Stage{{Pool: "model", Cost: 24 * ms}}}
	for fixed, want := range map[time.Duration]int{0: 4, ms: 4, 5 * ms: 2, 20 * ms: 1} {
		line := &Line{batchCosts: &pb.BatchCosts{FixedNs: map[string]int64{"model": int64(fixed)}}}
		if got := NewAttempt(Order{Plan: plan, Size: 1, Cutoff: mono.Time(30 * ms)}, 1, line).Parts(0, 4); got != want {
			t.Errorf("with batches of %v: %d parts, want %d", fixed, got, want)
		}
	}
}
