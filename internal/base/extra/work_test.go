package extra

import (
	"context"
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
