package peer

import "time"

const (
	// maxHold is just over the usual time between renewals, which take held records along.
	maxHold = 600 * time.Millisecond
	// batchHold is for a call that is part of a sender's batch. The rest of that comes at once, and no more until it is answered.
	batchHold = 2 * time.Millisecond
	// A call is held for at most one part in holdShare of the time that it has.
	holdShare = 10
	// fullBatch records share a write well enough. So that many callers never wait for a timer.
	fullBatch = 16
	// Holding starts with firstCredit, earns up to maxCredit, and once that is spent rests for restFor.
	firstCredit, maxCredit = 2, 4
	restFor                = 20 * time.Second
	// Holding also ends once this many records in a row have left alone.
	maxAlone = 5
)

// gather decides whether a record waits for others. At a few records a second, a write and its
// answer cost a front end far more than the record itself.
//
// Waiting costs nothing to callers that come regardless of one another. It would throttle a few
// workers that record one outcome after another, who all come just after an answer and are then
// idle. So holding is tried when calls overlap, and goes on only while they keep coming.
type gather struct {
	credit    int
	alone     int // how many held records in a row have waited for nobody
	restUntil time.Time
	sentAt    time.Time // when records last left
	calledAt  time.Time
}

// hold returns how long a new call may be held. others await their answers, and deadline may be zero.
func (g *gather) hold(now, deadline time.Time, others int) time.Duration {
	if g.calledAt = now; g.credit == 0 && others > 0 && !now.Before(g.restUntil) {
		g.credit = firstCredit
	}
	switch {
	case g.credit == 0:
		return 0
	case deadline.IsZero():
		return maxHold
	}
	return min(maxHold, deadline.Sub(now)/holdShare)
}

// sent notes that the held records have left.
func (g *gather) sent(now time.Time, records int) {
	idle, span := now.Sub(g.calledAt), now.Sub(g.sentAt)
	if g.alone++; records > 1 || g.credit == 0 {
		g.alone = 0
	}
	switch g.sentAt = now; {
	case g.credit == 0:
	case g.alone >= maxAlone:
		g.credit = 0
	case idle <= span/2:
		g.credit = min(g.credit+1, maxCredit)
	default:
		if g.credit--; g.credit == 0 {
			g.restUntil = now.Add(restFor)
		}
	}
}
