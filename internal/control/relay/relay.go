// Package relay runs one relay: it serves clients and gates, keeps a stream to
// every controller, batches records to the ledger, and dispatches through package desk.
// It has no disk. The
// decisions are in package fanout.
package relay

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"net"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/base/wait"
	"github.com/lanternfeed/ebb/internal/control/directory"
	"github.com/lanternfeed/ebb/internal/control/fanout"
	"github.com/lanternfeed/ebb/internal/dispatch/desk"
	"github.com/lanternfeed/ebb/internal/value/ledgerclient"
	"github.com/lanternfeed/ebb/internal/wire/identity"
	"github.com/lanternfeed/ebb/internal/wire/peerwire"
	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
	"github.com/lanternfeed/ebb/transport"
)

// Config describes one relay.
type Config struct {
	Listen    string
	Transport transport.Config
	// Pin is the cluster that the process works for.
	Pin         *identity.Pin
	Controllers []string
	// Ledgers may be empty, and records are then never acknowledged.
	Ledgers []string
	// MaxPeers, NoDetection and Zone are as in fanout.Config.
	MaxPeers    int
	NoDetection bool
	Zone        string
	// OnGate is as in desk.Config.
	OnGate func(addr string, using bool)
	Logger *slog.Logger
}

// Relay is safe for concurrent use.
type Relay struct {
	cfg      Config
	born     time.Time // by the wall clock
	bornAt   mono.Time
	listener net.Listener
	ledger   *ledgerclient.Client // nil if there is none
	noLedger atomic.Bool          // teachKey failed when it last tried
	records  *batcher
	desk     *desk.Desk
	uplinks  uplinks
	cancel   context.CancelFunc
	wg       sync.WaitGroup

	pumpNow, pushNow wait.Signal

	// mu is taken after peer.mu, and is never held over I/O.
	mu    sync.Mutex
	core  *fanout.Relay
	peers map[*fanout.Peer]*peer
}

// Start listens for peers, and returns without waiting for the controllers.
func Start(cfg Config) (*Relay, error) {
	if cfg.MaxPeers <= 0 {
		cfg.MaxPeers = fanout.DefaultMaxPeers
	}
	r := &Relay{
		cfg: cfg, born: time.Now(), bornAt: mono.Now(), pumpNow: wait.NewSignal(), pushNow: wait.NewSignal(), peers: map[*fanout.Peer]*peer{},
		core: fanout.New(mono.Now(), fanout.Config{MaxPeers: cfg.MaxPeers, NoDetection: cfg.NoDetection, Zone: cfg.Zone, Seed: rand.Uint64()}),
	}
	var err error
	if r.listener, err = cfg.Transport.Listen(cfg.Listen); err != nil {
		return nil, err
	}
	r.records = newBatcher(noLedger{})
	if len(cfg.Ledgers) > 0 {
		if r.ledger, err = r.dialLedger(); err != nil {
			r.listener.Close()
			return nil, err
		}
		r.records = newBatcher(keyed{r.ledger, r.key})
	}

	r.desk = desk.New(desk.Config{Transport: cfg.Transport, Brief: r.brief, Worked: r.worked, Quota: r.core.Quota(), NoDetection: cfg.NoDetection, Zone: cfg.Zone, OnGate: cfg.OnGate, Logger: cfg.Logger})
	var ctx context.Context
	ctx, r.cancel = context.WithCancel(context.Background())
	r.uplinks.open = func(addr string) *uplink {
		ctx, cancel := context.WithCancel(ctx)
		u := &uplink{addr: addr, close: cancel}
		r.wg.Go(func() { r.keepAttached(ctx, u) })
		return u
	}
	r.uplinks.guard = &identity.Guard{Pin: cfg.Pin, Group: identity.Controller, Dial: r.dialServer}
	r.uplinks.add(cfg.Controllers)
	for range appenders {
		r.wg.Go(func() { r.records.run(ctx) })
	}
	r.wg.Go(func() {
		if r.ledger != nil { // Each client's first grant says whether to encrypt tokens.
			r.ledger.AskVersions(ctx, askVersionsWithin)
		}
		r.accept(ctx)
	})
	r.wg.Go(func() { r.pump(ctx) })
	r.wg.Go(func() { r.push(ctx) })
	r.wg.Go(func() { r.beat(ctx) })
	r.wg.Go(func() { r.teachKey(ctx) })
	if r.ledger != nil {
		r.wg.Go(func() { r.ledger.Follow(ctx) })
	}
	return r, nil
}

// Addr is where peers connect.
func (r *Relay) Addr() string { return r.listener.Addr().String() }

// Stats describes a relay.
type Stats struct {
	Clients, Gates int
	// LeaseLeft is what remains of the relay's own lease.
	LeaseLeft time.Duration
	// QueuedRecords await a batch. ShedRecords counts those turned away because the
	// queue was full or the ledger did not answer; clients send outcomes again.
	QueuedRecords int
	ShedRecords   uint64
	Dispatcher    DispatcherStats
}

