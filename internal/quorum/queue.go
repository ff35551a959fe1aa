package quorum

import "context"

// queue hands work from the loop, which alone may push, to one worker. It never blocks the loop.
// Raft's flow control bounds what it holds.
type queue[T any] chan []T

func newQueue[T any]() queue[T] { return make(queue[T], 1) }

func (q queue[T]) push(item T) {
	select {
	case waiting := <-q:
		q <- append(waiting, item)
	default:
		q <- []T{item}
	}
}

// take waits for items and returns all of them, or none once ctx has ended.
func (q queue[T]) take(ctx context.Context) []T {
	select {
	case items := <-q:
		if ctx.Err() == nil {
			return items
		}
	case <-ctx.Done():
	}
	return nil
}
