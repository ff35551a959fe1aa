package extra

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestAJobFailsIfTheTimeoutOfItsFanOutPassesBeforeItReturns(t *testing.T) {
	for _, reading := range []time.Duration{time.Millisecond, time.Minute} {
		synctest.Test(t, func(t *testing.T) {
			var calls Calls
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			for range 2 {
				go calls.Track(ctx, func() error { time.Sleep(time.Microsecond); return nil }) //nolint:errcheck // Err has it.
			}
			time.Sleep(reading)
			if cancel(); (calls.Err() != nil) != (reading > time.Second) {
				t.Errorf("after reading answers for %v: %v", reading, calls.Err())
			}
		})
	}
}

func TestAFanOutsTimeoutCountsThoughItsCallsContextsAreCancelled(t *testing.T) {
	const second, never = time.Second, time.Hour
	for name, c := range map[string]struct {
		whole, each, answer, reading time.Duration // With no timeout for each, the calls share a context.
		fails                        bool
	}{
		"read in time":                        {second, never, second / 10, second / 2, false},
		"a longer timeout for each":           {second, never, second / 10, 2 * second, true},
		"a shorter one":                       {second, second * 9 / 10, second * 8 / 10, second, true},
		"a group's context":                   {second, 0, second * 8 / 10, second, true},
		"long work after calls with timeouts": {never, second, second / 10, 2 * second, false},
		"long work after a group":             {second, 0, second / 10, 2 * second, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			whole, cancel := context.WithTimeout(t.Context(), c.whole)
			defer cancel()
			var calls Calls
			var running sync.WaitGroup
			group, endGroup := context.WithCancel(whole)
			for range 2 {
				time.Sleep(time.Microsecond)
				running.Go(func() {
					ctx, cancel := group, func() {}
					if c.each > 0 {
						ctx, cancel = context.WithTimeout(group, c.each)
					}
					defer cancel()
					_ = calls.Track(ctx, func() error { time.Sleep(c.answer); return nil })
				})
			}
			running.Wait()
			endGroup()
			if time.Sleep(c.reading); (calls.Err() != nil) != c.fails {
				t.Errorf("%s: %v", name, calls.Err())
			}
		})
	}
}

func TestASlowerCallBesideThemNeitherFailsNorExcusesCallsWithTimeouts(t *testing.T) {
	for whole, fails := range map[time.Duration]bool{time.Hour: false, 3 * time.Second: true} {
		synctest.Test(t, func(t *testing.T) {
			var calls Calls
			go calls.Track(t.Context(), func() error { time.Sleep(7 * time.Second); return nil }) //nolint:errcheck // Err has it.
			collecting, cancel := context.WithTimeout(t.Context(), whole)
			defer cancel()
			for range 2 {
				ctx, cancel := context.WithTimeout(collecting, 3500*time.Millisecond)
				_ = calls.Track(ctx, func() error { time.Sleep(1400 * time.Millisecond); return nil })
				cancel()
			}
			if time.Sleep(time.Minute); (calls.Err() != nil) != fails {
				t.Errorf("under a timeout of %v for both: %v", whole, calls.Err())
			}
		})
	}
}
