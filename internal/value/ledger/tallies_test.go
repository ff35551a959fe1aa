package ledger

import (
	"cmp"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lanternfeed/ebb/internal/base/slowtest"
	"github.com/lanternfeed/ebb/internal/value/ledger/block"
	"github.com/lanternfeed/ebb/internal/value/ledgerclient"
	"github.com/lanternfeed/ebb/internal/value/token"
	"github.com/lanternfeed/ebb/internal/value/uplift"
	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
)

var tallySeeds = flag.Int("tally-seeds", 4, "how many histories the comparisons of tallies with scans try")

const (
	zero    = ebbv1.MissingOutcome_MISSING_OUTCOME_ZERO
	unknown = ebbv1.MissingOutcome_MISSING_OUTCOME_UNKNOWN

	historyStart, historySeconds = 1_800_000_000, 4 * hourSeconds
)

// history makes up four hours of records, in their order of arrival. Outcomes overtake their notices or come
// hours late, notices are lost or late for a while, and a second version of the model is rolled out.
func history(random *rand.Rand, start int64, requests int) (records []uplift.Record) {
	type arrival struct {
		at float64
		uplift.Record
	}
	var all []arrival
	ids := []token.ID{{Source: random.Uint64()}, {Source: random.Uint64()}, {Source: random.Uint64()}}
	lost, late, rollout := random.Float64()*historySeconds, random.Float64()*historySeconds, (0.2+0.5*random.Float64())*historySeconds
	for i := range requests {
		at, id := float64(i)/float64(requests)*historySeconds, &ids[random.IntN(len(ids))]
		id.Seq++
		a := token.Assignment{
			ID: *id, Issued: start + int64(at), User: random.Uint64N(500), Segment: []string{"us", "us", "eu"}[random.IntN(3)],
			Plan: "deep", Version: "v2", Probability: 0.75, SampleRate: []float64{1, 0.5}[random.IntN(2)], Level: 1 + float64(random.IntN(8))/8,
		}
		if a.Sticky = a.User%10 == 0; random.IntN(5) == 0 {
			a.Plan, a.Refused = "light", token.Refused{Plan: "deep", Version: "v2", Probability: 0.75}
		}
		a.Treated = !a.Sticky && random.Float64() < a.Probability
		gain := 0.0
		if a.Delivered = a.Treated && random.IntN(10) > 0; a.Delivered {
			if gain, a.Served = 1, "v1"; at > rollout+600*random.Float64() {
				gain, a.Served = 2, "v2"
			}
		}
		switch {
		case lost < at && at < lost+900:
		case late < at && at < late+600:
			all = append(all, arrival{at + 4000, uplift.Record{Assignment: a}})
		default:
			all = append(all, arrival{at + 1, uplift.Record{Assignment: a}})
		}
		for _, name := range []string{"", "complaints"} {
			if delay := []float64{0, 5, 5, 100, 9000}[random.IntN(5)] * random.Float64(); random.IntN(5) < 2 {
				all = append(all, arrival{at + delay, uplift.Record{Assignment: a, First: name != "", Name: name, HasOutcome: true, Outcome: gain + a.Level + random.NormFloat64()}})
			}
		}
	}
	slices.SortStableFunc(all, func(a, b arrival) int { return cmp.Compare(a.at, b.at) })
	for _, a := range all {
		records = append(records, a.Record)
	}
	return records
}

func (b bare) add(records []uplift.Record) {
	var rows block.Block
	for i := range records {
		rows.Add(&records[i])
	}
	if rows.Extended() {
		b.apply(commandUpgrade.with(0, nil))
	}
	b.apply(rows.AppendTo(commandRestore.with(0, nil)))
}

func (b bare) scan(t *testing.T) []uplift.Record {
	return b.read(t, &ebbv1.ScanRequest{}, b.store.meta.Counts.Rows)
}

func (b bare) read(t *testing.T, request *ebbv1.ScanRequest, counted int64) (records []uplift.Record) {
	s := scanner{db: b.db, store: must(loadStore(b.db, b.layout)), request: request, send: func(part *ebbv1.ScanPart) error {
		var rows block.Block
		if part.GetBlock() != nil {
			must(0, rows.Decode(part.GetBlock()))
		}
		return rows.Each(func(r *uplift.Record) error {
			records = append(records, *r)
			return nil
		})
	}}
	var owed int64
	if !request.Merged {
		owed = b.noticesOwed(request.Since)
	}
	if must(0, s.run(t.Context())); int64(len(records)) != counted+owed {
		t.Fatalf("a scan has %d rows, and the ledger counts %+v and owes %d notices", len(records), s.store.meta.Counts, owed)
	}
	return records
}

