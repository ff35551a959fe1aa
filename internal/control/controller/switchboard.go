package controller

import (
	"context"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/base/wait"
	"github.com/lanternfeed/ebb/internal/control/directory"
	"github.com/lanternfeed/ebb/internal/control/leader"
	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
)

const (
	// MaxRelays is the most relays that may attach to a controller.
	MaxRelays = 256
	// relayQueue is how many messages a relay may fall behind before it is dropped.
	relayQueue = 4096

	// relayRecent is how lately a relay must have renewed to be counted.
	relayRecent = 2 * time.Second
)

// relay is one attached stream.
type relay struct {
	out  chan *ebbv1.FromController
	drop context.CancelFunc

	// Guarded by switchboard.mu.
	source *directory.Source
	// A relay of 0.3 is one that has spoken, and not said changesOnly.
	spoke, changesOnly bool
	renewed            mono.Time
	clients            uint32
}

// send never blocks. A relay that is dropped attaches again and starts afresh.
func (r *relay) send(m *ebbv1.FromController) {
	select {
	case r.out <- m:
	default:
		r.drop()
	}
}

// switchboard passes what is new in each relay's news to all of them. It works the same on
// every controller, so news keeps flowing through an election, and a new leader
// already knows the gates.
type switchboard struct {
	greeting func() *ebbv1.FromController
	wake     wait.Signal

	mu        sync.Mutex
	directory *directory.Directory
	relays    map[*relay]struct{}
	standing  *ebbv1.Standing
	news      *ebbv1.GateNews // yet to be sent
	repeated  mono.Time
}

func (b *switchboard) run(ctx context.Context) {
	tick := time.NewTicker(leader.StandingEvery)
	defer tick.Stop()
	for {
		select {
		case <-b.wake:
			b.mu.Lock()
			b.flushLocked()
			b.mu.Unlock()
			time.Sleep(leader.NewsGap)
		case <-tick.C:
			b.tick(mono.Now())
		case <-ctx.Done():
			return
		}
	}
}

func (b *switchboard) tick(now mono.Time) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.flushLocked()
	b.news.Lapsed = b.directory.Advance(now)
	b.flushLocked()
	b.broadcastLocked(b.signOfLifeLocked())
	repeat := now.Sub(b.repeated) >= directory.RefreshEvery
	if repeat {
		b.repeated = now
	}
	for r := range b.relays {
		if b.directory.Lapsed(r.source) {
			r.drop()
		} else if repeat && r.spoke && !r.changesOnly {
			for _, part := range b.directory.Listing().Encoded() {
				r.send(&ebbv1.FromController{News: part})
			}
		}
	}
}

func (b *switchboard) signOfLifeLocked() *ebbv1.FromController {
	m := b.greeting()
	m.Standing, m.ChangesOnly = b.standing, true
	return m
}

func (b *switchboard) broadcastLocked(m *ebbv1.FromController) {
	for r := range b.relays {
		r.send(m)
	}
}

func (b *switchboard) flushLocked() {
	for _, part := range directory.Encode(b.news) {
		b.broadcastLocked(&ebbv1.FromController{News: part})
	}
	b.news.Reset()
}

// announce tells the relays at once if the standing has changed.
func (b *switchboard) announce(s *ebbv1.Standing) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if s.GetEpoch() != b.standing.GetEpoch() || s.GetCuts() != b.standing.GetCuts() {
		b.standing = s
		b.broadcastLocked(b.signOfLifeLocked())
	}
}

// attach returns what a relay must be sent before anything in its queue: a greeting that names the group, and
// then the whole directory. The standing comes later, so that a relay knows the gates before it has a lease to give.
func (b *switchboard) attach(r *relay) (*ebbv1.FromController, *directory.Listing, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if len(b.relays) >= MaxRelays {
		return nil, nil, status.Errorf(codes.ResourceExhausted, "this controller has its limit of %d relays", MaxRelays)
	}
	greeting := b.signOfLifeLocked()
	greeting.Standing = nil
	r.send(b.signOfLifeLocked())
	r.source, b.relays[r] = b.directory.Open(), struct{}{}
	return greeting, b.directory.Listing(), nil
}

func (b *switchboard) listing() *directory.Listing {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.directory.Listing()
}

func (b *switchboard) detach(r *relay) {
	b.mu.Lock()
	defer b.mu.Unlock()
	delete(b.relays, r)
}

func (b *switchboard) hear(r *relay, m *ebbv1.FromRelay) error {
	var news ebbv1.GateNews
	if err := proto.Unmarshal(m.GetNews(), &news); err != nil {
		return status.Errorf(codes.InvalidArgument, "news: %v", err)
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if r.spoke, r.changesOnly = true, r.changesOnly || m.GetChangesOnly(); m.GetRequest() != nil {
		r.renewed, r.clients = mono.Now(), m.GetRequest().GetClients()
	}
	if fresh := b.directory.HearFrom(r.source, &news); len(fresh) > 0 {
		b.news.Gates = append(b.news.Gates, fresh...)
		b.wake.Raise()
	}
	return nil
}

func (b *switchboard) count(now mono.Time) (relays, clients uint32) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for r := range b.relays {
		if r.renewed != 0 && now.Sub(r.renewed) < relayRecent {
			relays, clients = relays+1, clients+r.clients
		}
	}
	return relays, clients
}
