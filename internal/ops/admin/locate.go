package admin

import (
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
	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
	"github.com/lanternfeed/ebb/transport"
)

// ErrNotFound means that a call was never sent.
var ErrNotFound = errors.New("the cluster was not found")

// Locate returns the groups' addresses, and as much of the cluster's id as one server knows. It needs no leader.
func (c *Client) Locate(ctx context.Context) (where *ebbv1.Location, err error) {
	err = inRounds(ctx, func(patience time.Duration) (err error) {
		where, err = c.conn.find(ctx, patience)
		return err
	})
	return where, err
}

// Identify is Locate for a caller that needs the whole id. It waits until each group that the server knows of exists.
func (c *Client) Identify(ctx context.Context) (*ebbv1.Location, error) {
	where, err := c.Locate(ctx)
	if err != nil {
		return nil, err
	}
	t := c.conn.transport
	t.Cluster = where.GetCluster()
	id, err := IDOf(ctx, t, where.GetControllers(), where.GetLedgers())
	where.Cluster = id.String()
	return where, err
}

// IDOf completes t.Cluster from the groups at the given addresses, waiting until they exist. A group with no addresses is left out.
func IDOf(ctx context.Context, t transport.Config, controllers, ledgers []string) (identity.ID, error) {
	pin, err := identity.NewPin(t.Cluster)
	for group, addrs := range map[string][]string{ControllerGroup: controllers, LedgerGroup: ledgers} {
		if err != nil || len(addrs) == 0 {
			continue
		}
		guard := identity.Guard{Pin: pin, Group: group, Dial: (&leaderConn{transport: t}).dial}
		err = inRounds(ctx, func(patience time.Duration) error {
			if err := guard.Settle(ctx, addrs, patience); err != nil || pin.ID().Group(group).Known() {
				return err
			}
			return fmt.Errorf("the %s group has not been created, or none of its members answers", group)
		})
	}
	return pin.ID(), err
}

// Follow keeps an idle client's list of controllers up to date, until ctx ends.
func (c *Client) Follow(ctx context.Context) {
	l := c.conn
	identity.Follow(ctx, l.known, func(addr string) {
		if s, err := l.guard.Ask(ctx, l.sought(), addr, l.conn(addr), maxPatience); err == nil {
			l.follow(&ebbv1.Location{Controllers: identity.Voters(s), ControllerLeader: s.GetLeader()})
		}
	})
}

// inRounds repeats try, ever more patiently, until it succeeds, is refused, or ctx ends.
func inRounds(ctx context.Context, try func(patience time.Duration) error) error {
	var cause error
	for rounds := newRounds(); ; {
		err := try(rounds.NextBackOff())
		if err == nil || status.Code(err) == codes.PermissionDenied || errors.Is(err, identity.ErrRequired) {
			return err
		}
		if deadline, bounded := ctx.Deadline(); cause == nil || ctx.Err() == nil && (!bounded || time.Until(deadline) > betweenRounds) {
			cause = err
		}
		if !wait.Sleep(ctx, betweenRounds) {
			return fmt.Errorf("%w (%w): %w", ErrNotFound, ctx.Err(), cause)
		}
	}
}

// find asks the given servers side by side, and returns the answer of one that belongs to the cluster.
// If none belongs to any, it returns that of a server which at least says where to look.
func (l *leaderConn) find(ctx context.Context, patience time.Duration) (*ebbv1.Location, error) {
	ctx, enough := context.WithTimeout(ctx, patience)
	defer enough()
	var mu sync.Mutex
	var own *ebbv1.Location
	var denied error
	want, answers := l.guard.Pin.ID(), map[string]*ebbv1.Location{}
	_, from, err := identity.Sole(ctx, l.given, func(ctx context.Context, addr string) (identity.Claim, error) {
		where, id, err := l.locate(ctx, addr)
		mu.Lock()
		defer mu.Unlock()
		switch answers[addr] = where; {
		case status.Code(err) == codes.PermissionDenied:
			denied = err
		case id.Matches(want):
			own = where
			enough()
		case id.Known() && want.Known():
			return identity.Claim{}, identity.Stranger(id, want)
		}
		return identity.Claim{
			ID: id, Present: slices.Concat(where.GetControllers(), where.GetLedgers()), Former: slices.Concat(where.GetControllerHeld(), where.GetLedgerHeld()),
			RequiresID: where.GetRequiresId() && len(l.given) > 1,
		}, err
	})
	switch {
	case own != nil:
	case err == nil:
		own = answers[from]
	case denied != nil:
		return nil, denied
	default:
		return nil, err
	}
	id, _ := identity.Parse(own.GetCluster()) // locate has checked it.
	l.guard.Pin.Learn(id)
	own.Cluster = l.guard.Pin.ID().String()
	l.follow(own)
	l.mu.Lock()
	defer l.mu.Unlock()
	l.controllers = own.GetControllers()
	return own, nil
}

// locate asks one server about its cluster.
func (l *leaderConn) locate(ctx context.Context, addr string) (*ebbv1.Location, identity.ID, error) {
	where, err := ebbv1.NewAdminClient(l.conn(addr)).Locate(ctx, &ebbv1.LocateRequest{})
	if err != nil {
		return nil, identity.ID{}, err
	}
	id, err := identity.Parse(where.GetCluster())
	for _, group := range []string{ControllerGroup, LedgerGroup} {
		if err == nil && !id.Group(group).Known() && slices.Contains(where.GetRoles(), group) { // Version 0.3 says it only this way.
			var s *ebbv1.QuorumStatus
			s, err = ebbv1.NewQuorumClient(l.conn(addr)).Probe(ctx, &ebbv1.QuorumRequest{Group: group})
			id = id.Or(identity.Half(group, identity.Of(s)))
		}
	}
	if err != nil {
		return nil, identity.ID{}, err
	}
	where.Cluster = id.String()
	return where, id, nil
}
