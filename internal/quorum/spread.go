package quorum

import (
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// Start-up goes by the rosters in the nodes' databases, so a leader must know how far its own has spread.

// knows says whether the seat's holder has all that was committed under earlier rosters, and this one in its database.
func (r *replica) knows(seat *pb.QuorumSeat) bool {
	if seat.Id == r.id {
		return r.flushed.Load() >= r.roster.Version
	}
	s := r.heard[seat.Addr]
	return s.GetId() == seat.Id && takesPart(s) && s.GetFlushedIndex() >= r.roster.Version
}
