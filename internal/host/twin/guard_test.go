package twin

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
)

// host is a model of one, at 60% load with calls of 4 ms. Its shares are of baseline's core-time.
type host struct {
	cores int
	// ownWaits are baseline's behind itself. neighbor is those that come in bouts, whatever the twin does.
	ownWaits, neighbor float64
	// What extra work adds, from some time on.
	waits, slows float64
	from         time.Duration
	// sparing says that each core kept free takes away most of that.
	loading, sparing bool
	window           time.Duration
}

// outcome is what a guard did on a host.
type outcome struct {
	first    Reason
	after    time.Duration
	verdicts int
	// ran is how long extra work did, from the host's time on.
	ran time.Duration
	// harm sums the share that it added to waits, over those seconds.
	harm float64
}

func (h host) run(seed uint64, length time.Duration) (o outcome, g guard) {
	g = newGuard(0, h.cores, seed)
	g.given(h.window)
	r, bout := rand.New(rand.NewPCG(seed, 1)), 0.0
	for now := mono.Time(0); now < mono.Time(h.from+length); {
		span, on := g.length+time.Duration(r.ExpFloat64()*float64(2*ms)), !g.off && !g.resting
		calls := 0.6 * float64(h.cores) * float64(span) / float64(4*ms)
		ran := max(calls+r.NormFloat64()*math.Sqrt(callSpread*calls), 0) * float64(4*ms)
		if r.Float64() < span.Seconds() {
			bout = h.neighbor * r.ExpFloat64()
		}
		waited := ran * (h.ownWaits + bout) * r.ExpFloat64()
		if on && now >= mono.Time(h.from) {
			dose := 1.0
			if h.sparing {
				dose = math.Pow(0.2, float64(g.free))
			}
			o.ran, ran, waited = o.ran+span, ran*(1+dose*h.slows), waited+dose*ran*h.waits*(0.5+r.Float64())
			o.harm += dose * h.waits * span.Seconds()
		}
		now = now.Add(span)
		was, free := g.held(), g.free
		if on {
			g.observeCopy(now, span, span/4, false, h.loading)
		}
		if g.endSpell(now, time.Duration(ran), time.Duration(waited), 10*ms); (was == "" && g.held() != "" || g.free > free) && now > mono.Time(h.from) {
			if o.verdicts++; o.first == "" {
				o.first, o.after = g.verdict, time.Duration(now)-h.from
			}
		}
	}
	return o, g
}

const seeds = 40

func TestTheGuardFindsHarmAndNamesIt(t *testing.T) {
	for name, c := range map[string]struct {
		host
		want   Reason
		within time.Duration
	}{
		"the two take turns":              {host{cores: 1, waits: 1}, Harmful, time.Second},
		"they begin to":                   {host{cores: 4, ownWaits: 0.04, waits: 1, from: 20 * time.Second}, Harmful, time.Second},
		"the copy keeps whole ticks":      {host{cores: 1, waits: 0.17}, Harmful, 2 * time.Second},
		"it adds a tenth":                 {host{cores: 4, ownWaits: 0.04, waits: 0.1}, Harmful, 15 * time.Second},
		"it harms beside a neighbor":      {host{cores: 1, neighbor: 0.3, waits: 1}, Harmful, 5 * time.Second},
		"it takes the memory's bandwidth": {host{cores: 4, ownWaits: 0.04, slows: 0.14}, Slowing, 90 * time.Second},
		"it does on a large host":         {host{cores: 32, ownWaits: 0.04, slows: 0.14}, Slowing, 15 * time.Second},
	} {
		var times []time.Duration
		for seed := range uint64(seeds) {
			if o, _ := c.run(seed, 4*c.within); o.first == c.want {
				times = append(times, o.after)
			}
		}
		if slices.Sort(times); len(times) < seeds-1 || times[seeds*3/4] > c.within {
			t.Errorf("%s: want %q within %v three times in four, and got it after %v", name, c.want, c.within, times)
		} else {
			t.Logf("%s: median %v, slowest %v", name, times[seeds/2], times[len(times)-1])
		}
	}
}

func TestTheGuardDoesNotBlameTheTwinForOthersDelays(t *testing.T) {
	const length = 10 * time.Minute
	for name, c := range map[string]struct {
		host
		runs float64
	}{
		"the copy fills the gaps":   {host{cores: 1, waits: 0.01}, 0.93},
		"baseline waits for itself": {host{cores: 4, ownWaits: 0.6, waits: 0.01}, 0.85},
		"a neighbor delays it":      {host{cores: 1, neighbor: 0.3}, 0.8},
		"requests are long":         {host{cores: 1, waits: 0.06, window: time.Second}, 0.93},
	} {
		var all outcome
		for seed := range uint64(seeds) {
			o, _ := c.run(seed, length)
			all.verdicts, all.ran = all.verdicts+o.verdicts, all.ran+o.ran
		}
		runs, hourly := all.ran.Seconds()/length.Seconds()/seeds, float64(all.verdicts)/seeds/length.Hours()
		if t.Logf("%s: runs %.3f, %.2f verdicts an hour", name, runs, hourly); runs < c.runs || hourly > 2 {
			t.Errorf("%s: want extra work for %v of the time, and under two verdicts an hour", name, c.runs)
		}
	}
}

