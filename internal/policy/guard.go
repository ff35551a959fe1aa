package policy

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/lanternfeed/ebb/internal/choose"
	"github.com/lanternfeed/ebb/internal/mono"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// The guard's constants. Excesses are logarithms of ratios.
const (
	// A spell lasts spellP99s times the longest p99, within spellShortest and spellLongest.
	spellP99s     = 4
	spellShortest = 200 * time.Millisecond
	spellLongest  = 2 * time.Second
	// An endpoint counts in a spell from spellLeastSamples. A fleet that could not
	// expect as many has no spells.
	spellLeastSamples = 25
	// spellNotice is how long terms take to reach every client, and spellReports
	// how long their reports take to come back.
	spellNotice  = 2 * time.Second
	spellReports = 1500 * time.Millisecond
	// A spell with lullShare fewer requests than the time beside it shows nothing.
	lullShare = 0.05
	// One spell counts for at most excessMost, so that gross harm is not read as noise.
	excessMost = 0.6
	// However many requests a spell has, load that wanders leaves it this uncertain.
	leastError = 0.04

	// With no sign of harm, spells take routineDuty of the time. A median that has risen
	// by signRatio since the last one asks for another, up to signDuty in all. If extra work
	// has just grown too, by growthRatio over its mean of signMemory, it gets a whole round.
	growthRatio = 1.2
	signMemory  = 10 * time.Second
	routineDuty = 0.002
	signDuty    = 0.004
	signBurst   = 2
	signRatio   = 1.1

	// Harm is an excess over harmExcess, at cutSigmas, in the latest guardRound findings
	// or more, or over grossExcess in just two. At doubtSigmas it only asks for more spells.
	grossExcess = 0.2
	harmExcess  = 0.07
	cutSigmas   = 2.5
	doubtSigmas = 1.5
	guardRound  = 4
	guardMemory = 32
	// A cut aims at calmExcess, as if harm were proportional to use, but multiplies use by
	// at least deepestCut and at most shareCut. Under calmExcess the limit rises by
	// guardRaise, and twice over if the excess is under half of it.
	calmExcess = 0.04
	deepestCut = 0.25
	guardRaise = 1.25
	leastLimit = 0.02
)

// spellBands are the parts of baseline's distribution that are compared: its body and
// its tail. noise is a band's variance, in units of that of a mean of independent requests.
// It is large because a few more arrivals slow every request that shares their queues.
var spellBands = [...]struct {
	quantiles []float64
	noise     float64
}{
	{[]float64{0.3, 0.4, 0.5, 0.6, 0.7}, 12},
	{[]float64{0.85, 0.9, 0.95}, 18},
}

// guard limits all extra work when it slows baseline as clients see it. Gates watch
// only their own cores, and extra work also takes clients' CPU, packets, and
// whatever hosts share. The reference is a spell in which the whole fleet is quiet.
//
// It works in rounds: it announces some spells, waits for their reports, and decides.
type guard struct {
	// limit is a share of every resource's spare capacity, like the operator's.
	limit float64

	awaited  []*spell
	findings []finding // under the present limit, oldest first
	owed     int       // spells that are due whatever they cost
	// rested is the time since the last spell, and credit how many spells signs may ask for.
	rested time.Duration
	credit float64
	// medians has each endpoint's as of the last spell, following it down and never up.
	medians map[string]time.Duration
	usual   float64 // extra work's recent CPU

	// The lease's clock read unixMs at unixAt. Zero is unknown.
	unixMs int64
	unixAt mono.Time
}

// newGuard starts with a round, since nothing is known of what extra work does here.
func newGuard() guard {
	return guard{limit: 1, owed: guardRound, credit: signBurst, medians: map[string]time.Duration{}}
}

// SetClock gives the clock that leases carry, which spells are timed by. There are none without it.
func (b *Brain) SetClock(now mono.Time, unixMs int64) { b.guard.unixMs, b.guard.unixAt = unixMs, now }

// watch takes a step's reports.
func (b *Brain) watch(now mono.Time, elapsed time.Duration, r *pb.ClientReport) {
	g := &b.guard
	if g.collect(now, r) && g.judge(b.extraUse()) {
		b.urgent, b.savedAt = true, now.Add(-saveEvery)
	}
	length, slower := g.notice(elapsed, b.endpoints)
	if g.grew(elapsed, b.pools) && slower && len(g.awaited) == 0 {
		g.owed = guardRound
	}
	g.rested += elapsed
	g.credit = min(g.credit+signDuty*elapsed.Seconds()/length.Seconds(), signBurst)
	switch {
	case len(g.awaited) > 0 || b.market == nil || b.allowed() == 0 || g.unixMs == 0:
	case b.traffic.rate()*length.Seconds()*choose.QuietSpan >= spellLeastSamples:
		g.announce(now, g.wanted(length, slower), length)
	case g.rested >= tick: // Nothing could show that the harm has passed.
		g.limit, g.rested = min(g.limit*guardRaise*guardRaise, 1), 0
	}
}