// noticesOwed counts the stored outcomes that are fair and have no notice, in the blocks of IDs whose first a prune or a time has cut off.
func (b bare) noticesOwed(since int64) (owed int64) {
	s := must(loadRows(b.db, b.layout))
	if since = max(since, s.meta.PrunedBefore, s.doomedBefore); since == 0 {
		return 0
	}
	var rows []block.Row
	take := func(some *block.Block) {
		if s.thinned > 0 {
			must(0, s.restoreNotices(b.db, some))
		}
		rows = append(rows, some.Rows...)
	}
	must(0, tableBlocks.each(b.db, tableBlocks.key(), func(_, data []byte) error {
		var sealed block.Block
		must(0, sealed.Decode(data))
		take(&sealed)
		return nil
	}))
	s.open.Sort()
	take(&s.open)
	rows = slices.DeleteFunc(rows, func(r block.Row) bool { return int64(r.Issued) < since })
	held := map[token.ID]bool{}
	for _, r := range rows {
		held[r.ID] = true
	}
	for _, r := range rows {
		if first, place := r.ID.Block(); r.First() && r.HasOutcome() && !held[first] {
			fair, _, err := s.seen.judgeBlock(b.db, first)
			owed += int64(must(fair, err) >> place & 1)
		}
	}
	return owed
}

// tally does a round of the leader's, of which only so many proposals reach the log.
func (b bare) tally(t *testing.T, proposals int) {
	b.tallyBy(t, hourly, proposals)
}

func (b bare) tallyBy(t *testing.T, g grain, proposals int) {
	tallier := must(newTallier(b.db, b.layout, uplift.Levels{}))
	all := must(tallier.round(t.Context(), g, tallier.end, historyStart+fineFor+1000)).proposals()
	for _, proposal := range all[:min(proposals, len(all))] {
		if len(b.apply(proposal)) == 0 {
			t.Fatal("a tally was refused")
		}
	}
}

// byScan gives all of the records to one plain tally. Those outside the period only show which notices were lost.
func byScan(records []uplift.Record, name string, missing ebbv1.MissingOutcome, since, until int64) uplift.Summary {
	const outside = "outside"
	within := func(r uplift.Record) bool { return since <= r.Issued && r.Issued < until }
	tally := ledgerclient.TallyFor(name, missing)
	tally.Levels = uplift.Levels{}
	anyTime := since
	for i, r := range records {
		if _ = tally.Levels.Learn(&records[i]); within(r) && r.First && r.Noticed(false) {
			anyTime = r.Issued
		}
	}
	fill := func(tally *uplift.Tally) *uplift.Tally {
		for _, r := range records {
			if !within(r) {
				r.Segment, r.Plan, r.Refused, r.Sticky, r.Issued = outside, "", token.Refused{}, false, anyTime
			}
			must(0, tally.Add(&r))
		}
		return tally
	}
	if split := fill(tally).Split(); split != nil {
		tally = fill(split)
	}
	return tally.Summary()
}

// differ compares two values as JSON, allowing for sums that were made in another order.
func differ(got, want any) error {
	var compare func(path string, a, b any) error
	compare = func(path string, a, b any) (err error) {
		switch a := a.(type) {
		case map[string]any:
			b, ok := b.(map[string]any)
			delete(a, "outcomes_on_their_way") // Older times are rounded by the order of the records.
			if delete(b, "outcomes_on_their_way"); ok && len(a) == len(b) {
				for key := range a {
					err = errors.Join(err, compare(path+"."+key, a[key], b[key]))
				}
				return err
			}
		case []any:
			if b, ok := b.([]any); ok && len(a) == len(b) {
				for i := range a {
					err = errors.Join(err, compare(fmt.Sprint(path, ".", i), a[i], b[i]))
				}
				return err
			}
		case float64:
			if b, ok := b.(float64); ok && math.Abs(a-b) < 1e-7 {
				return nil
			}
		default:
			if a == b {
				return nil
			}
		}
		return fmt.Errorf("%s is %v, want %v", path, a, b)
	}
	var a, b any
	must(0, cmp.Or(json.Unmarshal(must(json.Marshal(got)), &a), json.Unmarshal(must(json.Marshal(want)), &b)))
	return compare("", a, b)
}

