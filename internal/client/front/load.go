package front

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternfeed/ebb/internal/base/wait"
)

// load counts the requests in hand, so that a drain knows when it is over.
type load struct{ inHand, changes atomic.Int64 }

// awaitQuiet returns when no request has been in hand for quiet, or ctx ends.
func (l *load) awaitQuiet(ctx context.Context, quiet time.Duration) {
	for {
		before := l.changes.Load()
		if !wait.Sleep(ctx, max(quiet, time.Millisecond)) || l.inHand.Load() == 0 && l.changes.Load() == before {
			return
		}
	}
}

// share is one connection's part of a load. However the connection ends, close takes it away.
type share struct {
	of     *load
	mu     sync.Mutex
	n      int64
	closed bool
}

func (s *share) add(n int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.closed {
		s.n += n
		s.of.changes.Add(1)
		s.of.inHand.Add(n)
	}
}

func (s *share) any() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.n > 0
}

func (s *share) close() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.of.inHand.Add(-s.n)
	s.n, s.closed = 0, true
}
