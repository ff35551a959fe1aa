package renew

import (
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/control/lease"
)

func TestAPeerSettlesOnARelayOfItsZoneIfThereIsOne(t *testing.T) {
	const relays = 9
	for _, near := range []int{0, 1, 3} {
		for seed := range uint64(20) {
			r, now, moves := NewRoute(relays, seed), mono.Time(1), 0
			at, _ := r.Next(now)
			for r.Connected(now); now < mono.Time(10*time.Minute); now = max(r.Wake(), now) {
				switch r.Step(now) {
				case Ask:
					r.Heard(now, lease.Max)
					r.NoLedger(now, false)
					r.Far(now, at >= near)
				case Move:
					at, _ = r.Next(now)
					r.Connected(now)
					moves++
				case Wait:
				}
			}
			if near > 0 && at >= near || moves >= relays {
				t.Errorf("with %d near relays, the peer is at number %d after %d moves", near, at, moves)
			}
		}
	}
}
