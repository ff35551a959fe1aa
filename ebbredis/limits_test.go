package ebbredis_test

import (
	"context"
	"net"
	"testing"
	"time"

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
