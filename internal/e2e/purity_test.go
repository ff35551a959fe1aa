package e2e_test

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/lanternfeed/ebb"
	"github.com/lanternfeed/ebb/ebbgrpc"
)

// These tests ignore errors, so only Ebb stands between a partial result and the user.

func callOnBaseline(ctx context.Context) { _ = ebbgrpc.Client()(ctx, "unary", nil, nil, nil, nil) }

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
