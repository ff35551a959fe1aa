package twin

import (
	"math/rand/v2"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
)

// journal/a-coin-for-the-twin.md has the measurements behind these.
const (
	// Extra work may add waitShare of the time that baseline computes to its threads' waits for a core, and slowShare to that time itself.
	waitShare, slowShare = 0.02, 0.02
	// The promise is about requests. Where they take longer than this host's slowest calls, the shares are that many times more, up to mostLeeway.
	mostLeeway = 5
	// Baseline counts as busy for at least one part in leastBusy of a core, or the waits of an idle one's housekeeping would add up.
	leastBusy = 10

	// A spell has no extra work with the chance seldomOff, or with even odds while there is doubt.
	seldomOff = 1.0 / 32
	// It lasts usualSpell, which outlasts baseline's queue. While waits are suspect it lasts shortSpell, so that gross harm ends soon.
	usualSpell, shortSpell = 100 * time.Millisecond, 25 * time.Millisecond
	// Waits are suspect once they have passed their share, and twice what they are with no extra work, by suspectWaits for each core.
	suspectWaits, calmSpells = 25 * time.Millisecond, 4
	// Evidence is the logarithm of a bet's gain. There is doubt from doubtful, and a verdict at proof. After its rest, a convict starts from probation.
	doubtful, probation, proof = 2.5, 6, 8
	// No coin is tossed after a spell in which the copy used under one part in leastWork of a core.
	leastWork = 200

	// A copy that is still loading is only paused, for loadPause.
	loadPause = 2 * time.Second
	// A copy spins if it uses spinShare of a core through spinSpan in which it has had no call for spinAfter.
	spinShare, spinSpan, spinAfter = 0.5, 500 * time.Millisecond, 2 * time.Millisecond
	// A verdict has extra work keep a quarter of the cores free, the next one half, and the one after that makes it rest.
	quarters, mostQuarters = 4, 2
	// It goes back one such step after firstRest, and after twice as long each time that it soon fails again.
	firstRest, longestRest = 10 * time.Second, 20 * time.Minute
)

// toss is what the coin has said of a spell. Its offChance is zero if there was nothing to test.
type toss struct {
	off       bool
	offChance float64
	length    time.Duration
}

// Spells is what the kernel counted in one spell, or in several.
type Spells struct {
	Span time.Duration
	// Baseline is that copy's core-time, and Waited how long its threads waited for a core.
	Baseline, Waited time.Duration
}

func (s *Spells) add(other Spells, weight float64) {
	part := func(d time.Duration) time.Duration { return time.Duration(weight * float64(d)) }
	*s = Spells{s.Span + part(other.Span), s.Baseline + part(other.Baseline), s.Waited + part(other.Waited)}
}

// times is how long a thread has run, and waited for a core.
type times struct{ ran, waited time.Duration }

// workersWaits leaves out the threads that ran far less than the busiest. No call waits when Go's
// monitor thread does, for one, and on one core it waits behind its own process for most of the time.
func workersWaits(threads []times) (sum time.Duration) {
	const farLess = 5
	var most time.Duration
	for _, t := range threads {
		most = max(most, t.ran)
	}
	for _, t := range threads {
		if t.ran >= most/farLess {
			sum += t.waited
		}
	}
	return sum
}

// guard finds out by experiment how well the kernel protects baseline, and makes extra work rest where it does not.
type guard struct {
	cores int
	dice  *rand.Rand

	toss
	since mono.Time
	// worked is the copy's core-time in this spell.
	worked      time.Duration
	waits, slow bets
	// calm is the rate of baseline's waits with no extra work, and excess what they have come to beyond suspicion.
	calm          float64
	excess        time.Duration
	with, without Spells

	unasked, spinning time.Duration
	loading           bool

	// window is how much time jobs have left as they start, which is less than their requests' p99.
	window time.Duration

	// free is how many cores that baseline leaves extra work must leave too.
	free    int
	resting bool
	verdict Reason
	// The last step is taken back at until. One last was at eased, which is zero after a verdict.
	until, eased mono.Time
	rest         time.Duration
}

func newGuard(now mono.Time, cores int, seed uint64) guard {
	return guard{cores: cores, dice: rand.New(rand.NewPCG(seed, 0)), since: now, toss: toss{length: usualSpell}}
}

