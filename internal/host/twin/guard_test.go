package twin

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
)

// verdict feeds a guard some intervals over and over for a minute, and returns what it finds and when.
func verdict(g *guard, now *mono.Time, intervals ...interval) (Reason, time.Duration) {
	for began, i := *now, 0; now.Sub(began) < time.Minute; i++ {
		iv := intervals[i%len(intervals)]
		*now = now.Add(iv.span)
		if g.observe(*now, iv, 10*ms); g.held(*now) != "" {
			return g.held(*now), now.Sub(began)
		}
	}
	return "", 0
}

var (
	copyAlone     = interval{span: ms / 2, copy: ms / 2}
	baselineAlone = interval{span: 20 * ms, baseline: 20 * ms}
	takingTurns   = interval{span: 2 * ms, baseline: ms, copy: ms, waiting: [2]int{1, 1}}
)

func TestTheGuardTellsAProtectedBaselineFromOneThatIsNot(t *testing.T) {
	for name, c := range map[string]struct {
		intervals []interval
		want      Reason
	}{
		"the copy fills the gaps":          {[]interval{copyAlone, baselineAlone}, ""},
		"baseline waits for itself":        {[]interval{copyAlone, {span: 20 * ms, baseline: 20 * ms, sidecar: ms / 20, waiting: [2]int{5, 5}}}, ""},
		"the two take turns":               {[]interval{takingTurns}, Harmful},
		"they do for a tenth of baseline":  {[]interval{takingTurns, takingTurns, baselineAlone}, Harmful},
		"the sidecar alone takes that":     {[]interval{{span: 10 * ms, baseline: 9 * ms, sidecar: ms, waiting: [2]int{1, 1}}}, Harmful},
		"the copy keeps whole ticks":       {[]interval{{span: 8 * ms, baseline: 4 * ms, copy: 4 * ms, lost: 4 * ms}, baselineAlone}, Harmful},
		"an idle baseline waits seldom":    {[]interval{{span: time.Second, copy: time.Second, lost: ms}}, ""},
		"a neighbor does":                  {[]interval{{span: 8 * ms, baseline: 4 * ms, lost: 4 * ms}, copyAlone}, ""},
		"the copy computes with no call":   {[]interval{{span: ms, copy: ms, unasked: true}}, Spinning},
		"it collects garbage now and then": {[]interval{{span: 5 * ms, copy: 5 * ms, unasked: true}, {span: 50 * ms, unasked: true}}, ""},
	} {
		var now mono.Time
		if got, after := verdict(&guard{cores: 1}, &now, c.intervals...); got != c.want || after > time.Second {
			t.Errorf("%s: %q after %v, want %q within a second", name, got, after, c.want)
		}
	}
}

func TestLongRequestsCanBearMoreWaitingButNotAnyAmount(t *testing.T) {
	var (
		g   = guard{cores: 1}
		now mono.Time
	)
	for range 100 {
		g.given(time.Second)
	}
	if got, _ := verdict(&g, &now, takingTurns, baselineAlone); got != "" {
		t.Errorf("waits of 5%%: %q", got)
	}
	if got, _ := verdict(&g, &now, takingTurns); got != Harmful {
		t.Errorf("waits of 100%%: %q", got)
	}
}

func TestACopyThatHarmsAsItLoadsIsOnlySlowed(t *testing.T) {
	g, loading := guard{cores: 1}, takingTurns
	loading.loading = true
	var ran time.Duration
	for now := mono.Time(0); now < mono.Time(time.Minute); now = now.Add(loading.span) {
		if g.observe(now, loading, 10*ms); g.held(now) != "" {
			t.Fatal("it was convicted")
		} else if !g.pauses(now) {
			ran += loading.copy
		}
	}
	if ran < time.Second || ran > 2*time.Second {
		t.Errorf("it took %v from baseline in a minute", ran)
	}
}

func TestAHarmfulTwinIsTriedEverMoreSeldom(t *testing.T) {
	var (
		g      = guard{cores: 1}
		now    mono.Time
		trying time.Duration
	)
	for now < mono.Time(2*time.Hour) {
		_, after := verdict(&g, &now, takingTurns)
		trying, now = trying+after, g.restUntil
	}
	if trying > time.Second {
		t.Errorf("it was tried for %v in two hours", trying)
	}
	if now = now.Add(time.Hour); g.held(now) != "" {
		t.Fatal("it rests for good")
	}
	if verdict(&g, &now, takingTurns); g.restUntil.Sub(now) != firstRest {
		t.Errorf("after a good hour it rests for %v", g.restUntil.Sub(now))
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
