package quorum

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"google.golang.org/grpc/status"

	"github.com/lanternfeed/ebb/internal/wire/identity"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// Member describes one node, for people.
type Member struct {
	Addr string `json:"addr"`
	ID   string `json:"id,omitempty"`
	// State is leader, deposed, follower, learner, starting, joining, empty, removed, disk_failed, foreign or unreachable.
	State   string `json:"state"`
	Term    uint64 `json:"term"`
	Last    uint64 `json:"last_index"`
	Applied uint64 `json:"applied_index"`
	// Awaits lists the nodes that it needs to hear from, while it is starting or has no leader.
	Awaits []string `json:"awaits,omitempty"`
	// Detail says what is wrong, if anything.
	Detail string `json:"detail,omitempty"`
}

func stateName(s pb.QuorumState) string {
	return strings.ToLower(strings.TrimPrefix(s.String(), "QUORUM_STATE_"))
}

func memberOf(s *pb.QuorumStatus) Member {
	return Member{
		Addr: s.Addr, ID: fmt.Sprintf("%016x", s.Id), State: stateName(s.State),
		Term: s.Term, Last: s.LastIndex, Applied: s.AppliedIndex, Awaits: s.Awaits, Detail: s.Detail,
	}
}

// Members asks every node of the group about itself. It needs no leader.
func (a Admin) Members(ctx context.Context) ([]Member, error) {
	answers := a.ask(ctx, a.Addrs)
	best := spokesman(answers, a.ID)
	if best == nil {
		problem := fmt.Errorf("no node of the group %q answers", a.Group)
		for _, answer := range answers {
			other := identity.Stranger(identity.Half(a.Group, identity.Of(answer.status)), identity.Half(a.Group, a.ID))
			problem = errors.Join(problem, fmt.Errorf("%s: %w", answer.addr, cmp.Or(answer.err, other)))
		}
		return nil, problem
	}
	unasked := slices.DeleteFunc(addrsOf(best.Roster), func(addr string) bool {
		return slices.ContainsFunc(answers, func(x answer) bool { return x.addr == addr || x.status.GetAddr() == addr })
	})
	var members []Member
	answers = append(answers, a.ask(ctx, unasked)...)
	if group := identity.Of(best); group.Known() { // Only a stale disk may have answered at first.
		best = spokesman(answers, group)
	}
	for _, answer := range answers {
		switch s := answer.status; {
		case s.GetState() == pb.QuorumState_QUORUM_STATE_DISK_FAILED && forkFrom(best, s.Cluster).GetEnd().GetIndex() > 0:
			members = append(members, memberOf(s)) // It may follow the override once its disk works.
		case s != nil && s.Cluster != 0 && (s.Cluster != best.Cluster || identity.Of(s).Differs(identity.Of(best))):
			m := memberOf(s)
			m.State, m.Detail = "foreign", "its folder holds another history; stop it, save its records with `ebb import --folder`, and start it with an empty one"
			if best.Roster != nil && seatAt(best.Roster, s.Addr) == nil && identity.Of(s) != identity.Of(best) {
				m.Detail = "belongs to another cluster, and is not a member of this one; leave its folder alone, and take its address out of the servers' lists"
			} else if best.Leader == "" {
				m.Detail = "its folder and that of " + best.Addr + " belong to different clusters; make sure which is right before you empty either"
			}
			members = append(members, m)
		case s.GetState() == pb.QuorumState_QUORUM_STATE_LEADER && isDeposed(s, answers):
			m := memberOf(s)
			m.State, m.Detail = "deposed", "has not noticed that another leads; if this lasts, its disk or its network hangs"
			members = append(members, m)
		case s.GetState() == pb.QuorumState_QUORUM_STATE_FOLLOWER && !seatedForGood(s, answers):
			m := memberOf(s)
			m.State, m.Detail = stateName(pb.QuorumState_QUORUM_STATE_LEARNER), "the leader has not confirmed it as a voter yet"
			members = append(members, m)
		case s != nil:
			members = append(members, memberOf(s))
		case best.Roster == nil || seatAt(best.Roster, answer.addr) != nil:
			members = append(members, Member{Addr: answer.addr, State: "unreachable", Detail: status.Convert(answer.err).Message()})
		}
	}
	slices.SortFunc(members, func(x, y Member) int { return cmp.Compare(x.Addr, y.Addr) })
	return members, nil
}

// isDeposed says whether another node knows the leader of a later term.
func isDeposed(leader *pb.QuorumStatus, answers []answer) bool {
	return slices.ContainsFunc(answers, func(other answer) bool {
		s := other.status
		return s.GetCluster() == leader.Cluster && identity.Of(s) == identity.Of(leader) && s.GetTerm() > leader.Term && s.Leader != ""
	})
}

// seatedForGood says whether no other node knows that a follower has lost its seat, or is about to.
func seatedForGood(follower *pb.QuorumStatus, answers []answer) bool {
	return !slices.ContainsFunc(answers, func(other answer) bool {
		s := other.status
		return s.GetCluster() == follower.Cluster && identity.Of(s) == identity.Of(follower) && (slices.Contains(s.Reseating, follower.Addr) ||
			s.Roster.GetVersion() > follower.Roster.GetVersion() && !seatOf(s.Roster, follower.Id).GetVoter())
	})
}

// spokesman returns the answer that best describes the group, or nil if there is none:
// one that has a leader, then that of the latest generation, then that with the newest roster.
func spokesman(answers []answer, group identity.Group) (best *pb.QuorumStatus) {
	rank := func(s *pb.QuorumStatus) []uint64 {
		return []uint64{uint64(min(len(s.Leader), 1)), identity.Generation(s), s.Roster.GetVersion(), s.Cluster}
	}
	for _, answer := range answers {
		if s := answer.status; s != nil && !identity.Of(s).Differs(group) && (best == nil || slices.Compare(rank(s), rank(best)) > 0) {
			best = s
		}
	}
	return best
}
