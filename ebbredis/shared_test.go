package ebbredis_test

import (
	"context"
	"crypto/x509"
	"fmt"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/lanternfeed/ebb"
	"github.com/lanternfeed/ebb/ebbredis"
	"github.com/lanternfeed/ebb/ebbtest"
)

// withPlansOn returns baseline's client of server, and a plans' client that dials in its own way and tries each command once.
func withPlansOn(t *testing.T, server *redis.Client, dial dialer) (rdb, forPlans *redis.Client) {
	rdb = redis.NewClient(&redis.Options{Network: "unix", Addr: server.Options().Addr, ContextTimeoutEnabled: true})
	forPlans = redis.NewClient(&redis.Options{Addr: "replica:1", Dialer: dial, MaxRetries: -1, DialerRetries: 1, ContextTimeoutEnabled: true})
	ebbredis.Store("features", closing(t, rdb), closing(t, forPlans))
	return rdb, forPlans
}

// sharings are the contexts in which a plan may begin work that baseline joins. The cutoff is an hour away.
var sharings = map[string]func(context.Context) (context.Context, context.CancelFunc){
	"the plan's": context.WithCancel,
	"the plan's, with a timeout": func(ctx context.Context) (context.Context, context.CancelFunc) {
		return context.WithTimeout(ctx, time.Minute)
	},
	"detached": func(ctx context.Context) (context.Context, context.CancelFunc) {
		return context.WithCancel(context.WithoutCancel(ctx))
	},
	"detached, ending before the cutoff": func(ctx context.Context) (context.Context, context.CancelFunc) {
		return context.WithTimeout(context.WithoutCancel(ctx), time.Minute)
	},
	"detached, ending after it": func(ctx context.Context) (context.Context, context.CancelFunc) {
		return context.WithTimeout(context.WithoutCancel(ctx), 2*time.Hour)
	},
}

func TestSharedWorkIsAnsweredAndRunOnceWhateverAilsThePlansServer(t *testing.T) {
	server, _ := startRedis(t)
	fill(t, server)
	script := redis.NewScript("return redis.call('incr', KEYS[1])")
	if err := script.Load(t.Context(), server).Err(); err != nil {
		t.Fatal(err)
	}
	empty, _ := startRedis(t)
	replica, _ := startRedis(t)
	demote(t, replica)
	troubles := map[string]dialer{
		"is dead": func(context.Context, string, string) (net.Conn, error) { return nil, net.ErrClosed },
		"hangs": func(context.Context, string, string) (net.Conn, error) {
			unread, _ := net.Pipe()
			return unread, nil
		},
		"is untrusted":              func(context.Context, string, string) (net.Conn, error) { return nil, x509.UnknownAuthorityError{} },
		"cuts its handshake":        losing(server, "hello"),
		"loses answers":             losing(server, "count"),
		"refuses writes":            dialing(replica),
		"lacks scripts and cursors": dialing(empty),
	}
	// Each adds 1 to a new key, and returns the sum.
	works := map[string]func(ctx context.Context, rdb *redis.Client, key string) (int64, error){
		"a command": func(ctx context.Context, rdb *redis.Client, key string) (int64, error) {
			return rdb.Incr(ctx, key).Result()
		},
		"a pipeline": func(ctx context.Context, rdb *redis.Client, key string) (int64, error) {
			return incrIn(ctx, rdb.Pipeline(), key).Result()
		},
		"a transaction": func(ctx context.Context, rdb *redis.Client, key string) (int64, error) {
			return incrIn(ctx, rdb.TxPipeline(), key).Result()
		},
		"a script": func(ctx context.Context, rdb *redis.Client, key string) (int64, error) {
			return script.Eval(ctx, rdb, []string{key}).Int64()
		},
		"a script's hash": func(ctx context.Context, rdb *redis.Client, key string) (int64, error) {
			return script.EvalSha(ctx, rdb, []string{key}).Int64()
		},
		"a scan, and then a write": func(ctx context.Context, rdb *redis.Client, key string) (int64, error) {
			if seen, err := scan(ctx, rdb); seen != members {
				return 0, fmt.Errorf("the scan gave %d members, and %w", seen, err)
			}
			return rdb.Incr(ctx, key).Result()
		},
	}
	for trouble, dial := range troubles {
		rdb, _ := withPlansOn(t, server, dial)
		for work, run := range works {
			for sharing, derive := range sharings {
				key, shared := fmt.Sprint("count ", trouble, work, sharing), make(chan string, 1)
				res := do(t.Context(), t, func(context.Context) string { return <-shared }, func(ctx context.Context) string {
					ctx, cancel := derive(ctx)
					defer cancel()
					shared <- fmt.Sprint(run(ctx, rdb, key))
					return "plan"
				})
				if ran := server.Get(t.Context(), key).Val(); res.Value != "1 <nil>" || ran != "1" {
					t.Errorf("%s in a context that is %s, where the plans' server %s: baseline got %q, and it ran %q times", work, sharing, trouble, res.Value, ran)
				}
			}
		}
	}
}

