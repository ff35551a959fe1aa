package main

import (
	"cmp"
	"context"
	"log/slog"
	"os"
	"strings"
	"time"

	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/exporters/otlp/otlptrace/otlptracehttp"
	"go.opentelemetry.io/otel/sdk/resource"
	sdktrace "go.opentelemetry.io/otel/sdk/trace"
	"go.opentelemetry.io/otel/trace"
)

// lastSpansWithin is how long an agent that ends waits for its collector.
const lastSpansWithin = 2 * time.Second

// startTraces follows OpenTelemetry's usual variables. The provider is nil unless they name a collector.
// A pod's variables are often meant for its application, so none of them stops the agent.
func startTraces(ctx context.Context) (_ trace.TracerProvider, stop func()) {
	setting := func(name string) string {
		return cmp.Or(os.Getenv("OTEL_EXPORTER_OTLP_TRACES_"+name), os.Getenv("OTEL_EXPORTER_OTLP_"+name))
	}
	if setting("ENDPOINT") == "" || os.Getenv("OTEL_TRACES_EXPORTER") == "none" || strings.EqualFold(os.Getenv("OTEL_SDK_DISABLED"), "true") {
		return nil, func() {}
	}
	if setting("PROTOCOL") == "grpc" {
		slog.Warn("no spans are sent, since the agent speaks OTLP only over HTTP: set OTEL_EXPORTER_OTLP_PROTOCOL to http/protobuf, with that port of the collector")
		return nil, func() {}
	}
	exporter, err := otlptracehttp.New(ctx)
	if err != nil {
		slog.Warn("no spans are sent, since OTEL_EXPORTER_OTLP_ENDPOINT cannot be used", "error", err)
		return nil, func() {}
	}
	self, err := resource.New(ctx, resource.WithAttributes(attribute.String("service.name", "ebb-agent")), resource.WithFromEnv())
	if err != nil {
		slog.Warn("a part of OTEL_RESOURCE_ATTRIBUTES is left out", "error", err)
	}
	provider := sdktrace.NewTracerProvider(sdktrace.WithBatcher(exporter), sdktrace.WithResource(self))
	return provider, func() {
		limit, cancel := context.WithTimeout(context.WithoutCancel(ctx), lastSpansWithin)
		defer cancel()
		if err := provider.Shutdown(limit); err != nil {
			slog.Warn("the last spans were not sent", "error", err)
		}
	}
}
