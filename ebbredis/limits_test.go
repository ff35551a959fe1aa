package ebbredis_test

import (
	"context"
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

func TestAPlanThatIgnoresAnErrorInBaselinesAutomaticPipelineIsNotServed(t *testing.T) {
	rdb, _ := startRedis(t)
	batcher, err := rdb.AutoPipeline()
	if err != nil {
		t.Fatal(err)
	}
	res := do(t.Context(), t, base, func(ctx context.Context) string { return batcher.HGet(ctx, "k", "f").Val() })
	knownbug.Shows(t, res.Value != "base", "go-redis gives hooks no caller's context for such a batch")
}

func TestAHookAddedAfterStoreThatHidesAnErrorFailsThePlan(t *testing.T) {
	_, forPlans := startRedis(t)
	forPlans.AddHook(fallback{prefix("")})
	res := do(t.Context(), t, base, func(ctx context.Context) string { return forPlans.HGet(ctx, "k", "of a string").Val() })
	knownbug.Shows(t, res.Value != "base", "a later hook stands between Ebb's and the store")
}
