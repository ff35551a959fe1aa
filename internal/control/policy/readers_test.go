package policy

import (
	"testing"
	"time"

	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// runReaders is runStore with extra work at rest, beside baselines that make so many round trips of 0.1 ms. It returns a slow read's milliseconds.
func (w *world) runReaders(d, read time.Duration, trips float64) (slowRead float64) {
	for range d / step {
		for endpoint := range w.brain.endpoints {
			w.brain.Report(w.now, &pb.Report{Stores: []*pb.StoreReport{{
				Name: "redis", QuickestBaselineNs: 1e5, Trips: []*pb.StoreTrips{{Endpoint: endpoint, Sum: trips, Squares: trips * trips}},
			}}})
		}
		slowRead = w.runStore(step, 0.01, read).SlowReadMs
	}
	return slowRead
}

func TestALargeReadIsNotTakenForDistance(t *testing.T) {
	w := newWorld(t, onAStore)
	w.rate = 600
	w.within("a slow read", w.runReaders(12*time.Second, 16*time.Millisecond, 1), 4.1, 6)
}

func TestABaselinesRoundTripsShareOneAllowance(t *testing.T) {
	w := newWorld(t, onAStore)
	w.rate = 600
	w.within("a slow read", w.runReaders(6*time.Second, time.Millisecond, 5), 4.1/5, 6.0/5)
	w.within("one at which a plan gives up", float64(w.out.Terms.Pools[0].SlowLoneReadUs)/1e3, 4.1, 6)

	w.brain.SetConfig(w.now, w.parse(onAStore+"\nendpoints: {"+w.out.Terms.Endpoints[0].Name+": {cutoff: 1s, allow_slower_p99: true}}"))
	w.within("a slow read, where p99 may rise", w.runReaders(time.Second, time.Millisecond, 5), 4.1, 6)
}
