package meter

import (
	"sync"
	"sync/atomic"
)

const stripeCount = 64

// striped spreads a tally over copies once callers are seen to collide on it.
// Until then it is one copy, since a process may hold thousands of quiet meters.
type striped[T any] struct {
	first stripe[T]
	more  atomic.Pointer[[stripeCount]stripe[T]]
}

type stripe[T any] struct {
	sync.Mutex
	tally T
	_     [64]byte // keeps neighbours off each other's cache lines
}

// places hands each core the stripe that it used last: a sync.Pool is the one
// store that Go keeps per processor.
var (
	places    = sync.Pool{New: func() any { p := nextPlace.Add(1); return &p }}
	nextPlace atomic.Uint32
)

// lock returns a stripe, which the caller must unlock.
func (s *striped[T]) lock() *stripe[T] {
	more := s.more.Load()
	if more == nil {
		if s.first.TryLock() {
			return &s.first
		}
		s.more.CompareAndSwap(nil, new([stripeCount]stripe[T]))
		more = s.more.Load()
	}
	place := places.Get().(*uint32)
	mine := &more[*place%stripeCount]
	if !mine.TryLock() {
		*place = nextPlace.Add(1)
		mine = &more[*place%stripeCount]
		mine.Lock()
	}
	places.Put(place)
	return mine
}

// drain empties every stripe, and calls f with what each held, under no lock.
func (s *striped[T]) drain(f func(*T)) {
	take := func(from *stripe[T]) {
		var empty T
		from.Lock()
		tally := from.tally
		from.tally = empty
		from.Unlock()
		f(&tally)
	}
	take(&s.first)
	if more := s.more.Load(); more != nil {
		for i := range more {
			take(&more[i])
		}
	}
}