func TestLongRequestsCannotBearAnyAmountOfWaiting(t *testing.T) {
	if o, _ := (host{cores: 1, waits: 1, window: time.Second}).run(1, time.Minute); o.first != Harmful {
		t.Errorf("waits of 100%%: %q", o.first)
	}
}

func TestTheGuardTellsACopyThatSpinsFromOneThatCollectsGarbage(t *testing.T) {
	for used, want := range map[time.Duration]Reason{55 * ms: Spinning, 5 * ms: ""} {
		g, now := newGuard(0, 1, 1), mono.Time(0)
		for ; now < mono.Time(time.Minute) && g.held() == ""; now = now.Add(55 * ms) {
			g.observeCopy(now, 55*ms, used, true, false)
		}
		if g.held() != want || want != "" && now > mono.Time(time.Second) {
			t.Errorf("%v in each 55 ms: %q after %v", used, g.held(), time.Duration(now))
		}
	}
}

func TestACopyThatHarmsAsItLoadsIsOnlySlowed(t *testing.T) {
	// Taking turns, it has half of the time in which it runs.
	if o, _ := (host{cores: 1, waits: 1, loading: true}).run(1, time.Minute); o.verdicts > 0 || o.ran/2 < time.Second || o.ran/2 > 2*time.Second {
		t.Errorf("%+v in a minute", o)
	}
}

func TestAHarmfulTwinIsTriedEverMoreSeldom(t *testing.T) {
	o, g := host{cores: 1, waits: 1}.run(1, 2*time.Hour)
	if t.Log(o.ran); o.ran > 2*time.Second {
		t.Errorf("it was tried for %v in two hours", o.ran)
	}
	if g.ease(g.until); g.held() != "" {
		t.Fatal("it rests for good")
	}
	now := g.eased.Add(time.Hour)
	if g.convict(now, Harmful); g.until.Sub(now) != firstRest {
		t.Errorf("after a good hour it rests for %v", g.until.Sub(now))
	}
}

func TestATwinThatHarmsLessWithACoreFreeKeepsOneFreeAndWorksOn(t *testing.T) {
	const length = 30 * time.Minute
	for seed := range uint64(seeds / 4) {
		o, _ := host{cores: 4, ownWaits: 0.02, waits: 0.06, sparing: true}.run(seed, length)
		if o.ran < length*85/100 || o.harm/length.Seconds() > waitShare {
			t.Errorf("it ran for %v, and added %.3f to waits", o.ran, o.harm/length.Seconds())
		}
	}
}

func TestATwinThatHarmsWithCoresFreeTooRestsWithinTwoSeconds(t *testing.T) {
	for seed := range uint64(seeds) {
		if o, g := (host{cores: 4, waits: 1}).run(seed, 2*time.Second); g.held() != Harmful {
			t.Errorf("%+v", o)
		}
	}
}

func TestTheSumsOfAHarmlessTwinsTwoArmsAgree(t *testing.T) {
	_, g := host{cores: 1, neighbor: 0.3}.run(1, 10*time.Hour)
	if with, without := g.with.Waited.Seconds()/g.with.Baseline.Seconds(), g.without.Waited.Seconds()/g.without.Baseline.Seconds(); math.Abs(with/without-1) > 0.04 {
		t.Errorf("waits of %.3f with extra work, and %.3f without", with, without)
	}
}

func TestOnlyTheWaitsOfThreadsThatDoTheWorkCount(t *testing.T) {
	if got := workersWaits([]times{{60 * ms, 3 * ms}, {20 * ms, 30 * ms}, {3 * ms, 50 * ms}}); got != 33*ms {
		t.Errorf("%v", got)
	}
}

func TestTheLengthOfCallsIsReckonedFromTheClockAlone(t *testing.T) {
	for _, mean := range []time.Duration{ms, 4 * ms} {
		var (
			r             = rand.New(rand.NewPCG(1, 2))
			p             Pace
			used, backlog time.Duration
			calls         float64
		)
		const step = 100 * time.Microsecond
		for now := mono.Time(0); now < mono.Time(time.Minute); now = now.Add(step) {
			if r.Float64() < 0.6*float64(step)/float64(mean) {
				calls, backlog = calls+1, backlog+time.Duration(float64(mean)*math.Exp(0.5*r.NormFloat64()-0.125))
			}
			if ran := min(backlog, step); ran > 0 {
				used, backlog = used+ran, backlog-ran
			} else { // In the idle class, the sidecar looks only now.
				p.Observe(now, used)
			}
		}
		if p.calls < calls/1.5 || p.calls > calls*1.5 || math.Abs(p.Cores()-0.6) > 0.15 {
			t.Errorf("calls of %v: %.0f of %.0f were reckoned, on %.2f cores", mean, p.calls, calls, p.Cores())
		}
	}
}
