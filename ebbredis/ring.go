package ebbredis

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/redis/go-redis/v9"
)

var errOpaqueRing = errors.New("ebbredis: this version of go-redis does not show where a Ring looks for a key, so plans cannot use one")

// A placer names the live shard that a Ring would ask for a key.
type placer interface{ Hash(key string) string }

// sameShards returns a check that both clients would look for some commands' keys in the same places. Each Ring keeps its
// own list of shards and drops those that it finds down. The others then answer for their keys, as missing.
func sameShards(baseline, forPlans redis.UniversalClient) func([]redis.Cmder) error {
	ours, isRing := baseline.(*redis.Ring)
	theirs, both := forPlans.(*redis.Ring)
	if !isRing || !both {
		return func([]redis.Cmder) error { return nil }
	}
	want, got := *field[placer](ours, "sharding"), *field[placer](theirs, "sharding")
	return func(cmds []redis.Cmder) error {
		if want == nil || got == nil {
			return errOpaqueRing
		}
		if ours.Len() != theirs.Len() {
			return fmt.Errorf("ebbredis: the Ring for plans has %d live shards, and baseline's has %d", theirs.Len(), ours.Len())
		}
		for _, cmd := range cmds {
			for _, arg := range cmd.Args() { // Only go-redis knows which is the key, and Rings that agree do so for any text.
				if key := keyText(arg); want.Hash(key) != got.Hash(key) {
					return fmt.Errorf("ebbredis: the Ring for plans looks on the shard %q where baseline's looks on %q", got.Hash(key), want.Hash(key))
				}
			}
		}
		return nil
	}
}

// A shardCheck keeps one read of a plan's from any shard on which baseline would not look.
type shardCheck struct {
	*passage
	sameShards  func([]redis.Cmder) error
	onBaselines sender
	// atShard is set once a shard has asked. None does if a hook has replaced the context.
	atShard atomic.Bool
}

type shardCheckKey struct{}

// around sends the read through the plans' client.
func (c *shardCheck) around(ctx context.Context, cmds []redis.Cmder) error {
	return c.send(ctx, cmds, func(ctx context.Context, cmds []redis.Cmder) error {
		answer := c.forPlans(context.WithValue(ctx, shardCheckKey{}, c), cmds)
		if err := c.sameShards(cmds); err != nil {
			if c.failed.CompareAndSwap(nil, &err); !c.atShard.Load() {
				failAll(cmds, err)
				return err
			}
		}
		return answer
	})
}

// send passes commands to next only while the Rings agree.
func (c *shardCheck) send(ctx context.Context, cmds []redis.Cmder, next sender) error {
	err := c.sameShards(cmds)
	if err == nil {
		return next(ctx, cmds)
	}
	c.failed.CompareAndSwap(nil, &err)
	return trespass(c.plan, err, func(_ context.Context, cmds []redis.Cmder) error { // A hook may have given ctx no mark.
		return c.onBaselines(withoutPassage(ctx), cmds)
	}, cmds)
}

// checkAtShard repeats a read's check once its Ring has chosen this shard, at each try. Nothing
// has been sent then, so a detached read can still go to baseline's Ring without being run twice.
func checkAtShard(shard *redis.Client) {
	shard.AddHook(&tap{func(ctx context.Context, at *link, cmds []redis.Cmder) error {
		c, _ := ctx.Value(shardCheckKey{}).(*shardCheck)
		if c == nil {
			return at.next(ctx, cmds)
		}
		c.atShard.Store(true)
		// A new connection's handshake passes here too.
		return c.send(context.WithValue(ctx, shardCheckKey{}, nil), cmds, at.next)
	}})
}

func keyText(arg any) string {
	switch arg := arg.(type) {
	case string:
		return arg
	case []byte:
		return string(arg)
	default:
		return fmt.Sprint(arg)
	}
}
