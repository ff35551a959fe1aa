package ebbredis

import (
	"context"
	"net"

	"github.com/redis/go-redis/v9"

	"github.com/lanternfeed/ebb/internal/base/extra"
)

// A sender takes one command, or a pipeline or transaction, through the rest of a client.
type sender = redis.ProcessPipelineHook

// A hook treats commands, pipelines and transactions alike.
type hook func(ctx context.Context, cmds []redis.Cmder, next sender) error

func (hook) DialHook(next redis.DialHook) redis.DialHook { return next }

func (h hook) ProcessHook(next redis.ProcessHook) redis.ProcessHook {
	send := func(ctx context.Context, cmds []redis.Cmder) error { return next(ctx, cmds[0]) }
	return func(ctx context.Context, cmd redis.Cmder) error { return h(ctx, []redis.Cmder{cmd}, send) }
}

func (h hook) ProcessPipelineHook(next sender) sender {
	return func(ctx context.Context, cmds []redis.Cmder) error { return h(ctx, cmds, next) }
}

// onDial is a hook that also stands around dials. Only a subscription dials with its caller's context, and it passes no other hook.
type onDial struct {
	hook
	around func(ctx context.Context, dial func(context.Context) error) error
}

func (o onDial) DialHook(next redis.DialHook) redis.DialHook {
	return func(ctx context.Context, network, addr string) (conn net.Conn, err error) {
		if _, isExtra := extra.From(ctx); !isExtra {
			return next(ctx, network, addr)
		}
		err = o.around(ctx, func(ctx context.Context) (err error) {
			conn, err = next(ctx, network, addr)
			return err
		})
		return conn, err
	}
}

// eachShard calls f for the shards that c has, if any, and for those that it gets later.
func eachShard(c redis.UniversalClient, f func(*redis.Client)) {
	shards, ok := c.(sharded)
	if !ok {
		return
	}
	shards.OnNewNode(f)
	// With a context that has ended, a cluster's client lists the nodes that it knows and dials none.
	ended, cancel := context.WithCancel(context.Background())
	cancel()
	_ = shards.ForEachShard(ended, func(_ context.Context, shard *redis.Client) error {
		f(shard)
		return nil
	})
}

// sharded is a Ring or a ClusterClient. It hands out its shards' clients, which do not inherit its hooks.
type sharded interface {
	OnNewNode(func(*redis.Client))
	ForEachShard(context.Context, func(context.Context, *redis.Client) error) error
}
