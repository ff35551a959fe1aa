package identity

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/lanternfeed/ebb/internal/base/wait"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// A Pin holds the id of the cluster that a process works for. A half that is known never changes.
// The zero value knows nothing. It is safe for concurrent use.
type Pin struct {
	mu sync.Mutex
	id ID
}

// NewPin returns a Pin for the id that a process was told, which may be empty.
func NewPin(told string) (*Pin, error) {
	id, err := Parse(told)
	return &Pin{id: id}, err
}

// ID returns what is known so far.
func (p *Pin) ID() ID {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.id
}

// Learn fills in the halves that are not known yet.
func (p *Pin) Learn(id ID) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.id = p.id.Or(id)
}

var (
	errSuperseded = errors.New("it holds a history that an override or a rebuild has given up")
	errCopy       = errors.New("it runs on a copy of the folder of a single node that is in use at another address")
)

// A Guard keeps one caller's calls within one group. It is safe for concurrent use.
type Guard struct {
	Pin *Pin
	// Group is [Controller] or [Ledger].
	Group string
	// Dial opens a connection, which the Guard closes.
	Dial func(addr string) (*grpc.ClientConn, error)

	mu         sync.Mutex
	generation uint64            // the highest that was heard to have a leader
	admitted   map[string]uint64 // the generation at each address that has not failed since it was asked
	single     []string          // for a group of one: the address that was first dialed, and what the node there calls itself
}

// Admit returns the context in which to call the node at addr, or a gRPC status that says why not to.
// The node checks each call itself, but one of version 0.3 does not, so Admit first asks it who it is.
// While the group's id is unknown, it applies [Sole] to the given addresses. No question takes longer than patience.
func (g *Guard) Admit(ctx context.Context, given []string, addr string, conn grpc.ClientConnInterface, patience time.Duration) (context.Context, error) {
	g.mu.Lock()
	generation, asked := g.admitted[addr]
	current := asked && generation >= g.generation
	g.mu.Unlock()
	if !current {
		_, err := g.Ask(ctx, given, addr, conn, patience)
		if status.Code(err) == codes.PermissionDenied { // The call may need another role, and says so itself.
			return g.Address(ctx), nil
		} else if err != nil {
			return nil, err
		}
	}
	return Address(g.fromCluster(ctx), g.Group, g.own()), nil
}

// fromCluster tells a ledger whose controllers the caller follows. The two halves of an id that was not given are
// learned apart, so they may be of different clusters.
func (g *Guard) fromCluster(ctx context.Context) context.Context {
	if controllers := g.Pin.ID().Controller; g.Group == Ledger && controllers.Known() {
		return Address(ctx, Controller, controllers)
	}
	return ctx
}

// Address returns a context whose calls only the group's nodes accept, if the group is known.
func (g *Guard) Address(ctx context.Context) context.Context {
	if own := g.own(); own.Known() {
		return Address(ctx, g.Group, own)
	}
	return ctx
}

// Ask is the question that [Guard.Admit] puts. It returns the node's answer, unless the node must not be called.
func (g *Guard) Ask(ctx context.Context, given []string, addr string, conn grpc.ClientConnInterface, patience time.Duration) (*pb.QuorumStatus, error) {
	s, err := g.probe(ctx, conn, patience)
	if err != nil {
		if g.Doubt(addr); status.Code(err) == codes.NotFound { // The server lacks the role, and any call would say it this way.
			err = status.Error(codes.Unimplemented, status.Convert(err).Message())
		}
		return nil, err
	}
	if !Of(s).Known() {
		g.Doubt(addr)
		return s, nil
	}
	if slices.Equal(given, []string{addr}) && !s.GetRoster().GetRequiresId() {
		g.Pin.Learn(Half(g.Group, Of(s)))
	}
	if err = g.Settle(ctx, given, patience); err == nil {
		err = g.hear(addr, s)
	}
	if err != nil {
		return nil, refusal{err}
	}
	return s, nil
}

// refusal tells a caller to try another node.
type refusal struct{ error }

