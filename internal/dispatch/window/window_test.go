package window

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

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
				w.Slow(flying[0].ends, took)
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
	w.Slow(0, took)
	w.Leave(0, false)
	w.Leave(0, true) // A quick turn does not cut the rest short.
	if w.HasRoom(mono.Time(took)) || !w.HasRoom(mono.Time(drainFor*took)) {
		t.Errorf("got %+v", w)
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
