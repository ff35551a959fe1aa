package controller

import (
	"context"
	"slices"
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
	MaxRelays = 1024
	// relayQueue is how many messages a relay may fall behind before it is dropped.
	relayQueue = 1024

	// newsBytes is the size at which a batch is sent regardless.
	newsBytes = 1 << 20
	// relayGone is when a silent relay is dropped, and relayRecent how lately one
	// must have renewed to be counted.
	relayGone   = 10 * time.Second
	relayRecent = 2 * time.Second
)

// relay is one attached stream.
type relay struct {
	out  chan *ebbv1.FromController
	drop context.CancelFunc

	// Guarded by switchboard.mu.
	heard, renewed mono.Time
	clients        uint32
}

// send never blocks. A relay that is dropped attaches again and starts afresh.
func (r *relay) send(m *ebbv1.FromController) {
	select {
	case r.out <- m:
	default:
		r.drop()
	}
}

// switchboard passes each relay's news to all of them. It works the same on
// every controller, so news keeps flowing through an election, and a new leader
// already knows the gates.
type switchboard struct {
	greeting func() *ebbv1.FromController
	wake     wait.Signal

	mu        sync.Mutex
	directory *directory.Directory
	relays    map[*relay]struct{}
	standing  *ebbv1.Standing
	news      []byte // encoded GateNews messages, which joined together are one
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
	b.directory.Advance(now)
	b.broadcastLocked(b.signOfLifeLocked())
	for r := range b.relays {
		if now.Sub(r.heard) > relayGone {
			r.drop()
		}
	}
}

func (b *switchboard) signOfLifeLocked() *ebbv1.FromController {
	m := b.greeting()
	m.Standing = b.standing
	return m
}

func (b *switchboard) broadcastLocked(m *ebbv1.FromController) {
	for r := range b.relays {
		r.send(m)
	}
}

func (b *switchboard) flushLocked() {
	if len(b.news) > 0 {
		b.broadcastLocked(&ebbv1.FromController{News: b.news})
		b.news = nil
	}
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

// attach names the group, and sends the whole directory before the standing, so that
// a relay knows the gates before it has a lease to give.
func (b *switchboard) attach(r *relay) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	if len(b.relays) >= MaxRelays {
		return status.Errorf(codes.ResourceExhausted, "this controller has its limit of %d relays", MaxRelays)
	}
	parts, err := directory.Encode(slices.Collect(b.directory.Records()))
	if err != nil {
		return err
	}
	greeting := b.signOfLifeLocked()
	greeting.Standing = nil
	r.send(greeting)
	for _, part := range parts {
		r.send(&ebbv1.FromController{News: part})
	}
	r.send(b.signOfLifeLocked())
	r.heard, b.relays[r] = mono.Now(), struct{}{}
	return nil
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
	if r.heard = mono.Now(); m.GetRequest() != nil {
		r.renewed, r.clients = r.heard, m.GetRequest().GetClients()
	}
	if len(news.GetGates()) == 0 {
		return nil
	}
	for _, record := range news.GetGates() {
		b.directory.Hear(record)
	}
	if len(b.news)+len(m.GetNews()) > newsBytes {
		b.flushLocked()
	}
	b.news = append(b.news, m.GetNews()...)
	b.wake.Raise()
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
