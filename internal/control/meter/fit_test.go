package meter

import (
	"fmt"
	"math"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternfeed/ebb/internal/client/choose"
	"github.com/lanternfeed/ebb/internal/wire/peerwire"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

func longName(i int) string { return fmt.Sprintf("%0*d", MaxName, i) }

func TestAClientsFullReportFitsAFrame(t *testing.T) {
	c := NewClient(1)
	for i := range max(MaxShards, maxEndings) {
		in := choose.Input{Endpoint: longName(i % MaxEndpoints), Segment: longName(i / choose.MaxPlans), Shard: longName(i)}
		c.Observe(&in, choose.Decision{About: longName(i % choose.MaxPlans)}, time.Duration(i)*time.Millisecond, choose.Late, 0)
	}
	r := c.Drain(time.Second)
	if size := proto.Size(&pb.Renewal{Request: math.MaxUint64, ClientReport: r}); size > peerwire.MaxFrame {
		t.Errorf("the renewal has %d bytes", size)
	}
	if r.Requests != maxEndings || len(r.Endpoints) != MaxEndpoints || len(r.Endings) < maxEndings/2 {
		t.Errorf("it has %d requests, %d endpoints and %d endings", r.Requests, len(r.Endpoints), len(r.Endings))
	}
}

func TestOffersThatDoNotFitAreThinnedAndKeepTheirWeight(t *testing.T) {
	offer := &pb.Offer{Weight: 1, Size: 1, Endpoint: longName(0), Segment: longName(0)}
	for i := range choose.MaxPlans {
		offer.Plans = append(offer.Plans, &pb.OfferedPlan{Name: longName(i)})
	}
	m := NewMerger(1)
	for i := range maxOffers - 1 {
		m.AddClient(&pb.ClientReport{Requests: 1, Offers: []*pb.Offer{offer}, Shards: []*pb.ShardCount{{Name: longName(i), Requests: 1}}})
	}
	r, weight := m.DrainToSend().Clients, 0.0
	for _, o := range r.Offers {
		weight += float64(o.Weight)
	}
	if proto.Size(r) > MaxClientBytes || math.Abs(weight-(maxOffers-1)) > 0.01 || len(r.Shards) != maxOffers-1 {
		t.Errorf("%d bytes, with offers that weigh %v and %d shards", proto.Size(r), weight, len(r.Shards))
	}
}
