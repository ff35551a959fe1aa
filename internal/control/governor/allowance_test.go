package governor

import (
	"testing"
	"time"
)

func TestARetreatGivesUpOnlyGrowthThatHasNotSettled(t *testing.T) {
	a := RestoreAllowance(1000, 1000)
	d := Demand{Heard: time.Hour, Offered: 10_000, Part: 1, Tolled: true, Trying: 1000, Running: 1000}
	a.Advance(time.Second, d, Outlook{Pace: 1})
	grown := a.Most(d)
	if a.Advance(firstRest/2, d, Outlook{Harms: true}); grown <= 1000 || a.Most(d) != 1000 {
		t.Errorf("it grew to %g, and rests at %g", grown, a.Most(d))
	}
	unacquitted := a
	if unacquitted.Advance(time.Second/2, d, Outlook{Pace: 1}); unacquitted.Most(d) <= 1000 || unacquitted.Most(d) >= grown {
		t.Errorf("after its rest it grew to %g, where it had reached %g", unacquitted.Most(d), grown)
	}
	if a.Advance(time.Second, d, Outlook{Harmless: 10_000}); a.Most(d) != grown {
		t.Errorf("an acquittal gave back %g of %g", a.Most(d), grown)
	}
}
