package front

import (
	"sync"
	"time"
)

// settleTime is how long no HTTP/1 connection must have been opened for those that are open to count as kept.
const settleTime = 3 * time.Second

// These are in settleTimes. Holds that keep closing connections bring a pause after firstGap, and then
// ever more seldom. They start afresh once none has for calmAfter.
const firstGap, gapGrowth, longestGap, calmAfter, longestPause = 3, 4, 200, 20, 2

// churn tells whether a hold may keep its HTTP/1 connection, and so perhaps a worker of the backend's. It may
// only while callers add none. Otherwise its caller might have closed this one by now, or used it in place of a
// new one. So no connection that outlives a hold has made a pool grow. It is safe for concurrent use.
//
// A reconnect adds none, up to the number that callers have been seen to keep. Holds that close
// connections hide that number, so now and then plans pause for it to show.
type churn struct {
	settle time.Duration

	mu         sync.Mutex
	open, kept int // callers' connections, and how many they have been seen to keep
	owed       int // those that holds have closed, and no new one has replaced
	// When one was last opened, added, and closed by a hold.
	newest, grew, closed time.Time
	// next is closed by the next connection that is added, and nil until a hold asks for it.
	next chan struct{}

	gap             time.Duration
	due             time.Time // the next pause, if a hold closes a connection after it
	wanted          bool      // one has
	paused, resumes time.Time
}

// opened notes a new connection, and reports whether it may replace one that a hold has closed.
// Nothing shows whose replacement it is, so all that follow a close closely are taken for one.
func (c *churn) opened(now time.Time) (reconnect bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.countKeptLocked(now)
	owed := c.owed > 0
	c.open, c.owed, c.newest = c.open+1, max(c.owed-1, 0), now
	if now.Before(c.resumes) && now.Sub(c.paused) <= (longestPause-1)*c.settle {
		c.resumes = now.Add(c.settle)
	}
	if !owed || c.open > c.kept {
		if c.next != nil {
			close(c.next)
		}
		c.grew, c.next = now, nil
	}
	return owed || now.Sub(c.closed) < c.settle
}

// ended notes the end of a connection that no hold has closed on its caller.
func (c *churn) ended(now, opened time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.countKeptLocked(now)
	if c.open--; now.Sub(opened) >= c.settle {
		c.kept = max(c.kept-1, 0)
	} else {
		c.resumes = now // Connections come and go by themselves, so no pause would settle them.
	}
}

// taken notes that a hold has closed a connection which its caller may have wanted.
func (c *churn) taken(now time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.countKeptLocked(now)
	switch {
	case now.Sub(c.closed) >= calmAfter*c.settle:
		c.gap = firstGap * c.settle
		c.due = now.Add(c.gap)
	case now.After(c.due) && now.Sub(c.grew) < c.settle:
		c.gap = min(gapGrowth*c.gap, longestGap*c.settle)
		c.due, c.wanted = now.Add(c.gap), true
	}
	c.open, c.owed, c.closed = c.open-1, c.owed+1, now
}

func (c *churn) countKeptLocked(now time.Time) {
	if now.Sub(c.newest) >= c.settle {
		c.kept = max(c.open, min(c.kept, c.open+c.owed))
	}
}

// pausing reports whether a request that comes now is to be offered no plan.
func (c *churn) pausing(now time.Time) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.wanted {
		c.wanted, c.paused, c.resumes = false, now, now.Add(c.settle)
	}
	return now.Before(c.resumes)
}

// unsettled returns a channel that is closed once holds must give their connections up.
func (c *churn) unsettled(now time.Time) <-chan struct{} {
	c.mu.Lock()
	defer c.mu.Unlock()
	if now.Sub(c.grew) < c.settle {
		already := make(chan struct{})
		close(already)
		return already
	}
	if c.next == nil {
		c.next = make(chan struct{})
	}
	return c.next
}
