package policy

import (
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/base/slowtest"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

func TestThePromiseIsNotCalledKeptWhereStolenTimeCouldBreakIt(t *testing.T) {
	slowtest.Sweep(t)
	t.Parallel()
	for stolen, want := range map[float64]pb.PromiseStanding{0.002: pb.PromiseStanding_PROMISE_STANDING_KEPT, 0.04: pb.PromiseStanding_PROMISE_STANDING_NOT_YET_KNOWN} {
		w := newWorld(t, oneCheapPlan)
		w.clock, w.rate = true, 600
		w.stolen = func(string) float64 { return stolen }
		w.usual = func() time.Duration { return time.Duration(10+30*w.random.IntN(2)) * time.Millisecond }
		w.run(3 * time.Minute)
		if found := w.brain.Status(w.now).Endpoints[0].Promise; found.Standing != want || found.P99.GetHigh() < 1+4*stolen {
			t.Errorf("with %v of the time stolen, the promise is %v", stolen, found)
		}
	}
}
