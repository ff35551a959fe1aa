package client_test

import (
	"context"
	"errors"
	"net"
	"path/filepath"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/lanternfeed/ebb/ebbredis"
	"github.com/lanternfeed/ebb/internal/base/extra"
	"github.com/lanternfeed/ebb/internal/client"
)

func TestAFailedRedisReadWithItsOwnTimeoutIsReportedToTheDispatcher(t *testing.T) {
	dead := func() *redis.Client {
		rdb := redis.NewClient(&redis.Options{Network: "unix", Addr: filepath.Join(t.TempDir(), "s"), MaxRetries: -1, DialerRetries: 1})
		t.Cleanup(func() { _ = rdb.Close() })
		return rdb
	}
	rdb := dead()
	ebbredis.Store("rows", rdb, dead())
	if !client.ToldOfAFailedRead(t, func(ctx context.Context) {
		ctx, cancel := context.WithTimeout(ctx, 15*time.Second)
		defer cancel()
		rdb.Get(ctx, "k")
	}) {
		t.Error("the dispatcher was not told, so the store's limit would not narrow")
	}
}

func TestADetachedRedisReadThatFailsAfterItsPlanHasEndedIsReportedToo(t *testing.T) {
	if !client.ToldOfAFailedRead(t, func(plan context.Context) {
		dead := func() *redis.Client {
			rdb := redis.NewClient(&redis.Options{MaxRetries: -1, DialerRetries: 1, Dialer: func(context.Context, string, string) (net.Conn, error) {
				_ = extra.Refuse(plan, errors.New("the plan fails meanwhile"))
				return nil, errors.New("no server")
			}})
			t.Cleanup(func() { _ = rdb.Close() })
			return rdb
		}
		rdb := dead()
		ebbredis.Store("rows", rdb, dead())
		timed, cancel := context.WithTimeout(context.WithoutCancel(plan), 15*time.Second)
		defer cancel()
		rdb.Get(timed, "k")
	}) {
		t.Error("the dispatcher was not told, so the store's limit would not narrow")
	}
}
