package quorum

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/lanternfeed/ebb/internal/base/wait"
	"github.com/lanternfeed/ebb/internal/wire/identity"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
	"github.com/lanternfeed/ebb/transport"
)

// adminRetry separates an Admin's rounds over the group.
const adminRetry = 50 * time.Millisecond

const changeTimeout = 3 * probeTimeout

// Admin operates on a group from outside. Members needs the role viewer, operator
// or server, Bootstrap operator or server, and the rest operator.
type Admin struct {
	Group string
	// ID is the group that is meant. Nodes of any other refuse its changes. If it is zero, nothing is checked.
	ID identity.Group
	// Addrs are nodes of the group. One that answers is enough, except to create it.
	Addrs     []string
	Transport transport.Config
}

// Replace gives oldAddr's seat to newAddr, retrying until ctx ends. An empty node at newAddr
// that has a member among its Peers then joins by itself. It returns once the
// group no longer needs oldAddr's disk.
func (a Admin) Replace(ctx context.Context, oldAddr, newAddr string) error {
	return onLeader(ctx, a, pb.QuorumClient.Replace, &pb.QuorumReplaceRequest{Group: a.Group, OldAddr: oldAddr, NewAddr: newAddr})
}

// Retire makes the group refuse every later write, for good, retrying until ctx ends. It can still be read.
// A dry run only waits until that could be done.
func (a Admin) Retire(ctx context.Context, successor identity.ID, dryRun bool) error {
	return onLeader(ctx, a, pb.QuorumClient.Retire, &pb.QuorumRetireRequest{Group: a.Group, Successor: successor.String(), DryRun: dryRun})
}

func onLeader[Q any](ctx context.Context, a Admin, change method[Q, pb.QuorumReply], request *Q) error {
	candidates := func() []string {
		members, _ := a.Members(ctx)
		return a.leaders(members)
	}
	return retry(ctx, candidates, func(addr string) error {
		_, err := invoke(a.addressed(ctx), a, addr, changeTimeout, change, request)
		return err
	})
}

// addressed returns a context whose calls only nodes of this group accept.
func (a Admin) addressed(ctx context.Context) context.Context {
	if !a.ID.Known() {
		return ctx
	}
	return identity.Address(ctx, a.Group, a.ID)
}

// leaders returns the nodes to try a change on.
func (a Admin) leaders(members []Member) (addrs []string) {
	if members == nil {
		return a.Addrs // whose errors say what is wrong
	}
	leads := func(m Member) bool { return m.State == stateName(pb.QuorumState_QUORUM_STATE_LEADER) }
	for _, m := range members {
		if leads(m) || m.State != "foreign" && !slices.ContainsFunc(members, leads) { // Another cluster's leader might make the change.
			addrs = append(addrs, m.Addr)
		}
	}
	return addrs
}

// Override tells the node at addr to stop waiting for the nodes that it cannot
// hear. It loses nothing unless that node's disk is stale. A node that returns
// with more than the others then held is foreign.
func (a Admin) Override(ctx context.Context, addr string) error {
	_, err := invoke(withClock(a.addressed(ctx), time.Now()), a, addr, changeTimeout, pb.QuorumClient.Override, &pb.QuorumRequest{Group: a.Group})
	return err
}

// Rebuild makes the node at addr the only voter, after a majority of disks are
// lost. Whatever that node lacks is gone. Empty nodes at the other seats then join.
func (a Admin) Rebuild(ctx context.Context, addr string) error {
	if answer := a.ask(a.addressed(ctx), []string{addr})[0]; !answer.status.GetCanRetire() {
		return cmp.Or(answer.err, fmt.Errorf("%s runs an earlier version, whose rebuild would change the cluster's id: upgrade it first", addr))
	}
	_, err := invoke(withClock(a.addressed(ctx), time.Now()), a, addr, changeTimeout, pb.QuorumClient.Rebuild, &pb.QuorumRequest{Group: a.Group})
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
			s, err := invoke(ctx, a, addr, probeTimeout, pb.QuorumClient.Probe, &pb.QuorumRequest{Group: a.Group})
			answers[i] = answer{addr, s, err}
		})
	}
	asking.Wait()
	return answers
}

// invoke makes one call on a connection of its own.
func invoke[Q, R any](ctx context.Context, a Admin, addr string, timeout time.Duration, m method[Q, R], request *Q) (*R, error) {
	conn, err := a.Transport.GRPCClient(addr, transport.Server)
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	return exchange(ctx, conn, timeout, m, request)
}

// retry tries each address in turn until one succeeds or refuses, or ctx ends.
func retry(ctx context.Context, addrs func() []string, try func(addr string) error) error {
	var last error
	for awake := true; awake; awake = wait.Sleep(ctx, adminRetry) {
		for _, addr := range addrs() {
			err := try(addr)
			if code := status.Code(err); code != codes.Unavailable && code != codes.DeadlineExceeded && code != codes.Canceled {
				return err
			} else if last == nil || ctx.Err() == nil {
				last = fmt.Errorf("%s: %s", addr, status.Convert(err).Message())
			}
		}
	}
	return fmt.Errorf("%w; last: %w", context.Cause(ctx), cmp.Or(last, errors.New("no address was given")))
}
