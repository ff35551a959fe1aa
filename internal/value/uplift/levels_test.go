package uplift_test

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/lanternfeed/ebb/internal/value/token"
	"github.com/lanternfeed/ebb/internal/value/uplift"
	"github.com/lanternfeed/ebb/internal/value/uplift/upliftest"
)

// Tallies and a scan meet the records in different orders. Outcomes follow the hints, of which a few pass the bound.
func TestLargeHintsLeaveAnEstimateTheSameInAnyOrder(t *testing.T) {
	t.Parallel()
	random, records := rand.New(rand.NewPCG(1, 1)), make([]uplift.Record, 50_000)
	for i := range records {
		treated, level := random.IntN(2) == 0, upliftest.Lognormal(1).Draw(random, 1)
		a := token.Assignment{ID: token.ID{Seq: uint64(i + 1)}, Plan: "p", Probability: 0.5, SampleRate: 1, Treated: treated, Delivered: treated, Level: level}
		records[i] = uplift.Record{Assignment: a, First: true, HasOutcome: true, Outcome: level + 0.3*random.NormFloat64()}
	}
	lowest, highest, margin := math.Inf(1), math.Inf(-1), 0.0
	for range 4 {
		tally, order := uplift.NewTally(false), random.Perm(len(records))
		tally.Levels = uplift.Levels{}
		for _, add := range []func(*uplift.Record) error{tally.Levels.Learn, tally.Add} {
			for _, i := range order {
				_ = add(&records[i])
			}
		}
		got := tally.Plans()[0].Uplift
		lowest, highest, margin = min(lowest, got.Estimate), max(highest, got.Estimate), got.High-got.Estimate
	}
	if t.Logf("estimates differ by %.3f of the margin", (highest-lowest)/margin); highest-lowest > 0.05*margin {
		t.Error("want at most 0.05")
	}
}
