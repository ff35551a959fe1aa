package ebbredis_test

import (
	"bytes"
	"context"
	"errors"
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

func TestADetachedScriptWhoseAnswerThePlansClientLosesIsAnswered(t *testing.T) {
	server, _ := startRedis(t)
	rdb := withPlansOn(t, server, losing(server, "eval"))
	err := detached(t, func(ctx context.Context) error { return rdb.Eval(ctx, "return 1", nil).Err() })
	knownbug.Shows(t, err != nil, "a command that may have written is not sent again")
}

func TestADetachedReadIsAnsweredInTimeThoughThePlansServerHangs(t *testing.T) {
	server, _ := startRedis(t)
	rdb := withPlansOn(t, server, func(context.Context, string, string) (net.Conn, error) {
		unread, _ := net.Pipe()
		return unread, nil
	})
	err := detached(t, func(ctx context.Context) error {
		ctx, cancel := context.WithTimeout(ctx, 20*time.Millisecond)
		defer cancel()
		return rdb.Get(ctx, "k").Err()
	})
	knownbug.Shows(t, err != nil, "the plans' client uses up the read's timeout")
}

func TestADetachedScriptWithAShortTimeoutIsAnsweredThoughThePlansServerLacksIt(t *testing.T) {
	rdb, _, script := scriptOnlyOnThePrimary(t)
	err := detached(t, func(ctx context.Context) error {
		ctx, cancel := context.WithTimeout(ctx, time.Minute) // The cutoff is an hour away.
		defer cancel()
		return script.EvalSha(ctx, rdb, nil).Err()
	})
	knownbug.Shows(t, err != nil, "it looks like a call of the plan's own, which may go on to send the script")
}

// scanWatcher calls during while a scan has its connection.
type scanWatcher struct {
	net.Conn
	during func()
}

func (c scanWatcher) Write(p []byte) (int, error) {
	if bytes.Contains(p, []byte("sscan")) {
		c.during()
	}
	return c.Conn.Write(p)
}

func TestADetachedScanLeavesBaselineItsConnections(t *testing.T) {
	server, _ := startRedis(t)
	var rdb *redis.Client
	var baselines error
	dial := func(ctx context.Context, _, _ string) (net.Conn, error) {
		conn, err := dialing(server)(context.WithoutCancel(ctx), "", "")
		return scanWatcher{conn, func() { baselines = rdb.Get(t.Context(), "k").Err() }}, err
	}
	at := func(addr string) *redis.Client {
		return redis.NewClient(&redis.Options{Addr: addr, Dialer: dial, PoolSize: 2, MaxActiveConns: 1, MaxRetries: -1, DialTimeout: time.Hour, ReadTimeout: time.Hour})
	}
	rdb = at("primary:1")
	ebbredis.Store("features", closing(t, rdb), closing(t, at("replica:1")))
	scanned := make(chan error, 1)
	do(t.Context(), t, base, func(ctx context.Context) string {
		scanned <- rdb.SScan(context.WithoutCancel(ctx), "set", 0, "", 100).Err()
		return "plan"
	})
	if err := <-scanned; err != nil {
		t.Fatal(err)
	}
	knownbug.Shows(t, errors.Is(baselines, redis.ErrPoolExhausted), "a detached scan is made on baseline's pool, where nothing bounds it")
}
