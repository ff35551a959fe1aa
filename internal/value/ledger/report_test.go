package ledger

import (
	"bytes"
	"context"
	"encoding/json"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/lanternfeed/ebb/internal/base/bubble"
	"github.com/lanternfeed/ebb/internal/base/slowtest"
	"github.com/lanternfeed/ebb/internal/value/ledger/block"
	"github.com/lanternfeed/ebb/internal/value/ledgerclient"
	"github.com/lanternfeed/ebb/internal/value/token"
	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
)

var bothOutcomes = ledgerclient.Missing{"": unknown, "complaints": zero}

// sendHistory records four hours of yesterday, and returns when they began.
func (c *cluster) sendHistory() time.Time {
	start, signer := time.Now().Add(-24*time.Hour).Truncate(time.Hour), token.NewSigner(testKey)
	var entries []*ebbv1.LedgerEntry
	for _, r := range history(rand.New(rand.NewPCG(1, 2)), start.Unix(), 2000) {
		entry := &ebbv1.LedgerEntry{Token: signer.Sign(r.Assignment)}
		if r.HasOutcome {
			entry = ledgerclient.Entry(entry.Token, r.Name, r.Outcome)
		}
		entries = append(entries, entry)
	}
	for batch := range slices.Chunk(entries, 200) {
		eventually(c.t, "names are taken", func() bool {
			return !slices.Contains(must(c.client.Append(patient(c.t), batch)), ebbv1.EntryStatus_ENTRY_STATUS_UPGRADING)
		})
	}
	return start
}

func (c *cluster) requireReport(node int, want *ledgerclient.Report) (got *ledgerclient.Report, rowsRead uint64) {
	c.t.Helper()
	q := ledgerclient.Query{Node: c.addrs[node], Progress: func(done, _ uint64) { rowsRead = done }}
	got = must(c.client.Report(patient(c.t), q, bothOutcomes))
	if err := differ(got.Outcomes, want.Outcomes); err != nil || len(got.Outcomes) != 2 {
		c.t.Errorf("node %d has %d outcomes: %v", node, len(got.Outcomes), err)
	}
	return got, rowsRead
}

func (c *cluster) scanReport() *ledgerclient.Report {
	return must(c.client.ScanReport(patient(c.t), ledgerclient.Query{}, bothOutcomes))
}

func TestEveryNodeReportsFromTalliesThroughAPowerLossAndThinning(t *testing.T) {
	slowtest.Sweep(t)
	bubble.Test(t, func(t *testing.T) {
		c := newCluster(t, 3)
		c.sendHistory()
		want := c.scanReport()
		c.powerOff(c.all()...)
		c.start(c.all()...)
		for i, h := range c.hosts {
			eventually(t, "all blocks are thinned", func() bool {
				m := h.node.machine
				m.mu.Lock()
				defer m.mu.Unlock()
				return m.store.thinned > 0 && m.store.thinned == m.store.meta.Blocks
			})
			if _, read := c.requireReport(i, want); read > uint64(smallLayout.blockRows) {
				t.Errorf("node %d read %d rows", i, read)
			}
		}
		var first block.Block
		must(0, c.hosts[0].node.group.View(patient(t), func(_ context.Context, db pebble.Reader) error { return get(db, tableBlocks.key(0), first.Decode) }))
		if len(first.Dropped) == 0 {
			t.Error("the first block has all of its notices")
		}
		if err := differ(c.scanReport(), want); err != nil {
			t.Errorf("a scan of thinned blocks: %v", err)
		}
	})
}

func TestTalliesOutliveTheirRecordsInBackupsAndImports(t *testing.T) {
	slowtest.Sweep(t)
	bubble.Test(t, func(t *testing.T) {
		from, restored, imported, ctx := newCluster(t, 1), newCluster(t, 1), newCluster(t, 1), patient(t)
		start := from.sendHistory()
		want, withRecords := from.scanReport(), from.backup()
		for _, wantRows := range []bool{true, false} {
			rows, before, err := from.client.PruneAs(ctx, ledgerclient.Pruning{Before: start.Add(150 * time.Minute), KeepTallies: true}, func(uint64) {})
			if err != nil || rows > 0 != wantRows || !before.Equal(start.Add(2*time.Hour)) {
				t.Fatalf("pruned %d rows before %v: %v", rows, before, err)
			}
		}
		if got, _ := from.requireReport(0, want); got.KeptHours != 2 {
			t.Errorf("%d hours were kept", got.KeptHours)
		}
		must((&ledgerclient.Copier{From: from.client, To: imported.client}).Pass(ctx))
		imported.requireReport(0, want)
		for _, backup := range [][]byte{from.backup(), from.backup(), withRecords} {
			restored.restore(backup)
			restored.requireReport(0, want)
		}
		moved := edited(from.backup(), func(part *ebbv1.ScanPart) {
			if part.GetTally() != nil {
				part.GetTally().Hour++
			}
		})
		if ledgerclient.CheckBackup(ctx, bytes.NewReader(moved), nil) == nil {
			t.Error("a damaged tally passed the check")
		}
		must(from.client.Prune(ctx, start.Add(time.Minute), func(uint64) {}))
		if got := must(from.client.Report(ctx, ledgerclient.Query{}, bothOutcomes)); got.KeptHours != 1 {
			t.Errorf("a plain prune left %d kept hours", got.KeptHours)
		}
	})
}

