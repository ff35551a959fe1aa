// Package ebbredis lets plans read Redis, Valkey or anything else that go-redis speaks to, as a pool of the kind store.
package ebbredis

import (
	"context"

	"github.com/redis/go-redis/v9"

	"github.com/lanternfeed/ebb/internal/base/extra"
	"github.com/lanternfeed/ebb/internal/client"
)

// Store hooks two clients of the same data. Baseline calls the first, and plans call the second.
//
//	rdb, forPlans := redis.NewClient(&options), redis.NewClient(&options)
//	ebbredis.Store("features", rdb, forPlans)
//
// On forPlans, each command or pipeline waits for its plan's turn at the named store, and any error but redis.Nil fails
// the plan. A command that has been sent is read to its end even if the plan is abandoned, which keeps its connection usable.
// Plans fail if the two clients differ in DB, Protocol or the names of a Ring's live shards.
//
// A call on baseline is never moved, repeated, delayed or refused. A plan that makes one fails, and then rests.
//
// Call Store once both clients have their other hooks, and before deriving any client from them.
func Store(store string, baseline, forPlans redis.UniversalClient) {
	s := client.NewStore(store, "the second client that was given to ebbredis.Store")
	hookBaseline(s, baseline)
	if forPlans != baseline {
		hookPlans(s, baseline, forPlans)
	}
}

func hookBaseline(s *client.Store, baseline redis.UniversalClient) {
	all := hook(func(ctx context.Context, cmds []redis.Cmder, next sender) error {
		return s.OnBaselines(ctx, func(ctx context.Context) error { return next(ctx, cmds) })
	})
	onlyPlans := hook(func(ctx context.Context, cmds []redis.Cmder, next sender) error {
		if _, isExtra := extra.From(ctx); isExtra {
			return all(ctx, cmds, next)
		}
		return next(ctx, cmds)
	})
	baseline.AddHook(onDial{all, s.OnBaselines})
	eachShard(baseline, func(shard *redis.Client) { shard.AddHook(onDial{onlyPlans, s.OnBaselines}) })
}