// The reference is a second store that is never tallied, thinned or pruned.
func TestTalliesSayWhatAScanDoes(t *testing.T) {
	t.Parallel()
	for seed := range uint64(*tallySeeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			if seed > 0 {
				slowtest.Sweep(t)
			}
			t.Parallel()
			random, finely := rand.New(rand.NewPCG(seed, 1)), rand.New(rand.NewPCG(seed, 2))
			b, plain := newBare(smallLayout, 4<<20), newBare(smallLayout, 4<<20)
			defer func() { b.db.Close(); plain.db.Close() }()
			var visibleFrom, keptBefore int64
			check := func(since, until int64) {
				request := &ebbv1.ValueReportRequest{Since: since, Until: until, Missing: ledgerclient.Missing{
					"": unknown + ebbv1.MissingOutcome(random.IntN(2)), "complaints": unknown + ebbv1.MissingOutcome(random.IntN(2)),
				}}
				// An hour that has only its tally counts whole, or not at all.
				if since < keptBefore {
					since = hourOf(since+hourSeconds-1) * hourSeconds
				}
				if until < keptBefore {
					until = hourOf(until) * hourSeconds
				}
				seen := must(loadRows(b.db, b.layout)).seen
				records := slices.DeleteFunc(plain.scan(t), func(r uplift.Record) bool { return r.Issued < visibleFrom && !must(seen.known(b.db, r.ID)) })
				for _, got := range must(makeReport(t.Context(), b.db, b.layout, request, func(int) error { return nil })).Outcomes {
					want := byScan(records, got.Name, request.Missing[got.Name], max(since, visibleFrom), until)
					if max(since, visibleFrom) > 0 {
						got.Unnoticed = want.Unnoticed // The reference's includes the records outside.
					}
					if err := differ(got, want); err != nil {
						t.Fatalf("pruned before %d and kept before %d; %v, outcome %q: %v", visibleFrom, keptBefore, request, got.Name, err)
					}
				}
			}
			records := history(random, historyStart, 4000)
			var thinning [][]byte
			for done := 0; done < len(records); {
				next := min(done+1+random.IntN(300), len(records))
				again := max(done-random.IntN(20), 0)
				// The reference must lack what a prune has refused.
				some := slices.DeleteFunc(slices.Clone(records[again:next]), func(r uplift.Record) bool { return r.Issued < b.store.meta.PrunedBefore })
				b.add(records[again:next])
				plain.add(some)
				done = next
				elapsed := int64(done * historySeconds / len(records))
				switch event := random.IntN(40); {
				case event < 16:
					b.tally(t, math.MaxInt)
				case event < 20: // The leader is killed.
					b.tally(t, random.IntN(3))
					must(0, b.Load(b.db))
				case event < 25: // A leader whose tallies this node lacks may thin any block.
					for _, proposal := range thinning { // Other changes have overtaken these.
						b.apply(proposal)
					}
					thinning = must(thinBlocks(t.Context(), b.db, b.layout, b.store.thinned, b.store.meta.Blocks, endOfTime))
				case event < 27 && b.store.meta.PrunedBefore == 0: // A backup is restored into a new ledger.
					backup := b.scan(t)
					b.db.Close()
					b, thinning = newBare(smallLayout, 4<<20), nil
					for some := range slices.Chunk(backup, 400) {
						if b.add(some); random.IntN(4) == 0 {
							b.tally(t, math.MaxInt)
						}
					}
				case event < 28 && keptBefore == 0:
					visibleFrom = max(visibleFrom, historyStart+random.Int64N(elapsed/3+1))
					b.prune(visibleFrom)
				case event < 38 && visibleFrom == 0 && !slices.ContainsFunc(records[done:], func(r uplift.Record) bool { return r.Issued < historyStart+hourSeconds+900 }):
					// Which of a kept hour's notices were lost is settled for good, so none of its neighbors may come later.
					keptBefore = historyStart + hourSeconds
					b.apply(commandClose.with(uint64(keptBefore), nil))
					b.tally(t, math.MaxInt)
					for _, proposal := range b.unkept(t, keptBefore) {
						b.apply(proposal)
					}
					b.prune(keptBefore)
				}
				if finely.IntN(2) == 0 { // The leader may be killed.
					b.tallyBy(t, fine, []int{2, math.MaxInt, math.MaxInt}[finely.IntN(3)])
				}
				if random.IntN(5) == 0 {
					since := historyStart + random.Int64N(elapsed/2+1)
					check(since, since+1500+random.Int64N(historySeconds))
				}
			}
			b.scan(t)
			check(0, endOfTime)
			b.apply(commandClose.with(0, nil)) // It seals the open block.
			b.tally(t, math.MaxInt)
			for _, proposal := range must(mergeDays(t.Context(), b.db, hourOf(endOfTime))) {
				b.apply(proposal)
			}
			hours := must(must(newTallier(b.db, b.layout, uplift.Levels{})).storedHours(t.Context()))
			if heads := must(fewest(b.db, hours)); len(heads) != 1 {
				t.Errorf("the day takes %d tallies", len(heads))
			}
			check(0, endOfTime)
			check(historyStart+2*hourSeconds, endOfTime)
		})
	}
}

