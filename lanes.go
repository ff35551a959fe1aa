package ebb

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternfeed/ebb/internal/mono"
	"github.com/lanternfeed/ebb/internal/peer"
	"github.com/lanternfeed/ebb/internal/place"
	"github.com/lanternfeed/ebb/internal/wait"
	"github.com/lanternfeed/ebb/transport"
)

// linger is how long a lane is kept to a gate that is no longer listed. A gate
// that only stalled is then back in use without a new handshake.
const linger = 20 * time.Second

// firstDials is the time over which a client opens its first lanes. All at once,
// they would delay the very requests that showed them to be wanted.
const firstDials = time.Second

// lanes keeps a lane open to each gate of the client's subset.
type lanes struct {
	client    *Client
	transport transport.Config
	onGate    func(addr string, usable bool)
	ctx       context.Context
	cancel    context.CancelFunc
	running   sync.WaitGroup

	wanted atomic.Bool // a client that never sees a request dials nothing
	usable atomic.Pointer[place.Directory[*gateLane]]

	mu     sync.Mutex // guards these, and each lane's listing; taken before any attempt's
	listed []peer.Gate
	byID   map[uint64]*gateLane
	openBy mono.Time // the end of firstDials, which begins once there is a gate to dial
}

func newLanes(c *Client, cfg Config) *lanes {
	l := &lanes{client: c, transport: cfg.Transport, onGate: cfg.OnGate, byID: map[uint64]*gateLane{}}
	l.ctx, l.cancel = context.WithCancel(context.Background())
	l.usable.Store(&place.Directory[*gateLane]{})
	return l
}

func (l *lanes) directory() place.Directory[*gateLane] { return *l.usable.Load() }

func (l *lanes) want() {
	if !l.wanted.Load() && l.wanted.CompareAndSwap(false, true) {
		go l.change(func() {})
	}
}

// list takes the relay's word on which gates are usable.
func (l *lanes) list(gates []peer.Gate) { l.change(func() { l.listed = gates }) }

func (l *lanes) close() {
	l.change(l.cancel)
	l.running.Wait()
}

// change runs f under the lock, and then brings the lanes and the directory up to date.
func (l *lanes) change(f func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	f()
	if !l.wanted.Load() {
		return
	}
	if l.openBy == 0 && len(l.listed) > 0 {
		l.openBy = mono.Now().Add(firstDials)
	}
	if l.ctx.Err() != nil {
		l.listed = nil
	}
	dir, listed := place.Directory[*gateLane]{}, map[*gateLane]bool{}
	for _, g := range l.listed {
		lane := l.laneLocked(g)
		listed[lane] = true
		if lane.open {
			dir.Add(place.Site{Pool: g.Pool, Shard: g.Shard}, lane, g.Opportunistic, g.Cores)
		}
	}
	l.usable.Store(&dir)
	for _, lane := range l.byID {
		l.setUsableLocked(lane, listed[lane] && lane.open)
		lane.setListed(listed[lane])
	}
}

// laneLocked returns the lane to a gate, which it starts if need be. A new
// process at an old address gets a new lane: the old one may be dead without a sign.
// Both may be listed for a while, so neither lane displaces the other.
func (l *lanes) laneLocked(g peer.Gate) *gateLane {
	if lane := l.byID[g.ID]; lane != nil {
		return lane
	}
	lane := &gateLane{lanes: l, gate: g}
	lane.ctx, lane.cancel = context.WithCancel(l.ctx)
	l.byID[g.ID] = lane
	delay := rand.N(max(1, l.openBy.Sub(mono.Now())))
	l.running.Go(func() {
		wait.Sleep(lane.ctx, delay)
		lane.run()
	})
	return lane
}

func (l *lanes) setUsableLocked(lane *gateLane, usable bool) {
	if lane.usable == usable {
		return
	}
	lane.usable = usable
	if l.onGate != nil {
		l.onGate(lane.gate.Addr, usable)
	}
	// A gate that gave notice still finishes what it can, and refuses the rest itself.
	if !usable && !lane.leaving {
		l.client.lose(lane)
	}
}

// lose tells the attempts in progress that a gate is gone, so that none waits for it.
func (c *Client) lose(lane *gateLane) {
	for _, v := range c.attempts.Range {
		if a, ok := v.(*attempt); ok {
			a.step(func(now mono.Time) { a.place.Lost(now, lane) })
		}
	}
}
