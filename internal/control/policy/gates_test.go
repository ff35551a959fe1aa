package policy

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/base/slowtest"
	"github.com/lanternfeed/ebb/internal/control/meter"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// queues returns a second of reports from hosts with one core at 60% load.
// Each is quiet for 2.5% of its 200 ms periods, and otherwise slowed by harm.
func queues(random *rand.Rand, backlog []float64, harm float64) *pb.GateReport {
	g := meter.NewGate()
	for host := range backlog {
		for range 5 {
			quiet := random.Float64() < 0.025
			for range 30 {
				backlog[host] = max(backlog[host]-random.ExpFloat64()*200/30, 0) + 4*math.Exp(0.45*random.NormFloat64()-0.1)
				took := backlog[host]
				if !quiet {
					took *= harm
				}
				g.Baseline(time.Duration(took*float64(ms)), quiet)
			}
		}
	}
	return g.Drain(second, 0, 0, len(backlog))
}

func TestHarmIsFoundAndNoiseIsNot(t *testing.T) {
	slowtest.Sweep(t)
	t.Parallel()
	for _, c := range []struct {
		hosts, seconds int
		harm           float64
		least, most    float64
	}{
		{4, 1200, 1, 0, 0},
		{16, 600, 1, 0, 0},
		{16, 60, 2, 2, 12},
		{300, 30, 1, 0, 0},
		{300, 30, 1.3, 1, 6},
	} {
		w, backlog, cuts := newWorld(t, ""), make([]float64, c.hosts), 0.0
		var test gateTest
		for range c.seconds {
			if test.judge(0, second, queues(w.random, backlog, c.harm)) == harmful {
				cuts++
			}
		}
		w.within("cuts", cuts, c.least, c.most)
	}
}

// runHarmed lets time pass with the gates of "web" harmed, and returns the pool's share.
func (w *world) runHarmed(d time.Duration, backlog []float64, harm float64) float64 {
	for range d / second {
		w.brain.Report(w.now, &pb.Report{Pools: []*pb.PoolReport{{Name: "web", Gates: queues(w.random, backlog, harm)}}})
		w.run(second)
	}
	return w.out.Pools["web"].Share
}

func TestHarmAtGatesCutsOnePoolAtOnceAndItComesBackInSteps(t *testing.T) {
	slowtest.Sweep(t)
	t.Parallel()
	w, backlog := settled(t, twoLevers), make([]float64, 100)
	whole := w.runHarmed(2*second, backlog, 1)
	free := w.run(2 * second)["web"]
	for i := 0; w.runHarmed(second, backlog, 2) == whole; i++ {
		if i == 10 {
			t.Fatal("no cut")
		}
	}
	cut := w.runHarmed(second, backlog, 1)
	w.within("work after the cut", w.run(2 * second)["web"]/free, 0.35, 0.7)
	w.within("another pool's share", w.out.Pools["store"].Share, whole, whole)
	for _, r := range w.brain.Status(w.now).Resources {
		if r.Harmed != (r.Pool == "web") {
			t.Errorf("the status has %v", r)
		}
	}
	w.within("while the test could still be catching up", w.runHarmed(24*second, backlog, 1), cut, cut)
	w.within("after one step", w.runHarmed(5*second, backlog, 1), cut*shareRaise, cut*shareRaise)
	w.within("in the end", w.runHarmed(15*second, backlog, 1), 1, 1)
}

// A reference that is learned from the past would come to take this harm for normal.
func TestHarmFromTheFirstSecondIsNeverTakenForNormal(t *testing.T) {
	slowtest.Sweep(t)
	t.Parallel()
	w, backlog := newWorld(t, noLevers), make([]float64, 100)
	w.rate = 0
	for elapsed := second; elapsed <= 5*time.Minute; elapsed += second {
		if share := w.runHarmed(second, backlog, 2); elapsed > 10*second && share > firstShareReserved*shareCut {
			t.Fatalf("after %v of harm the share is %.2f", elapsed, share)
		}
	}
}

func TestOneAlarmLeavesAnIdlePoolHalfItsShare(t *testing.T) {
	t.Parallel()
	w, backlog := settled(t, noLevers), make([]float64, 100)
	for i := 0; i < 20 && w.out.Pools["web"].Share == firstShareReserved; i++ {
		w.runHarmed(second, backlog, 2)
	}
	w.within("the share", w.out.Pools["web"].Share, firstShareReserved*shareCut, firstShareReserved*shareCut)
}
