package ebbredis

import (
	"context"
	"sync/atomic"

	"github.com/redis/go-redis/v9"
)

// A sender takes one command, or a pipeline or transaction, through the rest of a client.
type sender = redis.ProcessPipelineHook

// A tap is a hook that treats commands, pipelines and transactions alike, and can find its own place in a client.
type tap struct {
	handle func(ctx context.Context, at *link, cmds []redis.Cmder) error
}

// A link is a tap's place in one chain of hooks. go-redis builds new chains whenever a hook is added
// or a client is derived, and does not say for which client.
type link struct {
	next sender
	// forPlans is set once it is known how a plan's commands go on from here.
	forPlans atomic.Pointer[way]
}

// links are in a client's three chains: for commands, pipelines and transactions.
type links [3]*link

func (*tap) DialHook(next redis.DialHook) redis.DialHook { return next }

func (t *tap) ProcessHook(next redis.ProcessHook) redis.ProcessHook {
	send := t.ProcessPipelineHook(func(ctx context.Context, cmds []redis.Cmder) error { return next(ctx, cmds[0]) })
	return func(ctx context.Context, cmd redis.Cmder) error { return send(ctx, []redis.Cmder{cmd}) }
}

func (t *tap) ProcessPipelineHook(next sender) sender {
	at := &link{next: next}
	return func(ctx context.Context, cmds []redis.Cmder) error {
		switch p, isProbe := ctx.Value(probeKey{}).(*probe); {
		case !isProbe:
			return t.handle(ctx, at, cmds)
		case p.seeks != t:
			return next(ctx, cmds)
		default:
			p.found = at
			return nil
		}
	}
}

// A probe is a PING that goes no further than the tap that it seeks.
type probe struct {
	seeks *tap
	found *link
}

type probeKey struct{}

// find returns the tap's present links in c. Where an earlier hook keeps the probe back, the link sends nothing.
func (t *tap) find(c redis.UniversalClient) (found links) {
	for i, way := range []redis.Cmdable{c, c.Pipeline(), c.TxPipeline()} {
		p := &probe{seeks: t, found: &link{next: func(context.Context, []redis.Cmder) error { return errNoProbe }}}
		ctx := context.WithValue(context.Background(), probeKey{}, p)
		way.Ping(ctx)
		if pipe, ok := way.(redis.Pipeliner); ok {
			_, _ = pipe.Exec(ctx)
		}
		found[i] = p.found
	}
	return found
}
