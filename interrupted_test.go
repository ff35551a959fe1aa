package ebb_test

import (
	"context"
	"testing"

	"github.com/lanternfeed/ebb"
	"github.com/lanternfeed/ebb/ebbtest"
	"github.com/lanternfeed/ebb/gate"
)

func TestAPlanThatIgnoresAnErrorOfEbbsOwnIsNotServed(t *testing.T) {
	ended := func(ctx context.Context) context.Context {
		ctx, cancel := context.WithCancel(ctx)
		cancel()
		return ctx
	}
	for name, plan := range map[string]planFunc{
		"Shared.Wait": func(ctx context.Context) (string, error) {
			rows, _ := new(ebb.Shared[string]).Wait(ended(ctx))
			return rows, nil
		},
		"ebb.Yield": func(ctx context.Context) (string, error) {
			return ebb.Local(ctx, "front", func(ctx context.Context) (string, error) {
				_ = ebb.Yield(ended(ctx))
				return "partial", nil
			})
		},
		"gate.Yield": func(ctx context.Context) (string, error) {
			for {
				if gate.Yield(ended(ctx)) != nil {
					return "partial", nil
				}
			}
		},
	} {
		t.Run(name, func(t *testing.T) { expectFailure(t, do(t, ebbtest.Enhanced(t, "better", nil), plan), "canceled") })
	}
}
