package ledger

import (
	"sync"
	"time"
)

// gaugePatience is how long a measurement of the disk is waited for.
const gaugePatience = time.Second

// A gauge measures a disk that may hang. A record must still reach the log then, since it is
// a stalled write that makes a leader hand over.
type gauge struct {
	mu      sync.Mutex
	last    diskState
	settled chan struct{} // Nil unless a measurement is under way. Closed when it ends or is overdue.
}

// read returns a fresh measurement, or the last one while that is overdue.
func (g *gauge) read(measure func() diskState) diskState {
	<-g.begin(measure)
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.last
}

func (g *gauge) begin(measure func() diskState) <-chan struct{} {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.settled != nil {
		return g.settled
	}
	settled := make(chan struct{})
	g.settled = settled
	settle := sync.OnceFunc(func() { close(settled) })
	go func() {
		defer time.AfterFunc(gaugePatience, settle).Stop()
		state := measure()
		g.mu.Lock()
		defer g.mu.Unlock()
		g.last, g.settled = state, nil
		settle()
	}()
	return settled
}
