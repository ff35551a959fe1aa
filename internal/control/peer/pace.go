package peer

import (
	"math"
	"time"
)

const (
	// awayAfter is how long a call of Record lasts before a backlog is expected.
	awayAfter = time.Second
	// paceEvery is the time between two turns of a client that is catching up. They come sooner
	// where clearing a backlog would otherwise wake over clearingTurn callers for each core at once.
	paceEvery, clearingTurn = 20 * time.Millisecond, 100
	// Each second it wakes leastPace callers, paceOverUsual times its usual number, or
	// as many as wait, whichever is most. The first clears ten minutes of 18 records/s in about 20 s.
	leastPace     = 400
	paceOverUsual = 4
	// After a long outage it goes faster, to clear the likely backlog in clearIn. But
	// baseline comes first, so that asks for at most clearingPace for each core, a tenth of it at 6 µs a record (bench/records).
	clearIn      = 25 * time.Second
	clearingPace = 15_000
	// A backlog that lasts for lateAfter was larger than likely, and that of a client with no
	// usual number may be any size. The pace then doubles every hurryEvery, up to the same bound.
	lateAfter, hurryEvery = 22 * time.Second, 500 * time.Millisecond
	// paceDoublesIn frees a client whose usual rate was no guide.
	paceDoublesIn = 30 * time.Second
	usualOver     = 10 * time.Second
	// caughtUpAfter is longer than a record waits to be tried again.
	caughtUpAfter = maxRetry + time.Second
)

// pace decides how fast the callers of Record are woken once the ledger has been
// away. It answers a backlog at once, and they would all run ahead of baseline.
type pace struct {
	cores    int
	recent   float64 // callers woken unpaced, each fading over usualOver
	recentAt time.Time
	// Calls have given up with no answer from the ledger since: the oldest was made at unanswered, and the last left at leftAt.
	unanswered, leftAt time.Time
	awayFrom           time.Time
	awayAt             time.Time
	until, turnAt      time.Time
}

// gaveUp notes a call that has left with no answer. Its caller may try again, however late.
func (p *pace) gaveUp(now, made time.Time) {
	if p.leftAt = now; p.unanswered.IsZero() || made.Before(p.unanswered) {
		p.unanswered = made
	}
}

// waited notes the ledger's answer to a call. Slow answers are one outage while they follow one another.
func (p *pace) waited(now, made time.Time) {
	// Only time in which calls went unanswered shows an outage, and not the idle time after one has left.
	if !p.unanswered.IsZero() && p.unanswered.Before(made) && p.leftAt.Sub(p.unanswered)+min(now.Sub(made), now.Sub(p.leftAt)) >= awayAfter {
		made = p.unanswered
	}
	if p.unanswered = (time.Time{}); now.Sub(made) < awayAfter {
		return
	}
	if made.After(p.until) || made.Before(p.awayFrom) {
		p.awayFrom = made
	}
	p.awayAt, p.until = now, now.Add(caughtUpAfter)
}

// free reports whether a caller may be woken at once, and if so counts it.
func (p *pace) free(now time.Time) bool {
	if now.Before(p.until) {
		return false
	}
	faded := min(now.Sub(p.recentAt), awayAfter) // An outage says nothing of the usual rate.
	p.recent, p.recentAt = 1+p.recent*math.Exp(-faded.Seconds()/usualOver.Seconds()), now
	return true
}

// clearing is how many callers a second it takes to clear the backlog in time.
func (p *pace) clearing(now time.Time) float64 {
	usual, outage := p.recent/usualOver.Seconds(), p.awayAt.Sub(p.awayFrom)
	late := now.Sub(p.awayAt)
	if p.recent > 0 {
		late -= lateAfter
	}
	hurry := leastPace * math.Exp2(late.Seconds()/hurryEvery.Seconds())
	return min(max(usual*outage.Seconds()/clearIn.Seconds(), hurry), clearingPace*float64(max(p.cores, 1)))
}

// every is the time between two turns.
func (p *pace) every(now time.Time) time.Duration {
	return time.Duration(min(float64(paceEvery), float64(clearingTurn*max(p.cores, 1))/p.clearing(now)*float64(time.Second)))
}

// turn is how many of the waiting callers may be woken now.
func (p *pace) turn(now time.Time, waiting int) int {
	rate := max(leastPace, paceOverUsual*p.recent/usualOver.Seconds(), float64(waiting), p.clearing(now))
	most := rate * math.Exp2(now.Sub(p.awayAt).Seconds()/paceDoublesIn.Seconds()) * min(now.Sub(p.turnAt), paceEvery).Seconds()
	p.turnAt = now
	if float64(waiting) <= most {
		return waiting
	}
	p.until = now.Add(caughtUpAfter)
	return int(most)
}
