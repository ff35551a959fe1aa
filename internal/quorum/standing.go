package quorum

import (
	"fmt"
	"strings"

	"go.etcd.io/raft/v3"

	"github.com/lanternfeed/ebb/internal/quorum/raftlog"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// This file keeps a replica's standing in its group: what it learns from probing
// the others, and what it tells those that probe it.

// hear acts on the peers' latest answers to probes.
func (r *replica) hear() {
	r.heard = r.node.peers.heard()
	roster := r.newestRoster()
	if seatOf(roster, r.id) == nil {
		r.end(fmt.Errorf("%w: its id has been removed", errBehind))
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
	// later survey is as safe as the first, so take the lower.
	if !r.proven {
		if again := r.heard.survey(r.cfg.Addr, r.cluster, r.node.electorate(roster)); again.enough && again.floor.log.Compare(r.floor.log) < 0 {
			r.floor.log = again.floor.log
		}
	}
}

// votes says whether this node is a voter in the roster that it has applied.
func (r *replica) votes() bool { return seatOf(r.roster, r.id).GetVoter() }

// newestRoster includes the one that admitted this node, so older ones never count.
func (r *replica) newestRoster() *pb.QuorumRoster {
	return r.heard.newestRoster(r.cluster, newer(r.folder.identity.Load().AdmittedBy, r.roster))
}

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
	last := r.terms.Last()
	s := &pb.QuorumStatus{
		Addr: r.cfg.Addr, Cluster: r.cluster, Id: r.id, State: pb.QuorumState_QUORUM_STATE_FOLLOWER,
		Term: max(r.hard.Term, r.leading.Term), LastTerm: last.Term, LastIndex: last.Index, AppliedIndex: r.applied.Index,
		Proven: r.proven, Leader: r.leading.Leader, Roster: r.newestRoster(), AdmittedBy: r.folder.identity.Load().AdmittedBy,
		NeverCounted: !r.votes() && r.applied.Index >= r.raft.BasicStatus().GetCommit(),
	}
	if r.office != nil {
		s.State, s.Detail = pb.QuorumState_QUORUM_STATE_LEADER, shortfall(r.roster)
	} else if !seatOf(s.Roster, r.id).GetVoter() {
		s.State = pb.QuorumState_QUORUM_STATE_LEARNER
	}
	if s.Leader == "" {
		s.Awaits, s.Detail = r.heard.survey(s.Addr, r.cluster, s.Roster).awaits, "has no leader"
		if !r.proven {
			s.Detail = fmt.Sprintf("votes only for a log that reaches entry %d of term %d", r.floor.log.Index, r.floor.log.Term)
		}
	}
	return s
}

// shortfall says what a group that is not whole is waiting for, or nothing.
func shortfall(roster *pb.QuorumRoster) string {
	waiting := strings.Join(nonVoters(roster), " and ")
	if waiting == "" {
		return ""
	}
	if have, need := copies(roster.Seats); have < need {
		return fmt.Sprintf("each write is on only %d of the %d disks that keep it safe, until %s votes", have, need, waiting)
	}
	return "the group is not whole until " + waiting + " votes"
}
