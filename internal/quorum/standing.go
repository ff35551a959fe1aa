package quorum

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/lanternfeed/ebb/internal/quorum/raftlog"
	"github.com/lanternfeed/ebb/internal/wire/identity"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// This file keeps a replica's standing in its group: what it learns from probing
// the others, and what it tells those that probe it.

// hear acts on the peers' latest answers to probes.
func (r *replica) hear() {
	r.heard = r.node.learn(newer(r.folder.identity.Load().AdmittedBy, r.roster))
	roster := r.node.roster
	switch own := r.status(); {
	case seatOf(roster, r.id) == nil:
		r.end(fmt.Errorf("%w: its id has been removed", errBehind))
		return
	case r.heard.successor(own) != nil, r.heard.superseder(own) != nil,
		identity.Of(own) != r.node.ID(): // The log held a change of size that an earlier version made.
		r.end(errReopen)
		return
	}
	var others []string
	for _, seat := range roster.Seats {
		if seat.Id != r.id {
			r.addrs[seat.Id], others = seat.Addr, append(others, seat.Addr)
		}
	}
	r.node.peers.keep(others)
	// A learner has no election timer to tell it that its leader is gone.
	if !r.votes() && r.heard[r.leading.Leader].GetState() != pb.QuorumState_QUORUM_STATE_LEADER {
		_ = r.raft.ForgetLeader() // cannot fail
	}
	// The floor may be an unsynced entry that has since been lost everywhere. Any
	// later survey is as safe as the first, so take the lower, but give up nothing committed.
	if !r.proven {
		again := r.heard.survey(r.cfg.Addr, r.cluster, roster)
		if lower := later(again.floor.log, r.node.committed); again.enough && lower.Compare(r.floor.log) < 0 {
			r.floor.log = lower
		}
	}
}

// mayLead says whether the log holds all that is known, or feared, to be committed.
func (r *replica) mayLead() bool { return r.proven && r.terms.Last().Compare(r.node.committed) >= 0 }

// votes says whether this node is a voter in the roster that it has applied.
func (r *replica) votes() bool { return seatOf(r.roster, r.id).GetVoter() }

func (r *replica) publish() {
	basic := r.raft.BasicStatus()
	if !r.proven && r.folder.log.Last().Compare(r.floor.log) >= 0 {
		r.proven, r.floor.log = true, raftlog.Position{} // Raft's own comparison is enough from here
	}
	r.takeOffice(basic.RaftState == raft.StateLeader, basic.GetTerm())
	leading := Leadership{Term: basic.GetTerm(), Leader: r.addrs[basic.Lead]}
	switch basic.Lead {
	case raft.None:
		leading.Leader = ""
	case r.id:
		leading.Leader, leading.IsSelf = r.cfg.Addr, r.applied.Term == leading.Term
	}
	if leading.Leader != "" {
		r.ledAt = r.ticks
	}
	if leading != r.leading {
		r.leading = leading
		if leading.IsSelf {
			r.caughtUp.Store(true)
		}
		r.requests.leaderChanged()
	}
	r.node.publish(r.status(), leading)
}

func (r *replica) status() *pb.QuorumStatus {
	last, commit, own := r.terms.Last(), r.raft.BasicStatus().GetCommit(), r.folder.identity.Load()
	s := &pb.QuorumStatus{
		Addr: r.cfg.Addr, Cluster: r.cluster, Id: r.id, State: pb.QuorumState_QUORUM_STATE_LEARNER,
		Term: max(r.hard.Term, r.leading.Term), LastTerm: last.Term, LastIndex: last.Index, AppliedIndex: r.applied.Index,
		Proven: r.proven, Leader: r.leading.Leader, Roster: r.node.roster, AdmittedBy: own.AdmittedBy, Forks: own.Forks,
		NeverCounted: !r.votes() && r.applied.Index >= commit, Committed: entryAt(&r.terms, commit), Peers: r.cfg.Peers, CanRetire: true,
		FlushedIndex: new(r.flushed.Load()), SyncMs: uint64((time.Duration(r.slowness) * r.cfg.tick).Milliseconds()), GivenId: r.cfg.ID.Known(),
	}
	// A follower's disk can stand in for any other's that is lost. Operators and rolling updates go by that.
	switch {
	case r.office != nil:
		s.State, s.Detail = pb.QuorumState_QUORUM_STATE_LEADER, cmp.Or(r.office.refused, shortfall(r.roster))
		s.Reseating = r.reseating()
	case r.copying != "":
		s.Detail = r.copying
	case !r.proven:
		s.Detail = fmt.Sprintf("may lack what it once acknowledged until it has entry %d", r.floor.log.Index)
	case r.ticks-r.savedAt > hungTicks:
		s.Detail = "acknowledges nothing: its disk does not finish a sync"
	case !r.votes() || r.flushed.Load() < r.promotedAt: // Only the leader's disk may know of its promotion.
	case seatOf(s.Roster, r.id).GetVoter() && r.node.damage.Load() == nil:
		s.State = pb.QuorumState_QUORUM_STATE_FOLLOWER
	}
	if s.Leader == "" {
		s.Awaits, s.Detail = r.heard.survey(s.Addr, r.cluster, s.Roster).awaits, "has no leader"
		if need := later(r.floor.log, r.node.committed); !r.mayLead() {
			s.Detail = fmt.Sprintf("votes only for a log that reaches entry %d of term %d; if no disk has that any more, rebuild", need.Index, need.Term)
		}
		if r.ticks-r.ledAt > stallTicks && r.cutOff() {
			s.State = pb.QuorumState_QUORUM_STATE_STARTING
		}
	}
	return s
}

// cutOff says whether a node that has no leader cannot reach a majority, or the leader that others have.
func (r *replica) cutOff() bool {
	led := func(seat *pb.QuorumSeat) bool {
		return r.heard[seat.Addr].GetCluster() == r.cluster && r.heard[seat.Addr].Leader != ""
	}
	answers := func(seat *pb.QuorumSeat) bool { return seat.Id == r.id || r.heard[seat.Addr] != nil }
	return slices.ContainsFunc(r.node.roster.Seats, led) || !mostVoters(r.node.roster, answers)
}

// shortfall says what a group that is not whole is waiting for, or that it is retired, or nothing.
func shortfall(roster *pb.QuorumRoster) string {
	if err := retirement(roster.Successor); err != nil {
		return err.Error()
	}
	waiting := strings.Join(nonVoters(roster), " and ")
	if waiting == "" {
		return ""
	}
	if have, need := copies(roster.Seats); have < need {
		return fmt.Sprintf("each write is on only %d of the %d disks that keep it safe, until %s votes", have, need, waiting)
	}
	return "the group is not whole until " + waiting + " votes"
}
