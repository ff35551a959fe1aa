// Package ebbotel gives each request an OpenTelemetry span that explains it. It is a package of its own so
// that the SDK does not import OpenTelemetry. No attribute names a user or holds a token.
//
//	res, err := ebbotel.Do(ctx, client, request, baseline, plans)
package ebbotel

import (
	"context"
	"fmt"
	"strings"
	"time"

	"go.opentelemetry.io/otel"
	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/codes"
	"go.opentelemetry.io/otel/trace"

	"github.com/lanternfeed/ebb"
)

const scopeName = "github.com/lanternfeed/ebb/ebbotel"

// Do is ebb.Do inside a span from the global provider. Spans that baseline and the plan start are its children.
func Do[T any](ctx context.Context, c *ebb.Client, req ebb.Request, baseline func(context.Context) (T, error), plans ebb.Plans[T]) (ebb.Result[T], error) {
	return Trace(ctx, otel.GetTracerProvider(), req, func(ctx context.Context) (ebb.Result[T], error) {
		return ebb.Do(ctx, c, req, baseline, plans)
	})
}

// Trace is Do for a provider of your own. do must call ebb.Do with the context that it is given.
//
// The span has the status Error only if baseline fails. A plan's error is an event, since the request has not failed.
func Trace[T any](ctx context.Context, provider trace.TracerProvider, req ebb.Request, do func(context.Context) (ebb.Result[T], error)) (res ebb.Result[T], err error) {
	start := time.Now()
	if !req.Start.IsZero() && req.Start.Before(start) {
		start = req.Start
	}
	ctx, span := provider.Tracer(scopeName).Start(ctx, "ebb.Do", trace.WithTimestamp(start))
	defer span.End()
	if res, err = do(ctx); !span.IsRecording() {
		return res, err
	}
	e := res.Explanation
	span.SetAttributes(
		attribute.Float64("ebb.cutoff", e.Cutoff.Seconds()), attribute.Float64("ebb.baseline", e.Baseline.Seconds()),
		attribute.Float64("ebb.held", e.Held.Seconds()), attribute.Float64("ebb.queued", e.Queued.Seconds()), attribute.Float64("ebb.chance", e.Chance),
	)
	for _, text := range [][2]string{
		{"ebb.endpoint", req.Endpoint}, {"ebb.segment", req.Segment}, {"ebb.label", string(res.Label)}, {"ebb.reason", string(res.Reason)},
		{"ebb.plan", res.Plan}, {"ebb.version", res.Version}, {"ebb.hosts", e.Hosts},
	} {
		if text[1] != "" {
			span.SetAttributes(attribute.String(text[0], valid(text[1])))
		}
	}
	if res.Err != nil {
		span.AddEvent("ebb.plan_failed", trace.WithAttributes(attribute.String("error.message", valid(res.Err.Error()))))
	}
	if err != nil {
		span.SetStatus(codes.Error, valid(fmt.Sprint(err))) // Unlike Error, that does not panic for a nil pointer.
	}
	if e.Baseline > 0 { // An agent hears of the reply only some time later.
		span.End(trace.WithTimestamp(start.Add(e.Baseline + e.Held)))
	}
	return res, err
}

// valid mends a text that is not UTF-8, for which an exporter would drop its whole batch.
func valid(text string) string { return strings.ToValidUTF8(text, "?") }
