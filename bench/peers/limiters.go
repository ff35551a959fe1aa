package peers

import (
	"context"
	"sync"
	"time"

	"github.com/failsafe-go/failsafe-go/adaptivelimiter"
	"github.com/go-kratos/aegis/ratelimit"
	"github.com/go-kratos/aegis/ratelimit/bbr"
	"github.com/platinummonkey/go-concurrency-limits/core"
	"github.com/platinummonkey/go-concurrency-limits/limit"
	netflix "github.com/platinummonkey/go-concurrency-limits/limiter"
	"github.com/platinummonkey/go-concurrency-limits/strategy"
)

// A client makes a few attempts a second, so each library gets the smallest
// limits and windows that it allows, where its defaults would never react.

func newFailsafe() (limiter, error) {
	prioritizer := adaptivelimiter.NewPrioritizer()
	prioritizer.ScheduleCalibrations(context.Background(), time.Second)
	l := adaptivelimiter.NewBuilder[struct{}]().
		WithLimits(1, 20, 2).WithRecentWindow(time.Second, 10*time.Second, 10).WithQueueing(1, 2).
		BuildPrioritized(prioritizer)
	return func(ctx context.Context, merit float64) (func(bool), bool) {
		const topLevel = 499
		permit, err := l.AcquirePermitWithLevel(ctx, int(merit*topLevel))
		// A timeout is recorded too: its long time is the sign of overload.
		return func(bool) { permit.Record() }, err == nil
	}, nil
}

func newGradient() (limiter, error) {
	const first, most, least, smoothing, longWindow, samples = 2, 20, 1, 0.2, 60, 10
	log, metrics := limit.NoopLimitLogger{}, core.EmptyMetricRegistryInstance
	gradient, err := limit.NewGradient2Limit("extra", first, most, least, func(int) int { return 1 }, smoothing, longWindow, log, metrics)
	if err != nil {
		return nil, err
	}
	l, err := netflix.NewDefaultLimiter(gradient, int64(time.Second), int64(time.Second), int64(100*time.Microsecond), samples, strategy.NewSimpleStrategy(first), log, metrics)
	return func(ctx context.Context, _ float64) (func(bool), bool) {
		listener, ok := l.Acquire(ctx)
		return func(inTime bool) {
			if inTime {
				listener.OnSuccess()
			} else {
				listener.OnDropped()
			}
		}, ok
	}, err
}

// newBBR is always armed. Its usual trigger is the local CPU, which says nothing of the hosts called.
func newBBR() (limiter, error) {
	l := bbr.NewLimiter(bbr.WithCPUThreshold(0))
	return func(context.Context, float64) (func(bool), bool) {
		done, err := l.Allow()
		return func(bool) { done(ratelimit.DoneInfo{}) }, err == nil
	}, nil
}

// newQualityFactor admits the best requests up to a factor, which it moves until
// one attempt in five passes its latency target, the timeout.
func newQualityFactor() (limiter, error) {
	const step, missesAllowed, floor = 0.01, 0.2, 0.1
	var mu sync.Mutex
	factor := 1.0
	observe := func(inTime bool) {
		mu.Lock()
		defer mu.Unlock()
		if inTime {
			factor = min(1, factor+step)
		} else {
			factor = max(floor, factor-step*(1-missesAllowed)/missesAllowed)
		}
	}
	return func(_ context.Context, merit float64) (func(bool), bool) {
		mu.Lock()
		defer mu.Unlock()
		return observe, merit >= 1-factor
	}, nil
}

// noLimiter leaves shedding to the servers.
func noLimiter() (limiter, error) {
	return func(context.Context, float64) (func(bool), bool) { return func(bool) {}, true }, nil
}
