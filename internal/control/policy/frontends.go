package policy

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/client/choose"
	"github.com/lanternfeed/ebb/internal/control/meter"
	"github.com/lanternfeed/ebb/internal/control/tail"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// frontEndTest finds whether extra work slows baseline as clients see it. Gates watch
// only their own cores, and extra work also takes clients' CPU, packets, and
// whatever hosts share. The reference is a period in which the whole fleet is quiet.
//
// It works in rounds: it announces some periods, waits for their reports, and decides.
type frontEndTest struct {
	awaited  []*period
	findings []finding // under the present shares, oldest first
	blind    bool      // a period would have too few requests
	owed     int       // periods that are due whatever they cost
	// sinceNew counts the periods since new work asked for a round.
	sinceNew int
	// rested is the time since the last period, and credit how many periods signs may ask for.
	rested time.Duration
	credit float64
	// medians has each endpoint's as of the last period, following it down and never up.
	medians map[string]time.Duration
	usual   float64 // extra work's recent CPU

	// The lease's clock read unixMs at unixAt. Zero is unknown.
	unixMs int64
	unixAt mono.Time
}

func newFrontEndTest() frontEndTest {
	return frontEndTest{credit: signBurst, sinceNew: newWorkPeriods, medians: map[string]time.Duration{}}
}

// SetClock gives the clock that leases carry, which periods are timed by. There are none without it.
func (b *Brain) SetClock(now mono.Time, unixMs int64) {
	b.frontEnds.unixMs, b.frontEnds.unixAt = unixMs, now
}

// testFrontEnds takes a step's reports. After a cut of its own it stays in doubt until it has
// seen room for a raise, in its latest two rounds, unless traffic is too thin for anything to show.
func (b *Brain) testFrontEnds(now mono.Time, r *pb.ClientReport) verdict {
	t := &b.frontEnds
	if t.collect(now, r) {
		if v := t.harm(); v != harmless {
			return v
		}
	}
	switch {
	case t.blind || b.leastShareCutBy(pb.HarmTest_HARM_TEST_FRONT_ENDS) == 1 && !t.inDoubt():
		return harmless
	case len(t.findings) >= roundPeriods && bound(t.findings[max(len(t.findings)-2*roundPeriods, 0):], 0) < calmExcess:
		return harmless
	}
	return doubtful
}

// planQuietPeriods announces the next round, if one is due.
func (b *Brain) planQuietPeriods(now mono.Time, elapsed time.Duration) {
	t := &b.frontEnds
	length, slower := t.notice(elapsed, b.endpoints)
	untested := b.untested()
	inTrial := slices.ContainsFunc(b.plans, func(p *plan) bool { return p.allowance.Growing() })
	if (t.grew(elapsed, b.pools, inTrial) && slower || untested) && len(t.awaited) == 0 {
		if t.owed = roundPeriods; untested {
			t.sinceNew = 0
		}
	}
	t.rested += elapsed
	t.credit = min(t.credit+signDuty*elapsed.Seconds()/length.Seconds(), signBurst)
	if len(t.awaited) > 0 || b.market == nil || b.allowed() == 0 || t.unixMs == 0 {
		return
	}
	if t.blind = b.traffic.rate()*length.Seconds()*choose.QuietSpan < periodLeastSamples; !t.blind {
		t.announce(now, t.wanted(length, slower, b.leastShareCutBy(pb.HarmTest_HARM_TEST_FRONT_ENDS) < 1), length)
	}
}

// untested reports whether some plan runs far more often than it has in any round, or for the first time.
// Growth needs no round of its own while the safe start watches it.
func (b *Brain) untested() (some bool) {
	for _, p := range b.plans {
		if len(b.frontEnds.awaited) >= roundPeriods || p.tested > 0 && p.allowance.Growing() {
			p.tested = max(p.tested, p.running)
		}
		some = some || p.running > retestRatio*p.tested
	}
	return some
}

// unfinished reports whether a successor would owe a round.
func (t *frontEndTest) unfinished() bool { return t.owed > 0 || len(t.awaited) > 1 }

// notice returns how long a period should be, and whether baseline has slowed since the
// last one. It looks only at endpoints that get extra work.
func (t *frontEndTest) notice(elapsed time.Duration, endpoints map[string]*tail.Tail) (length time.Duration, slower bool) {
	maps.DeleteFunc(t.medians, func(name string, _ time.Duration) bool { return endpoints[name] == nil })
	length = periodShortest
	for name, e := range endpoints {
		if e.Present.P50 > 0 && e.Wait.Count() > 0 {
			length = max(length, min(periodP99s*e.Low.P99, periodLongest))
			was := cmp.Or(t.medians[name], e.Present.P50)
			t.medians[name] = min(was, e.Present.P50+time.Duration(float64(was-e.Present.P50)*fade(elapsed, signMemory)))
			slower = slower || float64(e.Present.P50) > signRatio*float64(was)
		}
	}
	return length, slower
}

