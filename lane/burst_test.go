package lane_test

import (
	"context"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/lanternfeed/ebb/lane"
)

// together makes n calls at once.
func together(n int, call func()) {
	var calls sync.WaitGroup
	for range n {
		calls.Go(call)
	}
	calls.Wait()
}

func TestABurstOfLargeCallsAndRepliesIsCarried(t *testing.T) {
	const calls = 24
	l := listen(t, "")
	var arrived sync.WaitGroup
	arrived.Add(calls)
	serve(t, l, func(_ context.Context, text string) error {
		arrived.Done()
		arrived.Wait() // so that the replies are a burst too
		return status.Error(codes.NotFound, text)
	})
	c, text := dial(t, l), strings.Repeat("x", 3<<20)
	together(calls, func() {
		if s := status.Convert(check(t.Context(), c, text)); s.Message() != text {
			t.Errorf("%v: %.100s", s.Code(), s.Message())
		}
	})
}

func TestCallsPastTheLimitWaitTheirTurn(t *testing.T) {
	l := listen(t, "")
	var arrived atomic.Int64
	full := make(chan struct{})
	serve(t, l, func(context.Context, string) error {
		if arrived.Add(1) == lane.MaxCalls {
			close(full)
		}
		<-full
		return nil
	})
	c := dial(t, l)
	together(lane.MaxCalls+500, func() {
		if err := check(t.Context(), c, ""); err != nil {
			t.Error(err)
		}
	})
}

func TestACallToAServerThatDoesNotReadEndsAtItsDeadline(t *testing.T) {
	l := listen(t, "")
	defer l.Close()
	c, text := dial(t, l), strings.Repeat("x", 3<<20)
	together(12, func() {
		ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
		defer cancel()
		if err := check(ctx, c, text); status.Code(err) != codes.DeadlineExceeded {
			t.Errorf("got %v", err)
		}
	})
}
