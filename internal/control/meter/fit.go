package meter

import (
	"google.golang.org/protobuf/proto"

	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

const (
	// MaxClientBytes is the most that a report on clients takes, so that it fits a peer's frame beside a renewal.
	// Each list has its own limit, but with long names they do not all fit at once.
	MaxClientBytes = 1<<20 - 32<<10
	fewestOffers   = 32
)

// fit keeps a report within MaxClientBytes. First it thins the offers, which are only a sample.
// Then it drops the shards that were seen last, and at last the endings, as their own limits do.
func fit(r *pb.ClientReport) *pb.ClientReport {
	for proto.Size(r) > MaxClientBytes {
		switch {
		case len(r.Offers) > fewestOffers:
			half := make([]*pb.Offer, len(r.Offers)/2)
			for i := range half {
				half[i] = reweigh(r.Offers[2*i], float32(len(r.Offers))/float32(len(half)))
			}
			r.Offers = half
		case len(r.Shards) > 0:
			r.Shards = r.Shards[:len(r.Shards)*3/4]
		case len(r.Endings) > 0:
			r.Endings = r.Endings[:len(r.Endings)*3/4]
		default:
			return r
		}
	}
	return r
}

// DrainToSend is Drain, with the clients' part kept within MaxClientBytes.
func (m *Merger) DrainToSend() *pb.Report {
	r := m.Drain()
	fit(r.GetClients())
	return r
}
