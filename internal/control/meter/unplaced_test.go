package meter

import (
	"maps"
	"testing"

	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// Clients of version 0.3 do not say which endpoint failed.
func TestAnOlderClientsFailuresCountAgainstOneEndpoint(t *testing.T) {
	timed := func(name string, n uint64) *pb.EndpointReport {
		return &pb.EndpointReport{Name: name, Baseline: &pb.Sketch{Buckets: []uint32{400}, Counts: []uint64{n}}}
	}
	offers := []*pb.Offer{{Endpoint: "home", Weight: 20}, {Endpoint: "other", Weight: 8}}
	for _, c := range []struct {
		name, want string
		endpoints  []*pb.EndpointReport
		offers     []*pb.Offer
	}{
		{"another service", "other", []*pb.EndpointReport{timed("other", 3)}, nil},
		{"one process with both", "other", []*pb.EndpointReport{timed("home", 20), timed("other", 3)}, offers},
		{"every request of one fails", "other", []*pb.EndpointReport{timed("home", 20)}, offers},
		{"nothing to go by", UnknownEndpoint, nil, nil},
	} {
		relay, leader := NewMerger(1), NewMerger(2)
		relay.AddClient(&pb.ClientReport{Requests: 90, Endpoints: []*pb.EndpointReport{timed("home", 90)}})
		relay.AddClient(&pb.ClientReport{Requests: 28, Failed: 5, Endpoints: c.endpoints, Offers: c.offers})
		leader.Add(relay.Drain())
		failed := map[string]uint64{}
		for _, e := range leader.Drain().Clients.Endpoints {
			failed[e.Name] = e.Failed
		}
		if !maps.Equal(failed, map[string]uint64{"home": 0, c.want: 5}) {
			t.Errorf("%s: the failures are %v", c.name, failed)
		}
	}
}
