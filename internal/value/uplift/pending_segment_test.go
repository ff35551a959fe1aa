package uplift

import (
	"math/rand/v2"
	"testing"

	"github.com/lanternfeed/ebb/internal/value/token"
)

func TestOutcomesOnTheirWayAreSeenInASmallSegmentOverALongPeriod(t *testing.T) {
	const start, period = 1_800_000_000, 20_000
	for _, delay := range []int64{0, 1000} {
		tally := NewTally(false)
		for i := range int64(10 * period) {
			r := Record{Assignment: token.Assignment{Segment: "feed", Issued: start + i/10, SampleRate: 1}, First: true, HasOutcome: true}
			if i%10 == 0 {
				r.Segment, r.HasOutcome = "video", i/10 < period-delay
			}
			if err := tally.Add(&r); err != nil {
				t.Fatal(err)
			}
		}
		p := tally.Pending()
		if p != nil != (delay > 0) || p != nil && (*p.Segment != "video" || p.Share < 0.04 || p.Share > 0.06) || len(tally.answered) >= maxTimes {
			t.Errorf("%d s late: %+v, from %d times", delay, p, len(tally.answered))
		}
	}
}

func TestASegmentThatNeverHasTheOutcomeLacksNone(t *testing.T) {
	tally := NewTally(false)
	for i := range int64(2000) {
		r := Record{Assignment: token.Assignment{Segment: []string{"feed", "ads"}[i/1000], Issued: i, SampleRate: 1}, First: true, HasOutcome: i < 1000}
		if err := tally.Add(&r); err != nil {
			t.Fatal(err)
		}
	}
	if p := tally.Pending(); p != nil {
		t.Errorf("got %+v", p)
	}
}

// Purchases stop for the last fifth of the period. They are on their way only if zeros did not take their place.
func TestAFewLargeOutcomesOnTheirWayAreSeenAmongManyZeros(t *testing.T) {
	for _, late := range []bool{false, true} {
		tally, random := NewTally(false), rand.New(rand.NewPCG(1, 2))
		for i := range int64(40_000) {
			r := Record{Assignment: token.Assignment{Issued: 1_800_000_000 + i/400, SampleRate: 1}, First: true, HasOutcome: true}
			if buys := random.IntN(25) == 0; buys && i < 32_000 {
				r.Outcome = 10
			} else if buys {
				r.HasOutcome = !late
			}
			if err := tally.Add(&r); err != nil {
				t.Fatal(err)
			}
		}
		if p := tally.Pending(); p != nil != late || p != nil && (!p.BySize || p.Share < 0.15 || p.Share > 0.25) {
			t.Errorf("late %v: %+v", late, p)
		}
	}
}
