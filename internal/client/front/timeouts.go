package front

import (
	"sync"
	"time"
)

// waryFor is how many holds may lie between two closes that are taken for a timeout's, and how many then cost a connection.
const waryFor = 32

// shortTimeout tells whether the backend seems to close connections that have been idle for under a second, without saying so.
// A restart closes them too, but all at once and seldom. It is safe for concurrent use.
type shortTimeout struct {
	mu    sync.Mutex
	first time.Time // when the first of the recent closes was seen
	// These count holds down: from the last close, and from the last that looked like a timeout's.
	recent, wary int
}

// closed notes a connection that was found closed, and when its last answer came.
func (s *shortTimeout) closed(now, used time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if now.Sub(used) >= time.Second {
		return
	}
	if s.recent == 0 {
		s.first = now
	} else if used.After(s.first) { // One restart cannot have closed both.
		s.wary = waryFor
	}
	s.recent = waryFor
}

// afterHold notes a connection that is still open after a hold, and reports whether it may be about to close.
func (s *shortTimeout) afterHold() (mayClose bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	mayClose = s.wary > 0
	s.recent, s.wary = max(s.recent-1, 0), max(s.wary-1, 0)
	return mayClose
}
