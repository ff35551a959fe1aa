package ebbredis_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/lanternfeed/ebb/ebbredis"
	"github.com/lanternfeed/ebb/internal/base/extra"
)

// each is a hook that is called for every command, and may change or refuse it.
type each func(redis.Cmder) error

func (each) DialHook(next redis.DialHook) redis.DialHook { return next }

func (e each) ProcessHook(next redis.ProcessHook) redis.ProcessHook {
	return func(ctx context.Context, cmd redis.Cmder) error {
		if err := e(cmd); err != nil {
			return err
		}
		return next(ctx, cmd)
	}
}

func (e each) ProcessPipelineHook(next redis.ProcessPipelineHook) redis.ProcessPipelineHook {
	return func(ctx context.Context, cmds []redis.Cmder) error {
		for _, cmd := range cmds {
			if err := e(cmd); err != nil {
				return err
			}
		}
		return next(ctx, cmds)
	}
}

func prefix(with string) each {
	return func(cmd redis.Cmder) error {
		if strings.Contains(cmd.Name(), "get") {
			cmd.Args()[1] = fmt.Sprint(with, cmd.Args()[1])
		}
		return nil
	}
}

type onConnect = func(context.Context, *redis.Conn) error

// kinds has a way to open each kind of client on server's socket.
func kinds(t *testing.T, server *redis.Client) map[string]func(onConnect) redis.UniversalClient {
	dial := func(ctx context.Context, _, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "unix", server.Options().Addr)
	}
	slots := func(context.Context) ([]redis.ClusterSlot, error) {
		return []redis.ClusterSlot{{End: 16383, Nodes: []redis.ClusterNode{{Addr: "127.0.0.1:1"}}}}, nil
	}
	return map[string]func(onConnect) redis.UniversalClient{
		"single": func(f onConnect) redis.UniversalClient {
			return closing(t, redis.NewClient(&redis.Options{Addr: "127.0.0.1:1", Dialer: dial, OnConnect: f}))
		},
		"ring": func(f onConnect) redis.UniversalClient {
			return closing(t, redis.NewRing(&redis.RingOptions{Addrs: map[string]string{"a": "127.0.0.1:1"}, Dialer: dial, OnConnect: f, HeartbeatFn: alwaysUp}))
		},
		"cluster": func(f onConnect) redis.UniversalClient {
			return closing(t, redis.NewClusterClient(&redis.ClusterOptions{ClusterSlots: slots, Dialer: dial, OnConnect: f}))
		},
	}
}

func alwaysUp(context.Context, *redis.Client) bool { return true }

func closing(t *testing.T, c redis.UniversalClient) redis.UniversalClient {
	t.Cleanup(func() { _ = c.Close() })
	return c
}

// varied makes the seed's calls, and returns each command as it was sent, with its answer.
func varied(ctx context.Context, rdb redis.UniversalClient, seed uint64) string {
	random := rand.New(rand.NewPCG(seed, 0))
	one := func(on redis.Cmdable) redis.Cmder {
		switch random.IntN(4) {
		case 0:
			return on.Get(ctx, "{k}missing")
		case 1:
			return on.HGetAll(ctx, "{k}hash")
		case 2:
			return on.Eval(ctx, "return {KEYS[1], ARGV[1]}", []string{"{k}"}, random.Int())
		default:
			return on.GetRange(ctx, "{k}", 0, random.Int64N(5))
		}
	}
	var cmds []redis.Cmder
	for range 20 {
		way := []redis.Cmdable{rdb, rdb.Pipeline(), rdb.TxPipeline()}[random.IntN(3)]
		cmds = append(cmds, one(way), one(way))
		if pipe, ok := way.(redis.Pipeliner); ok {
			_, _ = pipe.Exec(ctx)
		}
	}
	return fmt.Sprint(cmds)
}

