package choose

import (
	"math"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/base/knownbug"
)

func TestAProcessThatStallsHoldsItsPlansBack(t *testing.T) {
	in := request(2, 0, 0)
	c := leased(testTerms())
	long := c.Decide(begin, &in, 1).Cutoff / stallsInCutoff
	for name, k := range map[string]struct {
		length time.Duration
		ago    []time.Duration
		want   float64 // the share that is held back
	}{
		"one pause":                  {time.Second, []time.Duration{0}, 0},
		"one that many timers saw":   {time.Second, []time.Duration{2 * ms, ms, 0}, 0},
		"two, far apart":             {long, []time.Duration{2 * time.Second, 0}, 0},
		"many that the cutoff hides": {long/2 - 1, []time.Duration{200 * ms, 100 * ms, 0}, 0},
		"two together":               {long, []time.Duration{100 * ms, 0}, 0.75},
		"another while they return":  {long, []time.Duration{5100 * ms, 5 * time.Second, 0}, 0.875},
		"many":                       {long, []time.Duration{400 * ms, 300 * ms, 200 * ms, 100 * ms, 0}, 0.9375},
		"two, long ago":              {long, []time.Duration{15100 * ms, 15 * time.Second}, 0},
	} {
		var s Stalls
		for _, ago := range k.ago {
			s, _ = s.With(begin.Add(-ago), k.length)
		}
		in.Stalls = &s
		const n = 20000
		var starved, tokens, weight float64
		for i := range uint64(n) {
			if d := c.Decide(begin, &in, i); d.Reason == Starved && d.Plan == nil && d.Book == nil && d.Assignment.Plan == "" {
				if starved++; d.Assignment.SampleRate > 0 {
					tokens, weight = tokens+1, weight+1/d.Assignment.SampleRate
				}
			}
		}
		if math.Abs(starved/n-k.want) > 0.05*k.want {
			t.Errorf("%s: %.3f are held back, want %v", name, starved/n, k.want)
		}
		if tokens > starved/10 || math.Abs(weight-starved) > starved/10 {
			t.Errorf("%s: %v of those have tokens, which stand for %v of %v", name, tokens, weight, starved)
		}
	}
}

func TestPlansAreHeldBackOnlyWhileStallsTakeMoreTimeThanP99Allows(t *testing.T) {
	for name, c := range map[string]struct {
		first         int // stalls of 20 ms, in a row
		length, every time.Duration
		want          float64 // the share that is left after a minute
	}{
		"a busy machine's short ones":      {0, 5 * ms, 600 * ms, 1},
		"those, after a bad second":        {5, 5 * ms, 600 * ms, 1},
		"lone pauses, after a bad second":  {5, 30 * ms, 5 * time.Second, 1},
		"short ones that take a twentieth": {0, 5 * ms, 100 * ms, 1.0 / 16},
		"a quota's":                        {0, 30 * ms, 500 * ms, 1.0 / 16},
	} {
		var s Stalls
		now := begin
		for range c.first {
			now = now.Add(100 * ms)
			s, _ = s.With(now, 20*ms)
		}
		for range time.Minute / c.every {
			now = now.Add(c.every)
			s, _ = s.With(now, c.length)
		}
		if got := s.share(now, 14*ms); math.Abs(got-c.want) > 0.01 {
			t.Errorf("%s: %.3f may have a plan, want %.3f", name, got, c.want)
		}
	}
}

// This test is expected to fail. A quota's first stall looks like a lone pause, so plans go on into the second.
func TestPlansStopAtAQuotasFirstStall(t *testing.T) {
	s, _ := (Stalls{}).With(begin, 50*ms)
	knownbug.Shows(t, s.share(begin, 40*ms) == 1, "every request may still have a plan")
}
