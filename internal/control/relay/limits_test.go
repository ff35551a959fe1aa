package relay

import (
	"slices"
	"testing"

	"github.com/lanternfeed/ebb/internal/wire/peerwire"
	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
)

func TestAFrameHoldsRecordsUpToTheLimit(t *testing.T) {
	for _, n := range []int{peerwire.MaxBatch, peerwire.MaxBatch + 1} {
		batch := &ebbv1.RecordBatch{Entries: slices.Repeat([]*ebbv1.LedgerEntry{{Token: "t"}}, n)}
		if err := newBatcher(nil).add(nil, batch); (err == nil) != (n <= peerwire.MaxBatch) {
			t.Errorf("%d records: %v", n, err)
		}
	}
}