// The fill misses in the cache, and goes on to an origin that heeds its context.
func TestACallOnBaselinesClientDoesNotEndTheFillThatMadeIt(t *testing.T) {
	rdb, forPlans := startRedis(t)
	for sharing, derive := range sharings {
		shared := make(chan string, 1)
		res := do(t.Context(), t, func(context.Context) string { return <-shared }, func(ctx context.Context) string {
			ctx, cancel := derive(ctx)
			defer cancel()
			shared <- fmt.Sprint(rdb.Get(ctx, "missing").Err(), ctx.Err())
			return forPlans.Get(ctx, "k").Val()
		})
		if res.Value != "redis: nil<nil>" || !strings.Contains(fmt.Sprint(res.Err), "the second client") {
			t.Errorf("%s: got %+v", sharing, res)
		}
	}
}

func TestAPlansOwnWorkNeverGoesToBaselinesClient(t *testing.T) {
	server, _ := startRedis(t)
	rdb, forPlans := withPlansOn(t, server, losing(server, "incr"))
	for sharing, derive := range sharings {
		got := make(chan error, 1)
		res := do(t.Context(), t, base, func(ctx context.Context) string {
			ctx, cancel := derive(ctx)
			defer cancel()
			got <- incrIn(ctx, forPlans.Pipeline(), sharing).Err()
			return "plan"
		})
		if err, ran := <-got, server.Get(t.Context(), sharing).Val(); err == nil || ran != "1" || res.Value != "base" || rdb.PoolStats().TotalConns > 0 {
			t.Errorf("%s: got %v and %+v, from a command that ran %q times", sharing, err, res, ran)
		}
	}
}

func TestAPlanScansItsOwnServer(t *testing.T) {
	primary, _ := startRedis(t)
	replica, _ := startRedis(t)
	fill(t, replica)
	_, forPlans := withPlansOn(t, primary, dialing(replica))
	for sharing, derive := range sharings {
		if res := do(t.Context(), t, base, func(ctx context.Context) string {
			ctx, cancel := derive(ctx)
			defer cancel()
			return fmt.Sprint(scan(ctx, forPlans))
		}); res.Value != fmt.Sprint(members, nil) {
			t.Errorf("%s: got %+v", sharing, res)
		}
	}
}

// offer makes one request through a client that outlasts it, and so remembers what its plans have done.
func offer(t *testing.T, client *ebb.Client, plan func(context.Context)) ebb.Result[string] {
	res, _ := ebb.Do(t.Context(), client, ebb.Request{}, func(context.Context) (string, error) { return "base", nil },
		ebb.Plans[string]{"deep": func(ctx context.Context) (string, error) { plan(ctx); return "deep", nil }})
	return res
}

// The pool has a connection for baseline, and one to spare.
func TestADetachedScanLeavesBaselineItsConnections(t *testing.T) {
	server, _ := startRedis(t)
	scanning, resume, scanned := make(chan struct{}, 100), make(chan struct{}), make(chan error, 100)
	rdb := redis.NewClient(&redis.Options{Addr: "primary:1", PoolSize: 3, MaxActiveConns: 2, MaxRetries: -1, ReadTimeout: time.Hour, WriteTimeout: time.Hour,
		Dialer: func(ctx context.Context, _, _ string) (net.Conn, error) {
			conn, err := dialing(server)(ctx, "", "")
			return watched{conn, "sscan", func() { scanning <- struct{}{}; <-resume }}, err
		}})
	ebbredis.Store("features", closing(t, rdb), kinds(t, server)["single"](nil))
	client := ebbtest.Enhanced(t, "deep", nil)
	plan := func(ctx context.Context) { scanned <- rdb.SScan(context.WithoutCancel(ctx), "set", 0, "", 100).Err() }
	var first sync.WaitGroup
	defer first.Wait()
	first.Go(func() { offer(t, client, plan) })
	<-scanning
	for range 3 {
		if res := offer(t, client, plan); !strings.Contains(fmt.Sprint(res.Err), "while an earlier one has a baseline connection") {
			t.Errorf("a later request got %+v", res)
			<-scanning
		}
		if err := rdb.Get(t.Context(), "k").Err(); err != nil {
			t.Errorf("baseline got %v", err)
			break
		}
	}
	close(resume)
	if err := <-scanned; err != nil {
		t.Error(err)
	}
	if res := offer(t, client, func(context.Context) {}); res.Value != "deep" {
		t.Errorf("once the connection was back, got %+v", res)
	}
}

func TestAPlanThatKeepsCallingBaselinesClientIsRationedAndToldWhy(t *testing.T) {
	const requests = 1000
	rdb, _ := startRedis(t)
	client := ebbtest.Enhanced(t, "deep", nil)
	for range requests {
		returned := make(chan struct{})
		res := offer(t, client, func(ctx context.Context) {
			defer close(returned)
			rdb.Incr(ctx, "calls")
		})
		if why := fmt.Sprint(res.Err); res.Value != "base" || !strings.Contains(why, "the second client that was given to ebbredis.Store") {
			t.Fatalf("got %+v", res)
		} else if !strings.Contains(why, "rests") {
			<-returned
		}
	}
	if calls, _ := rdb.Get(t.Context(), "calls").Int(); calls < requests/100 || calls > requests/100+6 {
		t.Errorf("%d requests made %d calls", requests, calls)
	}
}