// notice returns how long a spell should be, and whether baseline has slowed since the
// last one. It looks only at endpoints that get extra work.
func (g *guard) notice(elapsed time.Duration, endpoints map[string]*tail) (length time.Duration, slower bool) {
	maps.DeleteFunc(g.medians, func(name string, _ time.Duration) bool { return endpoints[name] == nil })
	length = spellShortest
	for name, t := range endpoints {
		if t.present.p50 > 0 && t.wait.Count() > 0 {
			length = max(length, min(spellP99s*t.low.p99, spellLongest))
			was := cmp.Or(g.medians[name], t.present.p50)
			g.medians[name] = min(was, t.present.p50+time.Duration(float64(was-t.present.p50)*fade(elapsed, signMemory)))
			slower = slower || float64(t.present.p50) > signRatio*float64(was)
		}
	}
	return length, slower
}

// grew reports whether there is clearly more extra work than there lately was.
func (g *guard) grew(elapsed time.Duration, pools []*pool) bool {
	var extra float64
	for _, p := range pools {
		extra += p.extra
	}
	if g.usual = extra + (g.usual-extra)*fade(elapsed, signMemory); len(g.awaited) > 1 {
		g.usual = extra // A round is judging this much already.
	}
	return extra > growthRatio*g.usual
}

// extraUse is the most that extra work takes of any pool's spare CPU.
func (b *Brain) extraUse() (use float64) {
	for _, p := range b.pools {
		use = max(use, ratio(p.extra, p.usable))
	}
	return use
}

// collect adds reports to their spells, and says whether there is a new finding.
func (g *guard) collect(now mono.Time, r *pb.ClientReport) (found bool) {
	for _, e := range r.GetEndpoints() {
		for _, report := range e.Spells {
			if i := slices.IndexFunc(g.awaited, func(s *spell) bool { return s.terms.StartMs == report.StartMs }); i >= 0 {
				g.awaited[i].add(e.Name, report)
			}
		}
	}
	for ; len(g.awaited) > 0 && now >= g.awaited[0].reported; g.awaited = g.awaited[1:] {
		if f, ok := g.awaited[0].finding(); ok {
			g.findings, found = keepLast(append(g.findings, f), guardMemory), true
		}
	}
	return found
}

// judge moves the limit if the findings call for it, and says whether that was a cut.
// A cut starts from what is in use, since the limit may be far above that.
func (g *guard) judge(use float64) (cut bool) {
	for n := 2; n <= len(g.findings); n++ {
		latest := g.findings[len(g.findings)-n:]
		if least := bound(latest, cutSigmas); least > grossExcess || least > harmExcess && n >= guardRound {
			g.move(min(g.limit, use) * min(max(calmExcess/bound(latest, 0), deepestCut), shareCut))
			return true
		}
	}
	if g.limit < 1 && len(g.findings) >= guardRound {
		if excess := bound(g.findings, 0); excess < calmExcess/2 {
			g.move(g.limit * guardRaise * guardRaise)
		} else if excess < calmExcess {
			g.move(g.limit * guardRaise)
		}
	}
	return false
}

// move sets the limit, and forgets what was found under the old one.
func (g *guard) move(limit float64) {
	g.limit, g.findings, g.awaited, g.owed = min(max(limit, leastLimit), 1), nil, nil, guardRound
}

// wanted returns how many spells the next round has, and pays for them.
func (g *guard) wanted(length time.Duration, slower bool) (spells int) {
	switch {
	case g.owed > 0:
		spells, g.owed = g.owed, 0
		return spells
	case g.inDoubt():
		return guardRound - 1
	case g.limit < 1:
		return 1
	case g.credit >= 1 && (slower || routineDuty*float64(g.rested) >= float64(length)):
		g.credit--
		return 1
	}
	return 0
}

// inDoubt reports whether the latest findings point to harm.
func (g *guard) inDoubt() bool {
	for n := 1; n <= len(g.findings); n++ {
		if bound(g.findings[len(g.findings)-n:], doubtSigmas) > harmExcess {
			return true
		}
	}
	return false
}

// announce plans spells as close together as their flanks allow.
func (g *guard) announce(now mono.Time, spells int, length time.Duration) {
	flank := time.Duration(choose.SpellFlank * float64(length))
	start := now.Add(spellNotice + flank - spellShortest)
	for range spells {
		g.awaited = append(g.awaited, &spell{
			terms:    &pb.QuietSpell{StartMs: g.unixMs + start.Sub(g.unixAt).Milliseconds(), LengthMs: length.Milliseconds()},
			reported: start.Add(length + flank + spellReports), endpoints: map[string]*harmSample{},
		})
		start, g.rested = start.Add(length+2*flank), 0
		clear(g.medians)
	}
}

func (g *guard) spells() (spells []*pb.QuietSpell) {
	for _, s := range g.awaited {
		spells = append(spells, s.terms)
	}
	return spells
}

// restore continues a predecessor's limit, which is 0 if it had no guard.
func (g *guard) restore(limit float64) {
	if limit > 0 {
		g.move(limit)
		g.owed = 0
	}
}

// slowdown is how many times slower baseline has lately been with extra work, or 0 if that is not known.
func (g *guard) slowdown() float64 {
	if len(g.findings) < guardRound {
		return 0
	}
	return math.Exp(bound(g.findings, 0))
}
