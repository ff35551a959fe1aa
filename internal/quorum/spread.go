package quorum

import (
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// Start-up goes by the rosters in the nodes' databases, so a leader must know how far its own has spread.
//
// A group of five may lose two disks, which are a majority of the three that it grew from. So the fifth seat is
// added only once every voter knows of the fourth, and the last vote is given only once most know of the fifth.
// Whichever two disks then go back, their nodes must hear from one that knows better.

// knows says whether the seat's holder has all that was committed under earlier rosters, and this one in its database.
func (r *replica) knows(seat *pb.QuorumSeat) bool {
	held := r.progress(seat.Id).Match
	if s := r.heard[seat.Addr]; seat.Id == r.id {
		held = r.flushed.Load()
	} else if s.GetId() != seat.Id || !takesPart(s) {
		return false
	} else if s.FlushedIndex != nil {
		held = *s.FlushedIndex
	}
	return held >= r.roster.Version
}

// aware counts the voters that know the roster.
func (r *replica) aware() (voters int) {
	for _, seat := range r.roster.Seats {
		if seat.Voter && r.knows(seat) {
			voters++
		}
	}
	return voters
}

// spread says whether a majority of the voters know the roster.
func (r *replica) spread() bool { return r.aware() >= majority(len(confState(r.roster).Voters)) }

// mayVote says whether the roster has spread far enough for a learner's promotion.
func (r *replica) mayVote(learner *pb.QuorumSeat) bool {
	return len(confState(r.roster).Voters) < maxSeats-1 || r.spread() && r.knows(learner)
}
