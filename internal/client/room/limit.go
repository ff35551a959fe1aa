package room

import (
	"math"
	"slices"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
)

const (
	// A limit is taken to be there once enoughMissed arrivals have failed to come. One pause counts for at most longestGap of the usual gaps.
	enoughMissed, longestGap = 12, 4
	// It is tried again after limitLasts.
	limitLasts = 10 * time.Minute
	// Until then the top sinks by one for each topLasts in which it is not reached, since a limit may have been lowered.
	topLasts = time.Minute
	// Of a fixed set of callers, one refills the last place more slowly than several fill a lower one. refillSlack allows for chance in that.
	refillSlack = 0.8
)

// limit bounds the holds that are meant to pass baseline's peak. It can only find a process's limit by meeting it,
// as a number of requests in progress at which arrivals go missing, though one takes each place that comes free.
// journal/bugs/bug-slower-p99-lifts-bound-on-holds.md has what that costs, and what it misses.
type limit struct {
	// Of the open requests, ended have had their holds ended, and await Unhold.
	open, ended int
	holds       []*Hold // the latest request's is last
	// top is the most that have lately been open, which they last were at leftTop.
	top     int
	leftTop mono.Time

	// These are of the latest arrival: when it came, how many were then open, and when the first of those left.
	arrived mono.Time
	level   int
	freed   mono.Time

	// usual is the gap after an arrival that is known to have left room, and refill is for how long the top place stays free.
	usual, refill gaps
	lull          lull
}

// lull is a run of gaps that began at the top, and have in all been longer than usual.
type lull struct {
	gaps   int
	lasted time.Duration
	latest mono.Time
}

type gaps struct {
	mean time.Duration
	seen int
}

func (g *gaps) note(gap time.Duration) {
	const outlier = 8
	if g.seen == remembered {
		gap = min(gap, outlier*g.mean+time.Millisecond)
	}
	g.seen = min(g.seen+1, remembered)
	g.mean += (gap - g.mean) / time.Duration(g.seen)
}

// margin is how many places under the top show the usual gap.
func (l *limit) margin() int { return max(2, int(math.Sqrt(float64(l.top)))) }

// missed is how many arrivals the lull lacks.
func (l *limit) missed() float64 {
	return float64(l.lull.lasted)/float64(max(l.usual.mean, 1)) - float64(l.lull.gaps)
}

func (l *limit) enter(now mono.Time) {
	switch gap := now.Sub(l.arrived); {
	case l.level == 0:
	case l.open == l.top, l.level <= l.top-l.margin() && l.arrived.Sub(l.leftTop) > l.usual.mean: // A queue refills several places at once.
		l.usual.note(gap)
	case l.level == l.top && len(l.holds) > 0 && l.usual.seen > 0 && !l.found():
		l.refill.note(now.Sub(l.freed))
		if l.lull = (lull{l.lull.gaps + 1, l.lull.lasted + min(gap, longestGap*l.usual.mean), now}); l.missed() < 0 {
			l.lull = lull{}
		}
	}
	if l.open < l.top-1 && now.Sub(l.leftTop) > topLasts && l.missed() < enoughMissed/2 {
		l.top, l.leftTop, l.lull, l.refill = l.top-1, now, lull{}, gaps{}
	}
	l.open++
	l.arrived, l.level, l.freed = now, l.open, 0
	if l.open > l.top || l.lull.gaps > 0 && now.Sub(l.lull.latest) > limitLasts {
		l.top, l.lull, l.refill = max(l.top, l.open), lull{}, gaps{}
	}
}

func (l *limit) leave(now mono.Time) {
	if l.open == l.top {
		l.leftTop = now
	}
	if l.open--; l.freed == 0 {
		l.freed = now
	}
}

func (l *limit) found() bool {
	return l.missed() >= enoughMissed && float64(l.refill.mean) < refillSlack*float64(l.margin())*float64(l.usual.mean)
}

// full reports whether a limit has been found, and too few places under it are free.
func (l *limit) full() bool {
	return l.top > l.margin() && l.open-l.ended > roomUnder(l.top) && l.found()
}

// makeWay returns the hold that must end for an arrival, if any.
func (l *limit) makeWay() (end *Hold) {
	if last := len(l.holds) - 1; last >= 0 && l.full() {
		end = l.holds[last]
		l.holds = slices.Delete(l.holds, last, last+1)
		l.ended++
	}
	return end
}

func (l *limit) hold(h *Hold) bool {
	if l.full() {
		return false
	}
	l.holds = byStartWith(l.holds, h)
	return true
}

func (l *limit) unhold(h *Hold) {
	if i := slices.Index(l.holds, h); i >= 0 {
		l.holds = slices.Delete(l.holds, i, i+1)
	} else {
		l.ended--
	}
}
