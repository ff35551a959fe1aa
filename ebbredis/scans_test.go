package ebbredis_test

import (
	"context"
	"fmt"
	"net"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/lanternfeed/ebb/ebbredis"
)

const members = 2000

func fill(t *testing.T, server *redis.Client) {
	all := make([]any, members)
	for i := range all {
		all[i] = i
	}
	if err := server.SAdd(t.Context(), "set", all...).Err(); err != nil {
		t.Fatal(err)
	}
}

// scan counts the members that it is given, and calls midway after half of them.
func scan(ctx context.Context, rdb redis.Cmdable, midway func()) (seen int, _ error) {
	found := map[string]bool{}
	for cursor := uint64(0); ; {
		page, next, err := rdb.SScan(ctx, "set", cursor, "", 100).Result()
		for _, member := range page {
			found[member] = true
		}
		if seen < members/2 && len(found) >= members/2 {
			midway()
		}
		if seen, cursor = len(found), next; cursor == 0 || err != nil {
			return seen, err
		}
	}
}

func TestADetachedScanKeepsToOneServer(t *testing.T) {
	primary, _ := startRedis(t)
	replica, _ := startRedis(t)
	fill(t, primary)
	fill(t, replica)
	var conns []net.Conn
	dead := false
	rdb := withPlansOn(t, primary, func(ctx context.Context, _, _ string) (net.Conn, error) {
		if dead {
			return nil, net.ErrClosed
		}
		conn, err := dialing(replica)(ctx, "", "")
		conns = append(conns, conn)
		return conn, err
	})
	// The cutoff is an hour away.
	for timeout, want := range map[time.Duration]string{2 * time.Hour: "plan", time.Minute: "base"} {
		dead = false
		done := make(chan struct{})
		res := do(t.Context(), t, base, func(ctx context.Context) string {
			defer close(done)
			ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), timeout)
			defer cancel()
			if seen, err := scan(ctx, rdb, func() {
				dead = true
				for _, conn := range conns {
					_ = conn.Close()
				}
			}); err != nil || seen != members {
				t.Errorf("within %v: got %d of %d members, and %v", timeout, seen, members, err)
			}
			return "plan"
		})
		if <-done; res.Value != want {
			t.Errorf("within %v: the reply is %+v", timeout, res)
		}
	}
}

func TestAPlanMayScanWhereItsCursorCannotChangeServers(t *testing.T) {
	same, _ := startRedis(t)
	fill(t, same)
	apart := withPlansOn(t, same, dialing(same))
	failover := func() redis.UniversalClient {
		return closing(t, redis.NewClient(&redis.Options{Addr: "FailoverClient", Dialer: dialing(same)}))
	}
	unknown := failover()
	ebbredis.Store("features", unknown, failover())
	for name, c := range map[string]struct {
		rdb   *redis.Client
		timed bool
		want  string
	}{
		"timed, at one address":      {same, true, "whole"},
		"untimed, at two":            {apart, false, "whole"},
		"timed, at two":              {apart, true, "base"},
		"timed, where Sentinel says": {unknown.(*redis.Client), true, "base"},
	} {
		if res := do(t.Context(), t, base, func(ctx context.Context) string {
			if c.timed {
				var cancel context.CancelFunc
				ctx, cancel = context.WithTimeout(ctx, time.Minute)
				defer cancel()
			}
			if seen, _ := scan(ctx, c.rdb, func() {}); seen != members {
				return "partial"
			}
			return "whole"
		}); res.Value != c.want {
			t.Errorf("%s: got %+v", name, res)
		}
	}
}

func TestADetachedScanOnARingIsServedFromBaselinesShard(t *testing.T) {
	server, _ := startRedis(t)
	fill(t, server)
	ring := func(addr string, dial dialer) redis.UniversalClient {
		return closing(t, redis.NewRing(&redis.RingOptions{Addrs: map[string]string{"a": addr}, HeartbeatFn: alwaysUp, Dialer: dial}))
	}
	rdb := ring("primary:1", dialing(server))
	ebbredis.Store("features", rdb, ring("replica:1", losing(server, "sscan")))
	if res := do(t.Context(), t, base, func(ctx context.Context) string {
		seen, err := scan(context.WithoutCancel(ctx), rdb, func() {})
		return fmt.Sprint(seen, err)
	}); res.Value != fmt.Sprint(members, nil) {
		t.Errorf("got %+v", res)
	}
}
