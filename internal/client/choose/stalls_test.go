package choose

import (
	"math"
	"testing"
	"time"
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

// This test is expected to fail. A quota's first stall looks like a lone pause, so plans go on into the second.
func TestPlansStopAtAQuotasFirstStall(t *testing.T) {
	if s, _ := (Stalls{}).With(begin, 50*ms); s.share(begin, 40*ms) == 1 {
		t.Skip("expected to fail: every request may still have a plan")
	}
	t.Error("the bug is gone: make this an ordinary test, and change the documents")
}
