// Package ration keeps rare the waits of baseline that extra work causes, where they cannot be ruled out.
package ration

import (
	"sync"
	"time"
)

const (
	// CallsPerWait is how many baseline calls must pass for each that extra work keeps waiting. At
	// half of one in a hundred, the waits stay beyond p99.
	CallsPerWait = 200
	// mostSaved is how many waits a calm time can pay for in advance.
	mostSaved = 4
	// firstRest is the most calls that one spell of waits must rest for at first. A backend that
	// stalls looks like one that extra work blocks, but does not do so again at once.
	firstRest, restGrowth = 2 * CallsPerWait, 4
	// forgetAfter is how long baseline must stay away for there to be none left to protect.
	forgetAfter = time.Minute
)

// Crowding rations how often baseline waits for extra work. Slots kept free absorb the usual bursts.
// A larger one must wait, since the backend cannot be interrupted, so all that can be done is to keep
// that rare. It is safe for concurrent use.
type Crowding struct {
	mu     sync.Mutex
	credit float64 // in baseline calls
	// putOff is debt that no rest was asked for. Until calm times have paid it, each such spell lengthens the next rest.
	putOff, longer float64
	cutShort       bool // the present rest has been
	last           time.Time
}

// Ended notes a baseline call, and how many calls must pass to make up for its wait.
func (c *Crowding) Ended(now time.Time, cost float64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.credit, c.last = c.credit+1-cost, now
	switch longest := firstRest + c.longer; {
	case c.credit < -longest:
		c.putOff, c.credit, c.cutShort = c.putOff-longest-c.credit, -longest, true
	case c.credit > mostSaved*CallsPerWait:
		c.putOff, c.credit = max(c.putOff-(c.credit-mostSaved*CallsPerWait), 0), mostSaved*CallsPerWait
		if c.putOff == 0 {
			c.longer = 0
		}
	case c.credit >= 0 && c.cutShort:
		c.longer, c.cutShort = restGrowth*longest-firstRest, false
	}
}

// Excessive reports whether extra work must stay out until more baseline has passed.
func (c *Crowding) Excessive(now time.Time) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if now.Sub(c.last) >= forgetAfter {
		c.credit = max(c.credit, 0)
	}
	return c.credit < 0
}
