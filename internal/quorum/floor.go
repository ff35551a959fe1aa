package quorum

import (
	"maps"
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
	return floor{max(f.term, g.term), later(f.log, g.log)}
}

// admits says whether the node may consider a request for its vote.
func (f floor) admits(request *raftpb.Message) bool {
	candidate := raftlog.Position{Term: request.GetLogTerm(), Index: request.GetIndex()}
	return request.GetTerm() > f.term && candidate.Compare(f.log) >= 0
}

func lastOf(s *pb.QuorumStatus) raftlog.Position {
	return raftlog.Position{Term: s.LastTerm, Index: s.LastIndex}
}

func positionOf(p *pb.QuorumPosition) raftlog.Position {
	return raftlog.Position{Term: p.GetTerm(), Index: p.GetIndex()}
}

func wirePosition(p raftlog.Position) *pb.QuorumPosition {
	return &pb.QuorumPosition{Term: p.Term, Index: p.Index}
}

// entryAt names the entry at index, or returns nil if log does not know it.
func entryAt(log *raftlog.Terms, index uint64) *pb.QuorumPosition {
	if term, ok := log.At(index); ok {
		return &pb.QuorumPosition{Term: term, Index: index}
	}
	return nil
}

func later(a, b raftlog.Position) raftlog.Position {
	if b.Compare(a) > 0 {
		return b
	}
	return a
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

// committed returns the last entry that is committed, by known or by any of the cluster's nodes.
func (heard statuses) committed(cluster uint64, known raftlog.Position) raftlog.Position {
	for _, s := range heard {
		// A later term at an earlier index belongs to another history.
		if at := positionOf(s.Committed); s.Cluster == cluster && at.Index > known.Index {
			known = later(known, at)
		}
	}
	return known
}

// leads says whether a node of the cluster answers as its leader.
func (heard statuses) leads(cluster uint64) bool {
	return first(maps.Values(heard), func(s *pb.QuorumStatus) bool {
		return s.Cluster == cluster && s.State == pb.QuorumState_QUORUM_STATE_LEADER
	}) != nil
}

// unseenTerms is more than a lost disk can have seen beyond the others. Skipping them
// keeps its entries distinct from later ones, should it be found again.
const unseenTerms = 1000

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
// must answer. In a group of five three will do, if they are proven. So it is with four, which an earlier version could make.
func (heard statuses) survey(self string, cluster uint64, roster *pb.QuorumRoster) survey {
	var result survey
	unproven, skip := 0, uint64(0)
	for _, seat := range roster.GetSeats() {
		s := heard[seat.Addr]
		switch {
		case seat.Addr == self, alone(roster): // A single node may have moved.
		case s == nil, s.State == pb.QuorumState_QUORUM_STATE_DISK_FAILED, s.Cluster != cluster && s.Cluster != 0:
			result.awaits = append(result.awaits, seat.Addr)
		default:
			result.floor = result.floor.raise(floorOf(s))
			if !s.Proven {
				unproven++
			}
			if seat.Voter && s.Cluster == 0 && s.Id != seat.Id && !heard.leads(cluster) {
				skip = unseenTerms
			}
		}
	}
	result.floor.term += skip
	slices.Sort(result.awaits)
	otherLostDisks := max(minority(len(roster.GetSeats())+1)-1, 0)
	blind := 1 + len(result.awaits) + min(unproven, otherLostDisks)
	result.enough = len(result.awaits) == 0 || blind < majority(voterCount(roster))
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

// contradicts says whether a leader's log lacks an entry that another node has committed.
// That node's data are then of a history that was lost.
func contradicts(log *raftlog.Terms, committed *pb.QuorumPosition) bool {
	term, known := log.At(committed.GetIndex())
	return committed.GetIndex() > log.Last().Index || known && term != committed.GetTerm()
}
