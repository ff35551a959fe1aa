package ledger

import (
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/lanternfeed/ebb/internal/base/bubble"
	"github.com/lanternfeed/ebb/internal/base/knownbug"
	"github.com/lanternfeed/ebb/internal/base/slowtest"
	"github.com/lanternfeed/ebb/internal/value/ledger/block"
	"github.com/lanternfeed/ebb/internal/value/ledgerclient"
	"github.com/lanternfeed/ebb/internal/value/token"
	"github.com/lanternfeed/ebb/internal/value/uplift"
	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
)

func (b bare) nextRun(t testing.TB, now int64) [][]byte {
	return must(must(newTallier(b.db, b.layout, uplift.Levels{})).indexRun(t.Context(), math.MaxUint64, now))
}

func (b bare) nextRound(t testing.TB, g grain) [][]byte {
	return must(must(newTallier(b.db, b.layout, uplift.Levels{})).round(t.Context(), g, math.MaxUint64, historyStart)).proposals()
}

func (b bare) entries(in table) (keys [][]byte, size int) {
	must(0, in.each(b.db, in.key(), func(key, value []byte) error {
		keys, size = append(keys, slices.Clone(key)), size+len(value)
		return nil
	}))
	return keys, size
}

// requireAsScanned compares a report on a period with a plain tally of records.
func (b bare) requireAsScanned(t *testing.T, records []uplift.Record, since, until int64) {
	t.Helper()
	for _, missing := range []ebbv1.MissingOutcome{zero, unknown} {
		request := &ebbv1.ValueReportRequest{Since: since, Until: until, Missing: ledgerclient.Missing{"": missing, "complaints": missing}}
		for _, got := range must(makeReport(t.Context(), b.db, b.layout, request, unheard)).Outcomes {
			want := byScan(records, got.Name, missing, since, until)
			if since > 0 {
				got.Unnoticed = want.Unnoticed // The reference's includes the records outside.
			}
			if err := differ(got, want); err != nil {
				t.Fatalf("%v, outcome %q: %v", request, got.Name, err)
			}
		}
	}
}

// bursts is a history in which most requests share their second with many others.
func bursts(random *rand.Rand, requests int) []uplift.Record {
	records := history(random, historyStart, requests)
	for i := range records {
		if r := &records[i]; r.Issued%230 < 200 {
			r.Issued -= r.Issued % 230 % 100
		}
	}
	return records
}

// The reference is a second store that is never tallied, indexed, thinned or pruned.
func TestIndexesSayWhatAScanDoes(t *testing.T) {
	slowtest.Sweep(t)
	t.Parallel()
	for seed := range uint64(*tallySeeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 3))
			b, plain := newBare(smallLayout, 4<<20), newBare(smallLayout, 4<<20)
			defer func() { b.db.Close(); plain.db.Close() }()
			var unsent [][]byte
			propose := func(steps [][]byte) {
				if cut := random.IntN(len(steps) + 1); random.IntN(5) == 0 { // The leader is killed or deposed.
					steps, unsent = steps[:cut], steps[cut:]
					must(0, b.Load(b.db))
				}
				b.applyAll(steps)
			}
			check := func(since, until int64) {
				seen := must(loadRows(b.db, b.layout)).seen
				records := slices.DeleteFunc(plain.scan(t), func(r uplift.Record) bool { return !must(seen.known(b.db, r.ID)) })
				b.requireAsScanned(t, records, max(since, b.store.doomedBefore), until)
			}
			for some := range slices.Chunk(shuffled(random, bursts(random, 3000), []int{1 << 20, 500, 50, 1}[seed%4]), 150) {
				plain.add(slices.DeleteFunc(slices.Clone(some), func(r uplift.Record) bool { return r.Issued < b.store.meta.PrunedBefore }))
				b.add(some)
				for range 3 {
					switch event := random.IntN(100); {
					case event < 30:
						propose(b.nextRound(t, hourly))
					case event < 50:
						propose(b.nextRound(t, fine))
					case event < 75:
						propose(b.nextRun(t, historyStart))
					case event < 83:
						indexed := must(readBacklog(b.db, b.layout, b.store.thinned, historyStart)).first
						b.applyAll(must(thinBlocks(t.Context(), b.db, b.layout, b.store.thinned, min(b.store.tallied, indexed), endOfTime)))
					case event < 87:
						b.applyAll(unsent)
					case event < 88 && b.store.meta.PrunedBefore == 0: // A backup is restored into a new ledger.
						backup := b.scan(t)
						b.db.Close()
						b, unsent = newBare(smallLayout, 4<<20), nil
						for some := range slices.Chunk(backup, 400) {
							b.add(some)
							propose(b.nextRound(t, hourly))
							propose(b.nextRun(t, historyStart))
						}
					case event < 89:
						b.prune(historyStart + random.Int64N(historySeconds/3))
					case event < 96:
						since := historyStart + historySeconds/3 + random.Int64N(historySeconds/2)
						check(since-random.Int64N(2)*historySeconds/3, since+1+random.Int64N(hourSeconds))
					case seed%3 > 0: // In these histories the indexes stay whole.
					case event < 97:
						propose(b.nextRun(t, endOfTime))
					case event < 98: // A leader that keeps no index may thin any block.
						b.applyAll(must(thinBlocks(t.Context(), b.db, b.layout, b.store.thinned, b.store.meta.Blocks, endOfTime)))
					default:
						keys, _ := b.entries([]table{tableFiled, tableRuns, tableSeconds}[random.IntN(3)])
						for _, key := range keys {
							if random.IntN(4) == 0 {
								must(0, b.db.Delete(key, pebble.NoSync))
							}
						}
					}
				}
			}
			check(0, endOfTime)
		})
	}
}

