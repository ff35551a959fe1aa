package gate

import (
	"bytes"
	"context"
	"log/slog"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/control/lease"
	"github.com/lanternfeed/ebb/internal/wire/lanewire"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

func TestAGateServesNoGRPCHandlerUntilToldOfItsInterceptors(t *testing.T) {
	deny := func(context.Context, any, *grpc.UnaryServerInfo, grpc.UnaryHandler) (any, error) {
		return nil, status.Error(codes.Unauthenticated, "no credentials")
	}
	for name, c := range map[string]struct {
		cfg  Config
		env  string
		want codes.Code
	}{
		"nothing said":            {want: codes.FailedPrecondition},
		"an empty list":           {cfg: Config{Interceptors: []grpc.UnaryServerInterceptor{}}, want: codes.FailedPrecondition},
		"a false variable":        {env: "false", want: codes.FailedPrecondition},
		"none":                    {cfg: Config{NoInterceptors: true}, want: codes.OK},
		"none, by the variable":   {env: "true", want: codes.OK},
		"interceptors":            {cfg: Config{Interceptors: []grpc.UnaryServerInterceptor{deny}}, want: codes.Unauthenticated},
		"interceptors, and none?": {cfg: Config{Interceptors: []grpc.UnaryServerInterceptor{deny}, NoInterceptors: true}, env: "true", want: codes.Unauthenticated},
	} {
		t.Run(name, func(t *testing.T) {
			t.Setenv("EBB_NO_INTERCEPTORS", c.env)
			var log bytes.Buffer
			c.cfg.Pool, c.cfg.Slots, c.cfg.Logger = "p", 4, slog.New(slog.NewTextHandler(&log, &slog.HandlerOptions{Level: slog.LevelError}))
			g, err := New(c.cfg)
			if err != nil {
				t.Fatal(err)
			}
			t.Cleanup(func() { _ = g.Close() })
			answer := func(context.Context, any) (any, error) { return new(pb.LaneCall), nil }
			methods := []grpc.MethodDesc{{MethodName: "RoundTrip", Handler: func(_ any, ctx context.Context, _ func(any) error, intercept grpc.UnaryServerInterceptor) (any, error) {
				if intercept == nil {
					return answer(ctx, nil)
				}
				return intercept(ctx, nil, nil, answer)
			}}}
			g.RegisterService(&grpc.ServiceDesc{ServiceName: pb.Tunnel_ServiceDesc.ServiceName, Methods: methods}, nil)
			if log.Len() > 0 {
				t.Errorf("an HTTP handler got %s", &log)
			}
			g.RegisterService(&grpc.ServiceDesc{ServiceName: "Model", Methods: methods}, nil)
			g.HandleOpaque(func(_ context.Context, _ string, in []byte) ([]byte, error) { return in, nil })
			if told := strings.Contains(log.String(), "NoInterceptors"); told != (c.want == codes.FailedPrecondition) {
				t.Errorf("it logged %q", &log)
			}
			g.granted(lease.Grant{Expires: mono.Now().Add(time.Hour), Share: 1})

			relay, id := connect(t, g), uint64(0)
			for method, want := range map[string]codes.Code{"/Model/RoundTrip": c.want, "/Other/Score": c.want, pb.Tunnel_RoundTrip_FullMethodName: codes.OK} {
				id++
				job := testJob(id)
				job.Call, _ = proto.Marshal(&pb.LaneCall{Method: method})
				relay.send(job)
				if err := lanewire.ErrorOf(relay.reply()); status.Code(err) != want {
					t.Errorf("%s got %v, want %v", method, err, want)
				}
			}
		})
	}
}

func TestTheTunnelsNameIsNoWayToAnUnguardedOpaqueHandler(t *testing.T) {
	t.Setenv("EBB_NO_INTERCEPTORS", "")
	g, err := New(Config{Pool: "p", Slots: 4, Logger: slog.New(slog.DiscardHandler)})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = g.Close() })
	g.HandleOpaque(func(_ context.Context, _ string, in []byte) ([]byte, error) { return in, nil })
	reply := g.services.Serve(t.Context(), &pb.LaneCall{Method: pb.Tunnel_RoundTrip_FullMethodName})
	if err := lanewire.ErrorOf(reply); status.Code(err) != codes.FailedPrecondition {
		t.Errorf("it got %v", err)
	}
}