func (g *guard) given(left time.Duration) {
	const jobs = 16
	if g.window == 0 {
		g.window = left
	}
	g.window += (max(left, 0) - g.window) / jobs
}

// observeCopy takes the copy's core-time in some span, and whether it had no reason to compute then.
func (g *guard) observeCopy(now mono.Time, span, used time.Duration, unasked, loading bool) {
	if g.worked += used; g.loading && !loading {
		g.waits, g.slow, g.excess = bets{}, bets{}, 0
	}
	if g.loading = loading; !unasked || g.off || g.resting {
		return
	}
	g.unasked, g.spinning = g.unasked+span, g.spinning+used
	if g.spinning > time.Duration(spinShare*float64(spinSpan)) {
		g.convict(now, Spinning)
	} else if g.unasked >= spinSpan {
		g.unasked, g.spinning = 0, 0
	}
}

// spellEnds is when endSpell is due.
func (g *guard) spellEnds() mono.Time { return g.since.Add(g.length) }

// endSpell takes what baseline did in the spell, and how long its slowest calls take here. It tosses the coin for the next.
func (g *guard) endSpell(now mono.Time, ran, waited, tail time.Duration) {
	if g.offChance > 0 {
		g.judge(now, Spells{now.Sub(g.since), ran, waited}, min(max(float64(g.window)/float64(max(tail, 1)), 1), mostLeeway))
	}
	g.ease(now)
	next, suspect := toss{length: usualSpell}, g.excess > g.slack()
	if suspect && !g.resting {
		next.length = shortSpell
	}
	switch {
	case g.resting || !g.off && g.worked < now.Sub(g.since)/leastWork:
	case suspect || max(g.waits.evidence(), g.slow.evidence()) > doubtful:
		next.offChance = 0.5
	default:
		next.offChance = seldomOff
	}
	next.off = g.dice.Float64() < next.offChance
	g.toss, g.since, g.worked = next, now, 0
}

func (g *guard) slack() time.Duration { return suspectWaits * time.Duration(g.cores) }

func (g *guard) judge(now mono.Time, s Spells, leeway float64) {
	seconds, waited := s.Span.Seconds(), s.Waited.Seconds()
	allowed := leeway * max(g.slow.level, 1.0/leastBusy) * seconds
	if g.off {
		allowed = 0
		g.without.add(s, 1)
		g.calm += (waited/seconds - g.calm) / calmSpells
	} else {
		g.with.add(s, g.offChance/(1-g.offChance))
		g.excess = min(max(g.excess+time.Duration((waited-waitShare*allowed-2*g.calm*seconds)*1e9), 0), 3*g.slack()/2)
	}
	g.waits.settle(g.toss, seconds, waited-waitShare*allowed)
	g.slow.settle(g.toss, seconds, s.Baseline.Seconds()-slowShare*allowed)
	switch {
	case g.resting:
	case g.waits.evidence() >= proof:
		g.convict(now, Harmful)
	case g.slow.evidence() >= proof:
		g.convict(now, Slowing)
	}
}

func (g *guard) convict(now mono.Time, of Reason) {
	g.waits.forgive(probation)
	g.slow.forgive(probation)
	if g.unasked, g.spinning = 0, 0; g.loading {
		g.verdict, g.resting, g.until = "", true, now.Add(loadPause)
		return
	}
	switch {
	case g.rest == 0 || g.eased > 0 && now.Sub(g.eased) > max(g.rest, longestRest/10):
		g.rest = firstRest
	case g.eased > 0:
		g.rest = min(2*g.rest, longestRest)
	}
	g.verdict, g.until, g.eased = of, now.Add(g.rest), 0
	if g.resting = of == Spinning || g.free+g.step() > g.cores*mostQuarters/quarters; !g.resting {
		g.free += g.step()
	}
}

func (g *guard) step() int { return max(g.cores/quarters, 1) }

// ease takes a step back if that is due.
func (g *guard) ease(now mono.Time) {
	if now < g.until || !g.resting && g.free == 0 {
		return
	}
	if !g.resting {
		g.free -= g.step()
	}
	g.resting, g.until, g.eased = false, now.Add(g.rest), now
}

func (g *guard) held() Reason {
	if g.resting {
		return g.verdict
	}
	return ""
}