func (r refusal) Unwrap() error              { return r.error }
func (r refusal) GRPCStatus() *status.Status { return status.New(codes.Unavailable, r.Error()) }

// Doubt notes that a call to addr has failed, after which another node may answer there.
func (g *Guard) Doubt(addr string) {
	g.mu.Lock()
	defer g.mu.Unlock()
	delete(g.admitted, addr)
}

// Settle learns the group's id by [Sole], unless it is known.
func (g *Guard) Settle(ctx context.Context, given []string, patience time.Duration) error {
	if g.own().Known() {
		return nil
	}
	id, _, err := Sole(ctx, given, func(ctx context.Context, addr string) (Claim, error) {
		conn, err := g.Dial(addr)
		if err != nil {
			return Claim{}, err
		}
		defer conn.Close()
		s, err := g.probe(ctx, conn, patience)
		return ClaimOf(g.Group, s), err
	})
	g.Pin.Learn(id)
	return err
}

// ClaimOf returns what a node of the named group says of it.
func ClaimOf(group string, s *pb.QuorumStatus) Claim {
	c := Claim{ID: Half(group, Of(s)), Former: slices.Clone(s.GetRoster().GetFormer()), RequiresID: s.GetRoster().GetRequiresId()}
	for _, seat := range s.GetRoster().GetSeats() {
		c.Present = append(c.Present, seat.GetAddr())
	}
	for _, seat := range s.GetAdmittedBy().GetSeats() { // Version 0.2 stored no former members.
		c.Former = append(c.Former, seat.GetAddr())
	}
	return c
}

// Voters returns the addresses of the voters that a node knows of. One that has no seat names none, since its folder may have come from elsewhere.
func Voters(s *pb.QuorumStatus) (addrs []string) {
	seated := false
	for _, seat := range s.GetRoster().GetSeats() {
		if seated = seated || seat.GetAddr() == s.GetAddr(); seat.GetVoter() {
			addrs = append(addrs, seat.GetAddr())
		}
	}
	if !seated {
		return nil
	}
	return addrs
}

func (g *Guard) own() Group { return g.Pin.ID().Group(g.Group) }

func (g *Guard) probe(ctx context.Context, conn grpc.ClientConnInterface, patience time.Duration) (*pb.QuorumStatus, error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	return pb.NewQuorumClient(conn).Probe(ctx, &pb.QuorumRequest{Group: g.Group})
}

func (g *Guard) hear(addr string, s *pb.QuorumStatus) error {
	g.mu.Lock()
	defer g.mu.Unlock()
	delete(g.admitted, addr)
	switch own := g.own(); {
	case Of(s) != own:
		return Stranger(Half(g.Group, Of(s)), Half(g.Group, own))
	case Generation(s) < g.generation:
		return errSuperseded
	case own.Size == 1 && g.single == nil && s.GetState() == pb.QuorumState_QUORUM_STATE_REMOVED: // It is a former member, and serves nobody.
		return nil
	case own.Size == 1 && g.single == nil:
		g.single = []string{addr, s.GetAddr()}
	case own.Size == 1 && !slices.Contains(g.single, addr) && !slices.Contains(g.single, s.GetAddr()):
		return fmt.Errorf("%w, %s", errCopy, g.single[0])
	}
	if s.GetLeader() != "" { // An override that no majority has followed supersedes nothing.
		g.generation = Generation(s)
	}
	if g.admitted == nil {
		g.admitted = map[string]uint64{}
	}
	g.admitted[addr] = Generation(s)
	return nil
}

// followEvery is well under the time in which all of a group's seats can be moved.
const followEvery = 5 * time.Second

// Follow asks all of addrs side by side, at once and then at intervals until ctx ends, so that an idle caller keeps up with its group.
func Follow(ctx context.Context, addrs func() []string, ask func(addr string)) {
	for awake := true; awake; awake = wait.Sleep(ctx, followEvery) {
		var asking sync.WaitGroup
		for _, addr := range addrs() {
			asking.Go(func() { ask(addr) })
		}
		asking.Wait()
	}
}
