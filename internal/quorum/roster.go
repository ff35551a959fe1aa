package quorum

import (
	"cmp"
	"iter"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// Rosters are immutable, and a nil one has no seats.

const (
	maxSeats  = 5
	maxFormer = 32
	// founding is the version of a group's first roster, and the index and term at which its log starts.
	founding = 1
)

// first returns an item that fits, or nil.
func first[T any](items iter.Seq[*T], fits func(*T) bool) *T {
	for item := range items {
		if fits(item) {
			return item
		}
	}
	return nil
}

func seatAt(r *pb.QuorumRoster, addr string) *pb.QuorumSeat {
	return first(slices.Values(r.GetSeats()), func(seat *pb.QuorumSeat) bool { return seat.Addr == addr })
}

func seatOf(r *pb.QuorumRoster, id uint64) *pb.QuorumSeat {
	return first(slices.Values(r.GetSeats()), func(seat *pb.QuorumSeat) bool { return seat.Id == id && id != 0 })
}

func alone(r *pb.QuorumRoster) bool { return len(r.GetSeats()) == 1 }

func addrsOf(r *pb.QuorumRoster) []string {
	return addrsWhere(r, func(*pb.QuorumSeat) bool { return true })
}

func addrsWhere(r *pb.QuorumRoster, fits func(*pb.QuorumSeat) bool) (addrs []string) {
	for _, seat := range r.GetSeats() {
		if fits(seat) {
			addrs = append(addrs, seat.Addr)
		}
	}
	return addrs
}

func voterCount(r *pb.QuorumRoster) int { return len(addrsWhere(r, (*pb.QuorumSeat).GetVoter)) }

// mostVoters says whether a majority of the voters fit.
func mostVoters(r *pb.QuorumRoster, fit func(*pb.QuorumSeat) bool) bool {
	return len(addrsWhere(r, func(seat *pb.QuorumSeat) bool { return seat.Voter && fit(seat) })) >= majority(voterCount(r))
}

func newer(a, b *pb.QuorumRoster) *pb.QuorumRoster {
	if b.GetVersion() > a.GetVersion() {
		return b
	}
	return a
}

// reseat returns the change that puts seat in the place of the one at addr.
func reseat(r *pb.QuorumRoster, addr string, seat *pb.QuorumSeat) *pb.QuorumRosterChange {
	seats := slices.DeleteFunc(slices.Clone(r.Seats), func(s *pb.QuorumSeat) bool { return s.Addr == addr })
	return &pb.QuorumRosterChange{BaseVersion: r.Version, Seats: append(seats, seat)}
}

// changed returns the roster that the entry at index makes of r.
func changed(r *pb.QuorumRoster, change *pb.QuorumRosterChange, index uint64) *pb.QuorumRoster {
	next := &pb.QuorumRoster{
		Version: index, Seats: change.Seats, Successor: cmp.Or(r.GetSuccessor(), change.Successor), RequiresId: r.GetRequiresId() || change.RequiresId,
	}
	seated := func(addr string) bool { return seatAt(next, addr) != nil }
	former := slices.DeleteFunc(slices.Concat(r.GetFormer(), addrsOf(r)), seated)
	next.Former = former[max(len(former)-maxFormer, 0):]
	return next
}

func confState(r *pb.QuorumRoster) *raftpb.ConfState {
	state := new(raftpb.ConfState)
	for _, seat := range r.GetSeats() {
		if seat.Voter {
			state.Voters = append(state.Voters, seat.Id)
		} else if seat.Id != 0 {
			state.Learners = append(state.Learners, seat.Id)
		}
	}
	return raftpb.EnsureConfState(state)
}

func majority(voters int) int { return voters/2 + 1 }

// minority is how many disks a group of that many seats may lose at once.
func minority(seats int) int { return (seats - 1) / 2 }

// copies returns on how many disks a write lies when it is acknowledged, and on how many it
// must lie to outlive the loss of a minority of the seats, and of one disk at least.
func copies(seats []*pb.QuorumSeat) (have, need int) {
	return majority(voterCount(&pb.QuorumRoster{Seats: seats})), max((len(seats)+1)/2, min(len(seats), 2))
}

// thins says whether a change takes a vote away that writes cannot do without.
func thins(r *pb.QuorumRoster, change *pb.QuorumRosterChange) bool {
	have, need := copies(change.Seats)
	return have < need && voterCount(&pb.QuorumRoster{Seats: change.Seats}) < voterCount(r)
}

// nonVoters returns the addresses of the seats that are vacant or held by a learner.
func nonVoters(r *pb.QuorumRoster) []string {
	return addrsWhere(r, func(seat *pb.QuorumSeat) bool { return !seat.Voter })
}

// confChanges takes Raft from one roster to the next in single steps. Additions
// come first, since Raft refuses to be left without a voter.
func confChanges(from, to *pb.QuorumRoster) []*raftpb.ConfChange {
	var changes []*raftpb.ConfChange
	add := func(kind raftpb.ConfChangeType, id uint64) {
		changes = append(changes, &raftpb.ConfChange{Type: &kind, NodeId: &id})
	}
	for _, seat := range to.GetSeats() {
		switch old := seatOf(from, seat.Id); {
		case seat.Voter && !old.GetVoter():
			add(raftpb.ConfChangeAddNode, seat.Id)
		case seat.Id != 0 && old == nil:
			add(raftpb.ConfChangeAddLearnerNode, seat.Id)
		}
	}
	for _, seat := range from.GetSeats() {
		if seat.Id != 0 && seatOf(to, seat.Id) == nil {
			add(raftpb.ConfChangeRemoveNode, seat.Id)
		}
	}
	return changes
}
