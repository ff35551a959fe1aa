// Package governor holds a plan back where it is shown to harm baseline, and nowhere else.
//
// A [Scope] is the requests of one cell, at its dispatcher, or of the fleet, at the leader. It watches each
// endpoint's latency and failures, and keeps a state machine for each plan at each endpoint. Trouble starts a
// probe, in which the plans that could be the cause get no requests. Only trouble that follows
// the work, by going with it and coming back with it, brings a lasting cut.
//
// Nothing here does I/O, reads a clock or draws a random number.
package governor

import (
	"math"
	"time"

	"github.com/lanternfeed/ebb/internal/control/meter"
)

// state is what a governor does while no probe runs.
//
//	free ── trouble went in a probe ──> returning ── it stays away ──> free
//	                                     │     ^
//	                       it comes back │     │ well past the harmful rate
//	                                     v     │
//	                              resting <──> growing
type state uint8

const (
	free state = iota
	returning
	resting
	growing
)

var stateNames = [...]string{free: "free", returning: "returning", resting: "resting", growing: "growing"}

// governor limits one plan in one scope. Rates are attempts a second. The zero value sets no limit.
type governor struct {
	state state
	// probes counts those that the plan is in. They leave the state as it is, so an acquittal restores it at once.
	probes int
	limit  float64
	// These are the plan's rates before its first probe, before its latest, and when it last did harm.
	whole, probed, harmful float64
	// strikes counts the times that harm was confirmed since the plan was last free.
	strikes int
	// left is what remains of a rest, or of the watch for a relapse after a return.
	left time.Duration
	// watch is set if the plan is to return after its rest, and be watched for so long.
	watch time.Duration
	// ramp is how long a return takes, and climb how long growth takes to add the harmful rate.
	ramp, climb time.Duration
	// idle is for how long too few requests have wanted the plan for it to move.
	idle time.Duration
	// held is the time since the plan was last free.
	held time.Duration
	// victim is that of a restored cut for harm to another service. The scope only passes it on.
	victim string
}

// most is the limit that holds now, which may be infinite.
func (g *governor) most() float64 {
	switch {
	case g.probes > 0:
		return 0
	case g.state == free || g.state == returning && g.limit >= g.whole:
		return math.Inf(1)
	}
	return g.limit
}

// rising reports whether the plan is being given more after a cut, so that new trouble points to it.
func (g *governor) rising() bool {
	return g.state == returning || g.state == growing && g.idle < turnLasts
}

// beginProbe stops a plan that has been running at some rate.
func (g *governor) beginProbe(rate float64) {
	if g.probes++; g.probes > 1 {
		return
	}
	if g.probed = rate; g.state == free {
		g.whole = rate
	}
}

func (g *governor) endProbe() { g.probes-- }

// retry brings the plan back quickly, to see whether trouble that takes some time to show comes back too.
func (g *governor) retry(ramp, shows time.Duration) {
	g.state, g.limit, g.strikes, g.idle, g.watch = returning, 0, 0, 0, 0
	g.ramp, g.left = ramp, shows
}

// convict leaves the plan a share of the rate that did harm. Each strike doubles its rest, and halves its later growth.
func (g *governor) convict(share float64, ramp, shows time.Duration) {
	if g.harmful = max(g.probed, g.whole*leastShare); g.state == resting || g.state == growing {
		g.probed = min(g.probed, g.limit)
	}
	if g.limit = share * g.probed; g.limit < g.whole*leastShare {
		g.limit = 0
	}
	doublings := min(g.strikes, mostDoublings)
	g.state, g.strikes, g.idle, g.watch = resting, g.strikes+1, 0, 0
	g.left, g.ramp, g.climb = max(firstRest, restShows*shows)<<doublings, ramp, max(firstClimb, climbShows*shows)<<doublings
}

// suspend is convict for harm that gates limit by themselves, and that seldom lasts. The plan keeps a little, and then returns at once.
func (g *governor) suspend(ramp, shows time.Duration) {
	g.retry(ramp, shows)
	g.state, g.limit, g.left, g.watch = resting, g.whole*shortShare, shortRest, shows
}

// advance lets time pass. Only time in which enough requests want the plan shows anything, and raises its limit.
// Without them a plan still returns to its old share of the requests, which are now load times as many.
func (g *governor) advance(elapsed time.Duration, wanted bool, load float64) {
	if g.state != free {
		g.held += elapsed
	}
	switch {
	case g.probes > 0 || g.state == free:
	case g.state == resting:
		if g.left = max(g.left-elapsed, 0); g.left == 0 && g.watch > 0 {
			g.state, g.left = returning, g.watch
		} else if g.left == 0 {
			g.state, g.idle = growing, turnLasts
		}
	case !wanted && (g.state != returning || g.limit >= g.whole*load):
		if g.idle += elapsed; g.idle >= liftAfter {
			*g = governor{}
		}
	case g.state == growing:
		g.idle, g.limit = 0, g.limit+g.harmful*elapsed.Seconds()/g.climb.Seconds()
		if g.limit >= clearedRatio*g.harmful {
			g.state, g.left = returning, firstRest
		}
	case g.limit < g.whole:
		g.idle, g.limit = 0, g.limit+g.whole*elapsed.Seconds()/g.ramp.Seconds()
	default:
		if g.idle, g.left = 0, g.left-elapsed; g.left <= 0 {
			*g = governor{}
		}
	}
}

// backOff ends a turn of growth at a hint of the harm, before it is clear enough for a probe.
func (g *governor) backOff() { g.state, g.limit, g.left = resting, g.limit*retreatShare, firstRest }

// wait keeps a plan that would grow where it is, while another has its turn.
func (g *governor) wait() { g.idle = turnLasts }

// String names the state for operators.
func (g *governor) String() string {
	if g.probes > 0 {
		return meter.Probing
	}
	return stateNames[g.state]
}