// grew reports whether there is clearly more extra work than there lately was.
func (t *frontEndTest) grew(elapsed time.Duration, pools []*pool, inTrial bool) bool {
	var extra float64
	for _, p := range pools {
		extra += p.extra
	}
	if t.usual = extra + (t.usual-extra)*fade(elapsed, signMemory); len(t.awaited) > 1 || inTrial {
		t.usual = max(t.usual, extra) // A round or a trial is judging this much already, and itself lowers it for a time.
	}
	return extra > growthRatio*t.usual
}

// collect adds reports to their periods, and says whether there is a new finding.
func (t *frontEndTest) collect(now mono.Time, r *pb.ClientReport) (found bool) {
	for _, e := range r.GetEndpoints() {
		for _, report := range e.QuietPeriods {
			if i := slices.IndexFunc(t.awaited, func(s *period) bool { return s.terms.StartMs == report.StartMs }); i >= 0 {
				t.awaited[i].add(e.Name, report)
			}
		}
	}
	for ; len(t.awaited) > 0 && now >= t.awaited[0].reported; t.awaited = t.awaited[1:] {
		if f, ok := t.awaited[0].finding(); ok {
			t.findings, found = keepLast(append(t.findings, f), keptFindings), true
		}
	}
	return found
}

// harm is what the latest findings show beyond chance.
func (t *frontEndTest) harm() verdict {
	for n := 2; n <= len(t.findings); n++ {
		latest := t.findings[len(t.findings)-n:]
		switch least := bound(latest, cutSigmas); {
		case least > grossExcess:
			return gross
		case least > harmExcess && n >= roundPeriods:
			return harmful
		}
	}
	return harmless
}

// startOver forgets what was found before shares moved.
func (t *frontEndTest) startOver() { t.findings, t.awaited, t.owed = nil, nil, roundPeriods }

// wanted returns how many periods the next round has, and pays for them.
func (t *frontEndTest) wanted(length time.Duration, slower, cut bool) (periods int) {
	switch {
	case t.owed > 0:
		periods, t.owed = t.owed, 0
		return periods
	case t.inDoubt() || t.suspectsNewWork():
		return roundPeriods - 1
	case cut:
		return 1
	case t.credit >= 1 && (slower || routineDuty*float64(t.rested) >= float64(length)):
		t.credit--
		return 1
	}
	return 0
}

// inDoubt reports whether the latest findings point to harm.
func (t *frontEndTest) inDoubt() bool {
	for n := 1; n <= len(t.findings); n++ {
		if bound(t.findings[len(t.findings)-n:], doubtSigmas) > harmExcess {
			return true
		}
	}
	return false
}

// suspectsNewWork reports whether new work more likely does harm than not, while it gets no benefit of the doubt.
func (t *frontEndTest) suspectsNewWork() bool {
	n := min(t.sinceNew, len(t.findings))
	return n > 0 && t.sinceNew < newWorkPeriods && bound(t.findings[len(t.findings)-n:], 0) > harmExcess
}

// announce plans periods as close together as their flanks allow.
func (t *frontEndTest) announce(now mono.Time, periods int, length time.Duration) {
	flank := time.Duration(choose.QuietFlank * float64(length))
	start := now.Add(periodNotice + flank - periodShortest)
	for range periods {
		t.awaited = append(t.awaited, &period{
			terms:    &pb.QuietPeriod{StartMs: t.unixMs + start.Sub(t.unixAt).Milliseconds(), LengthMs: length.Milliseconds()},
			reported: start.Add(length + flank + periodReports), endpoints: map[string]*meter.Spans{},
		})
		start, t.rested, t.sinceNew = start.Add(length+2*flank), 0, t.sinceNew+1
		clear(t.medians)
	}
}

func (t *frontEndTest) periods() (periods []*pb.QuietPeriod) {
	for _, s := range t.awaited {
		periods = append(periods, s.terms)
	}
	return periods
}

// slowdown is how many times slower baseline has lately been with extra work, or 0 if that is not known.
func (t *frontEndTest) slowdown() float64 {
	if len(t.findings) < roundPeriods {
		return 0
	}
	return math.Exp(bound(t.findings, 0))
}
