package client_test

import (
	"context"
	"path/filepath"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/lanternfeed/ebb/ebbredis"
	"github.com/lanternfeed/ebb/internal/client"
)

func TestAFailedRedisReadWithItsOwnTimeoutIsReportedToTheDispatcher(t *testing.T) {
	dead := func() *redis.Client {
		rdb := redis.NewClient(&redis.Options{Network: "unix", Addr: filepath.Join(t.TempDir(), "s"), MaxRetries: -1, DialerRetries: 1})
		t.Cleanup(func() { _ = rdb.Close() })
		return rdb
	}
	rdb := dead()
	ebbredis.Store("rows", dead(), rdb)
	if !client.ToldOfAFailedRead(t, func(ctx context.Context) {
		ctx, cancel := context.WithTimeout(ctx, 15*time.Second)
		defer cancel()
		rdb.Get(ctx, "k")
	}) {
		t.Error("the dispatcher was not told, so the store's limit would not narrow")
	}
}
