package front

import (
	"sync"
	"time"
)

// settleTime is how long no HTTP/1 connection must have been opened for those that are open to count as kept.
const settleTime = 3 * time.Second

// churn tells whether a hold may keep its HTTP/1 connection, and so perhaps a worker of the backend's. It may
// only while callers open none. Otherwise its caller might have closed this one by now, or used it in place of a
// new one. So no connection that outlives a hold has made a pool grow. It is safe for concurrent use.
type churn struct {
	settle time.Duration

	mu   sync.Mutex
	last time.Time
	// next is closed by the next new connection, and nil until a hold asks for it.
	next chan struct{}
}

// opened notes a new connection.
func (c *churn) opened(now time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.next != nil {
		close(c.next)
	}
	c.last, c.next = now, nil
}

// unsettled returns a channel that is closed once holds must give their connections up.
func (c *churn) unsettled(now time.Time) <-chan struct{} {
	c.mu.Lock()
	defer c.mu.Unlock()
	if now.Sub(c.last) < c.settle {
		already := make(chan struct{})
		close(already)
		return already
	}
	if c.next == nil {
		c.next = make(chan struct{})
	}
	return c.next
}
