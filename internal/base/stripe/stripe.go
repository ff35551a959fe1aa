// Package stripe holds state that every core updates, in copies that the cores do not share.
package stripe

import (
	"iter"
	"runtime"
	"sync"
	"sync/atomic"
)

const (
	// perProcessor leaves enough stripes free that a processor soon finds one of its own.
	perProcessor = 2
	// tries is how many stripes a caller tries before it waits for one.
	tries = 4
)

// Set spreads a T over copies once callers are seen to collide on it. Until then
// it is one copy, since a process may hold thousands of quiet sets. The zero value
// is ready, and so must the zero T be.
//
// Lock, All and Drain are not methods, since Go would compile those again in every package that can reach a Set.
type Set[T any] struct {
	first Stripe[T]
	more  atomic.Pointer[[]Stripe[T]]
}

// Stripe is one copy, and the lock that guards it.
type Stripe[T any] struct {
	sync.Mutex
	Value T
	_     [64]byte // keeps neighbours off each other's cache lines
}

// places hands each processor the stripe that it used last: a sync.Pool is the
// one store that Go keeps per processor.
var (
	places    = sync.Pool{New: func() any { p := nextPlace.Add(1); return &p }}
	nextPlace atomic.Uint32
)

// Lock returns a stripe, which the caller must unlock.
func Lock[T any](s *Set[T]) *Stripe[T] {
	if s.more.Load() == nil {
		if s.first.TryLock() {
			return &s.first
		}
		s.more.CompareAndSwap(nil, new(make([]Stripe[T], perProcessor*runtime.GOMAXPROCS(0))))
	}
	more, place := *s.more.Load(), places.Get().(*uint32)
	defer places.Put(place)
	for try := 1; ; try++ {
		mine := &more[*place%uint32(len(more))]
		if try == tries {
			mine.Lock()
			return mine
		}
		if mine.TryLock() {
			return mine
		}
		*place = nextPlace.Add(1)
	}
}

// All yields each copy, under its lock.
func All[T any](s *Set[T]) iter.Seq[*T] {
	return func(yield func(*T) bool) {
		for stripe := range s.stripes {
			stripe.Lock()
			goOn := yield(&stripe.Value)
			stripe.Unlock()
			if !goOn {
				return
			}
		}
	}
}

// Drain empties each copy, and yields what it held, under no lock.
func Drain[T any](s *Set[T]) iter.Seq[*T] {
	return func(yield func(*T) bool) {
		for stripe := range s.stripes {
			var held T
			stripe.Lock()
			held, stripe.Value = stripe.Value, held
			stripe.Unlock()
			if !yield(&held) {
				return
			}
		}
	}
}

func (s *Set[T]) stripes(yield func(*Stripe[T]) bool) {
	if !yield(&s.first) {
		return
	}
	if more := s.more.Load(); more != nil {
		for i := range *more {
			if !yield(&(*more)[i]) {
				return
			}
		}
	}
}
