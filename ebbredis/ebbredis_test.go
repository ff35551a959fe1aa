package ebbredis_test

import (
	"context"
	"fmt"
	"net"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/lanternfeed/ebb"
	"github.com/lanternfeed/ebb/ebbredis"
	"github.com/lanternfeed/ebb/ebbtest"
)

// startRedis returns baseline's client and the plans', each with one connection. The key "k" holds "v".
func startRedis(t *testing.T) (rdb, forPlans *redis.Client) {
	if _, err := exec.LookPath("redis-server"); err != nil {
		t.Skip("redis-server is not installed")
	}
	socket := filepath.Join(t.TempDir(), "s")
	server := exec.CommandContext(t.Context(), "redis-server", "--port", "0", "--unixsocket", socket, "--save", "")
	if err := server.Start(); err != nil {
		t.Fatal(err)
	}
	dial := func() *redis.Client {
		return redis.NewClient(&redis.Options{Network: "unix", Addr: socket, PoolSize: 1, ContextTimeoutEnabled: true, DialerRetries: 1000, DialerRetryTimeout: 10 * time.Millisecond})
	}
	rdb, forPlans = dial(), dial()
	t.Cleanup(func() { _, _, _ = rdb.Close(), forPlans.Close(), server.Wait() })
	ebbredis.Store("features", rdb, forPlans)
	if err := rdb.Set(t.Context(), "k", "v", 0).Err(); err != nil {
		t.Fatal(err)
	}
	return rdb, forPlans
}

// do runs a plan that drops every error.
func do(ctx context.Context, t *testing.T, baseline, plan func(context.Context) string) ebb.Result[string] {
	res, _ := ebb.Do(ctx, ebbtest.Enhanced(t, "deep", nil), ebb.Request{},
		func(ctx context.Context) (string, error) { return baseline(ctx), nil },
		ebb.Plans[string]{"deep": func(ctx context.Context) (string, error) { return plan(ctx), nil }})
	return res
}

func TestOnlyRealErrorsFailAPlan(t *testing.T) {
	_, rdb := startRedis(t)
	piped := func(pipe redis.Pipeliner, last ...any) func(context.Context) string {
		return func(ctx context.Context) string {
			missing, found := pipe.Get(ctx, "missing"), pipe.Get(ctx, "k")
			pipe.Do(ctx, last...)
			_, _ = pipe.Exec(ctx)
			return missing.Val() + found.Val()
		}
	}
	for name, c := range map[string]struct {
		plan func(context.Context) string
		want string
	}{
		"a key":          {func(ctx context.Context) string { return rdb.Get(ctx, "k").Val() }, "v"},
		"a missing key":  {func(ctx context.Context) string { return rdb.Get(ctx, "missing").Err().Error() }, redis.Nil.Error()},
		"a pipeline":     {piped(rdb.Pipeline(), "ping"), "v"},
		"a transaction":  {piped(rdb.TxPipeline(), "ping"), "v"},
		"an error":       {func(ctx context.Context) string { return rdb.HGet(ctx, "k", "f").Val() }, "base"},
		"a hidden error": {piped(rdb.Pipeline(), "hget", "k", "f"), "base"},
	} {
		if res := do(t.Context(), t, func(context.Context) string { return "base" }, c.plan); res.Value != c.want {
			t.Errorf("%s: got %+v, want %q", name, res, c.want)
		}
	}
}

func TestAnAbandonedReadTakesAndSpoilsNothing(t *testing.T) {
	rdb, forPlans := startRedis(t)
	ctx, abandon := context.WithCancel(t.Context())
	read := make(chan error, 1)
	res := do(ctx, t, func(ctx context.Context) string {
		defer abandon()
		for rdb.InfoMap(ctx, "clients").Item("Clients", "blocked_clients") != "1" && len(read) == 0 {
			continue
		}
		return rdb.Get(ctx, "k").Val()
	}, func(ctx context.Context) string {
		read <- forPlans.BLPop(pastDeadline{ctx}, time.Minute, "list").Err()
		return "deep"
	})
	rdb.RPush(t.Context(), "list", "x")
	if err := <-read; err == nil || res.Value != "v" || forPlans.PoolStats().IdleConns != 1 {
		t.Errorf("got %+v and %v, and the plans' pool has %+v", res, err, forPlans.PoolStats())
	}
}

// pastDeadline would time a socket out at once.
type pastDeadline struct{ context.Context }

func (pastDeadline) Deadline() (time.Time, bool) { return time.Now(), true }

func base(context.Context) string { return "base" }

