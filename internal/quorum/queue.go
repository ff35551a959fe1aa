package quorum

import (
	"context"
	"sync"

	"github.com/lanternfeed/ebb/internal/base/wait"
)

// queue hands work from the loop to one worker without ever blocking the loop.
// Raft's flow control bounds what it holds.
type queue[T any] struct {
	mu    sync.Mutex
	items []T
	wake  wait.Signal
}

func newQueue[T any]() *queue[T] { return &queue[T]{wake: wait.NewSignal()} }

func (q *queue[T]) push(item T) {
	q.mu.Lock()
	q.items = append(q.items, item)
	q.mu.Unlock()
	q.wake.Raise()
}

// take waits for items and returns all of them, or none once ctx has ended.
func (q *queue[T]) take(ctx context.Context) []T {
	for ctx.Err() == nil {
		q.mu.Lock()
		items := q.items
		q.items = nil
		q.mu.Unlock()
		if len(items) > 0 {
			return items
		}
		select {
		case <-q.wake:
		case <-ctx.Done():
		}
	}
	return nil
}
