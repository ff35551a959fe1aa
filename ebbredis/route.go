package ebbredis

import (
	"context"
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
	if r.mismatch != nil {
		return trespass(ctx, r.mismatch, at.next, cmds)
	}
	send := r.wayOn(at)
	if send == nil {
		return trespass(ctx, errOtherClient, at.next, cmds)
	}
	answer := (*send)(ctx, cmds)
	if err := failureOf(answer, cmds); err != nil { // A later hook may have failed it unsent.
		_ = extra.Refuse(ctx, err)
	}
	return answer
}

// wayOn is nil for a link of a client that was derived from baseline.
func (r *router) wayOn(at *link) *sender {
	if send := at.forPlans.Load(); send != nil {
		return send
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

// A crossing says where a plan's commands leave baseline's client, and for which chain of the plans' client.
type crossing struct {
	tail  *tap
	chain int
}

type crossingKey struct{}

// extend puts a tail after baseline's last hook, where plans' commands cross over to into. It returns the head's new links.
func (r *router) extend(into func() links) links {
	tail := new(tap)
	tail.handle = func(ctx context.Context, at *link, cmds []redis.Cmder) error {
		if c, _ := ctx.Value(crossingKey{}).(crossing); c.tail == tail {
			return r.read(ctx, cmds, into()[c.chain].next)
		}
		return at.next(ctx, cmds)
	}
	r.baseline.AddHook(tail)
	heads := r.head.find(r.baseline)
	for chain, at := range heads {
		at.forPlans.Store(new(sender(func(ctx context.Context, cmds []redis.Cmder) error {
			return at.next(context.WithValue(ctx, crossingKey{}, crossing{tail, chain}), cmds)
		})))
	}
	return heads
}

// trespass fails the plan. Only the commands of its detached work are sent, and on baseline's connections.
func trespass(ctx context.Context, why error, next sender, cmds []redis.Cmder) error {
	sent := false
	err := extra.Trespass(ctx, why, func() error {
		sent = true
		return next(context.WithValue(ctx, crossingKey{}, nil), cmds)
	})
	if !sent {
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
