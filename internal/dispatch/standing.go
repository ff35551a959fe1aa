package dispatch

import (
	"cmp"
	"time"

	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// mostBid is the largest multiple of the usual bid that one order counts for.
const mostBid = 8

// usualBid is the recent mean of one service's bids for a store. A bid is what an order gains over its charge and
// its second choice, for each millisecond of its turn.
type usualBid float64

// usualFor keeps services apart, since each has its own units, and its own price for its part of the store.
func (s *store) usualFor(service string) *usualBid {
	if s.usual[service] == nil {
		if s.usual == nil || len(s.usual) >= maxServices {
			s.usual = map[string]*usualBid{}
		}
		s.usual[service] = new(usualBid)
	}
	return s.usual[service]
}

// standing notes an order's bid, and returns the share of the longest queue that it may join. So a low
// bid takes a turn that would go unused, but leaves the queue to high ones. See journal/bidding-for-a-store.md.
func (u *usualBid) standing(o *pb.Order, turn time.Duration) float64 {
	if o.Charge == 0 { // Nothing is scarce, or the order explores, and its value is only a guess.
		return 1
	}
	bid := min((o.Value-o.Charge-o.Second)/max(turn.Seconds()*1e3, 1e-3), maxPriority)
	if !(bid > 0) {
		return 0
	}
	usual := cmp.Or(float64(*u), bid)
	*u = usualBid(usual + usualGain*(min(bid, mostBid*usual)-usual))
	share := min(bid/usual, 1)
	return share * share
}