func TestBusySecondsAreIndexedAsSumsAndKept(t *testing.T) {
	t.Parallel()
	indexed := func(n int) int {
		b := newBare(smallLayout, 4<<20)
		defer b.db.Close()
		notices, outcomes := requests(1, n)
		b.add(slices.Concat(notices, outcomes))
		b.apply(commandClose.with(0, nil))
		b.applyAll(b.nextRun(t, historyStart+2*fineFor))
		_, size := b.entries(tableSeconds)
		if read := b.rowsRead(t, historyStart, historyStart+1); read > 0 != (size == 0) {
			t.Errorf("with an index of %d bytes, a report read %d rows", size, read)
		}
		return size
	}
	if few, many, more := indexed(20), indexed(1000), indexed(16_000); few > 0 || many == 0 || more > 2*many {
		t.Errorf("after two days, the index takes %d, %d and %d bytes", few, many, more)
	}
}

func TestAPruneLeavesNoRecordInAnIndex(t *testing.T) {
	t.Parallel()
	b := finelyTallied(t)
	for _, want := range []bool{true, false} {
		for _, index := range []table{tableFiled, tableRuns, tableSeconds} {
			if keys, _ := b.entries(index); len(keys) > 0 != want {
				t.Errorf("table %c has %d entries", index, len(keys))
			}
		}
		b.prune(historyStart + historySeconds)
	}
}

// Outcomes that came without notices seem fair, then unfair once their witnesses are answered, and then fair for good.
func TestAChangedVerdictCostsOnlyTheGuessedOutcomes(t *testing.T) {
	t.Parallel()
	b := newBare(smallLayout, 4<<20)
	defer b.db.Close()
	others, _ := requests(2, 5000)
	notices, outcomes := requests(1, 640)
	var witnesses, answers, rest []uplift.Record
	for i := 0; i < len(notices); i += 2 {
		if r := notices[i]; i%64 == 0 {
			rest = append(rest, r)
		} else {
			witnesses, answers = append(witnesses, r), append(answers, uplift.Record{Assignment: r.Assignment, HasOutcome: true, Outcome: 1})
		}
	}
	for i, records := range [][]uplift.Record{slices.Concat(others, witnesses, outcomes), answers, rest} {
		b.add(records)
		if read := b.rowsRead(t, 0, endOfTime); i > 0 && read > len(records)+len(outcomes) {
			t.Errorf("step %d: a report read %d rows", i, read)
		}
		b.apply(commandClose.with(0, nil))
		b.tally(t, math.MaxInt)
		b.requireAsScanned(t, b.scan(t), 0, endOfTime)
		if share := byScan(b.scan(t), "", zero, 0, endOfTime).Unnoticed; share > 0 != (i == 1) {
			t.Errorf("step %d: %v of the outcomes are unfair", i, share)
		}
	}
	if keys, _ := b.entries(tableFiled); len(keys) > 0 {
		t.Errorf("%d entries are still filed", len(keys))
	}
}

func TestATallyThatFiledNothingIsMadeAgainOnlyIfAGuessIsWrong(t *testing.T) {
	t.Parallel()
	b := newBare(smallLayout, 4<<20)
	defer b.db.Close()
	notices, outcomes := requests(1, 64)
	b.add(outcomes)
	b.apply(commandClose.with(0, nil))
	maker, d := must(newTallier(b.db, b.layout, uplift.Levels{})), draft{sums: uplift.NewHour(nil, nil), final: true}
	for _, r := range b.scan(t) {
		must(0, d.add(maker, &r))
	}
	old := d.encode(tallyHead{Hour: hourOf(historyStart), From: historyStart, Through: 1})
	old.Guessed = true
	old = newTally(old.tallyHead, append(old.data, block.Compress(append(encode(&[4]uint64{1, 1, 0, 0xaaaa_aaaa_aaaa_aaaa}), 0))...))
	b.applyAll(old.proposals())
	b.tally(t, math.MaxInt)
	if stored := must(readHeads(b.db, tableHeads))[old.Hour]; stored != old.tallyHead {
		t.Errorf("the tally became %+v", stored)
	}
	b.add(notices)
	b.requireAsScanned(t, b.scan(t), 0, endOfTime)
}

