package gate

import (
	"sync"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
)

// The kernel often wakes a thread on a busy core while another core is idle, and
// parts the two only at its next tick, milliseconds later. Extra work wakes more
// threads, so baseline would meet that more often. But the kernel chooses afresh at
// every wake-up, so a thread that finds it has displaced another takes a nap.

const (
	// displacedWithin is how lately the other thread must have computed: a slice, and the start of a call.
	displacedWithin = 200 * time.Microsecond
	// Naps on one core are leastNapGap apart, and up to longestNapGap while they do not help.
	leastNapGap, longestNapGap = 300 * time.Microsecond, 20 * time.Millisecond
)

// sitter is a thread, and what it computes.
type sitter struct {
	thread int
	extra  bool
}

// seat is who last computed on one core.
type seat struct {
	sitter  sitter
	at      mono.Time
	nextNap mono.Time
	napGap  time.Duration
}

// take notes that a thread is computing here, or reports that it should nap instead.
// Baseline never leaves a core to extra work.
func (s *seat) take(now mono.Time, who sitter) (nap bool) {
	displaced := who.thread != s.sitter.thread && now.Sub(s.at) < displacedWithin
	if !displaced || s.sitter.extra && !who.extra || now < s.nextNap {
		s.sitter, s.at = who, now
		return false
	}
	if now.Sub(s.nextNap) >= displacedWithin {
		s.napGap = 0
	}
	s.napGap = min(max(2*s.napGap, leastNapGap), longestNapGap)
	s.nextNap = now.Add(s.napGap)
	return true
}

// seats has an entry for each core's number.
var seats [1024]struct {
	sync.Mutex
	seat
	_ [16]byte // fills a cache line
}

// leaveSharedCore moves this thread to an idle core if it has displaced another that was computing.
func leaveSharedCore(now mono.Time, extra bool) {
	core, thread := whereRunning()
	s := &seats[core%len(seats)]
	if !s.TryLock() {
		return
	}
	leave := s.take(now, sitter{thread, extra})
	s.Unlock()
	if leave {
		nap()
	}
}
