package quorum

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/lanternfeed/ebb/internal/base/wait"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
	"github.com/lanternfeed/ebb/transport"
)

// adminRetry separates an Admin's rounds over the group.
const adminRetry = 50 * time.Millisecond

// Member describes one node, for people.
type Member struct {
	Addr string `json:"addr"`
	ID   string `json:"id,omitempty"`
	// State is leader, follower, learner, starting, joining, empty, removed, disk_failed, foreign or unreachable.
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

// Admin operates on a group from outside. Members needs the role viewer, operator
// or server, Bootstrap operator or server, and the rest operator.
type Admin struct {
	Group string
	// Addrs are nodes of the group. One that answers is enough.
	Addrs     []string
	Transport transport.Config
}

// Bootstrap creates the group from the nodes' configured Peers unless it exists,
// retrying until ctx ends. It creates one only if all of them answer and are
// empty, so it is safe to repeat, to run in parallel, and beside a wiped node.
func (a Admin) Bootstrap(ctx context.Context) (created bool, err error) {
	err = retry(ctx, func() []string { return a.Addrs }, func(addr string) (err error) {
		created, err = a.bootstrapAt(ctx, addr)
		return err
	})
	return created, err
}

func (a Admin) bootstrapAt(ctx context.Context, addr string) (bool, error) {
	reply, err := invoke(ctx, a, addr, func(ctx context.Context, conn *grpc.ClientConn) (*pb.QuorumBootstrapReply, error) {
		return pb.NewQuorumClient(conn).Bootstrap(ctx, &pb.QuorumRequest{Group: a.Group})
	})
	return reply.GetCreated(), err
}

// Members asks every node of the group about itself. It needs no leader.
func (a Admin) Members(ctx context.Context) ([]Member, error) {
	answers := a.ask(ctx, a.Addrs)
	var best *pb.QuorumStatus // a node with a leader knows the real group; among equals, the newest roster does
	problem := fmt.Errorf("no node of the group %q answers", a.Group)
	for _, answer := range answers {
		s := answer.status
		if s == nil {
			problem = errors.Join(problem, fmt.Errorf("%s: %w", answer.addr, answer.err))
		} else if best == nil || cmp.Or(
			cmp.Compare(min(len(s.Leader), 1), min(len(best.Leader), 1)),
			cmp.Compare(s.Roster.GetVersion(), best.Roster.GetVersion())) > 0 {
			best = s
		}
	}
	if best == nil {
		return nil, problem
	}
	unasked := slices.DeleteFunc(addrsOf(best.Roster), func(addr string) bool {
		return slices.ContainsFunc(answers, func(x answer) bool { return x.addr == addr || x.status.GetAddr() == addr })
	})
	var members []Member
	for _, answer := range append(answers, a.ask(ctx, unasked)...) {
		switch s := answer.status; {
		case s != nil && s.Cluster != 0 && s.Cluster != best.Cluster:
			m := memberOf(s)
			m.State, m.Detail = "foreign", "its folder belongs to another cluster; empty it to let the node join this one"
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

// Replace gives oldAddr's seat to newAddr, retrying until ctx ends. An empty
// oldAddr adds a seat, and an empty newAddr removes one. An empty node at newAddr
// that has a member among its Peers then joins by itself. It returns once the
// group no longer needs oldAddr's disk.
func (a Admin) Replace(ctx context.Context, oldAddr, newAddr string) error {
	leaders := func() (addrs []string) {
		members, _ := a.Members(ctx)
		for _, m := range members {
			if m.State == stateName(pb.QuorumState_QUORUM_STATE_LEADER) {
				addrs = append(addrs, m.Addr)
			}
		}
		if addrs == nil {
			return a.Addrs // whose errors say what is wrong
		}
		return addrs
	}
	return retry(ctx, leaders, func(addr string) error {
		_, err := invoke(ctx, a, addr, func(ctx context.Context, conn *grpc.ClientConn) (*pb.QuorumReply, error) {
			return pb.NewQuorumClient(conn).Replace(ctx, &pb.QuorumReplaceRequest{Group: a.Group, OldAddr: oldAddr, NewAddr: newAddr})
		})
		return err
	})
}

// Override tells the node at addr to stop waiting for the nodes that it cannot
// hear. It loses nothing unless that node's disk is stale.
func (a Admin) Override(ctx context.Context, addr string) error {
	_, err := invoke(ctx, a, addr, func(ctx context.Context, conn *grpc.ClientConn) (*pb.QuorumReply, error) {
		return pb.NewQuorumClient(conn).Override(ctx, &pb.QuorumRequest{Group: a.Group})
	})
	return err
}

// Rebuild makes the node at addr the only voter, after a majority of disks are
// lost. Whatever that node lacks is gone. Empty nodes at the other seats then join.
func (a Admin) Rebuild(ctx context.Context, addr string) error {
	_, err := invoke(ctx, a, addr, func(ctx context.Context, conn *grpc.ClientConn) (*pb.QuorumReply, error) {
		return pb.NewQuorumClient(conn).Rebuild(ctx, &pb.QuorumRequest{Group: a.Group})
	})
	return err
}

// answer is a node's status, or why there is none.
type answer struct {
	addr   string
	status *pb.QuorumStatus
	err    error
}

func (a Admin) ask(ctx context.Context, addrs []string) []answer {
	answers := make([]answer, len(addrs))
	var asking sync.WaitGroup
	for i, addr := range addrs {
		asking.Go(func() {
			s, err := invoke(ctx, a, addr, func(ctx context.Context, conn *grpc.ClientConn) (*pb.QuorumStatus, error) {
				return probe(ctx, conn, a.Group)
			})
			answers[i] = answer{addr, s, err}
		})
	}
	asking.Wait()
	return answers
}

// invoke makes one call on a connection of its own.
func invoke[T any](ctx context.Context, a Admin, addr string, f func(context.Context, *grpc.ClientConn) (*T, error)) (*T, error) {
	conn, err := a.Transport.GRPCClient(addr, transport.Server)
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	ctx, cancel := context.WithTimeout(ctx, 3*probeTimeout)
	defer cancel()
	defer closeWith(ctx, conn)()
	return f(ctx, conn)
}

// retry tries each address in turn until one succeeds or refuses, or ctx ends.
func retry(ctx context.Context, addrs func() []string, try func(addr string) error) error {
	last := errors.New("no address was given")
	for awake := true; awake; awake = wait.Sleep(ctx, adminRetry) {
		for _, addr := range addrs() {
			err := try(addr)
			if code := status.Code(err); code != codes.Unavailable && code != codes.DeadlineExceeded && code != codes.Canceled {
				return err
			} else if code == codes.Unavailable || ctx.Err() == nil {
				last = fmt.Errorf("%s: %s", addr, status.Convert(err).Message())
			}
		}
	}
	return fmt.Errorf("%w; last: %w", context.Cause(ctx), last)
}
