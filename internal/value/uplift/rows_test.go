package uplift_test

import (
	"strconv"
	"testing"

	"github.com/lanternfeed/ebb/internal/base/slowtest"
	"github.com/lanternfeed/ebb/internal/value/token"
	"github.com/lanternfeed/ebb/internal/value/uplift"
)

func TestAReportHasRowsUpToTheLimitAndThenCountsSegmentsUnderNoName(t *testing.T) {
	slowtest.Sweep(t)
	t.Parallel()
	const limit, further = 100_000, 3
	tally := uplift.NewTally(false)
	for i := range limit + further {
		treated := token.Assignment{Segment: strconv.Itoa(i), Plan: "heavy", Issued: 1, Treated: true, Probability: 0.5}
		if err := tally.Add(&uplift.Record{Assignment: treated, First: true, HasOutcome: true, Outcome: 1}); err != nil || tally.Merged() != (i >= limit) {
			t.Fatalf("segment %d: merged is %v, with %v", i, tally.Merged(), err)
		}
	}
	treated := map[string]uint64{}
	for _, row := range tally.Plans() {
		treated[row.Segment] += row.Treated
	}
	if len(treated) != limit+1 || treated[strconv.Itoa(limit-1)] != 1 || treated[""] != further {
		t.Errorf("%d rows, with %d requests under no name", len(treated), treated[""])
	}
}
