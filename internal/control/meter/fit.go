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
// Then it drops the slices that were seen first, which costs the trials only power. Next go the shards that were seen last,
// and at last the endings, as their own limits do.
func fit(r *pb.ClientReport) *pb.ClientReport {
	for proto.Size(r) > MaxClientBytes {
		switch {
		case len(r.Offers) > fewestOffers:
			r.Offers = thin(r.Offers, len(r.Offers)/2)
		case len(r.Slices) > 0:
			r.Slices = r.Slices[(len(r.Slices)+3)/4:]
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

// thin keeps so many offers, evenly spaced, with the weight of all.
func thin(offers []*pb.Offer, most int) []*pb.Offer {
	if len(offers) <= most {
		return offers
	}
	kept := make([]*pb.Offer, most)
	for i := range kept {
		kept[i] = reweigh(offers[i*len(offers)/most], float32(len(offers))/float32(most))
	}
	return kept
}

// DrainToSend is Drain, with the clients' part kept within MaxClientBytes.
func (m *Merger) DrainToSend() *pb.Report { return m.DrainWith(maxOffers) }

// DrainWith is DrainToSend, with at most so many offers.
func (m *Merger) DrainWith(offers int) *pb.Report {
	r := m.Drain()
	if c := r.GetClients(); c != nil {
		c.Offers = thin(c.Offers, offers)
		fit(c)
	}
	return r
}
