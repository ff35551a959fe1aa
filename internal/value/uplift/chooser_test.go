package uplift_test

import (
	"math"
	"testing"

	"github.com/lanternfeed/ebb/internal/base/slowtest"
	"github.com/lanternfeed/ebb/internal/value/uplift/upliftest"
)

// bench/widths runs more kinds of outcome, on more requests.
func TestWithNoHintsIntervalsHoldAndAreAsNarrowAsAPlainComparisons(t *testing.T) {
	slowtest.Sweep(t)
	for _, s := range upliftest.Services() {
		t.Run(s.Name, func(t *testing.T) {
			t.Parallel()
			var v upliftest.Verdict
			for seed := range uint64(400) {
				v.Add(seed, s.Serve(seed, 3000), upliftest.Normal(), 0.3)
			}
			t.Logf("%.3f held, %.2f times as wide, off by %.2f margins", v.Coverage(), v.Width(), v.Bias())
			// With no doubt left the price chooses by size, and a plain comparison is no measure; see bench/overlap.
			if !(v.Coverage() >= 0.93) || math.Abs(v.Bias()) > 0.1 || (s.SizeSigma == 0 || s.Doubt > 0) && v.Width() > 1.3 {
				t.Fail()
			}
		})
	}
}
