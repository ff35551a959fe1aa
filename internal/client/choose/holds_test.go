package choose

import (
	"testing"
	"time"
)

func TestCallsInARowShareATenthOfACutoff(t *testing.T) {
	in, c := request(2, 0, 0), leased(testTerms())
	tenth := c.Decide(begin, &in, 1).Cutoff / 10
	for before, want := range map[time.Duration]time.Duration{0: tenth, ms: tenth - ms, time.Second: 1} {
		in.Partial, in.HeldBefore = true, before
		if d := c.Decide(begin, &in, 1); d.Plan == nil || d.MaxWait != want {
			t.Errorf("after holds of %v, the reply may wait %v, want %v", before, d.MaxWait, want)
		}
	}
}

func TestLaterWorkThatVariesShortensTheCutoff(t *testing.T) {
	in, c := request(2, 0, 0), leased(testTerms())
	whole := c.Decide(begin, &in, 1).Cutoff
	for spread, shortened := range map[time.Duration]bool{whole / 50: false, whole / 2: true} {
		in.RestSpread = spread
		if d := c.Decide(begin, &in, 1); d.Plan == nil || (d.Cutoff < whole) != shortened {
			t.Errorf("before work that varies by %v, the cutoff is %v of %v", spread, d.Cutoff, whole)
		}
	}
}

func TestACrowdedRequestIsInNeitherArm(t *testing.T) {
	in := request(2, 0, 0)
	in.Crowded = 1
	if d := leased(testTerms()).Decide(begin, &in, 1); d.Reason != Crowded || d.Plan != nil || d.Book != nil || d.Assignment.Plan != "" {
		t.Errorf("got %+v", d)
	}
}

func TestAnExcludedRequestIsNotInItsClientsOwnTail(t *testing.T) {
	in := request(2, 0, 0)
	in.Exclude = true
	d := leased(testTerms()).Decide(begin, &in, 1)
	if _, counted := d.BaselineTook(time.Second); counted {
		t.Error("it was counted")
	}
}

func TestWhereP99MayRiseOnlyAFullProcessIsCrowded(t *testing.T) {
	in, terms := request(2, 0, 0), testTerms()
	in.Crowded, terms.Endpoints[0].SafeCutoffUs = 1, 0
	for _, in.Full = range []bool{false, true} {
		if d := leased(terms).Decide(begin, &in, 1); (d.Reason == Crowded) != in.Full || (d.Plan == nil) != in.Full {
			t.Errorf("full is %t, and the decision %+v", in.Full, d)
		}
	}
}