// rowsRead is how many a report on a period reads.
func (b bare) rowsRead(t *testing.T, since, until int64) (read int) {
	must(makeReport(t.Context(), b.db, b.layout, &ebbv1.ValueReportRequest{Since: since, Until: until}, func(rows int) error {
		read += rows
		return nil
	}))
	return read
}

func finelyTallied(t *testing.T) bare {
	b := newBare(smallLayout, 4<<20)
	t.Cleanup(func() { b.db.Close() })
	for some := range slices.Chunk(history(rand.New(rand.NewPCG(1, 1)), historyStart, 2000), 400) {
		b.add(some)
	}
	b.apply(commandClose.with(0, nil))
	b.tallyBy(t, hourly, math.MaxInt)
	b.tallyBy(t, fine, math.MaxInt)
	b.applyAll(b.nextRun(t, historyStart))
	return b
}

func TestAReportOnAPartOfAnHourReadsNoRecord(t *testing.T) {
	t.Parallel()
	b := finelyTallied(t)
	if read := b.rowsRead(t, historyStart+3000, historyStart+2*hourSeconds+900); read > 0 {
		t.Errorf("it read %d", read)
	}
	if heads := must(readHeads(b.db, fine.heads)); len(heads) != (historySeconds-900)/300 {
		t.Errorf("there are %d fine tallies, though the first three are too old", len(heads))
	}
}

// requests gives one client's notices, and an outcome for every other request.
func requests(source uint64, n int) (notices, outcomes []uplift.Record) {
	for i := range n {
		a := token.Assignment{ID: token.ID{Source: source, Seq: uint64(i + 1)}, Issued: historyStart, Plan: "deep", Probability: 0.5, SampleRate: 1}
		if notices = append(notices, uplift.Record{Assignment: a}); i%2 == 1 {
			outcomes = append(outcomes, uplift.Record{Assignment: a, HasOutcome: true})
		}
	}
	return notices, outcomes
}

func TestAReportFromAnySecondReadsNoBlock(t *testing.T) {
	t.Parallel()
	if read := finelyTallied(t).rowsRead(t, historyStart+3001, endOfTime); read > 0 {
		t.Errorf("it read %d", read)
	}
}

func TestLateNoticesMakeNoReportReadTheirHourAgain(t *testing.T) {
	t.Parallel()
	b := newBare(smallLayout, 4<<20)
	defer b.db.Close()
	notices, outcomes := requests(1, 1000)
	b.add(outcomes)
	b.apply(commandClose.with(0, nil))
	b.tally(t, math.MaxInt)
	if b.add(notices); b.rowsRead(t, 0, endOfTime) > len(notices) {
		t.Error("it read more than the new notices and the outcomes that they vouch for")
	}
}

// One outcome in 50 is late, so every later block has some from the time that must be read.
func BenchmarkAReportFromAnExactTime(b *testing.B) {
	ledger, random, due := newBare(standardLayout, 64<<20), rand.New(rand.NewPCG(1, 1)), map[int64][]uplift.Record{}
	defer ledger.db.Close()
	for second := range int64(historySeconds) {
		for client := range uint64(200) {
			a := token.Assignment{ID: token.ID{Source: client * 0x9e3779b97f4a7c15, Seq: uint64(second + 1)}, Issued: historyStart + second, Plan: "deep", Probability: 0.5, SampleRate: 1}
			delay := 1 + random.Int64N(30)
			if a.User = random.Uint64N(1 << 48); random.IntN(50) == 0 {
				delay += random.Int64N(historySeconds)
			}
			due[second] = append(due[second], uplift.Record{Assignment: a})
			due[second+delay] = append(due[second+delay], uplift.Record{Assignment: a, HasOutcome: true, Outcome: random.Float64()})
		}
		ledger.add(due[second])
		delete(due, second)
	}
	for ledger.store.thinned < ledger.store.meta.Blocks {
		ledger.applyAll(must(thinBlocks(b.Context(), ledger.db, ledger.layout, ledger.store.thinned, ledger.store.meta.Blocks, endOfTime)))
	}
	for b.Loop() {
		must(makeReport(b.Context(), ledger.db, ledger.layout, &ebbv1.ValueReportRequest{Since: historyStart + 150, Until: historyStart + 300}, unheard))
	}
}
