package ebbredis

import (
	"context"
	"fmt"
	"net"
	"slices"
	"sync"

	"github.com/redis/go-redis/v9"

	"github.com/lanternfeed/ebb/internal/base/extra"
	"github.com/lanternfeed/ebb/internal/client"
)

// A router takes a plan's commands through all of baseline's hooks, and from there to the plans' connections.
type router struct {
	reader
	baseline redis.UniversalClient
	head     *tap  // in baseline and all that is derived from it
	bare     links // in the plans' client, past all of its user's hooks
	mismatch error // why the plans' client cannot stand in for baseline, if so
	// sameServers says that a cursor from one client is good on the other.
	sameServers bool

	extending sync.Mutex
}

// route handles every command that comes to the head.
func (r *router) route(ctx context.Context, at *link, cmds []redis.Cmder) error {
	if _, isExtra := extra.From(ctx); !isExtra {
		if ctx == context.Background() {
			failPlansAmong(cmds)
		}
		return client.Read(ctx, r.store, func() error { return at.next(ctx, cmds) })
	}
	if ctx.Value(stayingKey{}) != nil {
		return at.next(ctx, cmds)
	}
	if r.mismatch != nil {
		return trespass(ctx, r.mismatch, at.next, cmds)
	}
	on := r.wayOn(at)
	if on == nil {
		return trespass(ctx, errOtherClient, at.next, cmds)
	}
	// Only the server that gave a cursor knows its meaning, so no page of a scan can be sent
	// again to another. All pages that baseline may be waiting for therefore go to its own server.
	if !r.sameServers && slices.ContainsFunc(cmds, isScan) {
		if timeout, detached := client.OwnLimits(ctx); detached {
			return r.read(ctx, cmds, &way{hooks: on.hooks, tail: on.tail})
		} else if !timeout.IsZero() {
			return trespass(ctx, errScans, at.next, cmds)
		}
	}
	return r.read(ctx, cmds, on)
}

// wayOn is nil for a link of a client that was derived from baseline.
func (r *router) wayOn(at *link) *way {
	if on := at.forPlans.Load(); on != nil {
		return on
	}
	r.extending.Lock()
	defer r.extending.Unlock()
	if at.forPlans.Load() != nil {
		return at.forPlans.Load()
	}
	if present := r.head.find(r.baseline); slices.Contains(present[:], at) { // Baseline has got another hook.
		for i, extended := range r.extend(func() links { return r.bare }) {
			present[i].forPlans.Store(extended.forPlans.Load())
		}
	}
	return at.forPlans.Load()
}

// A way leads through baseline's later hooks to their tail, and from there into the plans' client.
type way struct {
	hooks    sender
	tail     *tap
	forPlans sender // nil for a way that stays in baseline's client
}

// extend puts a tail after baseline's last hook, where plans' commands cross over to into. It returns the head's new links.
func (r *router) extend(into func() links) links {
	tail := new(tap)
	tail.handle = func(ctx context.Context, at *link, cmds []redis.Cmder) error {
		if p := r.passageOf(ctx, cmds); p != nil && p.tail == tail {
			return r.exchange(ctx, cmds, p, at.next)
		}
		return at.next(ctx, cmds)
	}
	r.baseline.AddHook(tail)
	heads := r.head.find(r.baseline)
	for chain, at := range heads {
		at.forPlans.Store(&way{at.next, tail, func(ctx context.Context, cmds []redis.Cmder) error { return into()[chain].next(ctx, cmds) }})
	}
	return heads
}

// trespass fails the plan. Only the commands of its detached work are sent, and on baseline's connections.
func trespass(ctx context.Context, why error, next sender, cmds []redis.Cmder) error {
	sent := false
	err := extra.Trespass(ctx, why, func() error {
		sent = true
		return next(withoutPassage(ctx), cmds)
	})
	if !sent {
		err = fmt.Errorf("%w: %w", context.Canceled, err) // As in read.
		failAll(cmds, err)
	}
	return err
}

// noSubscriptions refuses a plan's subscription. That passes no command hook, but it alone dials with its caller's context.
type noSubscriptions struct{ *tap }

func (noSubscriptions) DialHook(next redis.DialHook) redis.DialHook {
	return func(ctx context.Context, network, addr string) (conn net.Conn, err error) {
		if _, isExtra := extra.From(ctx); !isExtra {
			return next(ctx, network, addr)
		}
		err = extra.Trespass(ctx, errSubscribes, func() (err error) {
			conn, err = next(ctx, network, addr)
			return err
		})
		return conn, err
	}
}
