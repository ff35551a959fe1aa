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

// detachedReadLosing returns the error of a detached STRLEN, where the plans' connections break once they have sent the named command.
func detachedReadLosing(t *testing.T, command string) error {
	server, _ := startRedis(t)
	rdb := closing(t, redis.NewClient(&redis.Options{Network: "unix", Addr: server.Options().Addr}))
	ebbredis.Store("features", rdb, closing(t, redis.NewClient(&redis.Options{Addr: "replica:1", Dialer: func(ctx context.Context, _, _ string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "unix", server.Options().Addr)
		return &losesAnswers{Conn: conn, of: command}, err
	}})))
	got := make(chan error, 1)
	do(t.Context(), t, base, func(ctx context.Context) string {
		got <- rdb.StrLen(context.WithoutCancel(ctx), "k").Err()
		return ""
	})
	return <-got
}

func TestADetachedReadWhoseAnswerThePlansClientLosesIsAnswered(t *testing.T) {
	knownbug.Shows(t, detachedReadLosing(t, "strlen") != nil, "a command that may have been run is not sent again, and Ebb cannot tell a read from a write")
}

func TestADetachedReadWhoseHandshakeFailsIsAnswered(t *testing.T) {
	knownbug.Shows(t, detachedReadLosing(t, "hello") != nil, "a connection that ends in its handshake gives the error of one that loses an answer")
}