func TestAGroupTakesNoNameUntilItHasHeardFromEveryMember(t *testing.T) {
	slowtest.Sweep(t)
	bubble.Test(t, func(t *testing.T) {
		c := newCluster(t, 3)
		c.awaitVoters()
		absent := c.leader()
		c.powerOff(absent)
		plain := newSource(1).entries(1, time.Now())[0]
		entries := []*ebbv1.LedgerEntry{plain, ledgerclient.Entry(plain.Token, "clicks", 1)}
		if got := must(c.client.Append(patient(t), entries)); ledgerclient.Refusal(got[0]) != nil || got[1] != ebbv1.EntryStatus_ENTRY_STATUS_UPGRADING {
			t.Errorf("got %v", got)
		}
		c.start(absent)
		eventually(t, "the name is taken", func() bool { return ledgerclient.Refusal(must(c.client.Append(patient(t), entries))[1]) == nil })
	})
}

func TestANamedOutcomeWhoseNoticeIsLostIsAnAssignment(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, signed := newCluster(t, 1), newSource(1).entries(1, time.Now())[0].Token
		for _, name := range []string{"clicks", "complaints", ""} {
			eventually(t, "the outcome is taken", func() bool {
				return ledgerclient.Refusal(must(c.client.Append(patient(t), []*ebbv1.LedgerEntry{ledgerclient.Entry(signed, name, 1)}))[0]) == nil
			})
			var exported int
			must(0, c.client.Records(patient(t), "", func(*ledgerclient.Record) error { exported++; return nil }))
			if counted := c.hosts[0].node.Info().Assignments; counted != 1 || exported != 1 {
				t.Errorf("after %q, the ledger counts %d assignments and exports %d", name, counted, exported)
			}
		}
	})
}

func TestAReportSaysThatItHasRecordsFromBeforeAPrune(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, pruned := newCluster(t, 1), time.Now().Add(-time.Hour)
		c.send(newSource(1).entries(50, pruned.Add(-time.Hour)))
		must(service{Node: c.hosts[0].node}.propose(patient(t), commandAdoptV1.with(uint64(pruned.Unix()), nil)))
		for since, want := range map[time.Time]bool{{}: true, pruned: false} {
			if got := must(c.client.Report(patient(t), ledgerclient.Query{Since: since}, bothOutcomes)); got.Remnants != want {
				t.Errorf("since %v, remnants are %v", since, got.Remnants)
			}
		}
	})
}

func TestALargeKeptTallyComesThroughABackupWhole(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		from, to, data := newCluster(t, 1), newCluster(t, 1), make([]byte, 2*pieceBytes+7)
		_, _ = rand.NewChaCha8([32]byte{}).Read(data)
		large := newTally(tallyHead{Hour: 5, Kept: true, Assignments: 1}, data)
		for _, proposal := range large.proposals() {
			must(0, service{Node: from.hosts[0].node}.proposeTallyStep(patient(t), proposal))
		}
		to.restore(from.backup())
		var got []byte
		if edited(to.backup(), func(part *ebbv1.ScanPart) { got = append(got, part.GetTally().GetData()...) }); !bytes.Equal(got, data) {
			t.Errorf("%d bytes of %d came through, or they differ", len(got), len(data))
		}
	})
}

// The file has the hours of sendHistory, as kept tallies of version 0.4.
func TestKeptTalliesOfEarlierVersionsAreRead(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := newCluster(t, 1)
		c.restore(must(os.ReadFile("testdata/kept-0.4.backup")))
		var want ledgerclient.Report
		must(0, json.Unmarshal(must(os.ReadFile("testdata/kept-0.4.json")), &want))
		c.requireReport(0, &want)

		// The expected report must be what those records give, and they must not count again beside tallies that list no clients.
		start := int64(endOfTime)
		edited(c.backup(), func(part *ebbv1.ScanPart) {
			if part.GetTally() != nil {
				start = min(start, hourly.start(part.GetTally().Hour))
			}
		})
		var rows block.Block
		for _, r := range history(rand.New(rand.NewPCG(1, 2)), start, 2000) {
			r.First = false // When the file was made, a named outcome did not stand for its request.
			rows.Add(&r)
		}
		must(c.client.RestoreParts(patient(t), func(give func(*ebbv1.ScanPart, *block.Block) error) error { return give(new(ebbv1.ScanPart), &rows) }))
		c.requireReport(0, &want)
		c.requireReport(0, c.scanReport())
	})
}
