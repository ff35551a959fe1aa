package proxy

import (
	"sync"
	"time"
)

const (
	// callsPerWait is how many baseline calls must pass for each that extra work keeps waiting. At
	// half of one in a hundred, the waits stay beyond p99.
	callsPerWait = 200
	// mostSaved is how many waits a calm time can pay for in advance.
	mostSaved = 4
	// forgetAfter is how long baseline must stay away for there to be none left to protect.
	forgetAfter = time.Minute
)

// crowding rations how often baseline finds the backend's slots taken by extra work. Slots kept free
// absorb the usual bursts. A larger one must wait, since the backend cannot be interrupted, so all
// that can be done is to keep that rare. It is safe for concurrent use.
type crowding struct {
	mu     sync.Mutex
	credit int // in baseline calls
	last   time.Time
}

// ended notes a baseline call, and whether extra work kept it waiting.
func (c *crowding) ended(now time.Time, waited bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.credit, c.last = min(c.credit+1, mostSaved*callsPerWait), now
	if waited {
		c.credit -= callsPerWait
	}
}

// excessive reports whether extra work must stay out until more baseline has passed.
func (c *crowding) excessive(now time.Time) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if now.Sub(c.last) >= forgetAfter {
		c.credit = max(c.credit, 0)
	}
	return c.credit < 0
}
