package gate

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
)

// A process with a P for each of its cores knows which of them are idle: those on which no thread has
// called Yield lately. So it need not leave the choice to the kernel, as a nap does. While a core is idle,
// each thread offers its own to whoever is queued behind it. One that runs during another's offer is
// certain to share the core, and moves itself to the idle one. See journal/every-core-of-a-host.md.

const (
	// offerEvery is how often baseline offers a core, and so how long a woken thread can wait behind it.
	offerEvery = 150 * time.Microsecond
	// nearCores is how many are looked at for an idle one. Each look may miss the cache.
	nearCores = 8
	// An offer or a move that costs over strangerAfter has met work that does not call Yield, such as a neighbor's.
	// Spreading then rests restFactor times as long, which bounds what baseline can lose to it, and the gate keeps a core free.
	strangerAfter           = time.Millisecond
	restFactor, longestRest = 200, 5 * time.Second
)

// threads is what spreading asks of the kernel, for the calling thread.
type threads interface {
	now() mono.Time
	core() int
	// yield runs another thread of this core, if one is waiting.
	yield()
	// move reports whether the thread now runs on the core. It may run on all the others again afterwards.
	move(core int) bool
}

// spreader keeps a process's computing threads on separate cores. It is safe for concurrent use.
type spreader struct {
	threads   threads
	numbers   []int // of the cores, in order
	cores     []ownCore
	restUntil atomic.Int64 // a mono.Time
}

type ownCore struct {
	usedAt, offerAt atomic.Int64 // each a mono.Time
	// These count the threads that have offered the core, and are waiting to have it back.
	baseline, extra atomic.Int32
	_               [40]byte // fills a cache line
}

func newSpreader(t threads, numbers []int) *spreader {
	return &spreader{threads: t, numbers: numbers, cores: make([]ownCore, len(numbers))}
}

func (s *spreader) resting(now mono.Time) bool {
	return now < mono.Time(s.restUntil.Load())
}

// sit is called between slices. It reports false if it has left the matter to the kernel.
// Otherwise extra work has offered its core, or left it.
func (s *spreader) sit(now mono.Time, extra bool) bool {
	if s == nil || s.resting(now) {
		return false
	}
	at, known := slices.BinarySearch(s.numbers, s.threads.core())
	if !known {
		return false
	}
	here := &s.cores[at]
	here.usedAt.Store(int64(now))
	switch {
	case s.leave(now, at, extra):
	case extra:
		s.offer(here, &here.extra)
		if here.isShared(extra) && s.threads.core() == s.numbers[at] {
			s.leave(s.threads.now(), at, extra)
		}
	case now >= mono.Time(here.offerAt.Load()):
		if here.offerAt.Store(int64(now.Add(offerEvery))); s.idleNear(now, at) >= 0 {
			s.offer(here, &here.baseline)
		}
	}
	return true
}

func (s *spreader) offer(c *ownCore, waiting *atomic.Int32) {
	waiting.Add(1)
	s.threads.yield()
	waiting.Add(-1)
	s.restIfSlow(mono.Time(c.usedAt.Load()))
}

// isShared reports whether a thread is waiting that the caller should make way for. Baseline never does for extra work.
func (c *ownCore) isShared(extra bool) bool {
	return c.baseline.Load() > 0 || extra && c.extra.Load() > 0
}

// leave moves the thread off a shared core, and reports whether there was an idle one.
func (s *spreader) leave(now mono.Time, from int, extra bool) bool {
	if !s.cores[from].isShared(extra) {
		return false
	}
	to := s.idleNear(now, from)
	if to < 0 {
		return false
	}
	s.cores[to].usedAt.Store(int64(now))
	if s.threads.move(s.numbers[to]) {
		s.restIfSlow(now)
	} else {
		s.restUntil.Store(int64(now.Add(longestRest)))
	}
	return true
}

// idleNear returns the place of an idle core, or -1.
func (s *spreader) idleNear(now mono.Time, at int) int {
	for step := 1; step < min(len(s.cores), nearCores+1); step++ {
		if other := (at + step) % len(s.cores); now.Sub(mono.Time(s.cores[other].usedAt.Load())) >= displacedWithin {
			return other
		}
	}
	return -1
}

func (s *spreader) restIfSlow(since mono.Time) {
	now := s.threads.now()
	if lost := now.Sub(since); lost > strangerAfter {
		s.restUntil.Store(int64(now.Add(min(restFactor*lost, longestRest))))
	}
}

// spreading is global because the cores are. It holds nil where threads cannot or may not move themselves.
var spreading atomic.Pointer[spreader]

// followCores starts, renews or ends spreading, for the cores and Ps that the process has now.
func followCores(procs int) {
	numbers := ownCoreNumbers()
	if len(numbers) < 2 || len(numbers) > procs {
		spreading.Store(nil)
	} else if s := spreading.Load(); s == nil || !slices.Equal(s.numbers, numbers) {
		spreading.Store(spreaderFor(numbers))
	}
}

// keepApart keeps a computing thread off other threads' cores, in a process with several Ps.
// It reports whether extra work has thereby offered its core.
func keepApart(now mono.Time, extra bool) (offered bool) {
	if offered = spreading.Load().sit(now, extra); !offered {
		leaveSharedCore(now, extra)
	}
	return offered
}
