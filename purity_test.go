package ebb_test

import (
	"context"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/types/known/anypb"

	"github.com/lanternfeed/ebb"
	"github.com/lanternfeed/ebb/ebbgrpc"
	"github.com/lanternfeed/ebb/ebbtest"
	"github.com/lanternfeed/ebb/gate"
)

// These tests ignore errors, so only Ebb stands between a partial result and the user.

func callOnBaseline(ctx context.Context) { _ = ebbgrpc.Client()(ctx, "unary", nil, nil, nil, nil) }

func TestACallThatEbbRefusesFailsThePlan(t *testing.T) {
	c := ebbtest.Enhanced(t, "better", slowStages{})
	var earlier grpc.ClientConnInterface
	do(t, c, func(ctx context.Context) (string, error) { earlier = ebb.Stage(ctx, "model"); return "", nil })

	for cause, call := range map[string]func(context.Context){
		"called unary on a baseline":  callOnBaseline,
		"called stream on a baseline": func(ctx context.Context) { _, _ = ebbgrpc.StreamClient()(ctx, nil, nil, "stream", nil) },
		"unary calls only":            func(ctx context.Context) { _, _ = c.Forward(ebb.Hop{}).NewStream(ctx, nil, "") },
		"UTF-8":                       func(ctx context.Context) { _ = c.Forward(ebb.Hop{Pool: "\xff"}).Invoke(ctx, "", nil, nil) },
		"ended as off":                func(ctx context.Context) { _ = (*ebb.Client)(nil).Forward(ebb.Hop{}).Invoke(ctx, "", nil, nil) },
		"carries unary":               func(ctx context.Context) { _, _ = ebb.Stage(ctx, "model").NewStream(t.Context(), nil, "") },
		"another context":             func(ctx context.Context) { _ = ebb.Stage(t.Context(), "model").Invoke(ctx, "", nil, nil) },
		"than that of the plan":       func(ctx context.Context) { _ = earlier.Invoke(ctx, "", nil, nil) },
		"needs an In":                 func(ctx context.Context) { _ = ebb.Chain(ctx, ebb.Step{}) },
	} {
		expectFailure(t, do(t, c, func(ctx context.Context) (string, error) { call(ctx); return "partial", nil }), cause)
	}
}

func TestAPlanThatReturnsDuringAForwardedCallIsNotServed(t *testing.T) {
	stages := slowStages{entered: make(chan struct{}), release: make(chan struct{})}
	defer close(stages.release)
	c := ebbtest.Enhanced(t, "better", stages)
	expectFailure(t, do(t, c, func(ctx context.Context) (string, error) {
		go func() { _ = c.Forward(ebb.Hop{Pool: "next"}).Invoke(ctx, "slow", nil, nil) }()
		<-stages.entered
		return "partial", nil
	}), "still in progress")
}

func TestAPanicInsideACallIsContainedOnAnyGoroutine(t *testing.T) {
	c := ebbtest.Enhanced(t, "better", slowStages{})
	c.SetLogger(silent)
	expectFailure(t, do(t, c, func(ctx context.Context) (string, error) {
		ended := make(chan struct{})
		go func() {
			defer close(ended)
			_ = ebb.Chain(ctx, ebb.Step{In: new(anypb.Any), Out: new(anypb.Any), Check: func() error { panic("in a Check") }})
		}()
		<-ended
		return "partial", nil
	}), "in a Check")
}

func TestYieldEndsALostPlanOnlyOnceBaselineCannotShareItsError(t *testing.T) {
	early, late, returned := make(chan error), make(chan error), make(chan struct{})
	plan := func(ctx context.Context) (string, error) {
		callOnBaseline(ctx) // It loses the plan.
		<-ctx.Done()
		early <- gate.Yield(ctx)
		<-returned
		late <- gate.Yield(ctx)
		return "", nil
	}
	_, err := ebb.Do(t.Context(), ebbtest.Enhanced(t, "better", slowStages{}), ebb.Request{},
		func(context.Context) (string, error) { return "", <-early }, ebb.Plans[string]{"better": plan})
	close(returned)
	if after := <-late; err != nil || after == nil {
		t.Errorf("baseline got %v, and the plan then got %v", err, after)
	}
}
