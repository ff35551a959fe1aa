package quorum

import (
	"context"
	"errors"
	"fmt"
	"math"
	"strings"

	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// office is what a node keeps only while it leads: the leader alone mends the roster.
type office struct {
	term uint64
	ctx  context.Context // ends with the leadership
	end  context.CancelFunc

	nextChange  int             // the tick before which no roster change is proposed
	changeIndex uint64          // the entry of the latest roster change
	changeAddr  string          // the seat that it is about
	goals       map[uint64]goal // by learner
	nextHeir    int             // the tick before which leadership is not offered again
	refused     string          // why a node that asks for its seat is not given it
}

// goal is a commit index for a learner to reach, and the tick at which it was set.
type goal struct {
	index uint64
	tick  int
}

// outdated allows for a learner's syncs: the one under way, the goal's own, and one to spare.
func (g goal) outdated(now, syncTicks int) bool {
	return now-g.tick > 4*electionTicks+3*min(syncTicks, hungTicks)
}

func (r *replica) takeOffice(leads bool, term uint64) {
	if r.office != nil && (!leads || r.office.term != term) {
		r.office.end()
		r.office = nil
		r.needed.Store(math.MaxUint64)
	}
	if leads && r.office == nil {
		r.office = &office{term: term, goals: map[uint64]goal{}}
		r.office.ctx, r.office.end = context.WithCancel(r.ctx)
	}
}

// govern runs at each tick.
func (r *replica) govern() {
	if r.office == nil {
		return
	}
	r.handOver()
	needed := uint64(math.MaxUint64)
	r.office.refused = ""
	for _, seat := range r.roster.Seats {
		switch status := r.heard[seat.Addr]; {
		case seat.Id == r.id && seat.Addr != r.cfg.Addr: // a group of one has moved
			r.changeRoster(seat.Addr, &pb.QuorumSeat{Addr: r.cfg.Addr, Id: r.id, Voter: true})
		case status == nil:
		case status.Id == seat.Id && status.State != pb.QuorumState_QUORUM_STATE_DISK_FAILED:
			progress := r.progress(seat.Id)
			needed = min(needed, max(progress.Match, progress.PendingSnapshot))
			if !seat.Voter && r.whole(status) {
				r.changeRoster(seat.Addr, &pb.QuorumSeat{Addr: seat.Addr, Id: seat.Id, Voter: true, Replaces: seat.Replaces})
			}
		case status.State != pb.QuorumState_QUORUM_STATE_JOINING || status.Cluster != 0 && status.Cluster != r.cluster:
		case contradicts(&r.terms, status.Committed):
			r.office.refused = seat.Addr + " holds writes that the group has lost; empty its folder to let it join"
		default:
			r.changeRoster(seat.Addr, &pb.QuorumSeat{Addr: seat.Addr, Id: status.Id, Replaces: seat.Replaces})
		}
	}
	if was := r.needed.Swap(needed); was < min(needed, r.shedTo.Load()) {
		r.appends.push(appendJob{hard: r.hard, then: func() {}}) // More can be cut, and no write may come to do it.
	}
	r.requireID()
}

// whole says whether a learner has synced and applied everything that was committed a moment ago.
func (r *replica) whole(learner *pb.QuorumStatus) bool {
	g, ok := r.office.goals[learner.Id]
	if !ok || g.outdated(r.ticks, r.syncTicks(learner.Id)) {
		g = goal{r.hard.Commit, r.ticks}
		r.office.goals[learner.Id] = g
	}
	return learner.Proven && learner.AppliedIndex >= g.index && r.progress(learner.Id).Match >= g.index
}

// changeRoster proposes that seat take the place of the one at addr, unless that would leave writes on too few disks.
// Each change adds or removes at most one voter, which keeps majorities overlapping.
func (r *replica) changeRoster(addr string, seat *pb.QuorumSeat) {
	if change := reseat(r.roster, addr, seat); !thins(r.roster, change) {
		r.proposeRoster(addr, change)
	}
}

// proposeRoster may drop the proposal, so callers repeat it until they see it done.
func (r *replica) proposeRoster(addr string, change *pb.QuorumRosterChange) {
	if !r.leading.IsSelf || r.ticks < r.office.nextChange || r.applied.Index < r.office.changeIndex {
		return
	}
	r.office.nextChange = r.ticks + retryTicks
	r.office.changeAddr = addr
	entry, err := rosterEntry(change)
	if err == nil {
		err = propose(r.raft, entry)
	}
	r.cfg.Logger.Info("changing the roster", "at", addr, "to", change, "error", err)
}

// reseating returns the addresses whose holders may be about to lose their seats, unknown to them.
// A node may have asked for a new seat, and then restarted under its old id.
func (r *replica) reseating() []string {
	return addrsWhere(r.roster, func(seat *pb.QuorumSeat) bool {
		underWay := r.applied.Index < r.office.changeIndex && seat.Addr == r.office.changeAddr
		asked := r.heard[seat.Addr].GetState() == pb.QuorumState_QUORUM_STATE_JOINING
		return underWay || asked || !r.leading.IsSelf // A new leader's log may hold its predecessor's change.
	})
}

// active says whether the seat's holder is a voter that answers and takes part.
func (r *replica) active(seat *pb.QuorumSeat) bool {
	s := r.heard[seat.Addr]
	return seat.Voter && (seat.Id == r.id || s.GetId() == seat.Id && s.State == pb.QuorumState_QUORUM_STATE_FOLLOWER)
}

// errRefused marks an operator's request that repeating cannot help.
var errRefused = errors.New("refused")

// takesPart says whether a node that does not lead is running Raft.
func takesPart(s *pb.QuorumStatus) bool {
	return s.GetState() == pb.QuorumState_QUORUM_STATE_FOLLOWER || s.GetState() == pb.QuorumState_QUORUM_STATE_LEARNER
}

// knows says whether the seat's holder has all that was committed under earlier rosters, and this one in its database.
// Start-up goes by the rosters in the nodes' databases, so a leader must know how far its own has spread.
func (r *replica) knows(seat *pb.QuorumSeat) bool {
	if seat.Id == r.id {
		return r.flushed.Load() >= r.roster.Version
	}
	s := r.heard[seat.Addr]
	return s.GetId() == seat.Id && takesPart(s) && s.GetFlushedIndex() >= r.roster.Version
}

// replace takes one step toward giving oldAddr's seat to newAddr, and says whether that is done.
func (r *replica) replace(oldAddr, newAddr string) (done bool, err error) {
	old, taken := seatAt(r.roster, oldAddr), seatAt(r.roster, newAddr) != nil
	change := reseat(r.roster, oldAddr, &pb.QuorumSeat{Addr: newAddr, Replaces: oldAddr})
	after := &pb.QuorumRoster{Seats: change.Seats}
	answers := func(seat *pb.QuorumSeat) bool { return r.active(seat) || seat.Voter && takesPart(r.heard[seat.Addr]) }
	switch {
	case old == nil && taken && seatAt(r.roster, newAddr).Replaces == oldAddr:
		return mostVoters(r.roster, r.knows), nil
	case old == nil:
		return false, fmt.Errorf("%w: no member is at %s; the members are %v", errRefused, oldAddr, addrsOf(r.roster))
	case alone(r.roster):
		return false, fmt.Errorf("%w: to move a single node, stop it and start its folder at the new address", errRefused)
	case taken:
		return false, fmt.Errorf("%w: %s is already a member (one with an empty disk rejoins by itself)", errRefused, newAddr)
	case !mostVoters(after, answers):
		return false, fmt.Errorf("%w: that would leave %d voters with %d answering, which is no majority", errRefused, voterCount(after), len(addrsWhere(after, answers)))
	case thins(r.roster, change):
		have, need := copies(change.Seats)
		advice := "create a cluster of three or five, and import this one"
		if waiting := nonVoters(r.roster); waiting != nil {
			advice = "wait until " + strings.Join(waiting, " and ") + " votes"
		}
		return false, fmt.Errorf("%w: each write would be on %d of the %d disks that keep it safe; %s", errRefused, have, need, advice)
	case !mostVoters(after, r.active):
		return false, errors.New("a voter that the change would rely on is still catching up")
	case old.GetId() == r.id:
		r.raft.TransferLeader(r.heir())
	default:
		r.proposeRoster(oldAddr, change)
	}
	return false, nil
}
