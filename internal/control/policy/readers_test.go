package policy

import (
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/client/choose"
	"github.com/lanternfeed/ebb/internal/control/meter"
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

func TestAStoreProtectsAQuickReaderWhoseRequestsAreExcluded(t *testing.T) {
	w, client := newWorld(t, onAStore), meter.NewClient(1)
	w.rate = 600
	in := &choose.Input{Endpoint: "checkout", Exclude: true}
	const name = "checkout" + choose.ExcludedSuffix
	var slowRead float64
	for range 12 {
		for range 100 {
			client.Observe(in, choose.Decision{}, w.usual()/4, choose.Excluded, 0)
		}
		w.brain.Report(w.now, &pb.Report{Clients: client.Drain(step), Stores: []*pb.StoreReport{{Name: "redis", Trips: []*pb.StoreTrips{{Endpoint: name, Sum: 1, Squares: 1}}}}})
		slowRead = w.runReaders(step, time.Millisecond/2, 1)
	}
	w.within("a slow read", slowRead, 0.5, 2.5)
	if named(w.brain.Status(w.now).Endpoints, name) == nil || named(w.out.Terms.Endpoints, name) != nil {
		t.Error("status lacks the excluded requests, or they have a cutoff")
	}
}

func TestALimitMakesNoReadSlow(t *testing.T) {
	t.Parallel()
	w := newWorld(t, onAStore)
	w.rate = 600
	w.brain.SetLimit(w.now, 0.05)
	w.runReaders(6*time.Second, 2*time.Millisecond, 1)
	w.within("a slow read, after a small one", w.runReaders(step, time.Millisecond/10, 1), 4.1, 6)
}
