package peer

import (
	"math"
	"time"
)

const (
	// paceEvery is the time between two batches of a client that is catching up.
	paceEvery = 20 * time.Millisecond
	// A client catches up at paceOverUsual times its usual rate of records, or at
	// leastPace a second. That clears ten minutes of 18 records/s in about 20 s.
	leastPace     = 400
	paceOverUsual = 4
	// paceDoublesIn frees a client whose usual rate was no guide.
	paceDoublesIn = 30 * time.Second
	usualOver     = 10 * time.Second
	// caughtUpAfter is longer than a record waits to be tried again.
	caughtUpAfter = maxRetry + time.Second
)

// pace decides how fast records leave once the ledger has been away. A backlog
// sent at once is answered at once, and its callers then all wake ahead of baseline.
type pace struct {
	recent   float64 // records sent unpaced, each fading over usualOver
	recentAt time.Time
	failedAt time.Time
	until    time.Time
}

// failed notes that a record has to be sent again.
func (p *pace) failed(now time.Time) { p.failedAt, p.until = now, now.Add(caughtUpAfter) }

// free reports whether a record may leave at once, and if so counts it.
func (p *pace) free(now time.Time) bool {
	if now.Before(p.until) {
		return false
	}
	p.recent = 1 + p.recent*math.Exp(-now.Sub(p.recentAt).Seconds()/usualOver.Seconds())
	p.recentAt = now
	return true
}

// batch is how many of the waiting records may leave in this turn.
func (p *pace) batch(now time.Time, waiting int) int {
	rate := max(leastPace, paceOverUsual*p.recent/usualOver.Seconds())
	most := rate * math.Exp2(now.Sub(p.failedAt).Seconds()/paceDoublesIn.Seconds()) * paceEvery.Seconds()
	if float64(waiting) <= most {
		return waiting
	}
	p.until = now.Add(caughtUpAfter)
	return int(most)
}
