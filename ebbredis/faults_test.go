package ebbredis_test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/lanternfeed/ebb/ebbredis"
)

func TestAPlanCannotUseAClientWithAnotherTimeout(t *testing.T) {
	rdb, _ := startRedis(t)
	onlyOutsidePlans(t, func(ctx context.Context) string { return rdb.WithTimeout(time.Minute).Get(ctx, "k").Val() })
}

func TestAScriptMustRunForTheKeysThatLackedIt(t *testing.T) {
	rdb, _ := startRedis(t)
	script := redis.NewScript("return KEYS[1] .. ARGV[1]")
	for again, want := range map[[2]string]string{{"a", "1"}: "a1", {"b", "1"}: "base", {"a", "2"}: "base"} {
		rdb.ScriptFlush(t.Context())
		if res := do(t.Context(), t, base, func(ctx context.Context) string {
			script.EvalSha(ctx, rdb, []string{"a"}, "1")
			return fmt.Sprint(script.Eval(ctx, rdb, again[:1], again[1]).Val())
		}); res.Value != want {
			t.Errorf("%v: got %+v, want %q", again, res, want)
		}
	}
}

// afterPipeline is a hook that is called when a pipeline of GETs has been answered.
type afterPipeline struct {
	idleHook
	call func()
}

func (a afterPipeline) ProcessPipelineHook(next redis.ProcessPipelineHook) redis.ProcessPipelineHook {
	return func(ctx context.Context, cmds []redis.Cmder) error {
		if cmds[0].Name() == "get" {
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
					shard.AddHook(afterPipeline{call: answer})
					return shard
				},
			}))
		}
		ring := open()
		ebbredis.Store("features", ring, open())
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

func TestAConnectionWhoseHandshakeOutlastedItsPlanServesTheNext(t *testing.T) {
	server, _ := startRedis(t)
	type planKey struct{}
	for kind, open := range kinds(t, server) {
		for way := range 3 {
			ctx, abandon := context.WithCancel(context.WithValue(t.Context(), planKey{}, true))
			handshakes := 0
			rdb, forPlans := open(nil), open(func(ctx context.Context, _ *redis.Conn) error {
				if ctx.Value(planKey{}) == nil {
					return errors.New("a cluster's own lookups must leave no connection ready")
				}
				if handshakes++; handshakes == 1 {
					abandon()
					<-ctx.Done()
				}
				return nil
			})
			ebbredis.Store("features", rdb, forPlans)
			ended := make(chan error, 2)
			count := func(ctx context.Context) string {
				on := []redis.Cmdable{rdb, rdb.Pipeline(), rdb.TxPipeline()}[way]
				cmd := on.Incr(ctx, fmt.Sprint(kind, way))
				if pipe, ok := on.(redis.Pipeliner); ok {
					_, _ = pipe.Exec(ctx)
				}
				ended <- cmd.Err()
				return fmt.Sprint(cmd.Val())
			}
			do(ctx, t, base, count)
			err := <-ended
			if res := do(context.WithoutCancel(ctx), t, base, count); err == nil || res.Value != "1" || handshakes != 1 {
				t.Errorf("%s, way %d: after %v and %d handshakes, got %+v", kind, way, err, handshakes, res)
			}
		}
	}
}

func TestAPlanCannotJoinBaselinesAutomaticPipelines(t *testing.T) {
	rdb, _ := startRedis(t)
	batcher, err := rdb.AutoPipeline()
	if err != nil {
		t.Fatal(err)
	}
	get := func(ctx context.Context) string { return batcher.Get(ctx, "k").Val() }
	if res := do(t.Context(), t, get, func(ctx context.Context) string { return batcher.HGet(ctx, "k", "f").Val() }); res.Value != "v" {
		t.Errorf("got %+v", res)
	}
}
