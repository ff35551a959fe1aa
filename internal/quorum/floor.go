package quorum

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/lanternfeed/ebb/internal/quorum/raftlog"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// A node cannot tell that its own disk has been rolled back. Raft assumes that
// this never happens: such a node may vote for a log that lacks what it once
// acknowledged. This file holds the rules that close that gap. They are pure.

// floor bounds everything that a node may have promised before it started.
type floor struct {
	// term is the highest in which it may have voted.
	term uint64
	// log is at or beyond every committed entry that it may have acknowledged.
	log raftlog.Position
}

// raise returns the least floor that covers both.
func (f floor) raise(g floor) floor {
	if g.log.Compare(f.log) > 0 {
		f.log = g.log
	}
	f.term = max(f.term, g.term)
	return f
}

// admits says whether the node may consider a request for its vote.
func (f floor) admits(request *raftpb.Message) bool {
	candidate := raftlog.Position{Term: request.GetLogTerm(), Index: request.GetIndex()}
	return request.GetTerm() > f.term && candidate.Compare(f.log) >= 0
}

func lastOf(s *pb.QuorumStatus) raftlog.Position {
	return raftlog.Position{Term: s.LastTerm, Index: s.LastIndex}
}

// floorOf returns what a node adds to another's floor. The log of one that cannot
// lead is left out, or nobody might ever reach it. That is safe: a learner's has
// counted toward no commit, and a joining node is reckoned as a lost disk.
func floorOf(s *pb.QuorumStatus) floor {
	if s.NeverCounted || s.State == pb.QuorumState_QUORUM_STATE_JOINING || s.State == pb.QuorumState_QUORUM_STATE_REMOVED {
		return floor{term: s.Term}
	}
	return floor{s.Term, lastOf(s)}
}

// statuses holds, by address, the latest answer of each node that is answering now.
type statuses map[string]*pb.QuorumStatus

// newestRoster returns the newest of own and those that the cluster's nodes report.
func (heard statuses) newestRoster(cluster uint64, own *pb.QuorumRoster) *pb.QuorumRoster {
	for _, s := range heard {
		if s.Cluster == cluster {
			own = newer(own, s.Roster)
		}
	}
	return own
}

// survey is what a node can conclude from the answers that it has.
type survey struct {
	floor  floor
	awaits []string
	// enough says that floor is safe.
	enough bool
}

// survey works out the floor for the node at self.
//
// A committed entry was on a majority of disks. The floor misses it only if that
// majority can be made of this node, the nodes not heard, and nodes that were heard
// but have lost it too. A proven node has not lost it, and at most a minority of
// disks, this one included, are lost at once. So in a group of three both others
// must answer. In a group of five three will do, if they are proven.
func (heard statuses) survey(self string, cluster uint64, roster *pb.QuorumRoster) survey {
	var result survey
	unproven := 0
	for _, seat := range roster.GetSeats() {
		s := heard[seat.Addr]
		switch {
		case seat.Addr == self:
		case s == nil, s.State == pb.QuorumState_QUORUM_STATE_DISK_FAILED, s.Cluster != cluster && s.Cluster != 0:
			result.awaits = append(result.awaits, seat.Addr)
		default:
			result.floor = result.floor.raise(floorOf(s))
			if !s.Proven {
				unproven++
			}
		}
	}
	slices.Sort(result.awaits)
	otherLostDisks := max((len(roster.GetSeats())-1)/2-1, 0)
	blind := 1 + len(result.awaits) + min(unproven, otherLostDisks)
	result.enough = len(result.awaits) == 0 || blind < majority(len(confState(roster).Voters))
	return result
}

// holds says whether a log, of which committed is known to be committed, has the
// entry that a leader believes it to have.
func holds(log *raftlog.Terms, committed uint64, belief *pb.QuorumEnvelope) bool {
	if belief.MatchIndex <= committed {
		return true
	}
	term, ok := log.At(belief.MatchIndex)
	return ok && (term == belief.MatchTerm || belief.MatchTerm == 0)
}
