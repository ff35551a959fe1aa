package policy

import (
	"strings"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/base/slowtest"
)

func TestAnIdlePoolWhoseGatesHoldBackIsNotCalledFull(t *testing.T) {
	slowtest.Sweep(t)
	t.Parallel()
	w := withModels(t, twoModels)
	w.rate = 30_000
	w.run(5 * time.Second)
	for _, c := range []struct {
		usable, extra float64
		want          string
	}{{0.9, 0.85, "more valuable work"}, {0.01, 0.01, "hold back"}} {
		for _, p := range w.brain.pools {
			p.total, p.baseline, p.usable, p.extra = 1, 0.07, c.usable, c.extra
		}
		if first := w.explain("big").Constraints[0]; !strings.Contains(first.Detail, c.want) {
			t.Errorf("with %v of the pool on offer, the first cause is %v", c.usable, first)
		}
	}
}
