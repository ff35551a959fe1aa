package ledger

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/lanternfeed/ebb/internal/value/ledgerclient"
	"github.com/lanternfeed/ebb/internal/value/uplift"
	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
)

const firstHourEnd = historyStart + hourSeconds

func bareWith(t *testing.T, records ...[]uplift.Record) bare {
	b := newBare(smallLayout, 1<<20)
	t.Cleanup(func() { b.db.Close() })
	b.add(slices.Concat(records...))
	return b
}

// experiment gives one client's notices, and then its outcomes.
func experiment(source uint64, n int) []uplift.Record {
	records := slices.Concat(requests(source, n))
	for i := range records {
		r := &records[i]
		if r.Treated, r.Delivered = r.ID.Seq%4 < 2, r.ID.Seq%4 < 2; r.HasOutcome {
			r.Outcome = float64(source + r.ID.Seq%7)
		}
	}
	return records
}

// keep prunes the first hour's records, and returns the proposals that would restore its kept tallies.
func (b bare) keep(t *testing.T) (proposals [][]byte) {
	b.apply(commandClose.with(firstHourEnd, nil))
	b.tally(t, math.MaxInt)
	b.applyAll(b.unkept(t, firstHourEnd))
	if len(b.unkept(t, firstHourEnd)) > 0 {
		t.Error("the hour is kept again and again")
	}
	b.prune(firstHourEnd)
	for _, h := range must(readKept(b.db))[hourOf(historyStart)] {
		proposals = append(proposals, new(must(readTally(b.db, h))).proposals()...)
	}
	return proposals
}

// unkept returns the proposals that keep the tallies of the hours before a time.
func (b bare) unkept(t *testing.T, before int64) (proposals [][]byte) {
	finals, _, err := keepSome(t.Context(), b.db, b.layout, 0, hourOf(before), keepStepBytes)
	for _, final := range must(finals, err) {
		proposals = append(proposals, final.proposals()...)
	}
	return proposals
}

func (b bare) applyAll(proposals [][]byte) {
	for _, proposal := range proposals {
		b.apply(proposal)
	}
}

// requireSum checks a report before and after the day's tallies are merged.
func (b bare) requireSum(t *testing.T, records ...[]uplift.Record) (report *ledgerclient.Report) {
	t.Helper()
	want := byScan(bareWith(t, records...).scan(t), "", zero, 0, endOfTime)
	for range 2 {
		report = must(makeReport(t.Context(), b.db, b.layout, &ebbv1.ValueReportRequest{Missing: ledgerclient.Missing{"": zero}}, unheard))
		if err := differ(report.Outcomes[0], want); err != nil || want.Plans[0].Uplift == nil {
			t.Fatal(err)
		}
		b.applyAll(must(mergeDays(t.Context(), b.db, hourOf(endOfTime))))
	}
	return report
}

func TestAKeptTallyAddsUpWithAnotherClustersRecords(t *testing.T) {
	t.Parallel()
	theirs, ours := experiment(1, 200), experiment(2, 100)
	b := bareWith(t, ours)
	b.applyAll(bareWith(t, theirs).keep(t))
	if part := must(makeReport(t.Context(), b.db, b.layout, &ebbv1.ValueReportRequest{Until: historyStart + 1}, unheard)); part.SplitHours != 1 || part.RivalHours != 0 {
		t.Errorf("a part of the hour: %+v", part)
	}
	for range 2 {
		if report := b.requireSum(t, theirs, ours); report.KeptHours != 1 || report.RivalHours != 0 {
			t.Errorf("%+v", report)
		}
		b.keep(t)
	}
}

// The ledger has its own records, and another cluster's from before their late outcomes came.
func TestEachClientCountsOnceWhicheverTalliesAreRestored(t *testing.T) {
	t.Parallel()
	theirs, third, ours := experiment(1, 200), experiment(3, 60), experiment(2, 400)
	older := theirs[:220]
	backups := [][][]byte{bareWith(t, older).keep(t), bareWith(t, theirs).keep(t), bareWith(t, third).keep(t)}
	for _, order := range [][]int{{0, 1, 2}, {2, 1, 0, 1}} {
		t.Run(fmt.Sprint(order), func(t *testing.T) {
			b := bareWith(t, ours, older)
			for _, i := range order {
				b.applyAll(backups[i])
			}
			b.requireSum(t, theirs, third, ours)
			restored := bareWith(t, third)
			restored.applyAll(b.keep(t))
			if b.requireSum(t, theirs, third, ours).RivalHours+restored.requireSum(t, theirs, third, ours).RivalHours > 0 {
				t.Error("a report has a note, though it lacks nothing")
			}
		})
	}
}
