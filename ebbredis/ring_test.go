package ebbredis_test

import (
	"context"
	"fmt"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/lanternfeed/ebb/ebbredis"
)

func TestPlansFailWhileTheirRingLooksElsewhereThanBaselines(t *testing.T) {
	const rows = 24
	servers := map[string]string{}
	for _, addr := range []string{"a:1", "b:1"} {
		server, _ := startRedis(t)
		servers[addr] = server.Options().Addr
	}
	open := func(bIsDown *atomic.Bool) *redis.Ring {
		ring := redis.NewRing(&redis.RingOptions{
			Addrs: map[string]string{"a": "a:1", "b": "b:1"}, HeartbeatFrequency: time.Millisecond,
			HeartbeatFn: func(_ context.Context, shard *redis.Client) bool {
				return shard.Options().Addr != "b:1" || !bIsDown.Load()
			},
			Dialer: func(ctx context.Context, _, addr string) (net.Conn, error) {
				return new(net.Dialer).DialContext(ctx, "unix", servers[addr])
			},
		})
		closing(t, ring)
		return ring
	}
	var down atomic.Bool
	rdb, forPlans := open(new(atomic.Bool)), open(&down)
	ebbredis.Store("features", rdb, forPlans)
	count := func(ctx context.Context) string {
		var found int64
		for i := range rows {
			found += forPlans.Exists(ctx, fmt.Sprint("row", i)).Val()
		}
		return fmt.Sprint(found)
	}
	expect := func(when, want string) {
		t.Helper()
		for i := range rows {
			rdb.Set(t.Context(), fmt.Sprint("row", i), "v", 0)
		}
		if res := do(t.Context(), t, base, count); res.Value != want {
			t.Errorf("%s: got %+v, want %s", when, res, want)
		}
	}
	setDown := func(is bool, live int) {
		for down.Store(is); forPlans.Len() != live; {
			time.Sleep(time.Millisecond)
		}
	}
	setDown(true, 1)
	expect("with a shard down for plans", "base")
	setDown(false, 2)
	expect("once it is back", fmt.Sprint(rows))
	renamed := map[string]string{"a": "a:1", "c": "b:1"}
	rdb.SetAddrs(renamed)
	expect("after baseline's shards have changed", "base")
	forPlans.SetAddrs(renamed)
	expect("after both have", fmt.Sprint(rows))
}

func TestRingsThatComeToDifferDuringAReadFailOnlyThePlan(t *testing.T) {
	const keys = 6
	two := map[string]string{"a": "a:1", "b": "b:1"}
	servers := map[string]string{}
	for _, addr := range two {
		server, _ := startRedis(t)
		servers[addr] = server.Options().Addr
	}
	open := func() *redis.Ring {
		ring := redis.NewRing(&redis.RingOptions{Addrs: two, HeartbeatFrequency: time.Hour, Dialer: func(ctx context.Context, _, addr string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "unix", servers[addr])
		}})
		closing(t, ring)
		return ring
	}
	for _, when := range []string{"earlier", "before a shard is chosen", "once it has answered"} {
		for way, send := range map[string]func(context.Context, *redis.Ring, string) *redis.IntCmd{
			"command": func(ctx context.Context, rdb *redis.Ring, key string) *redis.IntCmd { return rdb.Incr(ctx, key) },
			"pipeline": func(ctx context.Context, rdb *redis.Ring, key string) *redis.IntCmd {
				return incrIn(ctx, rdb.Pipeline(), key)
			},
			"transaction": func(ctx context.Context, rdb *redis.Ring, key string) *redis.IntCmd {
				return incrIn(ctx, rdb.TxPipeline(), key)
			},
		} {
			rdb, forPlans := open(), open()
			ebbredis.Store("features", rdb, forPlans)
			dropIf := func(now string) {
				if now == when {
					forPlans.SetAddrs(map[string]string{"a": "a:1"})
				}
			}
			forPlans.AddHook(around{func() { dropIf("before a shard is chosen") }, func() { dropIf("once it has answered") }})
			for i := range keys {
				key, got := fmt.Sprint(when, way, i), make(chan *redis.IntCmd, 1)
				rdb.Set(t.Context(), key, 41, 0)
				forPlans.SetAddrs(two)
				dropIf("earlier")
				res := do(t.Context(), t, base, func(ctx context.Context) string {
					send(ctx, forPlans, "own"+key)
					got <- send(context.WithoutCancel(ctx), rdb, key)
					return "plan"
				})
				if cmd := <-got; cmd.Err() != nil || cmd.Val() != 42 || !strings.Contains(fmt.Sprint(res.Err), "live shards") {
					t.Errorf("a %s whose Ring loses a shard %s: got %v, and %+v", way, when, cmd, res)
					break
				}
			}
		}
	}
}

func incrIn(ctx context.Context, pipe redis.Pipeliner, key string) *redis.IntCmd {
	cmd := pipe.Incr(ctx, key)
	_, _ = pipe.Exec(ctx)
	return cmd
}

// around is a hook that acts on each side of a command or pipeline.
type around struct{ before, after func() }

func (around) DialHook(next redis.DialHook) redis.DialHook { return next }

func (a around) ProcessHook(next redis.ProcessHook) redis.ProcessHook {
	return func(ctx context.Context, cmd redis.Cmder) error {
		a.before()
		defer a.after()
		return next(ctx, cmd)
	}
}

func (a around) ProcessPipelineHook(next redis.ProcessPipelineHook) redis.ProcessPipelineHook {
	return func(ctx context.Context, cmds []redis.Cmder) error {
		a.before()
		defer a.after()
		return next(ctx, cmds)
	}
}

func TestARingOfReplicasServesPlans(t *testing.T) {
	server, _ := startRedis(t)
	ring := func(addrs map[string]string) redis.UniversalClient {
		return closing(t, redis.NewRing(&redis.RingOptions{Addrs: addrs, HeartbeatFn: alwaysUp, Dialer: dialing(server)}))
	}
	forPlans := ring(map[string]string{"a": "a:2", "b": "b:2"})
	ebbredis.Store("features", ring(map[string]string{"a": "a:1", "b": "b:1"}), forPlans)
	if res := do(t.Context(), t, base, func(ctx context.Context) string { return forPlans.Get(ctx, "k").Val() }); res.Value != "v" {
		t.Errorf("got %+v", res)
	}
}
