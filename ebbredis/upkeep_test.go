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
)

func TestACallThatHasLostItsPlansContextIsNotSentAndFailsThePlan(t *testing.T) {
	rdb, forPlans := startRedis(t)
	for _, lost := range []context.Context{context.Background(), context.TODO(), t.Context()} {
		res := do(t.Context(), t, base, func(context.Context) string { return fmt.Sprint(forPlans.Incr(lost, "sent").Val()) })
		if res.Value != "base" || !strings.Contains(fmt.Sprint(res.Err), "plan's context") || rdb.Exists(t.Context(), "sent").Val() != 0 {
			t.Errorf("%v: got %+v", lost, res)
		}
	}
	if res := do(t.Context(), t, base, func(ctx context.Context) string { return forPlans.Get(ctx, "k").Val() }); res.Value != "v" {
		t.Errorf("a later plan got %+v", res)
	}
}

// go-redis renews a connection's credentials with context.Background, through the client's hooks.
func TestThePlansClientIsKeptUpOutsideAPlan(t *testing.T) {
	rdb, forPlans := startRedis(t)
	ctx := context.Background()
	err := errors.Join(rdb.Do(ctx, "acl", "setuser", "app", "on", ">new", "~*", "+@all").Err(),
		forPlans.Do(ctx, "auth", "app", "new").Err(), forPlans.ScriptLoad(ctx, "return 1").Err())
	if err != nil {
		t.Error(err)
	}
}

// A fuse opens at its first failure.
type fuse struct{ open atomic.Bool }

func (b *fuse) Allow() error {
	if b.open.Load() {
		return errors.New("circuit open")
	}
	return nil
}

func (b *fuse) ReportResult(err error) { b.open.CompareAndSwap(false, err != nil) }

func TestPlansFailuresReachNoLimiterOfBaselines(t *testing.T) {
	server, _ := startRedis(t)
	dead := func(context.Context, string, string) (net.Conn, error) { return nil, net.ErrClosed }
	for kind, connect := range map[string]func(dialer, *fuse) redis.UniversalClient{
		"single": func(dial dialer, b *fuse) redis.UniversalClient {
			return redis.NewClient(&redis.Options{Dialer: dial, Limiter: b, MaxRetries: -1, DialerRetries: 1})
		},
		"ring": func(dial dialer, b *fuse) redis.UniversalClient {
			return redis.NewRing(&redis.RingOptions{Addrs: map[string]string{"a": "a:1"}, Dialer: dial, Limiter: b, MaxRetries: -1, DialerRetries: 1, HeartbeatFn: alwaysUp})
		},
	} {
		shared, own := new(fuse), new(fuse)
		for _, plans := range []*fuse{shared, own} {
			rdb, forPlans := closing(t, connect(dialing(server), shared)), closing(t, connect(dead, plans))
			ebbredis.Store("features", rdb, forPlans)
			do(t.Context(), t, base, func(ctx context.Context) string { return forPlans.Get(ctx, "k").Val() })
			if err := rdb.Get(t.Context(), "k").Err(); err != nil {
				t.Errorf("%s: baseline got %v", kind, err)
			}
		}
		if !own.open.Load() {
			t.Errorf("%s: the plans' own limiter heard nothing", kind)
		}
	}
}
