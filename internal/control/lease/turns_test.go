package lease

import (
	"testing"
	"time"
)

// spend renews every gate for a while. Each with demand tries one draw at each renewal.
func spend(t *testing.T, draw float64, wants []float64, span time.Duration) (calls []int) {
	t.Helper()
	w, buckets, calls := newWorld(1, len(wants)), make([]Buckets, len(wants)), make([]int, len(wants))
	copy(w.wants, wants)
	for b, end := w.leaders[0], w.now.Add(span); w.now < end; w.now = w.now.Add(250 * time.Millisecond) {
		b.Confirm(w.now, testCaps)
		for i, want := range wants {
			c := w.claim(i)
			if want > 0 {
				c.Draws = map[string]float64{"c": draw}
			}
			w.deliver(w.answer(b, c))
			if buckets[i].Set(w.now, w.gates[i].Grant()); want > 0 && buckets[i].Take(w.now, "c", draw) {
				calls[i]++
			}
			if w.inForce() > testCap*(1+1e-9) {
				t.Fatalf("%v in force, over the cap of %v", w.inForce(), testCap)
			}
		}
	}
	return calls
}

func TestGatesTakeTurnsAtACapThatIsTooSmallToShare(t *testing.T) {
	const seconds = 300
	wants := []float64{100, 100, 100, 100, 100, 100, 100, 100, 50, 50, 0, 0, 0, 0, 0, 0}
	for _, draw := range []float64{200, 450, 950} {
		total := 0
		for i, n := range spend(t, draw, wants, seconds*time.Second) {
			if total += n; n == 0 && wants[i] > 0 {
				t.Errorf("with draws of %v, gate %d never had a turn", draw, i)
			}
		}
		if used := float64(total) * draw / (seconds * testCap); used < 0.7 || used > 1 {
			t.Errorf("with draws of %v, %.2f of the cap was used", draw, used)
		}
	}
}

func TestAFewLargeDrawsLeaveEveryGateRoomForItsSmallOnes(t *testing.T) {
	const gates, large, common = 6, 400, 10
	w := newWorld(1, gates)
	hadTurn := map[int]bool{}
	for b, start := w.leaders[0], w.now; w.now < start.Add(10*turnFor); w.now = w.now.Add(250 * time.Millisecond) {
		b.Confirm(w.now, testCaps)
		for i := range gates {
			c := w.claim(i)
			c.Wants["c"], c.Draws, c.CommonDraws = 100, map[string]float64{"c": large}, map[string]float64{"c": common}
			w.deliver(w.answer(b, c))
			slice := w.gates[i].Held(w.now)["c"]
			if hadTurn[i] = hadTurn[i] || slice >= large; w.now > start.Add(time.Second) && slice < 0.49*testCap/gates {
				t.Fatalf("after %v gate %d holds %v", w.now.Sub(start), i, slice)
			}
		}
	}
	for i := range gates {
		if !hadTurn[i] {
			t.Errorf("gate %d never had room for a large draw", i)
		}
	}
}

func TestGatesThatStateNoDrawTakeTurnsToo(t *testing.T) {
	const gates, draw = 6, testCap / 3
	for stating, configured := range map[int]float64{2: 1, 0: draw} {
		w := newWorld(1, gates)
		hadTurn := map[int]bool{}
		for b, end := w.leaders[0], w.now.Add(10*turnFor); w.now < end; w.now = w.now.Add(250 * time.Millisecond) {
			b.Confirm(w.now, testCaps)
			for i := range gates {
				c := w.claim(i)
				if c.Wants["c"], c.Configured = 100, map[string]float64{"c": configured}; i >= gates-stating {
					c.Draws = map[string]float64{"c": draw}
				}
				if w.deliver(w.answer(b, c)); w.gates[i].Held(w.now)["c"] >= 2*draw {
					hadTurn[i] = true
				}
			}
		}
		if len(hadTurn) < gates {
			t.Errorf("with %d stating their draw, only the gates %v had room for two", stating, hadTurn)
		}
	}
}

func TestASmallCapIsSlicedIntoWholeDraws(t *testing.T) {
	const seconds, draw = 60, testCap / 3.1
	total := 0
	for _, n := range spend(t, draw, []float64{500, 100, 100, 100, 100, 100}, seconds*time.Second) {
		total += n
	}
	if total <= 2*seconds {
		t.Errorf("%d calls in %d s, where three a second fit", total, seconds)
	}
}
