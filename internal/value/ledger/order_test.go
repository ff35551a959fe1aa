package ledger

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternfeed/ebb/internal/base/bubble"
	"github.com/lanternfeed/ebb/internal/base/slowtest"
	"github.com/lanternfeed/ebb/internal/value/ledger/block"
	"github.com/lanternfeed/ebb/internal/value/ledgerclient"
	"github.com/lanternfeed/ebb/internal/value/token"
	"github.com/lanternfeed/ebb/internal/value/uplift"
	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// shuffled cuts records into batches of one size, and mixes those.
func shuffled(random *rand.Rand, records []uplift.Record, size int) []uplift.Record {
	batches := slices.Collect(slices.Chunk(records, size))
	random.Shuffle(len(batches), func(i, j int) { batches[i], batches[j] = batches[j], batches[i] })
	return slices.Concat(batches...)
}

// addWithUpkeep adds records while the leader tallies and thins.
func (b bare) addWithUpkeep(t *testing.T, random *rand.Rand, records []uplift.Record) {
	for some := range slices.Chunk(records, 350) {
		if b.add(some); random.IntN(3) == 0 {
			b.tally(t, math.MaxInt)
		}
		if random.IntN(8) == 0 {
			for _, proposal := range must(thinBlocks(t.Context(), b.db, b.layout, b.store.thinned, b.store.tallied, endOfTime)) {
				b.apply(proposal)
			}
		}
	}
}

// requireAll checks the counts and exports against what was sent, and the tallies against a plain tally of the stored records.
func (b bare) requireAll(t *testing.T, sent, stored []uplift.Record) {
	t.Helper()
	for _, name := range []string{"", "clicks", "complaints"} {
		got, want := map[token.ID]float64{}, map[token.ID]float64{}
		for _, r := range sent {
			if want[r.ID] += 0; r.Name == name {
				want[r.ID] += r.Outcome
			}
		}
		exported := b.read(t, &ebbv1.ScanRequest{Merged: true, Outcome: name}, b.store.meta.Counts.Assignments)
		for _, r := range exported {
			got[r.ID] = r.Outcome
		}
		if len(exported) != len(want) || !maps.Equal(got, want) {
			t.Errorf("the export of %q has %d rows for %d requests, or wrong outcomes", name, len(exported), len(want))
		}
	}
	for _, missing := range []ebbv1.MissingOutcome{zero, unknown} {
		request := &ebbv1.ValueReportRequest{Missing: ledgerclient.Missing{"": missing, "clicks": missing, "complaints": missing}}
		for _, got := range must(makeReport(t.Context(), b.db, b.layout, request, unheard)).Outcomes {
			if err := differ(got, byScan(stored, got.Name, missing, 0, endOfTime)); err != nil {
				t.Fatalf("outcome %q, with %v: %v", got.Name, missing, err)
			}
		}
	}
}

// A ledger gets its records in order or shuffled, and is backed up twice. The backups are restored in either order, or mixed.
func TestNoOrderOfRowsOrRestoresChangesAReportOrAnExport(t *testing.T) {
	slowtest.Sweep(t)
	t.Parallel()
	for seed := range uint64(*tallySeeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 2))
			source, plain, restored := newBare(smallLayout, 4<<20), newBare(smallLayout, 4<<20), newBare(smallLayout, 4<<20)
			defer func() { source.db.Close(); plain.db.Close(); restored.db.Close() }()
			var sent []uplift.Record
			had := map[token.ID]bool{}
			for _, r := range history(random, historyStart, 2500) {
				if !had[r.ID] && random.IntN(3) == 0 { // A click comes just before or after its request's first news.
					click := uplift.Record{Assignment: r.Assignment, First: true, Name: "clicks", HasOutcome: true, Outcome: 1}
					sent = append(sent, shuffled(random, []uplift.Record{r, click}, 1)...)
				} else {
					sent = append(sent, r)
				}
				had[r.ID] = true
			}
			sent = shuffled(random, sent, []int{len(sent), 500, 50, 1}[seed%4])
			plain.add(sent)
			stored, cut := plain.scan(t), random.IntN(len(sent))
			source.addWithUpkeep(t, random, sent[:cut])
			older := source.scan(t)
			source.addWithUpkeep(t, random, sent[cut:])
			source.requireAll(t, sent, stored)

			newer := source.scan(t)
			restored.addWithUpkeep(t, random, [][]uplift.Record{
				slices.Concat(newer, older), slices.Concat(older, newer), interleaved(random, older, newer),
			}[seed%3])
			restored.requireAll(t, sent, stored)
			restored.requireAll(t, sent, restored.scan(t))
		})
	}
}

// interleaved is the order in which two restores that run at once might add their records.
func interleaved(random *rand.Rand, a, b []uplift.Record) (all []uplift.Record) {
	for len(a)+len(b) > 0 {
		n := min(random.IntN(1000), len(a))
		all, a, b = append(all, a[:n]...), b, a[n:]
	}
	return all
}

