// Package ebbredis lets plans read Redis, Valkey or anything else that go-redis speaks to, as a pool of the kind store.
package ebbredis

import (
	"context"
	"errors"
	"sync"

	"github.com/redis/go-redis/v9"
)

var (
	errOtherClient = errors.New("ebbredis: a plan may use only the client that was given to Store, " +
		"and not one from its Conn, Watch, WithTimeout, AutoPipeline or ForEach methods")
	errSubscribes = errors.New("ebbredis: a plan cannot subscribe, since a subscription is not a read that ends")
	errNoProbe    = errors.New("ebbredis: a hook that was added before Store must pass on a PING with its context")
)

// Store hooks the client that baseline uses. It treats each command or pipeline as one
// ebb.Read of the named store, and sends those of plans on the connections of forPlans, which must be a second
// client for the same data. So a plan never holds a connection that baseline is waiting for. The one
// exception is a detached scan where the two may use different servers, since baseline may share its cursor.
//
//	ebbredis.Store("features", rdb, redis.NewClient(&redis.Options{Addr: addr}))
//
// A plan's command passes each of baseline's hooks once, whenever that was added. The hooks of forPlans are taken
// for copies and skipped, except those added after Store while baseline gets no more. Plans fail if the two
// clients differ in DB, Protocol or the names of a Ring's live shards.
//
// Any error but redis.Nil fails the plan. So does a command on a client that was derived from baseline,
// such as a Conn, since forPlans cannot stand in for it, and so does a subscription. A command that has been
// sent is read to its end even if the plan is abandoned, which keeps its connection usable.
//
// Call Store before forPlans is first used, and before deriving any client from baseline.
func Store(store string, baseline, forPlans redis.UniversalClient) {
	r := &router{reader: reader{store: store, sameShards: sameShards(baseline, forPlans)}, baseline: baseline, mismatch: mismatch(baseline, forPlans)}
	r.sameServers = sameServers(baseline, forPlans)
	entry := &tap{func(ctx context.Context, at *link, cmds []redis.Cmder) error { return at.next(ctx, cmds) }}
	forPlans.AddHook(entry)
	if single, ok := forPlans.(*redis.Client); ok {
		watchConnections(single)
	}
	if _, isRing := forPlans.(*redis.Ring); isRing {
		eachShard(forPlans, checkAtShard)
	}
	eachShard(forPlans, watchConnections)
	r.bare = entry.find(forPlans)

	r.head = &tap{r.route}
	baseline.AddHook(noSubscriptions{r.head})
	eachShard(baseline, func(shard *redis.Client) { shard.AddHook(noSubscriptions{r.head}) })
	r.extend(sync.OnceValue(func() links { return entry.find(forPlans) }))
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
