package ebbredis_test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/lanternfeed/ebb/ebbredis"
	"github.com/lanternfeed/ebb/internal/base/extra"
)

func TestAPlanThatLacksItsScriptLoadsItForTheNext(t *testing.T) {
	_, forPlans := startRedis(t)
	script := redis.NewScript("return 's'")
	run := func(ctx context.Context) string { return fmt.Sprint(script.Run(ctx, forPlans, nil).Val()) }
	first, next := do(t.Context(), t, base, run), do(t.Context(), t, base, run)
	if first.Value != "base" || !strings.Contains(fmt.Sprint(first.Err), "NOSCRIPT") || next.Value != "s" {
		t.Errorf("got %+v, and then %+v", first, next)
	}
}

// go-redis lets such a read run on, and returns no error.
func TestAReadThatOutlastsItsTimeoutFailsThePlanWithoutContextTimeoutEnabled(t *testing.T) {
	server, _ := startRedis(t)
	for _, late := range []bool{false, true} {
		var expire func()
		forPlans := closing(t, redis.NewClient(&redis.Options{Addr: "replica:1", Dialer: func(ctx context.Context, _, _ string) (net.Conn, error) {
			conn, err := dialing(server)(ctx, "", "")
			return watched{conn, "strlen", func() { expire() }}, err
		}}))
		ebbredis.Store("features", kinds(t, server)["single"](nil), forPlans)
		res := do(t.Context(), t, base, func(plan context.Context) string {
			ctx, cancel := context.WithCancel(plan)
			defer cancel()
			expire = map[bool]func(){true: cancel, false: func() {}}[late]
			return fmt.Sprint(forPlans.StrLen(ctx, "k").Val())
		})
		if (res.Value == "1") == late || (res.Value == "base") != late {
			t.Errorf("late %v: got %+v", late, res)
		}
	}
}

func TestAScriptMustRunForTheKeysThatLackedIt(t *testing.T) {
	_, rdb := startRedis(t)
	script := redis.NewScript("return KEYS[1] .. ARGV[1]")
	for _, again := range [][2]string{{"b", "1"}, {"a", "2"}} {
		rdb.ScriptFlush(t.Context())
		if res := do(t.Context(), t, base, func(ctx context.Context) string {
			script.EvalSha(ctx, rdb, []string{"a"}, "1")
			return fmt.Sprint(script.Eval(ctx, rdb, again[:1], again[1]).Val())
		}); res.Value != "base" {
			t.Errorf("%v: got %+v", again, res)
		}
	}
}

// afterPipeline is a hook that is called when a pipeline of one kind of command has been answered.
type afterPipeline struct {
	idleHook
	of   string
	call func()
}

func (a afterPipeline) ProcessPipelineHook(next redis.ProcessPipelineHook) redis.ProcessPipelineHook {
	return func(ctx context.Context, cmds []redis.Cmder) error {
		if cmds[0].Name() == a.of {
			defer a.call()
		}
		return next(ctx, cmds)
	}
}

func TestAMissingKeyHidesNoShardThatGaveNoConnection(t *testing.T) {
	server, _ := startRedis(t)
	refusedByRedis := server.Do(t.Context(), "no-such-command").Err()
	for _, refusal := range []error{errors.New("no connection"), refusedByRedis} {
		answered, answer := context.WithCancel(t.Context())
		open := func() redis.UniversalClient {
			return closing(t, redis.NewRing(&redis.RingOptions{
				Addrs: map[string]string{"sound": "127.0.0.1:1", "full": "127.0.0.1:2"}, HeartbeatFn: alwaysUp,
				NewClient: func(o *redis.Options) *redis.Client {
					o.Dialer = func(ctx context.Context, _, _ string) (net.Conn, error) {
						return new(net.Dialer).DialContext(ctx, "unix", server.Options().Addr)
					}
					if o.Addr == "127.0.0.1:2" {
						o.OnConnect = func(context.Context, *redis.Conn) error { <-answered.Done(); return refusal }
					}
					shard := redis.NewClient(o)
					shard.AddHook(afterPipeline{of: "get", call: answer})
					return shard
				},
			}))
		}
		ring := open()
		ebbredis.Store("features", open(), ring)
		if res := do(t.Context(), t, base, func(ctx context.Context) string {
			pipe := ring.Pipeline()
			for key := range 20 {
				pipe.Get(ctx, fmt.Sprint(key))
			}
			_, _ = pipe.Exec(ctx)
			return "deep"
		}); res.Value != "base" {
			t.Errorf("%v: got %+v", refusal, res)
		}
	}
}

func TestAHandshakeThatOutlastedItsPlanLeavesAConnectionForTheNext(t *testing.T) {
	server, _ := startRedis(t)
	for kind, open := range kinds(t, server) {
		for way := range 3 {
			ctx, abandon := context.WithCancel(t.Context())
			var inPlans atomic.Int32
			forPlans := open(func(ctx context.Context, _ *redis.Conn) error {
				if _, isPlans := extra.From(ctx); isPlans {
					inPlans.Add(1)
					abandon()
				} else if inPlans.Load() == 0 {
					return errors.New("a cluster's own lookups must leave no connection ready")
				}
				return nil
			})
			pinged := make(chan struct{}, 1)
			ebbredis.Store("features", open(nil), forPlans)
			hookServers(forPlans, afterPipeline{of: "ping", call: func() { pinged <- struct{}{} }})
			ended := make(chan error, 2)
			count := func(ctx context.Context) string {
				on := []redis.Cmdable{forPlans, forPlans.Pipeline(), forPlans.TxPipeline()}[way]
				cmd := on.Incr(ctx, fmt.Sprint(kind, way))
				if pipe, ok := on.(redis.Pipeliner); ok {
					_, _ = pipe.Exec(ctx)
				}
				ended <- cmd.Err()
				return fmt.Sprint(cmd.Val())
			}
			do(ctx, t, base, count)
			err := <-ended
			<-pinged
			if res := do(t.Context(), t, base, count); err == nil || res.Value != "1" || inPlans.Load() != 1 {
				t.Errorf("%s, way %d: after %v and %d handshakes in plans, got %+v", kind, way, err, inPlans.Load(), res)
			}
		}
	}
}

func hookServers(c redis.UniversalClient, hook redis.Hook) {
	switch c := c.(type) {
	case *redis.Client:
		c.AddHook(hook)
	case *redis.Ring:
		c.GetShardClients()[0].AddHook(hook)
	case *redis.ClusterClient:
		c.OnNewNode(func(node *redis.Client) { node.AddHook(hook) })
	}
}

func TestThePlansClientRefusesACallThatHasLostItsPlan(t *testing.T) {
	_, forPlans := startRedis(t)
	batcher, err := forPlans.AutoPipeline()
	if err != nil {
		t.Fatal(err)
	}
	got := make(chan error, 2)
	do(t.Context(), t, base, func(ctx context.Context) string {
		got <- batcher.Get(ctx, "k").Err()
		got <- forPlans.Get(context.Background(), "k").Err()
		return "deep"
	})
	for range cap(got) {
		if err := <-got; !strings.Contains(fmt.Sprint(err), "plan's context") {
			t.Errorf("got %v", err)
		}
	}
	if err := forPlans.Ping(context.Background()).Err(); err != nil {
		t.Errorf("a health check got %v", err)
	}
}
