package busy

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternfeed/ebb/internal/base/wait"
)

// Load counts the requests in hand, so that a drain knows when it is over.
type Load struct{ inHand, changes atomic.Int64 }

// AwaitQuiet returns when no request has been in hand for quiet, or ctx ends.
func (l *Load) AwaitQuiet(ctx context.Context, quiet time.Duration) {
	for {
		before := l.changes.Load()
		if !wait.Sleep(ctx, max(quiet, time.Millisecond)) || l.inHand.Load() == 0 && l.changes.Load() == before {
			return
		}
	}
}

// Share is one connection's part of a Load. However the connection ends, Close takes it away.
type Share struct {
	Of     *Load
	mu     sync.Mutex
	n      int64
	closed bool
}

// Add counts n more requests, or fewer.
func (s *Share) Add(n int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.closed {
		s.n += n
		s.Of.changes.Add(1)
		s.Of.inHand.Add(n)
	}
}

// Any reports whether a request is in hand.
func (s *Share) Any() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.n > 0
}

// Close takes the Share out of its Load for good.
func (s *Share) Close() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.Of.inHand.Add(-s.n)
	s.n, s.closed = 0, true
}
