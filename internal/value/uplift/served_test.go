package uplift_test

import (
	"math"
	"math/rand/v2"
	"runtime"
	"strconv"
	"testing"

	"github.com/lanternfeed/ebb/internal/value/token"
	"github.com/lanternfeed/ebb/internal/value/uplift"
	"github.com/lanternfeed/ebb/internal/value/uplift/upliftest"
)

// tallied adds 300 s of requests, each of which finish completes.
func tallied(tally *uplift.Tally, finish func(*uplift.Record, *rand.Rand)) *uplift.Tally {
	random := rand.New(rand.NewPCG(1, 1))
	for i := range uint64(60_000) {
		r := uplift.Record{First: true, Assignment: token.Assignment{ID: token.ID{Seq: i + 1}, Issued: int64(i / 200), Plan: "p", Version: "v2", Probability: 0.7, SampleRate: 1}}
		r.Treated = random.Float64() < r.Probability
		finish(&r, random)
		_ = tally.Add(&r)
	}
	return tally
}

// In the middle third, v2 serves the users whose outcomes are better anyway.
func TestValueGoesToTheVersionThatServed(t *testing.T) {
	rollOut := func(r *uplift.Record, random *rand.Rand) {
		rich := random.Int64N(2)
		if r.HasOutcome, r.Outcome = true, float64(4*rich)+random.NormFloat64(); r.Treated {
			v2 := min((r.Issued/100+rich)/2, 1)
			r.Delivered, r.Served, r.Outcome = true, []string{"v1", "v2"}[v2], r.Outcome+float64(1+2*v2)
		}
	}
	rows := tallied(tallied(uplift.NewTally(false), rollOut).Split(), rollOut).Plans()
	if len(rows) != 3 || rows[0].Served[0].Version != "v1" || rows[1].Served[0].Version != "v2" || len(rows[2].Served) != 2 {
		t.Fatal(rows)
	}
	for i, want := range []float64{1, 3, 2} {
		if got := rows[i].Uplift; math.Abs(got.Estimate-want) > 0.15 {
			t.Errorf("%v: %v, want %v", rows[i].Served, got, want)
		}
	}
}

func TestOutcomesOnTheirWayAreNoticed(t *testing.T) {
	for _, late := range []int64{0, 45} {
		got := tallied(uplift.NewTally(true), func(r *uplift.Record, random *rand.Rand) {
			r.HasOutcome, r.Outcome = r.Issued < 300-late && random.IntN(20) == 0, 1
		}).Pending()
		if (got != nil) != (late > 0) || got != nil && (got.Since.Unix() != 255 || math.Abs(got.Share-0.15) > 0.01) {
			t.Errorf("outcomes %d s late: %v", late, got)
		}
	}
}

// A plan that triples clicks is withdrawn after 200 s.
func TestAWithdrawalIsNotTakenForOutcomesOnTheirWay(t *testing.T) {
	for _, late := range []int64{0, 45} {
		got := tallied(uplift.NewTally(true), func(r *uplift.Record, random *rand.Rand) {
			clicks := 0.1
			if r.Delivered = r.Treated && (r.Issued < 200 || random.IntN(100) == 0); r.Delivered {
				clicks = 0.3
			}
			r.HasOutcome, r.Outcome = r.Issued < 300-late && random.Float64() < clicks, 1
		}).Pending()
		if (got != nil) != (late > 0) || got != nil && (got.Since.Unix() != 255 || math.Abs(got.Share-4.5/58) > 0.01) {
			t.Errorf("outcomes %d s late: %v", late, got)
		}
	}
}

func BenchmarkAMillionSegments(b *testing.B) {
	for b.Loop() {
		tally := uplift.NewTally(false)
		for i := range uint64(3_000_000) {
			a := token.Assignment{ID: token.ID{Seq: i}, User: i, Segment: strconv.FormatUint(i%1e6, 10), Plan: "p", Probability: 0.5, SampleRate: 1}
			_ = tally.Add(&uplift.Record{Assignment: a, First: true, HasOutcome: true, Outcome: 1})
		}
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		b.ReportMetric(float64(stats.HeapAlloc)/1e6, "live-MB")
		runtime.KeepAlive(tally)
	}
}

func BenchmarkAddingToAnHour(b *testing.B) {
	w, segments, records := upliftest.NewWorld(1), upliftest.Drift(0), make([]uplift.Record, 4096)
	for i := range records {
		records[i] = w.Request(&segments[w.Rand.IntN(len(segments))]).Record
		records[i].Version, records[i].First, records[i].HasOutcome = "v1", i%2 == 0, i%2 == 1
	}
	hour := uplift.NewHour(uplift.Levels{}, nil)
	for i := 0; b.Loop(); i++ {
		hour.Add(&records[i%len(records)], true)
	}
}
