package ebb

import (
	"context"
	"sync"

	"github.com/lanternfeed/ebb/internal/base/extra"
	"github.com/lanternfeed/ebb/internal/client"
)

// Shared passes one of baseline's intermediate results to a plan, so that the
// plan need not compute it again. The zero value is ready; use one per request.
// Neither side may change the value once it is published.
type Shared[T any] struct {
	mu        sync.Mutex
	value     T
	published bool
	ready     chan struct{} // made by the first Wait that has to wait
}

// Publish offers the value. It never waits for a plan. Only the first call counts.
func (s *Shared[T]) Publish(value T) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.published {
		return
	}
	s.value, s.published = value, true
	if s.ready != nil {
		close(s.ready)
	}
}

// Wait returns the value once it is published, or ctx's error, which fails the plan.
func (s *Shared[T]) Wait(ctx context.Context) (T, error) {
	client.Waiting(ctx)
	s.mu.Lock()
	if s.published {
		defer s.mu.Unlock()
		return s.value, nil
	}
	if s.ready == nil {
		s.ready = make(chan struct{})
	}
	s.mu.Unlock()
	select {
	case <-s.ready:
		return s.value, nil
	case <-ctx.Done():
		var none T
		return none, extra.Interrupted(ctx)
	}
}
