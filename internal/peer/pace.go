package peer

import (
	"math"
	"time"
)

const (
	// paceEvery is the time between two batches of a client that is catching up.
	paceEvery = 20 * time.Millisecond
	// awayAfter is how long a record goes unanswered before a backlog is expected.
	awayAfter = time.Second
	// Each second, a client that is catching up sends leastPace records, paceOverUsual
	// times its usual number, or as many as wait, whichever is most. The first
	// clears ten minutes of 18 records/s in about 20 s.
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
	awayAt   time.Time
	until    time.Time
}

// unanswered notes how long a record has gone without an acknowledgement.
func (p *pace) unanswered(now time.Time, lasted time.Duration) {
	if lasted >= awayAfter {
		p.awayAt, p.until = now, now.Add(caughtUpAfter)
	}
}

// free reports whether a record may leave at once. One that could not wait its
// turn behind the others may: in line, it would be sent just too late.
func (p *pace) free(now, deadline time.Time, waiting int) bool {
	since := now.Sub(p.recentAt)
	p.recentAt = now
	if now.Before(p.until) {
		turn := min(time.Duration(waiting)*time.Second/leastPace, answerWithin)
		return !deadline.IsZero() && deadline.Sub(now) < turn+awayAfter
	}
	p.recent = 1 + p.recent*math.Exp(-min(since, awayAfter).Seconds()/usualOver.Seconds())
	return true
}

// batch is how many of the waiting records may leave in this turn.
func (p *pace) batch(now time.Time, waiting int) int {
	rate := max(leastPace, paceOverUsual*p.recent/usualOver.Seconds(), float64(waiting))
	most := rate * math.Exp2(now.Sub(p.awayAt).Seconds()/paceDoublesIn.Seconds()) * paceEvery.Seconds()
	if float64(waiting) <= most {
		return waiting
	}
	p.until = now.Add(caughtUpAfter)
	return int(most)
}
