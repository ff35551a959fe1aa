package ebbredis_test

import (
	"context"
	"fmt"
	"net"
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
			found += rdb.Exists(ctx, fmt.Sprint("row", i)).Val()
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
	detached := make(chan string, 1)
	if do(t.Context(), t, base, func(ctx context.Context) string { detached <- count(context.WithoutCancel(ctx)); return "" }); <-detached != fmt.Sprint(rows) {
		t.Error("a detached read, which baseline may share, lacked rows")
	}
	setDown(false, 2)
	expect("once it is back", fmt.Sprint(rows))
	renamed := map[string]string{"a": "a:1", "c": "b:1"}
	rdb.SetAddrs(renamed)
	expect("after baseline's shards have changed", "base")
	forPlans.SetAddrs(renamed)
	expect("after both have", fmt.Sprint(rows))
}