// failsAPlanButIsMade checks that get, a call on baseline's client, fails a plan. It must still read "v" for the plan, also when detached.
func failsAPlanButIsMade(t *testing.T, get func(context.Context) string) {
	t.Helper()
	got := make(chan [3]string, 1)
	res := do(t.Context(), t, base, func(ctx context.Context) string {
		got <- [3]string{get(ctx), get(ctx), get(context.WithoutCancel(ctx))}
		return "deep"
	})
	if read := <-got; res.Value != "base" || !strings.Contains(fmt.Sprint(res.Err), "the second client") || read != [3]string{"v", "v", "v"} {
		t.Errorf("got %+v, and the plan read %q", res, read)
	}
}

// isRefused checks that get, a call on the plans' client, fails a plan and reads nothing, also when detached.
func isRefused(t *testing.T, get func(context.Context) string) {
	t.Helper()
	got := make(chan string, 1)
	res := do(t.Context(), t, base, func(ctx context.Context) string {
		got <- get(ctx) + get(context.WithoutCancel(ctx))
		return "deep"
	})
	if read := <-got; res.Value != "base" || read != "" {
		t.Errorf("got %+v, and the plan read %q", res, read)
	}
}

func TestADerivedClientIsTreatedAsItsParentIs(t *testing.T) {
	rdb, forPlans := startRedis(t)
	for name, read := range map[string]func(context.Context, *redis.Client, *redis.StringCmd){
		"itself": func(ctx context.Context, c *redis.Client, cmd *redis.StringCmd) { _ = c.Process(ctx, cmd) },
		"Conn": func(ctx context.Context, c *redis.Client, cmd *redis.StringCmd) {
			conn := c.Conn()
			defer conn.Close()
			_ = conn.Process(ctx, cmd)
		},
		"Watch": func(ctx context.Context, c *redis.Client, cmd *redis.StringCmd) {
			_ = c.Watch(ctx, func(tx *redis.Tx) error {
				_, err := tx.TxPipelined(ctx, func(pipe redis.Pipeliner) error { return pipe.Process(ctx, cmd) })
				return err
			})
		},
		"WithTimeout": func(ctx context.Context, c *redis.Client, cmd *redis.StringCmd) {
			_ = c.WithTimeout(time.Minute).Process(ctx, cmd)
		},
	} {
		on := func(c *redis.Client, args ...any) func(context.Context) string {
			return func(ctx context.Context) string {
				cmd := redis.NewStringCmd(ctx, args...)
				read(ctx, c, cmd)
				return cmd.Val()
			}
		}
		failsAPlanButIsMade(t, on(rdb, "get", "k"))
		good, failed := do(t.Context(), t, base, on(forPlans, "get", "k")), do(t.Context(), t, base, on(forPlans, "hget", "k", "f"))
		if good.Value != "v" || failed.Value != "base" {
			t.Errorf("%s: got %+v, and after an error %+v", name, good, failed)
		}
	}
}

type idleHook struct{}

func (idleHook) DialHook(next redis.DialHook) redis.DialHook          { return next }
func (idleHook) ProcessHook(next redis.ProcessHook) redis.ProcessHook { return next }
func (idleHook) ProcessPipelineHook(next redis.ProcessPipelineHook) redis.ProcessPipelineHook {
	return next
}

func TestOtherHooksMayBeAddedLater(t *testing.T) {
	_, rdb := startRedis(t)
	rdb.AddHook(idleHook{})
	if res := do(t.Context(), t, base, func(ctx context.Context) string { return rdb.Get(ctx, "k").Val() }); res.Value != "v" {
		t.Errorf("got %+v", res)
	}
}

func TestAShardsClientIsTreatedAsItsParentIs(t *testing.T) {
	rdb, _ := startRedis(t)
	dial := func(ctx context.Context, _, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "unix", rdb.Options().Addr)
	}
	type sharded interface {
		redis.UniversalClient
		ForEachShard(context.Context, func(context.Context, *redis.Client) error) error
	}
	slots := func(context.Context) ([]redis.ClusterSlot, error) {
		return []redis.ClusterSlot{{End: 16383, Nodes: []redis.ClusterNode{{Addr: "127.0.0.1:1"}}}}, nil
	}
	for _, open := range []func() sharded{
		func() sharded {
			return redis.NewRing(&redis.RingOptions{Addrs: map[string]string{"a": "127.0.0.1:1"}, Dialer: dial})
		},
		func() sharded {
			return redis.NewClusterClient(&redis.ClusterOptions{ClusterSlots: slots, Dialer: dial})
		},
	} {
		for _, usedBefore := range []bool{false, true} {
			all, forPlans := open(), open()
			t.Cleanup(func() { _, _ = all.Close(), forPlans.Close() })
			get := func(ctx context.Context) string { return forPlans.Get(ctx, "k").Val() }
			if usedBefore {
				get(t.Context())
				all.Get(t.Context(), "k")
			}
			ebbredis.Store("features", all, forPlans)
			if res := do(t.Context(), t, base, func(ctx context.Context) string {
				read := get(ctx)
				for _, pipe := range []redis.Pipeliner{forPlans.Pipeline(), forPlans.TxPipeline()} {
					cmd := pipe.Get(ctx, "k")
					_, _ = pipe.Exec(ctx)
					read += cmd.Val()
				}
				return read
			}); res.Value != "vvv" {
				t.Errorf("%T: got %+v", all, res)
			}
			onShards := func(c sharded, args ...any) func(context.Context) string {
				return func(ctx context.Context) (value string) {
					_ = c.ForEachShard(ctx, func(ctx context.Context, shard *redis.Client) error {
						value, _ = shard.Do(ctx, args...).Text()
						return nil
					})
					return value
				}
			}
			failsAPlanButIsMade(t, func(ctx context.Context) string { return all.Get(ctx, "k").Val() })
			failsAPlanButIsMade(t, func(ctx context.Context) string { return subscribe(ctx, all) })
			failsAPlanButIsMade(t, onShards(all, "get", "k"))
			isRefused(t, func(ctx context.Context) string { return subscribe(ctx, forPlans) })
			isRefused(t, onShards(forPlans, "hget", "k", "f"))
		}
	}
}

