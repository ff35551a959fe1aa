package ledger

import (
	"testing"

	"github.com/lanternfeed/ebb/internal/value/ledgerclient"
	"github.com/lanternfeed/ebb/internal/value/token"
	"github.com/lanternfeed/ebb/internal/value/uplift"
	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// overtaking gives every so many of a block's outcomes, a minute apart, with no notice.
func overtaking(name string, every int64) (outcomes []uplift.Record) {
	for seq := int64(0); seq < token.IDsInBlock; seq += every {
		a := token.Assignment{ID: token.ID{Source: 1, Seq: uint64(seq + 1)}, Issued: historyStart + 60*seq, Plan: "p", Probability: 0.5, SampleRate: 1}
		outcomes = append(outcomes, uplift.Record{Assignment: a, HasOutcome: true, Outcome: 1, Name: name, First: true})
	}
	return outcomes
}

func untreatedIn(s uplift.Summary) (requests uint64) {
	for _, v := range s.Plans {
		requests += v.Untreated
	}
	return requests
}

func TestACopyOfAPrunedLedgerCountsAsManyRequests(t *testing.T) {
	for _, name := range []string{"", "click"} {
		for every, want := range map[int64]uint64{1: token.IDsInBlock - 10, 2: 0} { // With gaps, notices were lost.
			source := bareWith(t, overtaking(name, every))
			source.prune(historyStart + 600)
			counted := func(b bare) uint64 {
				return untreatedIn(must(makeReport(t.Context(), b.db, b.layout, &ebbv1.ValueReportRequest{Missing: ledgerclient.Missing{name: zero}}, unheard)).Outcomes[0])
			}
			copied := bareWith(t, source.scan(t))
			if had, has, again := counted(source), counted(copied), counted(bareWith(t, copied.scan(t))); had != want || has != want || again != want {
				t.Errorf("%q: the source counts %d requests, its copy %d and the copy's %d, want %d", name, had, has, again, want)
			}
		}
	}
}

func TestAScanCountsTheRequestsOfASlowCore(t *testing.T) {
	const since = historyStart + 1200
	tally := uplift.NewTally(true)
	for _, r := range bareWith(t, overtaking("", 1)).read(t, &ebbv1.ScanRequest{Since: since}, token.IDsInBlock) {
		if r.Issued >= since {
			must(0, tally.Add(&r))
		}
	}
	if got := untreatedIn(tally.Summary()); got != token.IDsInBlock-20 {
		t.Errorf("it counts %d requests", got)
	}
}
