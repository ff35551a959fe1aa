package peers

import (
	"context"
	"slices"
	"testing"
	"time"

	"google.golang.org/grpc/metadata"
)

func TestTheQueueLeansToWorthAndShedsWhatCannotFinish(t *testing.T) {
	const ms = time.Millisecond
	q, now := queue{lean: 10 * ms, travel: 2 * ms}, time.Unix(0, 0)
	offer := func(worth float64, within time.Duration) *waiter {
		return q.offer(sheddable{worth, 5 * ms}, now.Add(within), now, 1)
	}
	plain, urgent, rich := offer(1, 30*ms), offer(1, 20*ms), offer(100, 40*ms)
	if !slices.Equal(q.waiting, []*waiter{rich, urgent, plain}) {
		t.Fatal("want the rich call first, and then the others by deadline")
	}
	if offer(0.01, 21*ms) != nil {
		t.Error("a call was queued behind 15 ms of work, with 14 ms to start in")
	}
	q.shed(now.Add(14 * ms))
	q.admit(nil)
	q.withdraw(rich)
	if <-urgent.admitted || !<-rich.admitted || !slices.Equal(q.waiting, []*waiter{plain}) {
		t.Error("want the urgent call shed, the rich one admitted and the plain one waiting")
	}
}

func TestASheddableCallWaitsForBaselineUntilItHasAged(t *testing.T) {
	for _, c := range []struct {
		ageMs float64
		runs  bool
	}{{1e6, false}, {0, true}} {
		limit := must(newHostLimiter(Setting{AgeMs: c.ageMs}, 1))
		extra := func(within time.Duration) bool {
			ctx, cancel := context.WithTimeout(incoming(sheddable{worth: 1}.mark(t.Context())), within)
			defer cancel()
			_, err := limit(ctx, nil, nil, func(context.Context, any) (any, error) { return nil, nil })
			return err == nil
		}
		_, _ = limit(t.Context(), nil, nil, func(context.Context, any) (any, error) {
			if ran := extra(map[bool]time.Duration{false: 20 * time.Millisecond, true: time.Minute}[c.runs]); ran != c.runs {
				t.Errorf("age %v ms: ran beside baseline: %v", c.ageMs, ran)
			}
			return nil, nil
		})
		if !extra(time.Minute) {
			t.Errorf("age %v ms: an idle host refused", c.ageMs)
		}
	}
}

func incoming(ctx context.Context) context.Context {
	md, _ := metadata.FromOutgoingContext(ctx)
	return metadata.NewIncomingContext(ctx, md)
}