// DispatcherStats is the figures of desk.Desk's Stats and Orders.
type DispatcherStats struct {
	Cells, Clients int
	HeldBytes      int64
	Orders         uint64
	Verdicts       map[ebbv1.Verdict]uint64
}

// Stats describes the relay now.
func (r *Relay) Stats() Stats {
	queued, shed := r.records.stats()
	var d DispatcherStats // The desk takes the relay's lock under its own.
	d.Cells, d.Clients, d.HeldBytes = r.desk.Stats()
	d.Orders, d.Verdicts = r.desk.Orders()
	r.mu.Lock()
	defer r.mu.Unlock()
	s := r.core.Stats(mono.Now())
	return Stats{Clients: s.Clients, Gates: s.Gates, LeaseLeft: s.LeaseLeft, QueuedRecords: queued, ShedRecords: shed, Dispatcher: d}
}

// Close drops every peer, which moves to another relay. Its gates stay listed.
func (r *Relay) Close() error {
	r.cancel()
	err := r.listener.Close()
	r.wg.Wait()
	r.desk.Close()
	if r.ledger != nil {
		_ = r.ledger.Close() // Nothing is under way.
	}
	return err
}

func (r *Relay) brief(cell string, version uint64) desk.Briefing {
	r.mu.Lock()
	defer r.mu.Unlock()
	b := desk.Briefing{Version: r.core.CellVersion(cell), Expires: r.core.Expires()}
	if b.Version != version {
		b.Members = r.core.Members(cell)
	}
	return b
}

func (r *Relay) worked(cell string, work time.Duration) (full bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.core.Worked(mono.Now(), cell, work)
}

func (r *Relay) key() []byte {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.core.Key()
}

// update runs f on the core, and wakes whoever has work because of it.
func (r *Relay) update(f func(now mono.Time)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	f(mono.Now())
	if r.core.HasNews() {
		r.pumpNow.Raise()
	}
	if r.core.Pending() {
		r.pushNow.Raise()
	}
}

// pump runs the core's timers, and sends its news and requests upstream.
func (r *Relay) pump(ctx context.Context) {
	tick := time.NewTicker(fanout.TickEvery)
	defer tick.Stop()
	for {
		select {
		case <-tick.C:
		case <-r.pumpNow:
		case <-ctx.Done():
			return
		}
		r.mu.Lock()
		now := mono.Now()
		gone := r.connectionsLocked(r.core.Tick(now))
		news, request := r.core.News(), r.core.Request(now)
		if r.core.Pending() {
			r.pushNow.Raise()
		}
		r.mu.Unlock()

		for _, part := range directory.Encode(&ebbv1.GateNews{Gates: news}) {
			for _, u := range r.uplinks.all() {
				u.send(&ebbv1.FromRelay{News: part})
			}
		}
		if request != nil {
			r.ask(request)
		}
		for _, p := range gone {
			p.conn.Close()
		}
	}
}

func (r *Relay) connectionsLocked(peers []*fanout.Peer) []*peer {
	connections := make([]*peer, len(peers))
	for i, p := range peers {
		connections[i] = r.peers[p]
	}
	return connections
}

// beat shows quiet clients that the relay is running. Each pass is one burst of
// writes, which costs far less than waking for a renewal from each.
func (r *Relay) beat(ctx context.Context) {
	for wait.Sleep(ctx, fanout.TickEvery) {
		r.mu.Lock()
		due := r.connectionsLocked(r.core.Beats(mono.Now()))
		r.mu.Unlock()
		for _, p := range due {
			_ = p.conn.Send(peerwire.Heartbeat) // The peer's own goroutine sees a broken connection.
		}
	}
}

// pushShare is the fewest peers that are worth another goroutine in a push.
const pushShare = 256

// push tells the peers that cannot wait for their next renewal. What happens
// during one pass is told in the next, so a mass reclaim takes a few passes and
// not one for each gate.
func (r *Relay) push(ctx context.Context) {
	for {
		select {
		case <-r.pushNow:
		case <-ctx.Done():
			return
		}
		r.mu.Lock()
		due := r.connectionsLocked(r.core.Due(mono.Now()))
		next := time.Now().Add(r.core.PassGap(len(due)))
		r.mu.Unlock()
		var pass sync.WaitGroup
		for share := range slices.Chunk(due, max(pushShare, len(due)/runtime.GOMAXPROCS(0)+1)) {
			pass.Go(func() {
				for _, p := range share {
					_ = r.tell(p, nil) // The peer's own goroutine sees a broken connection.
				}
			})
		}
		pass.Wait()
		time.Sleep(time.Until(next))
	}
}
