package squeeze

import (
	"testing"

	"github.com/lanternfeed/ebb/internal/base/mono"
)

func TestASqueezeIsForgottenWithItsReadings(t *testing.T) {
	var w Watch
	r := Reading{All: 1, Baseline: 0.5}
	for half := range 12 {
		if got, want := w.Observe(r), half >= 3 && half < 9; got != want || len(w.readings) > 4 {
			t.Errorf("%v after %d half seconds, from %d readings", got, half, len(w.readings))
		}
		r.At, r.All, r.Process = r.At+mono.Time(5e8), r.All+0.5, r.Process+0.5
		if half < 6 {
			r.Process -= 0.1
		}
	}
}
