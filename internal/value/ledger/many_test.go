package ledger

import (
	"fmt"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/base/bubble"
	"github.com/lanternfeed/ebb/internal/value/ledgerclient"
	"github.com/lanternfeed/ebb/internal/value/uplift"
)

// It is not parallel, since it counts the process's allocations.
func TestAScanCostsNothingForOutcomesThatNoRecordHas(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := newCluster(t, 1)
		c.send(newSource(1).entries(1000, time.Now()))
		allocated := func(names int) uint64 {
			missing := ledgerclient.Missing{"": zero}
			for i := range names {
				missing[fmt.Sprint("o", i)] = zero
			}
			var before, after runtime.MemStats
			runtime.ReadMemStats(&before)
			must(c.client.ScanReport(patient(t), ledgerclient.Query{}, missing))
			runtime.ReadMemStats(&after)
			return after.Mallocs - before.Mallocs
		}
		const names, each = 5000, 20 // Summing the records up takes hundreds for each name.
		if few, many := allocated(1), allocated(names); many > few+names*each {
			t.Errorf("one name took %d allocations, and %d names took %d", few, names, many)
		}
	})
}

func TestAScanReportsMoreOutcomesThanItReadsAtOnce(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, missing := newCluster(t, 1), ledgerclient.Missing{"": unknown}
		entries := newSource(1).entries(300, time.Now())
		for i := range 300 {
			name := fmt.Sprint("o", i)
			missing[name], entries = zero, append(entries, ledgerclient.Entry(entries[i].Token, name, 1))
		}
		c.send(entries)
		scanned := must(c.client.ScanReport(patient(t), ledgerclient.Query{}, missing))
		tallied := must(c.client.Report(patient(t), ledgerclient.Query{}, missing))
		sameRows := func(a, b uplift.Summary) bool { return a.Name == b.Name && len(a.Plans) == len(b.Plans) }
		if len(scanned.Outcomes) != len(missing) || !slices.EqualFunc(scanned.Outcomes, tallied.Outcomes, sameRows) {
			t.Errorf("a scan has %d outcomes and the tallies %d, or their rows differ", len(scanned.Outcomes), len(tallied.Outcomes))
		}
	})
}
