package uplift

import (
	"testing"

	"github.com/lanternfeed/ebb/internal/base/slowtest"
	"github.com/lanternfeed/ebb/internal/value/token"
)

func TestASecondPassCountsOutcomesThatAreTooFarAheadOfTheirNotices(t *testing.T) {
	slowtest.Sweep(t)
	fill := func(tally *Tally) *Tally {
		for _, r := range []Record{{Name: "clicks", HasOutcome: true, Outcome: 1}, {First: true}} {
			for seq := range uint64(maxUnnoticed + 100) {
				r.Assignment = token.Assignment{ID: token.ID{Seq: seq + 1}, SampleRate: 1}
				if err := tally.Add(&r); err != nil {
					t.Fatal(err)
				}
			}
		}
		return tally
	}
	tally := NewTally(true)
	tally.Name = "clicks"
	if second := fill(tally).Split(); second != nil {
		tally = fill(second)
	}
	if share := tally.Unnoticed(); share != 0 {
		t.Errorf("%v of the outcomes are left out", share)
	}
}
