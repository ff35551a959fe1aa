package main

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"os"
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
func startTraces(ctx context.Context) (_ trace.TracerProvider, stop func(), _ error) {
	setting := func(name string) string {
		return cmp.Or(os.Getenv("OTEL_EXPORTER_OTLP_TRACES_"+name), os.Getenv("OTEL_EXPORTER_OTLP_"+name))
	}
	if setting("ENDPOINT") == "" || os.Getenv("OTEL_TRACES_EXPORTER") == "none" {
		return nil, func() {}, nil
	}
	// A pod's variables are often meant for its application, so this does not stop the agent.
	if setting("PROTOCOL") == "grpc" {
		slog.Warn("no spans are sent, since the agent speaks OTLP only over HTTP: set OTEL_EXPORTER_OTLP_PROTOCOL to http/protobuf, with that port of the collector")
		return nil, func() {}, nil
	}
	exporter, err := otlptracehttp.New(ctx)
	if err != nil {
		return nil, nil, fmt.Errorf("OTEL_EXPORTER_OTLP_ENDPOINT: %w", err)
	}
	self, err := resource.New(ctx, resource.WithAttributes(attribute.String("service.name", "ebb-agent")), resource.WithFromEnv())
	if err != nil {
		return nil, nil, fmt.Errorf("OTEL_RESOURCE_ATTRIBUTES: %w", err)
	}
	provider := sdktrace.NewTracerProvider(sdktrace.WithBatcher(exporter), sdktrace.WithResource(self))
	return provider, func() {
		limit, cancel := context.WithTimeout(context.WithoutCancel(ctx), lastSpansWithin)
		defer cancel()
		if err := provider.Shutdown(limit); err != nil {
			slog.Warn("the last spans were not sent", "error", err)
		}
	}, nil
}