// Every other notice is lost, and so is all news of its request. The others' clicks must count, as their requests do.
func TestANamedOutcomeCountsWheneverItsNoticeDoes(t *testing.T) {
	t.Parallel()
	b := newBare(smallLayout, 4<<20)
	defer b.db.Close()
	var sent []uplift.Record
	for i := range uint64(600) {
		a := token.Assignment{ID: token.ID{Seq: 2 * (i + 1)}, Issued: historyStart, SampleRate: 1}
		sent = append(sent, uplift.Record{Assignment: a}, uplift.Record{Assignment: a, HasOutcome: true},
			uplift.Record{Assignment: a, First: true, Name: "clicks", HasOutcome: true, Outcome: 1})
	}
	b.addWithUpkeep(t, rand.New(rand.NewPCG(1, 1)), sent)
	b.requireAll(t, sent, b.scan(t))
	if share := byScan(b.scan(t), "clicks", zero, 0, endOfTime).Unnoticed; share != 0 {
		t.Errorf("%v of the clicks are left out", share)
	}
}

// With half of the notices lost, requests that are known only by their clicks must not count as silent.
func TestANamedOutcomeLeavesTheRunningEstimatesOfOthersAlone(t *testing.T) {
	t.Parallel()
	estimates := func(withClicks bool) *ebbv1.Estimates {
		b, random := newBare(standardLayout, 4<<20), rand.New(rand.NewPCG(1, 1))
		defer b.db.Close()
		var rows block.Block
		for i := range uint64(2000) {
			a := token.Assignment{ID: token.ID{Seq: i + 1}, Plan: "deep", Probability: 0.5, SampleRate: 1, Treated: i%2 == 0, Delivered: i%2 == 0}
			if withClicks && a.Treated {
				rows.Add(&uplift.Record{Assignment: a, First: true, Name: "clicks", HasOutcome: true, Outcome: 1})
			}
			for _, r := range []uplift.Record{{Assignment: a}, {Assignment: a, HasOutcome: true, Outcome: 1}} {
				if random.IntN(2) == 0 {
					rows.Add(&r)
					rows.Add(&r)
				}
			}
		}
		b.apply(rows.AppendTo(commandAppend.with(uint64(time.Second), nil)))
		must(0, b.Load(b.db))
		b.scan(t)
		return b.estimator(true).Estimates()
	}
	if got, want := estimates(true), estimates(false); len(want.Estimates) == 0 || !proto.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

// The three backups have the same requests. Only the last has the late outcomes.
func TestAnOlderBackupDoesNotDisplaceLateOutcomes(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		from, pruned, hour, signer := newCluster(t, 1), newCluster(t, 1), time.Now().Add(-24*time.Hour).Truncate(time.Hour), token.NewSigner(testKey)
		var early, late []*ebbv1.LedgerEntry
		for i := range uint64(400) {
			a := token.Assignment{ID: token.ID{Source: 1, Seq: i + 1}, Issued: hour.Unix(), Plan: "deep", Probability: 0.5, SampleRate: 1, Treated: i%2 == 0, Delivered: i%2 == 0}
			early, late = append(early, &ebbv1.LedgerEntry{Token: signer.Sign(a)}), append(late, ledgerclient.Entry(signer.Sign(a), "", float64(i%4)))
		}
		keep := func(c *cluster) []byte {
			_, _, err := c.client.PruneAs(patient(t), ledgerclient.Pruning{Before: hour.Add(time.Hour), KeepTallies: true}, func(uint64) {})
			return must(c.backup(), err)
		}
		must(from.client.Append(patient(t), slices.Concat(early, late[:100])))
		oldRecords := from.backup()
		pruned.restore(oldRecords)
		oldTally := keep(pruned)
		must(from.client.Append(patient(t), late))
		want, newTally := from.scanReport(), keep(from)
		require := func(c *cluster, rivals int) {
			t.Helper()
			got := must(c.client.Report(patient(t), ledgerclient.Query{}, bothOutcomes))
			if err := differ(got.Outcomes, want.Outcomes); err != nil || got.RivalHours != rivals {
				t.Errorf("%d hours have rivals: %v", got.RivalHours, err)
			}
		}
		pruned.restore(newTally)
		require(pruned, 0)
		for _, backups := range [][][]byte{{oldRecords, oldTally, newTally}, {newTally, oldTally, oldRecords}} {
			c := newCluster(t, 1)
			for _, backup := range backups {
				c.restore(backup)
			}
			require(c, 1)
			if must(c.client.Report(patient(t), ledgerclient.Query{Until: hour.Add(time.Minute)}, bothOutcomes)).RivalHours != 1 {
				t.Error("a part of the hour is reported from the older records with no note")
			}
			keep(c)
			require(c, 0)
		}
	})
}
