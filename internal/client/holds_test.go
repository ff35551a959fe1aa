package client

import (
	"context"
	"runtime"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/client/choose"
	"github.com/lanternfeed/ebb/internal/client/script"
	"github.com/lanternfeed/ebb/internal/control/meter"
)

// holding returns a client that gives every request the plan "first", under a safe cutoff.
func holding(t *testing.T, cutoff time.Duration) *Client {
	c := Start(Config{Script: script.Script{Stub: &script.Stub{Ending: choose.Enhanced}, Decide: func(in *choose.Input) choose.Decision {
		if !in.Has("first") {
			return choose.Decision{Reason: choose.NoPlan, SafeCutoff: cutoff}
		}
		return choose.Decision{Plan: &choose.Plan{Name: "first"}, Reason: choose.Chosen, Cutoff: cutoff, SafeCutoff: cutoff}
	}}})
	t.Cleanup(c.Close)
	return c
}

func endless(ctx context.Context) (string, error) {
	<-ctx.Done()
	return "", ctx.Err()
}

func TestAnArrivalPastBaselinesOwnPeakEndsAHold(t *testing.T) {
	const cutoff = 20 * time.Second
	c, began, start, held := holding(t, cutoff), make(chan struct{}), time.Now(), make(chan Result[string], 1)
	go func() {
		held <- run(context.Background(), c, time.Time{}, func(ctx context.Context) (string, error) { close(began); return endless(ctx) }, nil)
	}()
	for <-began; len(held) == 0; runtime.Gosched() {
		run(context.Background(), c, time.Time{}, nil, nil)
	}
	if res := <-held; res.Ending != choose.Late || res.Value != "base" || time.Since(start) > cutoff/2 {
		t.Errorf("got %+v after %v", res, time.Since(start))
	}
}

func TestAnEarlierCallsHoldIsNoPartOfBaselinesTime(t *testing.T) {
	c, start := holding(t, 300*time.Millisecond), time.Now()
	first := run(context.Background(), c, start, endless, nil)
	if first.Ending != choose.Late {
		t.Skipf("the machine stalled for the whole cutoff: %+v", first)
	}
	_, holds := c.Endings()
	c.meter = meter.NewClient(1) // which no session drains
	run(context.Background(), c, start, nil, nil)
	var took meter.Sketch
	took.MergeProto(c.meter.Drain(time.Second).Endpoints[0].Baseline)
	if unheld := time.Since(start) - holds[0].Sum; took.Quantile(1) > 2*unheld+time.Millisecond {
		t.Errorf("baseline is said to have taken %v, of a request that took %v without its hold", took.Quantile(1), unheld)
	}
}

func BenchmarkRoom(b *testing.B) {
	var r Room
	b.RunParallel(func(p *testing.PB) {
		for p.Next() {
			seat := r.Enter(mono.Now(), mono.Quick(), "home", signsOf(b.Context(), "someone", time.Now()))
			r.Leave(mono.Quick(), &seat, 0)
		}
	})
}
