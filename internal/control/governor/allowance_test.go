package governor

import (
	"testing"
	"time"
)

func TestARetreatGivesUpOnlyGrowthThatHasNotSettled(t *testing.T) {
	a := RestoreAllowance(1000, 1000)
	d := Demand{Offered: 10_000, Part: 1, Tolled: true, Trying: 1000, Running: 1000}
	a.Advance(time.Second, d, 1)
	grown := a.Most(d)
	a.Retreat()
	if a.Advance(firstRest/2, d, 1); grown <= 1000 || a.Most(d) != 1000 {
		t.Errorf("it grew to %g, and rests at %g", grown, a.Most(d))
	}
	if a.Advance(firstRest/2, d, 1); a.Most(d) <= 1000 {
		t.Error("it did not grow after its rest")
	}
}
