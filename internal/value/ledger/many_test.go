package ledger

import (
	"fmt"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/base/knownbug"
	"github.com/lanternfeed/ebb/internal/base/slowtest"
	"github.com/lanternfeed/ebb/internal/value/ledgerclient"
	"github.com/lanternfeed/ebb/internal/value/token"
	"github.com/lanternfeed/ebb/internal/value/uplift"
	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// It is not parallel, since it counts the process's allocations.
func TestAScanCostsNothingForOutcomesThatNoRecordHas(t *testing.T) {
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
}

func TestAScanReportsMoreOutcomesThanItReadsAtOnce(t *testing.T) {
	t.Parallel()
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
}

// This is expected to fail: journal/bugs/bug-guardrails-overrun-ledgers-memory.md.
func TestOneServicesGuardrailsFitInTheLedgersMemory(t *testing.T) {
	slowtest.Sweep(t)
	const plans, segments, guardrails, sample = 16, 128, 8, 32
	e := uplift.New(true)
	for second := range int64(3600) {
		for segment := range sample {
			a := token.Assignment{Issued: second, Segment: fmt.Sprint(segment), Plan: "p", Probability: 0.7, Treated: second%10 < 7, SampleRate: 1, Level: 1.1}
			e.Observe(time.Duration(second)*time.Second, &uplift.Record{Assignment: a, First: true, HasOutcome: true, Outcome: 1.1})
		}
	}
	// A checkpoint has the estimators in memory, their saved form, a batch and a memtable at once.
	const copies, stated = 4, 400 << 20
	size := copies * len(must(e.MarshalBinary())) / sample * plans * segments * guardrails
	knownbug.Shows(t, size > stated, fmt.Sprintf("after an hour, a checkpoint takes %d MiB", size>>20))
}

// This is expected to fail: journal/bugs/bug-restore-after-prune-loses-requests.md.
func TestACopyOfAPrunedLedgerCountsAsManyRequests(t *testing.T) {
	var outcomes []uplift.Record // Each has overtaken its notice.
	for seq := range int64(token.IDsInBlock) {
		a := token.Assignment{ID: token.ID{Source: 1, Seq: uint64(seq + 1)}, Issued: historyStart + seq, Plan: "p", Probability: 0.5, SampleRate: 1}
		outcomes = append(outcomes, uplift.Record{Assignment: a, HasOutcome: true, Outcome: 1})
	}
	source := bareWith(t, outcomes)
	source.prune(historyStart + 10)
	counted := func(b bare) (requests uint64) {
		for _, v := range must(makeReport(t.Context(), b.db, b.layout, &ebbv1.ValueReportRequest{Missing: ledgerclient.Missing{"": zero}}, unheard)).Outcomes[0].Plans {
			requests += v.Untreated
		}
		return requests
	}
	had, has := counted(source), counted(bareWith(t, source.scan(t)))
	knownbug.Shows(t, has < had, fmt.Sprintf("the source counts %d requests, and its copy %d", had, has))
}
