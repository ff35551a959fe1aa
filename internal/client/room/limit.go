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
	// It is tried again after limitLasts, in case that was chance. One that is found again is kept until the process has not been full for that long.
	limitLasts = 10 * time.Minute
	// That comes after only doubtLasts arrivals if the top place was refilled doubtfulRefill times more slowly than a lower one,
	// as few true limits' are. Each such try doubles the wait for the next.
	doubtLasts, doubtfulRefill = 256, 1.5
	// Until then the top sinks by one for each topLasts in which it is not reached, since a limit may have been lowered.
	topLasts = time.Minute
	// Of a fixed set of callers, one refills the last place more slowly than several fill a lower one. refillSlack allows for chance in that.
	refillSlack = 0.8
	// Ending holds is of use only if baseline fits under the top at the usual gap. workSlack allows for chance, and leastWork for a scheduler.
	workSlack, leastWork = 1.5, 2 * time.Millisecond
	// The usual gap is a running mean, so a limit that has been found is dropped only once that is waver times too short for it.
	waver = 2
	// From a margin of wideMargin, a true limit's refills are so far within their bound that it needs no widening.
	wideMargin = 4
	// A queue that holds have made is gone after longestDrain arrivals, and drainPerPlace more for each place.
	longestDrain, drainPerPlace, rushRate = 512, 8, 1.3
	// A limit stays hidden if rests take, on average, over fewResting places and over restingShare of the top.
	fewResting, restingShare = 0.2, 1.0 / 64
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
	// found says that the top is a limit, and twice that it was also the one before, foundTop.
	found, twice bool
	foundTop     int
	// doubted, unless zero, is how many more arrivals the finding stands for. doubts counts those that have run out.
	doubted, doubts int

	// These are of the latest arrival: when it came, how many were then open, and when the first of those left.
	arrived mono.Time
	level   int
	freed   mono.Time

	// usual is the gap after an arrival that is known to have left room, and refill is for how long the top place stays free.
	usual, refill gaps
	lull          lull
	// work is baseline's time for each arrival. worked is that since the latest, as of at.
	work   gaps
	worked time.Duration
	at     mono.Time
	// rushed counts the arrivals that have lately found it full with no hold, or have come at over rushRate times the usual rate.
	rushed float64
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

// showsBeside reports whether a limit could be found while so many requests, on average, keep their places after their calls.
// Those are not counted, so arrivals go missing at no one number.
func (l *limit) showsBeside(resting float64) bool {
	return resting <= max(fewResting, restingShare*float64(l.top))
}

// margin is how many places under the top show the usual gap.
func (l *limit) margin() int { return max(2, int(math.Sqrt(float64(l.top)))) }

// missed is how many arrivals the lull lacks.
func (l *limit) missed() float64 {
	return float64(l.lull.lasted)/float64(max(l.usual.mean, 1)) - float64(l.lull.gaps)
}

// advance precedes every change to the number of baselines.
func (l *limit) advance(now mono.Time) {
	l.worked += time.Duration(l.open-l.ended-len(l.holds)) * now.Sub(l.at)
	l.at = now
}

func (l *limit) enter(now mono.Time) {
	l.advance(now)
	l.work.note(l.worked)
	l.worked = 0
	gap := now.Sub(l.arrived)
	switch {
	case l.level == 0:
	case l.open == l.top, l.level <= l.top-l.margin() && l.arrived.Sub(l.leftTop) > l.usual.mean: // A queue refills several places at once.
		l.usual.note(gap)
	case l.level == l.top && len(l.holds) > 0 && l.usual.seen > 0 && !l.found:
		l.refill.note(now.Sub(l.freed))
		if l.lull = (lull{l.lull.gaps + 1, l.lull.lasted + min(gap, longestGap*l.usual.mean), now}); l.missed() < 0 {
			l.lull = lull{}
		}
	}
	switch {
	case l.found && !l.plausible(waver):
		l.forget()
	case l.doubted > 0:
		if l.doubted--; l.doubted == 0 {
			l.doubts++
			l.forget()
		}
	case !l.found && l.missed() >= enoughMissed && l.plausible(1):
		l.found, l.twice, l.foundTop = true, l.top == l.foundTop, l.top
		if !l.twice && float64(l.refill.mean) > doubtfulRefill*float64(l.usual.mean) {
			l.doubted = doubtLasts << l.doubts
		}
	}
	if !l.found && l.open < l.top-1 && now.Sub(l.leftTop) > topLasts && l.missed() < enoughMissed/2 {
		l.top, l.leftTop = l.top-1, now
		l.forget()
	}
	l.open++
	l.arrived, l.level, l.freed = now, l.open, 0
	if l.twice && l.full() {
		l.lull.latest = now
	}
	if l.open > l.top || l.lull.gaps > 0 && now.Sub(l.lull.latest) > limitLasts {
		l.top = max(l.top, l.open)
		l.forget()
	}
	l.drain(gap)
}

// forget drops all that is known of the top as a limit.
func (l *limit) forget() {
	l.found, l.twice, l.doubted, l.lull, l.refill = false, false, 0, lull{}, gaps{}
}

// drain forgets a limit if the rush that follows it goes on for longer than any queue. The usual gap was then wrong, as for callers who send at once.
func (l *limit) drain(gap time.Duration) {
	switch {
	case !l.found:
		return
	case len(l.holds) == 0 && l.full():
		l.rushed++
	default:
		l.rushed = max(l.rushed+1-rushRate*float64(gap)/float64(l.usual.mean), 0)
	}
	if l.rushed > float64(longestDrain+drainPerPlace*l.top) {
		l.rushed, l.usual, l.foundTop = 0, gaps{}, 0
		l.forget()
	}
}

func (l *limit) leave(now mono.Time) {
	if l.advance(now); l.open == l.top {
		l.leftTop = now
	}
	if l.open--; l.freed == 0 {
		l.freed = now
	}
}

// plausible reports whether a lull at the top could be a limit's, and not that of a fixed set of callers. Its bounds are widened by slack.
func (l *limit) plausible(slack float64) bool {
	usual := float64(l.usual.mean)
	longestRefill := refillSlack * float64(l.margin()) * usual
	if l.margin() < wideMargin {
		longestRefill *= slack
	}
	return float64(l.refill.mean) < longestRefill && float64(max(l.work.mean, leastWork)) < slack*workSlack*float64(l.top)*usual
}

// full reports whether a limit has been found, and too few places under it are free.
func (l *limit) full() bool {
	return l.top > l.margin() && l.open-l.ended > roomUnder(l.top) && l.found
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

func (l *limit) hold(now mono.Time, h *Hold) bool {
	if l.advance(now); l.full() {
		return false
	}
	l.holds = byStartWith(l.holds, h)
	return true
}

func (l *limit) unhold(now mono.Time, h *Hold) {
	l.advance(now)
	if i := slices.Index(l.holds, h); i >= 0 {
		l.holds = slices.Delete(l.holds, i, i+1)
	} else {
		l.ended--
	}
}