func TestAScriptThatNeverRanFailsThePlan(t *testing.T) {
	_, rdb := startRedis(t)
	script := redis.NewScript("return 's'")
	for name, run := range map[string]func(context.Context){
		"in a pipeline": func(ctx context.Context) {
			pipe := rdb.Pipeline()
			script.Run(ctx, pipe, nil)
			_, _ = pipe.Exec(ctx)
		},
		"by its hash": func(ctx context.Context) { script.EvalSha(ctx, rdb, nil) },
		"detached":    func(ctx context.Context) { script.EvalSha(context.WithoutCancel(ctx), rdb, nil) },
		"before another": func(ctx context.Context) {
			script.EvalSha(ctx, rdb, nil)
			rdb.Eval(ctx, "return 1", nil)
		},
	} {
		if res := do(t.Context(), t, base, func(ctx context.Context) string { run(ctx); return "deep" }); res.Value != "base" {
			t.Errorf("%s: got %+v", name, res)
		}
	}
}

func TestASubscriptionFailsThePlan(t *testing.T) {
	rdb, forPlans := startRedis(t)
	isRefused(t, func(ctx context.Context) string { return subscribe(ctx, forPlans) })
	failsAPlanButIsMade(t, func(ctx context.Context) string { return subscribe(ctx, rdb) })
}

// subscribe returns "v" if the server has confirmed a subscription.
func subscribe(ctx context.Context, rdb redis.UniversalClient) string {
	news := rdb.Subscribe(ctx, "v")
	defer news.Close()
	if confirmed, err := news.Receive(ctx); err == nil {
		return confirmed.(*redis.Subscription).Channel
	}
	return ""
}

func TestAFailedSubscriptionFailsThePlan(t *testing.T) {
	gone := &redis.Options{Network: "unix", Addr: filepath.Join(t.TempDir(), "s"), DialerRetries: 1}
	rdb, forPlans := redis.NewClient(gone), redis.NewClient(gone)
	t.Cleanup(func() { _, _ = rdb.Close(), forPlans.Close() })
	ebbredis.Store("features", rdb, forPlans)
	if res := do(t.Context(), t, base, func(ctx context.Context) string { return "deep" + subscribe(ctx, rdb) }); res.Value != "base" {
		t.Errorf("got %+v", res)
	}
}

func TestADetachedReadEndsAtItsOwnTimeout(t *testing.T) {
	rdb, _ := startRedis(t)
	const blocks = 10 * time.Second
	took := make(chan time.Duration, 1)
	do(t.Context(), t, base, func(ctx context.Context) string {
		own, end := context.WithTimeout(context.WithoutCancel(ctx), 50*time.Millisecond)
		defer end()
		defer func(began time.Time) { took <- time.Since(began) }(time.Now())
		return rdb.BLPop(own, blocks, "list").String()
	})
	if got := <-took; got >= blocks {
		t.Errorf("the read took %v", got)
	}
}

func TestAReadThatIsAbandonedInAHandshakeIsNeverSent(t *testing.T) {
	server, _ := startRedis(t)
	ctx, abandon := context.WithCancel(t.Context())
	defer abandon()
	rdb := redis.NewClient(&redis.Options{Network: "unix", Addr: server.Options().Addr})
	forPlans := redis.NewClient(&redis.Options{Network: "unix", Addr: server.Options().Addr, OnConnect: func(context.Context, *redis.Conn) error {
		abandon()
		return nil
	}})
	t.Cleanup(func() { _, _ = rdb.Close(), forPlans.Close() })
	ebbredis.Store("features", rdb, forPlans)
	read := make(chan string, 1)
	do(ctx, t, base, func(ctx context.Context) string {
		read <- forPlans.Get(ctx, "k").Val()
		return "deep"
	})
	if <-read == "v" {
		t.Error("the command was sent after its plan had ended")
	}
}
