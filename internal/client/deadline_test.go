package client

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternfeed/ebb/internal/base/knownbug"
)

// A gRPC timeout starts again when the call arrives, so the context's deadline is later
// than the caller's by the way there, and the reply has yet to travel back.
func TestAHeldReplyReachesADistantCallerInTime(t *testing.T) {
	const ms = time.Millisecond
	for _, c := range []struct{ timeout, roundTrip, before time.Duration }{
		{25 * ms, 6 * ms, 0},
		{25 * ms, 6 * ms, 8 * ms},
		{25 * ms, 12 * ms, 0},
		{14 * ms, 9 * ms, 0},
		{100 * ms, 45 * ms, 0},
		{2000 * ms, 300 * ms, 500 * ms},
	} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), c.timeout)
			defer cancel()
			time.Sleep(c.before)
			// The handler may or may not say when the request arrived, and may state a deadline of its own.
			for _, elapsed := range []time.Duration{0, c.before} {
				for _, stated := range []time.Duration{0, c.timeout} {
					held := deadline(ctx, stated, elapsed)
					if arrives := c.before - elapsed + held + c.roundTrip; held <= 1 || arrives > c.timeout {
						t.Errorf("%+v: held for %v, the reply arrives after %v", c, held, arrives)
					}
				}
			}
		})
	}
}

func TestADeadlineLeavesWhatTimeItCan(t *testing.T) {
	const ms = time.Millisecond
	for _, c := range []struct{ timeout, stated, want time.Duration }{
		{0, 0, 0},
		{0, 30 * ms, 30 * ms},
		{1000 * ms, 30 * ms, 30 * ms},
		{100 * ms, 0, 50 * ms},
		{8 * ms, 0, 1}, // no time, where zero would be no limit
		{-8 * ms, 30 * ms, 1},
	} {
		synctest.Test(t, func(t *testing.T) {
			ctx := t.Context()
			if c.timeout != 0 {
				var cancel context.CancelFunc
				ctx, cancel = context.WithTimeout(ctx, c.timeout)
				defer cancel()
			}
			if got := deadline(ctx, c.stated, 0); got != c.want {
				t.Errorf("%+v: got %v", c, got)
			}
		})
	}
}

// This test is expected to fail. It shows a limit that docs/guarantees.md states.
func TestAHeldReplyReachesACallerWhoIsOverHalfItsTimeoutAway(t *testing.T) {
	const timeout, roundTrip = time.Minute, 40 * time.Second
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	knownbug.Shows(t, deadline(ctx, 0, 0)+roundTrip > timeout, "nothing in a request shows how far away its caller is")
}