func TestAPlanSendsAndGetsWhatBaselineDoes(t *testing.T) {
	server, _ := startRedis(t)
	server.Set(t.Context(), "b:a:{k}", "\x00\xffvalue", 0)
	server.HSet(t.Context(), "b:a:{k}hash", "field", "found")
	// In each order, S is the call of Store, and P a plan. a and b are hooks on both clients.
	for seed, order := range []string{"abS", "aSb", "Sab", "SPaPb"} {
		for kind, open := range kinds(t, server) {
			rdb, forPlans := open(nil), open(nil)
			plan := func(ctx context.Context) string { return varied(ctx, forPlans, uint64(seed)) }
			for step := range strings.SplitSeq(order, "") {
				switch hook := prefix(step + ":"); step {
				case "S":
					ebbredis.Store("features", rdb, forPlans)
				case "P":
					do(t.Context(), t, base, plan)
				default:
					rdb.AddHook(hook)
					forPlans.AddHook(hook)
				}
			}
			want := varied(t.Context(), rdb, uint64(seed))
			if res := do(t.Context(), t, base, plan); res.Value != want || !strings.Contains(want, "found") {
				t.Errorf("%s, %s: got %+v, want %q", kind, order, res, want)
			}
			if forPlans.PoolStats().Hits == 0 {
				t.Errorf("%s, %s: the plans' connections were not used", kind, order)
			}
		}
	}
}

func TestALaterHooksErrorFailsThePlan(t *testing.T) {
	_, rdb := startRedis(t)
	open := errors.New("the circuit is open")
	rdb.AddHook(each(func(redis.Cmder) error { return open }))
	if res := do(t.Context(), t, base, func(ctx context.Context) string { return rdb.Get(ctx, "k").Val() }); res.Value != "base" {
		t.Errorf("got %+v", res)
	}
}

func TestAClientThatWouldAnswerOtherwiseFailsPlans(t *testing.T) {
	server, _ := startRedis(t)
	single := func(db, protocol int) redis.UniversalClient {
		return closing(t, redis.NewClient(&redis.Options{Network: "unix", Addr: server.Options().Addr, DB: db, Protocol: protocol}))
	}
	for _, pair := range [][2]redis.UniversalClient{
		{single(3, 3), single(0, 3)},
		{single(0, 2), single(0, 3)},
		{kinds(t, server)["ring"](nil), single(0, 3)},
	} {
		ebbredis.Store("features", pair[0], pair[1])
		isRefused(t, func(ctx context.Context) string { return pair[1].Get(ctx, "k").Val() })
	}
	twice := single(0, 3)
	ebbredis.Store("features", twice, twice)
	failsAPlanButIsMade(t, func(ctx context.Context) string { return twice.Get(ctx, "k").Val() })
}

// breaker counts the errors that a circuit breaker would.
type breaker struct {
	idleHook
	forgives error
	errors   atomic.Int32
}

func (b *breaker) ProcessHook(next redis.ProcessHook) redis.ProcessHook {
	return func(ctx context.Context, cmd redis.Cmder) error {
		err := next(ctx, cmd)
		if err != nil && !errors.Is(err, b.forgives) {
			b.errors.Add(1)
		}
		return err
	}
}

func TestARefusedReadOpensNoBreakerOfBaselines(t *testing.T) {
	server, _ := startRedis(t)
	open := kinds(t, server)["single"]
	rdb, earlier, later := open(nil), &breaker{forgives: context.Canceled}, new(breaker)
	rdb.AddHook(earlier)
	ebbredis.Store("features", open(nil), rdb)
	rdb.AddHook(later)
	inAGatesJob := extra.With(t.Context(), extra.Mark{})
	if err := rdb.Get(inAGatesJob, "k").Err(); err == nil || earlier.errors.Load()+later.errors.Load() > 0 {
		t.Errorf("got %v, and the breakers counted %d and %d", err, earlier.errors.Load(), later.errors.Load())
	}
}

// fallback is a hook that answers a GET that has failed.
type fallback struct{ each }

func (fallback) ProcessHook(next redis.ProcessHook) redis.ProcessHook {
	return func(ctx context.Context, cmd redis.Cmder) error {
		err := next(ctx, cmd)
		if get, ok := cmd.(*redis.StringCmd); ok && err != nil {
			get.SetVal("fallback")
			get.SetErr(nil)
			return nil
		}
		return err
	}
}

func TestAHookThatHidesAnErrorFailsThePlan(t *testing.T) {
	server, _ := startRedis(t)
	open := kinds(t, server)["single"]
	forPlans := open(nil)
	forPlans.AddHook(fallback{prefix("")})
	ebbredis.Store("features", open(nil), forPlans)
	if res := do(t.Context(), t, base, func(ctx context.Context) string { return forPlans.HGet(ctx, "k", "of a string").Val() }); res.Value != "base" {
		t.Errorf("got %+v", res)
	}
}
