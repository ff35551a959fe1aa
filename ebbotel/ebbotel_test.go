package ebbotel_test

import (
	"context"
	"io"
	"io/fs"
	"strings"
	"testing"

	"go.opentelemetry.io/otel"
	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/codes"
	sdktrace "go.opentelemetry.io/otel/sdk/trace"
	"go.opentelemetry.io/otel/sdk/trace/tracetest"
	"go.opentelemetry.io/otel/trace"

	"github.com/lanternfeed/ebb"
	"github.com/lanternfeed/ebb/ebbotel"
	"github.com/lanternfeed/ebb/ebbtest"
)

func TestASpanExplainsItsRequestAndFailsOnlyWithBaseline(t *testing.T) {
	for _, c := range []struct {
		baseline, plan error
		reason         string
	}{{nil, nil, "enhanced"}, {nil, io.EOF, "failed"}, {io.EOF, nil, "failed"}} {
		spans, parents := tracetest.NewSpanRecorder(), make(chan trace.SpanID, 2)
		otel.SetTracerProvider(sdktrace.NewTracerProvider(sdktrace.WithSpanProcessor(spans)))
		ending := func(err error) func(context.Context) (int, error) {
			return func(ctx context.Context) (int, error) {
				parents <- trace.SpanContextFromContext(ctx).SpanID()
				return 0, err
			}
		}
		_, _ = ebbotel.Do(t.Context(), ebbtest.Enhanced(t, "heavy", nil), ebb.Request{Endpoint: "home\xff", User: "alice"}, ending(c.baseline), ebb.Plans[int]{"heavy": ending(c.plan)})

		span := spans.Ended()[0]
		if id := span.SpanContext().SpanID(); [2]trace.SpanID{<-parents, <-parents} != [2]trace.SpanID{id, id} {
			t.Error("baseline or the plan ran outside the span")
		}
		said := new(attribute.NewSet(span.Attributes()...)).Encoded(attribute.DefaultEncoder())
		for _, want := range []string{"ebb.endpoint=home?", "ebb.plan=heavy", "ebb.reason=" + c.reason} {
			if !strings.Contains(said, want) || strings.Contains(said, "alice") {
				t.Errorf("the span says %s, want %s and no user", said, want)
			}
		}
		if (span.Status().Code == codes.Error) != (c.baseline != nil) || (len(span.Events()) == 1) != (c.plan != nil) {
			t.Errorf("%+v has the status %v and the events %v", c, span.Status(), span.Events())
		}
	}
}

func TestANilPointerForAnErrorDoesNotPanic(t *testing.T) {
	otel.SetTracerProvider(sdktrace.NewTracerProvider())
	client := ebbtest.Enhanced(t, "heavy", nil)
	slip := func(context.Context) (int, error) { return 1, (*fs.PathError)(nil) }
	res, err := ebbotel.Do(t.Context(), client, ebb.Request{}, func(context.Context) (int, error) { return 0, nil }, ebb.Plans[int]{"heavy": slip})
	if err != nil || res.Value != 0 || !strings.Contains(res.Err.Error(), "nil *fs.PathError") {
		t.Errorf("got %+v, %v", res, err)
	}
	if _, err := ebbotel.Do(t.Context(), client, ebb.Request{}, slip, nil); err == nil {
		t.Error("baseline's error was lost")
	}
}