// The first client only makes the ledger busy. Some of its blocks may be thinned before it is.
func TestEveryNodeOfABusyLedgerGetsItsSecondsIndexed(t *testing.T) {
	slowtest.Sweep(t)
	bubble.Test(t, func(t *testing.T) {
		c, at := newCluster(t, 3), time.Now().Add(-2*time.Hour)
		c.send(newSource(1).entries(busyBlocks*smallLayout.blockRows*2/3, at.Add(-time.Hour)))
		c.send(newSource(2).entries(1000, at))
		period := ledgerclient.Query{Since: at, Until: at.Add(time.Second)}
		want := must(c.client.ScanReport(patient(t), period, bothOutcomes)).Outcomes[0].Plans
		for _, period.Node = range c.addrs {
			eventually(t, "a report reads only the open block", func() bool {
				var read uint64
				period.Progress = func(done, _ uint64) { read = done }
				got := must(c.client.Report(patient(t), period, bothOutcomes)).Outcomes[0].Plans
				if len(got) == 0 || !slices.EqualFunc(got, want, func(a, b uplift.PlanValue) bool { return a.Treated == b.Treated && a.Untreated == b.Untreated }) {
					t.Fatalf("got %v, want %v", got, want)
				}
				return read < uint64(smallLayout.blockRows)
			})
		}
	})
}

func TestAPeriodOfBusySecondsEndsExactly(t *testing.T) {
	t.Parallel()
	b := newBare(smallLayout, 4<<20)
	defer b.db.Close()
	notices, outcomes := requests(1, 1000)
	records := slices.Concat(notices, outcomes)
	for i := range records {
		records[i].Issued += int64(records[i].ID.Seq / 200)
	}
	b.add(records)
	b.apply(commandClose.with(0, nil))
	b.applyAll(b.nextRun(t, historyStart))
	b.requireAsScanned(t, b.scan(t), historyStart+1, historyStart+3)
}

func TestTheIndexOfBusySecondsHoldsNoCopiedRow(t *testing.T) {
	t.Parallel()
	copied := func(n int) (rows int) {
		b := bareWith(t, slices.Concat(requests(1, n)))
		b.apply(commandClose.with(0, nil))
		b.applyAll(b.nextRun(t, historyStart))
		runs := must(readRuns(b.db))
		for _, r := range runs {
			for part := must(r.part(b.db, fine.number(historyStart))); len(part) > 0; {
				var second, rollouts, body []byte
				var copies block.Block
				if part = must(cutSections(part, &second, &rollouts, &body)); len(second) == 0 {
					must(0, copies.Decode(body))
				}
				rows += len(copies.Rows)
			}
		}
		if len(runs) == 0 {
			t.Fatal("nothing was indexed")
		}
		return rows
	}
	if busy, thin := copied(16_000), copied(1); busy > 0 || thin == 0 {
		t.Errorf("a report would read %d rows of a busy second, and %d of a thin one", busy, thin)
	}
}

// This is expected to fail: journal/index-of-seconds.md.
func TestAnOldExactTimeCostsNoMoreThanFiveMinutesOfSeconds(t *testing.T) {
	t.Parallel()
	b := newBare(smallLayout, 4<<20)
	defer b.db.Close()
	const every = 10 // So many seconds hold one that is busy.
	notices, _ := requests(1, hourSeconds/every*token.IDsInBlock)
	for i := range notices {
		notices[i].Issued += int64(i / token.IDsInBlock * every)
	}
	b.add(notices)
	b.apply(commandClose.with(0, nil))
	b.tally(t, math.MaxInt)
	b.applyAll(b.nextRun(t, historyStart))
	b.tallyAt(t, fine, historyStart)
	read := func() int {
		db := &secondsCounted{Reader: b.db}
		must(makeReport(t.Context(), db, b.layout, &ebbv1.ValueReportRequest{Since: historyStart + 1}, unheard))
		return db.bytes
	}
	young := read()
	b.tallyAt(t, fine, historyStart+2*fineFor)
	if young == 0 {
		t.Fatal("it reads no seconds")
	}
	knownbug.Shows(t, read() > 2*young, fmt.Sprintf("it merges %d bytes of seconds, and %d on their own day", read(), young))
}

func (b bare) tallyAt(t *testing.T, g grain, now int64) {
	b.applyAll(must(must(newTallier(b.db, b.layout, uplift.Levels{})).round(t.Context(), g, math.MaxUint64, now)).proposals())
}

// secondsCounted counts what is read of the index of seconds.
type secondsCounted struct {
	pebble.Reader
	bytes int
}

func (d *secondsCounted) Get(key []byte) ([]byte, io.Closer, error) {
	value, closer, err := d.Reader.Get(key)
	if tableSeconds.holds(key) {
		d.bytes += len(value)
	}
	return value, closer, err
}
