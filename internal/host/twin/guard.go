package twin

import (
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
)

const (
	// Extra work may keep baseline's threads waiting for harmShare of the time that they compute, and harmSlack beyond that for each core.
	harmShare, harmSlack = 0.02, 25 * time.Millisecond
	// The promise is about requests. Where they take longer than this host's slowest calls, the share is that many times more, up to mostLeeway.
	mostLeeway = 5
	// Baseline counts as busy for at least one part in leastBusy of a core, or the waits of an idle one's housekeeping would add up.
	leastBusy = 10
	// A wait of under longWait may have been that of an idle core waking.
	longWait = 500 * time.Microsecond
	// A copy that is still loading is only paused, for loadPause.
	loadPause = time.Second
	// A copy spins if it uses spinShare of a core through spinSpan in which it has had no call for spinAfter.
	spinShare, spinSpan, spinAfter = 0.5, 500 * time.Millisecond, 2 * time.Millisecond
	// Extra work that has failed either test rests for firstRest, and for twice as long each time that it soon fails again.
	firstRest, longestRest = 10 * time.Second, 20 * time.Minute
)

// interval is what happened between two looks.
type interval struct {
	span time.Duration
	// The core-time of baseline, of the copy and of the sidecar.
	baseline, copy, sidecar time.Duration
	// waiting is how many of baseline's threads were runnable and had no core, at its start and at its end.
	waiting [2]int
	// waited is the length of the waits that those at its start have ended since.
	waited time.Duration
	// lost is the longest that a thread waited, beyond what baseline's other threads explain.
	lost time.Duration
	// before is the core-time of extra work in the interval before, if baseline began to wait in that.
	before time.Duration
	// unasked says that the copy had no reason to compute.
	unasked bool
	loading bool
}

// harm is the core-time that extra work had while a thread of baseline's waited. A wait that began
// in the interval before took half of that on average, and none is longer than the kernel counted.
func (iv interval) harm() time.Duration {
	ours := iv.copy + iv.sidecar
	if iv.waiting[0] > 0 {
		return min(iv.before/2+ours, max(iv.waited, iv.span*time.Duration(min(iv.waiting[0], iv.waiting[1]))))
	}
	// No look sees a wait through which the copy kept the sidecar's core too.
	if iv.lost > longWait {
		return min(ours, iv.lost)
	}
	return 0
}

// guard measures how well the kernel protects baseline, and makes extra work rest where it does not.
type guard struct {
	cores int
	// excess is the harm beyond its share, since that was last none.
	excess            time.Duration
	unasked, spinning time.Duration
	loading           bool

	// window is how much time jobs have left as they start, which is less than their requests' p99.
	window time.Duration

	verdict   Reason
	restUntil mono.Time
	rest      time.Duration
}

func (g *guard) given(left time.Duration) {
	const jobs = 16
	if g.window == 0 {
		g.window = left
	}
	g.window += (max(left, 0) - g.window) / jobs
}

// observe takes an interval, and how long baseline's slowest calls take here.
func (g *guard) observe(now mono.Time, iv interval, tail time.Duration) {
	if g.pauses(now) {
		return
	}
	leeway := min(max(float64(g.window)/float64(max(tail, 1)), 1), mostLeeway)
	if g.loading && !iv.loading {
		g.excess = 0
	}
	g.loading, g.excess = iv.loading, max(g.excess+iv.harm()-time.Duration(leeway*harmShare*float64(max(iv.baseline, iv.span/leastBusy))), 0)
	if iv.unasked {
		g.unasked, g.spinning = g.unasked+iv.span, g.spinning+iv.copy
	}
	switch {
	case g.spinning > time.Duration(spinShare*float64(spinSpan)):
		g.convict(now, Spinning)
	case g.excess > harmSlack*time.Duration(g.cores) && iv.loading:
		g.excess, g.verdict, g.restUntil = 0, "", now.Add(loadPause)
	case g.excess > harmSlack*time.Duration(g.cores):
		g.convict(now, Harmful)
	case g.unasked >= spinSpan:
		g.unasked, g.spinning = 0, 0
	}
}

func (g *guard) convict(now mono.Time, of Reason) {
	rest := firstRest
	if g.rest > 0 && now.Sub(g.restUntil) < longestRest/10 {
		rest = min(2*g.rest, longestRest)
	}
	*g = guard{cores: g.cores, window: g.window, verdict: of, restUntil: now.Add(rest), rest: rest}
}

func (g *guard) pauses(now mono.Time) bool { return now < g.restUntil }

func (g *guard) held(now mono.Time) Reason {
	if g.pauses(now) {
		return g.verdict
	}
	return ""
}
