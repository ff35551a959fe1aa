package ebb_test

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternfeed/ebb"
	"github.com/lanternfeed/ebb/ebbtest"
	"github.com/lanternfeed/ebb/internal/base/extra"
)

// callAfterReply runs a plan whose goroutine calls once Do has returned.
func callAfterReply(t *testing.T, c *ebb.Client, plan planFunc, call func(context.Context)) ebb.Result[string] {
	t.Helper()
	planCtx := make(chan context.Context, 1)
	res := do(t, c, func(ctx context.Context) (string, error) { planCtx <- ctx; return plan(ctx) })
	call(<-planCtx)
	return res
}

func callStage(ctx context.Context) { _ = ebb.Stage(ctx, "model").Invoke(ctx, "quick", nil, nil) }

func trespass(ctx context.Context) {
	_ = extra.Trespass(ctx, errors.New("on a baseline connection"), func() error { return nil })
}

func TestAPlanThatHasCalledAfterItsReplyIsServedNoMore(t *testing.T) {
	for name, call := range map[string]func(context.Context){
		"a stage":               callStage,
		"a stage, detached":     func(ctx context.Context) { callStage(context.WithoutCancel(ctx)) },
		"a chain":               func(ctx context.Context) { _ = ebb.Chain(ctx) },
		"a baseline connection": trespass,
	} {
		t.Run(name, func(t *testing.T) {
			c := ebbtest.Enhanced(t, "better", slowStages{})
			callAfterReply(t, c, answer("partial"), call)
			expectFailure(t, callAfterReply(t, c, answer("partial"), call), "after it had returned")
			if got := do(t, c, answer("more")); got.Label != ebb.Enhanced {
				t.Errorf("another function of that name got %+v", got)
			}
		})
	}
}

func TestLateCallsThatNoResultLacksCostThePlanNothing(t *testing.T) {
	c := ebbtest.Enhanced(t, "better", slowStages{})
	callAfterReply(t, c, func(context.Context) (string, error) { return "", errors.New("gave up") }, callStage)
	callAfterReply(t, c, answer("more"), func(ctx context.Context) { trespass(context.WithoutCancel(ctx)) })
	if got := callAfterReply(t, c, answer("more"), func(context.Context) {}); got.Label != ebb.Enhanced {
		t.Errorf("got %+v", got)
	}
}

func TestAPlanThatAlwaysReturnsJustBeforeItsCallIsNeverServed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := ebbtest.Enhanced(t, "better", slowStages{})
		for range 20 {
			got := do(t, c, func(ctx context.Context) (string, error) {
				time.AfterFunc(5*time.Millisecond, func() { callStage(ctx) })
				return "partial", nil
			})
			if got.Label == ebb.Enhanced {
				t.Fatal("a partial result was served")
			}
		}
	})
}
