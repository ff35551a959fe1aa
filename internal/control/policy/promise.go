package policy

import (
	"time"

	"github.com/lanternfeed/ebb/internal/harm"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

const (
	// Each 1% of stolen time raises p99 by about 5%: see journal/stolen-time.md. Under leastStolen it is left out.
	stolenSlows, leastStolen = 5, 0.01
	stolenMemory             = 10 * time.Minute
)

// usualLoss is the share of reserved cores' time that hypervisors have taken in the last minutes.
type usualLoss struct{ lost, seconds float64 }

func (u *usualLoss) learn(elapsed time.Duration, share float64) {
	keep := fade(elapsed, stolenMemory)
	u.lost, u.seconds = u.lost*keep+share*elapsed.Seconds(), u.seconds*keep+elapsed.Seconds()
}

// promise is nil for an endpoint of which the trial has heard nothing.
func (b *Brain) promise(endpoint string) *pb.PromiseStatus {
	found := b.trial.Promise(endpoint)
	if found == nil {
		return nil
	}
	// Extra work may have drawn all the stolen time, too slowly for a slice to show that.
	if stolen := ratio(b.usualLoss.lost, b.usualLoss.seconds); stolen >= leastStolen {
		for _, r := range []*pb.Ratio{found.P99, found.Median} {
			if r != nil {
				r.High *= 1 + stolenSlows*stolen
			}
		}
		if found.Standing == pb.PromiseStanding_PROMISE_STANDING_KEPT && found.P99.High > harm.Promised {
			found.Standing = pb.PromiseStanding_PROMISE_STANDING_NOT_YET_KNOWN
		}
	}
	if terms := named(b.out.Terms.GetEndpoints(), endpoint); terms != nil && terms.SafeCutoffUs == 0 {
		found.Standing = pb.PromiseStanding_PROMISE_STANDING_WAIVED
	}
	return found
}
