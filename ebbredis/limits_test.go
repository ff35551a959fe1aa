package ebbredis_test

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/lanternfeed/ebb/ebbredis"
	"github.com/lanternfeed/ebb/internal/base/knownbug"
)

func TestAFailedReceiveOnAnOpenSubscriptionFailsThePlan(t *testing.T) {
	rdb, _ := startRedis(t)
	news := rdb.Subscribe(t.Context(), "v")
	defer news.Close()
	if _, err := news.Receive(t.Context()); err != nil {
		t.Fatal(err)
	}
	res := do(t.Context(), t, base, func(ctx context.Context) string {
		if _, err := news.ReceiveTimeout(ctx, time.Millisecond); err == nil {
			return "whole"
		}
		return "partial"
	})
	knownbug.Shows(t, res.Value == "partial", "go-redis calls no hook for a subscription that is already open")
}

func TestADetachedReadWhoseAnswerThePlansClientLosesIsAnswered(t *testing.T) {
	server, _ := startRedis(t)
	rdb := closing(t, redis.NewClient(&redis.Options{Network: "unix", Addr: server.Options().Addr}))
	ebbredis.Store("features", rdb, closing(t, redis.NewClient(&redis.Options{Addr: "replica:1", Dialer: func(ctx context.Context, _, _ string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "unix", server.Options().Addr)
		return &losesAnswers{Conn: conn, of: "strlen"}, err
	}})))
	got := make(chan error, 1)
	do(t.Context(), t, base, func(ctx context.Context) string {
		got <- rdb.StrLen(context.WithoutCancel(ctx), "k").Err()
		return ""
	})
	knownbug.Shows(t, <-got != nil, "a command that may have been run is not sent again, and Ebb cannot tell a read from a write")
}
