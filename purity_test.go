package ebb_test

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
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

func expectCause(t *testing.T, res ebb.Result[string], cause string) {
	t.Helper()
	if res.Reason != "failed" || !strings.Contains(res.Err.Error(), cause) {
		t.Errorf("got %+v, want a failure that names %q", res, cause)
	}
}

type noCredentials struct{ bearer }

func (noCredentials) GetRequestMetadata(context.Context, ...string) (map[string]string, error) {
	return nil, errors.New("no token")
}

func (s *tiers) testInterceptorsHideNothing(t *testing.T) {
	type trick = func(call func(...grpc.CallOption))
	client := s.newPatient(intercepted(func(ctx context.Context, method string, in, out any, cc *grpc.ClientConn, next grpc.UnaryInvoker, _ ...grpc.CallOption) error {
		ctx.Value(noteKey{}).(trick)(func(opts ...grpc.CallOption) { _ = next(ctx, method, in, out, cc, opts...) })
		return nil
	}))
	for cause, play := range map[string]trick{
		"limit of 1 bytes":      func(call func(...grpc.CallOption)) { call(grpc.MaxCallRecvMsgSize(1)) },
		"limit of 2 bytes":      func(call func(...grpc.CallOption)) { call(grpc.MaxCallSendMsgSize(2)) },
		"no token":              func(call func(...grpc.CallOption)) { call(grpc.PerRPCCredentials(noCredentials{})) },
		"never retried":         func(call func(...grpc.CallOption)) { call(); call() },
		"had not been answered": func(func(...grpc.CallOption)) {},
	} {
		expectCause(t, runOn(t, client, "a", func(ctx context.Context) (string, error) {
			_, _ = invoke(context.WithValue(ctx, noteKey{}, play), ebb.Stage(ctx, "rank").Invoke, "/t/Sign", []byte("x"))
			return "partial", nil
		}), cause)
	}
}

type unsetCode struct{ error }

func (e unsetCode) GRPCStatus() *status.Status { return status.New(codes.OK, e.Error()) }

// handledBy runs a plan whose one call goes to handle, on the pool of replicas.
func (s *tiers) handledBy(t *testing.T, method string, handle func(context.Context) error) ebb.Result[string] {
	s.handlers.Store(method, func(ctx context.Context, _ []byte) ([]byte, error) { return nil, handle(ctx) })
	return s.run(t, "a", func(ctx context.Context) (string, error) {
		_, _ = invoke(ctx, ebb.Stage(ctx, "rank").Invoke, method, nil)
		return "whole", nil
	})
}

func (s *tiers) testHandlersHideNothing(t *testing.T) {
	expectCause(t, s.handledBy(t, "/t/Unset", func(context.Context) error { return unsetCode{errors.New("no model")} }), "no model")

	expectCause(t, s.handledBy(t, "/t/Baseline", func(ctx context.Context) error { callOnBaseline(ctx); return nil }), "baseline connection")

	toNowhere := func(ctx context.Context) error {
		_, _ = invoke(ctx, s.patient.Forward(ebb.Hop{Pool: "store", Shard: "gone", Cost: time.Millisecond}).Invoke, "/t/Sign", nil)
		return nil
	}
	expectCause(t, s.handledBy(t, "/t/Nowhere", toNowhere), "ended as no_capacity")
	expectCause(t, s.run(t, "a", func(ctx context.Context) (string, error) { return "partial", toNowhere(ctx) }), "ended as no_capacity")
}

func (s *tiers) testForwardObeysTheSwitch(t *testing.T) {
	middle := s.newPatient(ebb.Config{Off: true})
	expectCause(t, s.handledBy(t, "/t/Off", func(ctx context.Context) error {
		_, err := invoke(ctx, middle.Forward(ebb.Hop{Pool: "store", Shard: "b", Cost: time.Millisecond}).Invoke, "/t/Sign", nil)
		return err
	}), "ended as off")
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
