package window

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/base/knownbug"
	"github.com/lanternfeed/ebb/internal/base/mono"
)

// play offers a plan with each of 60,000 requests to a store that serves reads in turn, and that baseline keeps
// so busy. It returns the p99 of baseline's reads, and the share of the spare time that plans got.
func play(busy float64, slowRead time.Duration) (p99 time.Duration, harvest float64) {
	const read, requests = 300 * time.Microsecond, 60_000
	type plan struct{ began, ends mono.Time }
	var (
		w         Window
		now, free mono.Time
		flying    []plan
		reads     []time.Duration
		plans     float64
	)
	random := rand.New(rand.NewPCG(1, 2))
	for range requests {
		now = now.Add(time.Duration(random.ExpFloat64() * float64(read) / busy))
		for ; len(flying) > 0 && flying[0].ends <= now; flying = flying[1:] {
			took := flying[0].ends.Sub(flying[0].began)
			if took > slowRead {
				w.Slow(flying[0].ends, took, slowRead)
			}
			w.Leave(flying[0].ends, took <= slowRead)
		}
		free = max(free, now).Add(read)
		if reads = append(reads, free.Sub(now)); w.HasRoom(now) {
			w.Enter(now)
			free = free.Add(3 * read)
			flying, plans = append(flying, plan{now, free}), plans+1
		}
	}
	slices.Sort(reads)
	return reads[requests*99/100], 3 * plans / requests * busy / (1 - busy)
}

func TestTheWindowFillsAStoreAndKeepsItsQueueShort(t *testing.T) {
	const slowRead = 4 * time.Millisecond
	for _, busy := range []float64{0.3, 0.5, 0.7} {
		p99, harvest := play(busy, slowRead)
		unlimited, _ := play(busy, time.Hour)
		t.Logf("%.0f%% busy: baseline's reads have a p99 of %v (%v if no read counts as slow), and plans get %.0f%% of the rest", 100*busy, p99, unlimited, 100*harvest)
		if p99 > 2*slowRead || harvest < 0.6 || unlimited < 10*slowRead {
			t.Fail()
		}
	}
}

func TestASlowReadLeavesTimeForItsQueueToDrain(t *testing.T) {
	const took = 10 * time.Millisecond
	w := Window{limit: 10}
	w.Enter(0)
	w.Enter(0)
	w.Slow(0, took, took/2)
	w.Leave(0, false)
	w.Leave(0, true) // A quick turn does not cut the rest short.
	if w.HasRoom(mono.Time(took)) || !w.HasRoom(mono.Time(drainFor*took)) {
		t.Errorf("got %+v", w)
	}
}

func TestALargeWindowBarelyFallsForOneSlowReadButByAFifthForTheNext(t *testing.T) {
	const took, limit = 10 * time.Millisecond, 20
	w := Window{limit: limit}
	w.Enter(0)
	w.Leave(0, true)
	if w.Slow(0, took, took/2); w.Limit() < limit-1 || w.HasRoom(0) {
		t.Errorf("after one: %+v", w)
	}
	if w.Slow(0, took, took/2); w.Limit() > decrease*limit || w.HasRoom(mono.Time(took)) {
		t.Errorf("after two: %+v", w)
	}
}

func TestAFractionalLimitIsKeptOnAverage(t *testing.T) {
	const turn, span = 1000, 1_000_000
	for _, limit := range []float64{0.1, 0.7, 1.2, 2.5} {
		w, turns := Window{limit: limit}, 0.0
		var ends []mono.Time
		for now := range mono.Time(span) {
			for ; len(ends) > 0 && ends[0] == now; ends = ends[1:] {
				w.Leave(now, false)
			}
			if w.HasRoom(now) {
				w.Enter(now)
				ends, turns = append(ends, now+turn), turns+1
			}
		}
		if mean := turns * turn / span; mean < 0.98*limit || mean > 1.02*limit {
			t.Errorf("%.3f plans read at once, under a limit of %v", mean, limit)
		}
	}
}

// turns gives one turn after another, and returns when each of those that were slow began.
func turns(span, slowRead time.Duration, read func(turn int) time.Duration) (slow []mono.Time) {
	w := &Window{limit: 1}
	for turn, now := 0, mono.Time(0); now < mono.Time(span); turn++ {
		took := read(turn)
		if w.Enter(now); took > slowRead {
			slow = append(slow, now)
			w.Slow(now.Add(took), took, slowRead)
		}
		w.Leave(now.Add(took), took <= slowRead)
		opens, _ := w.Opens()
		now = max(opens, now.Add(took))
	}
	return slow
}

func TestAReadThatBreaksAWindowByItselfIsTriedOnceAMinute(t *testing.T) {
	for _, largeOneIn := range []int{1, 10} {
		slow := turns(11*time.Minute, 4*time.Millisecond, func(turn int) time.Duration {
			if turn%largeOneIn == 0 {
				return 60 * time.Millisecond
			}
			return time.Millisecond
		})
		if later := slices.DeleteFunc(slow, func(at mono.Time) bool { return at < mono.Time(time.Minute) }); len(later) < 9 || len(later) > 11 {
			t.Errorf("with one read in %d large, %d of those were made in ten minutes", largeOneIn, len(later))
		}
	}
}

func TestAStoresRareHiccupsEachCostOnlyAShortRest(t *testing.T) {
	var b blocks
	for now := mono.Time(time.Minute); now < mono.Time(time.Hour); now = now.Add(15 * time.Second) {
		b.note(now, time.Second, 4*time.Millisecond)
		if rest := b.note(now+1, time.Second, 4*time.Millisecond).Sub(now); rest > longestRest {
			t.Fatalf("the rest is %v", rest)
		}
	}
}

// This is expected to fail: journal/bugs/bug-store-trickle-breaks-p99.md. Nothing but another try tells a large read from a hiccup.
func TestALargeReadIsNeverTriedAgain(t *testing.T) {
	slow := turns(judgedSpan, 4*time.Millisecond, func(int) time.Duration { return 60 * time.Millisecond })
	knownbug.Shows(t, len(slow) > 1, "several such reads are made in the first window")
}

func TestFrequentHiccupsAmongManyQuickReadsBanNoPlan(t *testing.T) {
	slow := turns(10*time.Minute, 15*time.Millisecond, func(turn int) time.Duration {
		if turn%400 == 0 {
			return 60 * time.Millisecond
		}
		return 10 * time.Millisecond
	})
	if len(slow) < 130 {
		t.Errorf("plans had %d turns, of about 60,000", 400*len(slow))
	}
}
