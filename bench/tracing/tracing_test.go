package tracing

import (
	"context"
	"log/slog"
	"net/http"
	"slices"
	"testing"
	"time"

	"go.opentelemetry.io/contrib/instrumentation/google.golang.org/grpc/otelgrpc"
	"go.opentelemetry.io/contrib/instrumentation/net/http/otelhttp"
	"go.opentelemetry.io/otel"
	"go.opentelemetry.io/otel/propagation"
	sdktrace "go.opentelemetry.io/otel/sdk/trace"
	"go.opentelemetry.io/otel/sdk/trace/tracetest"
	"go.opentelemetry.io/otel/trace"
	"google.golang.org/grpc/health"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/stats"

	"github.com/lanternfeed/ebb"
	"github.com/lanternfeed/ebb/ebbhttp"
	"github.com/lanternfeed/ebb/gate"
	"github.com/lanternfeed/ebb/internal/ops/server"
)

const config = `
pools: {model: {kind: opportunistic}}
endpoints: {home: {cutoff: 2s, allow_slower_p99: true}}
plans: {better: {uses: {model: 1ms}, mode: live, users: 100%}}`

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func TestATraceReachesTheGate(t *testing.T) {
	spans, quiet := tracetest.NewSpanRecorder(), slog.New(slog.DiscardHandler)
	otel.SetTracerProvider(sdktrace.NewTracerProvider(sdktrace.WithSpanProcessor(spans)))
	otel.SetTextMapPropagator(propagation.TraceContext{})

	node := must(server.Start(server.Config{Controller: true, Relay: true, Bootstrap: true, DataDir: t.TempDir(), InitialConfig: []byte(config), Logger: quiet}))
	defer node.Close()
	relays := []string{node.RelayAddr()}
	g := must(gate.New(gate.Config{Pool: "model", NoInterceptors: true, Slots: 8, Relays: relays, Logger: quiet, StatsHandlers: []stats.Handler{otelgrpc.NewServerHandler()}}))
	defer g.Close()
	healthpb.RegisterHealthServer(g, health.NewServer())
	ebbhttp.Register(g, otelhttp.NewHandler(http.NotFoundHandler(), "model"))
	client := must(ebb.New(ebb.Config{Relays: relays, Logger: quiet, StatsHandlers: []stats.Handler{otelgrpc.NewClientHandler()}}))
	defer client.Close()
	web := &http.Client{Transport: otelhttp.NewTransport(ebbhttp.Stage("model"))}

	for name, call := range map[string]func(context.Context) (int, error){
		"gRPC": func(ctx context.Context) (int, error) {
			_, err := healthpb.NewHealthClient(ebb.Stage(ctx, "model")).Check(ctx, new(healthpb.HealthCheckRequest))
			return 1, err
		},
		"HTTP": func(ctx context.Context) (int, error) {
			resp, err := web.Do(must(http.NewRequestWithContext(ctx, http.MethodGet, "http://model/", nil)))
			if err != nil {
				return 0, err
			}
			return 1, resp.Body.Close()
		},
	} {
		var root trace.Span
		for enhanced, deadline := 0, time.Now().Add(time.Minute); enhanced == 0 && time.Now().Before(deadline); time.Sleep(2 * time.Millisecond) {
			var ctx context.Context
			ctx, root = otel.Tracer("test").Start(t.Context(), "request")
			enhanced = must(ebb.Do(ctx, client, ebb.Request{Endpoint: "home"}, func(context.Context) (int, error) { return 0, nil }, ebb.Plans[int]{"better": call})).Value
		}
		var line []trace.SpanKind
		for parent := root.SpanContext().SpanID(); ; {
			ended := spans.Ended()
			i := slices.IndexFunc(ended, func(s sdktrace.ReadOnlySpan) bool { return s.Parent().SpanID() == parent })
			if i < 0 {
				break
			}
			line, parent = append(line, ended[i].SpanKind()), ended[i].SpanContext().SpanID()
		}
		if !slices.Equal(line, []trace.SpanKind{trace.SpanKindClient, trace.SpanKindServer}) {
			t.Errorf("%s: under the request's span are %v", name, line)
		}
	}
}
