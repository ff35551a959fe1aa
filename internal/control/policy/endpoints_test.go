package policy

import (
	"fmt"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/client/choose"
	"github.com/lanternfeed/ebb/internal/control/meter"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// strays is a report of as many endpoints as there are places, each with some requests.
func (w *world) strays(requests int) *pb.ClientReport {
	r := &pb.ClientReport{}
	for range meter.MaxEndpoints {
		var s meter.Sketch
		for range requests {
			s.Add(w.usual())
		}
		r.Endpoints = append(r.Endpoints, &pb.EndpointReport{Name: fmt.Sprint("/user/", w.random.Uint32()), Baseline: s.Proto()})
	}
	return r
}

func TestStrayEndpointsLeaveRoomForRealOnes(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		config   string
		requests int
	}{
		"a listed one, beside busy ones":       {noLevers + "endpoints: {home: {max_added_wait: 15ms}}", 300},
		"an unlisted one, beside passing ones": {noLevers, 1},
	} {
		w := newWorld(t, c.config)
		for range 4 {
			w.brain.Report(w.now, &pb.Report{Clients: w.strays(c.requests)})
			w.run(time.Second)
		}
		w.notes("64 endpoints or more")
		if named(w.out.Terms.Endpoints, "home") == nil || len(w.brain.endpoints) > meter.MaxEndpoints {
			t.Errorf("%s has no cutoff among %d endpoints", name, len(w.brain.endpoints))
		}
	}
}

func TestARelayKeepsTheBusiestEndpoints(t *testing.T) {
	t.Parallel()
	w, relay := newWorld(t, noLevers), meter.NewMerger(1)
	busy := w.strays(5).Endpoints[:1]
	relay.AddClient(w.strays(1))
	relay.AddClient(&pb.ClientReport{Endpoints: busy})
	relay.AddClient(w.strays(1))
	if kept := relay.Drain().Clients.Endpoints; len(kept) != meter.MaxEndpoints || named(kept, busy[0].Name) == nil {
		t.Errorf("the busy endpoint is not among the %d that were kept", len(kept))
	}
}

func TestExcludedRequestsTakeNoEndpointsPlace(t *testing.T) {
	t.Parallel()
	w, client, relay := newWorld(t, noLevers), meter.NewClient(1), meter.NewMerger(1)
	for i := range 2 * meter.MaxEndpoints {
		client.Observe(&choose.Input{Endpoint: fmt.Sprint(i / 2), Exclude: i%2 == 0}, choose.Decision{}, w.usual(), choose.LowValue, 0)
	}
	relay.AddClient(client.Drain(time.Second))
	r := relay.Drain()
	if w.brain.Report(w.now, r); len(r.Clients.Endpoints) != 2*meter.MaxEndpoints || w.brain.endpoints[fmt.Sprint(meter.MaxEndpoints-1)] == nil {
		t.Errorf("%d names are watched for harm, or the last endpoint is not measured", len(r.Clients.Endpoints))
	}
}
