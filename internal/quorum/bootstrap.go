package quorum

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/grpc/status"

	"github.com/lanternfeed/ebb/internal/wire/identity"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// Bootstrap creates the group from the nodes' configured Peers unless it exists, retrying until
// ctx ends. It creates one only if all of them, and all of Addrs, answer and are empty, so it is safe
// to repeat, to run in parallel, and beside a wiped node. It fails if Addrs are not of one group.
func (a Admin) Bootstrap(ctx context.Context) (created bool, err error) {
	err = retry(ctx, func() []string { return a.Addrs }, func(addr string) error {
		exists, err := oneGroup(a.ask(a.addressed(ctx), a.Addrs))
		if !exists && err == nil {
			created, err = a.bootstrapAt(ctx, addr)
		}
		return err
	})
	return created, err
}

// oneGroup says whether the nodes that were asked have a group. It fails unless
// they all belong in that one, or would belong in the one that any of them founded.
func oneGroup(answers []answer) (exists bool, silent error) {
	var newest *pb.QuorumStatus
	var named []*pb.QuorumStatus
	for _, answer := range answers {
		if s := answer.status; s == nil {
			silent = answer.unknown()
		} else if named = append(named, s); s.Roster.GetVersion() > newest.GetRoster().GetVersion() {
			newest = s
		}
	}
	for _, s := range named {
		switch {
		case newest == nil:
			if i := slices.IndexFunc(named, func(o *pb.QuorumStatus) bool { return !slices.Contains(s.Peers, o.Addr) }); i >= 0 {
				return false, fmt.Errorf("%w: %s was started with the list %v, which lacks %s", errRefused, s.Addr, s.Peers, named[i].Addr)
			}
		case identity.Of(s).Differs(identity.Of(newest)):
			return true, fmt.Errorf("%w: %s and %s belong to different clusters", errRefused, s.Addr, newest.Addr)
		case seatAt(newest.Roster, s.Addr) == nil && len(named) > 1:
			return true, fmt.Errorf("%w: %s already belongs to a group of %v, which does not include %s", errRefused, newest.Addr, addrsOf(newest.Roster), s.Addr)
		}
	}
	if newest != nil {
		return true, nil
	}
	return false, silent
}

// unknown keeps the code of a probe that failed, which says whether to try again.
func (a answer) unknown() error {
	return status.Errorf(status.Code(a.err), "cannot tell whether %s is empty: %s", a.addr, status.Convert(a.err).Message())
}

func (a Admin) bootstrapAt(ctx context.Context, addr string) (bool, error) {
	reply, err := invoke(a.addressed(ctx), a, addr, changeTimeout, pb.QuorumClient.Bootstrap, &pb.QuorumRequest{Group: a.Group})
	return reply.GetCreated(), err
}

// BootstrapAlone makes a node that has no peers a group of one, unless it belongs to a group. It waits out a failing disk until ctx ends.
func (n *Node) BootstrapAlone(ctx context.Context) {
	for awake := true; awake; awake = n.sleep(ctx, retryTicks) {
		if _, err := n.bootstrap(ctx, identity.Group{}); err == nil {
			return
		}
	}
}

// bootstrap founds the group if every peer, asked now, is empty. Only the first
// peer may do so, which makes parallel calls safe. The others find themselves in
// its roster by their random ids, which a wiped node no longer has.
func (n *Node) bootstrap(ctx context.Context, want identity.Group) (created bool, err error) {
	admin, peers := Admin{Group: n.cfg.Group, ID: want, Transport: n.cfg.Transport}, n.cfg.Peers
	switch {
	case n.probe().Roster != nil:
		return false, nil
	case len(peers)%2 == 0:
		return false, fmt.Errorf("%w: a group is founded with 1, 3 or 5 nodes, not %d", errRefused, len(peers))
	case want.Known() && len(peers) != want.Size:
		return false, fmt.Errorf("%w: the id is for a group of %d, and %s was started with the list %v", errRefused, want.Size, n.cfg.Addr, peers)
	case peers[0] != n.cfg.Addr:
		return admin.bootstrapAt(ctx, peers[0])
	}
	founders := &pb.QuorumRoster{Version: founding, RequiresId: want.Known()}
	// This node answers for itself, so a group of one needs no network.
	for _, answer := range append([]answer{{addr: peers[0], status: n.probe()}}, admin.ask(admin.addressed(ctx), peers[1:])...) {
		switch s := answer.status; {
		case s == nil:
			return false, answer.unknown()
		case s.Roster != nil:
			return false, nil
		case s.Addr != answer.addr:
			return false, fmt.Errorf("%w: the node at %s calls itself %s", errRefused, answer.addr, s.Addr)
		case s.State != pb.QuorumState_QUORUM_STATE_EMPTY:
			return false, fmt.Errorf("%s is %s: %s", s.Addr, stateName(s.State), s.Detail)
		case s.GivenId != want.Known():
			return false, fmt.Errorf("%w: only one of the command and %s has an id; give all the same EBB_CLUSTER, from `ebb id new`", errRefused, s.Addr)
		}
		founders.Seats = append(founders.Seats, &pb.QuorumSeat{Addr: answer.addr, Id: answer.status.Id, Voter: true})
	}
	err = n.give(ctx, func(f *folder) error { return n.found(f, founders) })
	if errors.Is(err, errRefused) { // A parallel call came first.
		return false, nil
	}
	return err == nil, err
}

func (n *Node) found(f *folder, founders *pb.QuorumRoster) error {
	if own := f.identity.Load(); own.Cluster != 0 || n.joinAs != 0 || seatOf(founders, own.Id) == nil {
		return errRefused
	}
	group := cmp.Or(n.ID(), identity.NewGroup(len(founders.Seats)))
	// The history has a number of its own, so that logs cannot mix even if an id is used twice.
	if err := f.found(randomID(), []*pb.QuorumFork{{Parent: group.Name}}, founders); err != nil {
		return err
	}
	n.enter(f, nil)
	n.cfg.Logger.Info("founded the group", "nodes", addrsOf(founders))
	return n.identify(f)
}
