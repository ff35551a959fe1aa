package policy

import (
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternfeed/ebb/internal/base/slowtest"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

func (w *world) stolenLimit() float64 { return w.brain.Status(w.now).StolenLimit }

// sharesUnder puts a limiter through three minutes of a noisy loss, which may depend on its share.
func (w *world) sharesUnder(loss func(share float64) float64) (mean, last float64) {
	const steps = 360
	l, test := limiter{share: 1}, stolenTest{}
	var sum float64
	for range steps {
		w.now = w.now.Add(step)
		switch v := test.judge(w.now, step, loss(l.share)*(0.5+w.random.Float64())); v {
		case harmful:
			l.cut(w.now, pb.HarmTest_HARM_TEST_STOLEN_TIME, v, 1)
		case harmless:
			l.raise(w.now)
		}
		sum += l.share
	}
	return sum / steps, l.share
}

func TestExtraWorkThatGetsTimeStolenIsKeptLow(t *testing.T) {
	slowtest.Sweep(t)
	t.Parallel()
	w := settled(t, twoLevers)
	free := w.run(5 * second)["spot"]
	var reports, harmed float64
	w.stolen = func(string) float64 {
		if reports++; w.brain.pools[0].extra < 0.6*w.brain.pools[0].usable {
			return 0.0003
		}
		harmed++
		return 0.05
	}
	w.run(3 * second)
	w.within("work just after the loss begins", w.run(2 * second)["spot"]/free, 0.3, 0.6)
	w.blames("big", "stolen", "", 0.3)

	reports, harmed = 0, 0
	w.within("work while the host stays short", w.run(120 * second)["spot"]/free, 0.2, 0.6)
	w.within("the share of that time with a loss", harmed/reports, 0, 0.3)

	w.stolen = nil
	w.run(20 * second)
	w.within("work once it has room", w.run(5 * second)["spot"]/free, 0.9, 1.1)
}

func TestOneSqueezedHostCutsEveryPool(t *testing.T) {
	t.Parallel()
	w := settled(t, twoLevers)
	free := w.run(5 * second)["spot"]
	w.squeezed = "spot"
	w.within("work while a replica is squeezed", w.run(5 * second)["spot"]/free, 0.9, 1.1)
	w.squeezed = w.firstReservedPool()
	w.run(2 * second)
	w.within("work while a reserved host is", w.run(20 * second)["spot"]/free, 0.05, 0.2)
	w.blames("big", "stolen", "", 0.3)
	w.squeezed = ""
	w.run(45 * second)
	w.within("work once it has room", w.run(5 * second)["spot"]/free, 0.9, 1.1)
}

func TestALossThatACutDoesNotEndIsLeftAlone(t *testing.T) {
	t.Parallel()
	w := settled(t, twoLevers)
	free := w.run(5 * second)["spot"]
	w.stolen = func(string) float64 { return 0.02 * (0.5 + w.random.Float64()) }
	w.run(40 * second)
	w.within("work under a steady loss", w.run(60 * second)["spot"]/free, 0.9, 1.1)
	w.within("the loss in the status", w.brain.Status(w.now).Stolen, 0.015, 0.025)
}

func bursts(every, lasting time.Duration, loss float64) func(time.Duration) float64 {
	return func(at time.Duration) float64 {
		if at > 10*second && at%every < lasting {
			return loss
		}
		return 0.001
	}
}

func TestStolenTimeThatIsNotExtraWorksDoingCostsLittle(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		loss  func(at time.Duration) float64
		least float64 // of the mean share
	}{
		"always":          {func(time.Duration) float64 { return 0.025 }, 1},
		"pauses":          {bursts(5*second, second, 0.3), 1},
		"small bursts":    {bursts(40*second, 10*second, 0.01), 1},
		"larger bursts":   {bursts(40*second, 4*second, 0.025), 0.9},
		"large bursts":    {bursts(40*second, 4*second, 0.05), 0.9},
		"a lasting burst": {bursts(time.Hour, time.Hour, 0.025), 0.95},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, "")
			mean, _ := w.sharesUnder(func(float64) float64 { return c.loss(w.now.Sub(0)) })
			w.within("the mean share", mean, c.least, 1)
		})
	}
}

// This test is expected to fail. It shows a cost in harvest that docs/policy.md states. Until
// a cut is tried, a neighbor's 5% reads the same as 2.5% that extra work has doubled.
func TestANeighborsHeavyLossCostsLittle(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		loss         func(at time.Duration) float64
		least, floor float64 // of the mean share: what is wanted, and what it must not fall under meanwhile
	}{
		"always":          {func(time.Duration) float64 { return 0.05 }, 1, stolenLeastShare},
		"a lasting burst": {bursts(time.Hour, time.Hour, 0.05), 0.95, 0.17},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, "")
			mean, _ := w.sharesUnder(func(float64) float64 { return c.loss(w.now.Sub(0)) })
			if w.within("the mean share", mean, c.floor, 1); mean < c.least {
				t.Skipf("expected to fail: the mean share is %.2f, want %v", mean, c.least)
			}
			t.Error("the cost is gone: make this an ordinary test, and change the documents")
		})
	}
}

func TestANeighborsBurstDelaysOnlyTheNextCut(t *testing.T) {
	t.Parallel()
	w := newWorld(t, "")
	var test stolenTest
	untilCut := func(loss float64, most time.Duration) (took time.Duration) {
		for took < most {
			if w.now, took = w.now.Add(step), took+step; test.judge(w.now, step, loss) == harmful {
				break
			}
		}
		return took
	}
	untilCut(0, 10*second)
	untilCut(0.05, 4*second)
	untilCut(0, time.Minute)
	w.within("seconds until a lasting loss is cut for", untilCut(0.05, time.Minute).Seconds(), 4.5, 4.5)
	untilCut(0, 10*second)
	w.within("and until it is when it comes back", untilCut(0.05, time.Minute).Seconds(), 2, 2)
}

// This test is expected to fail. It has the first design's limits: journal/bugs/bug-stolen-time-tests.md.
func TestAnyLossThatExtraWorkCausesIsCutToAThirdAtOnce(t *testing.T) {
	t.Parallel()
	for _, loss := range []float64{0.01, 0.05} {
		w, after := newWorld(t, ""), 1.0
		w.sharesUnder(func(share float64) float64 {
			if w.now.Sub(0) == 15*second {
				after = share
			}
			if w.now.Sub(0) <= 10*second || share < 0.6 {
				return 0.0003
			}
			return loss
		})
		if after <= 0.3 {
			t.Fatalf("a loss of %v is cut to %v: make this an ordinary test, and change the documents", loss, after)
		}
	}
	t.Skip("expected to fail: a loss of 1% brings no cut, and one of 5% only halves the share")
}

// On a host that is short of CPU, controls lost 2 to 9% of their time, and extra work added up to as much again.
func TestAHeavyLossHoldsExtraWorkDownWhoeverBeganIt(t *testing.T) {
	t.Parallel()
	for _, without := range []float64{0.025, 0.03, 0.06, 0.09} {
		w := newWorld(t, "")
		mean, last := w.sharesUnder(func(share float64) float64 { return without * (1 + share) })
		w.within("the mean loss that extra work adds", without*mean, 0, stolenSlack)
		w.within("the share at the end", last, stolenLeastShare, 0.7)
	}
}

func TestReplicasHaveNoBaselineToStealFrom(t *testing.T) {
	t.Parallel()
	w := settled(t, noLevers)
	w.stolen = func(pool string) float64 { return map[string]float64{"spot": 0.3}[pool] }
	w.run(5 * second)
	w.within("the limit", w.stolenLimit(), 1, 1)
}

func TestACutAndTheUsualLossOutlastALeaderAndAnOutage(t *testing.T) {
	t.Parallel()
	hearOnly := func(w *world, some ...Gate) {
		all := w.gates
		w.gates = some
		w.run(12 * second)
		w.gates = all
	}
	for name, upset := range map[string]func(*world){
		"a new leader": func(w *world) {
			w.brain = New(w.cfg, w.saved, w.now, 2)
			w.setGates(w.gates...)
		},
		"no reports":             func(w *world) { hearOnly(w) },
		"only replicas' reports": func(w *world) { hearOnly(w, Gate{"spot", "", 5}) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := settled(t, twoLevers)
			w.rate = 300
			w.stolen = func(string) float64 { return 0.035 }
			w.run(4 * second)
			upset(w)
			w.run(second)
			w.within("the limit under a cut", w.stolenLimit(), 0.05, 0.5)

			w.run(35 * second)
			upset(w)
			w.run(5 * second)
			w.within("the limit under the usual loss", w.stolenLimit(), 1, 1)
			w.within("the loss in the status", w.brain.Status(w.now).Stolen, 0.034, 0.036)
		})
	}
}

func TestACutEndsWhenNoReservedGateIsLeft(t *testing.T) {
	t.Parallel()
	w := settled(t, twoLevers)
	w.stolen = func(string) float64 { return 0.05 }
	w.run(4 * second)
	w.within("the replicas' share", w.out.Pools["spot"].Share, 0.5, 0.5)
	w.setGates(Gate{"spot", "", 5})
	w.run(15 * second)
	w.within("their share when they are alone", w.out.Pools["spot"].Share, 1, 1)
}

func TestTheUsualLossOutlastsTheReservedGates(t *testing.T) {
	t.Parallel()
	w := settled(t, twoLevers)
	w.stolen = func(string) float64 { return 0.035 }
	all := w.gates
	w.run(40 * second)
	w.setGates(Gate{"spot", "", 5})
	w.run(15 * second)
	w.setGates(all...)
	w.run(5 * second)
	w.within("the limit when they return to their usual loss", w.stolenLimit(), 1, 1)
}

// The first release saved a limit for each test, and several p99s with nothing else of their windows.
func TestASuccessorOpensTheFirstReleasesState(t *testing.T) {
	t.Parallel()
	w := settled(t, twoLevers)
	saved := proto.CloneOf(w.saved)
	saved.GuardLimit, saved.StolenLimit = 0.3, 1
	saved.Tails = []*pb.SavedTail{{Endpoint: "home", P99Us: 40_000, AgeMs: 9000}, {Endpoint: "home", P99Us: 58_000}}
	w.brain = New(w.cfg, saved, w.now, 2)
	w.brain.InForce(w.now, saved.Terms.Serial)
	w.setGates(w.gates...)
	for range 5 {
		w.run(second)
		w.within("the cutoff", millis(w.cutoff()), 35, 42)
		w.within("the replicas' share", w.out.Pools["spot"].Share, 0.3, 0.3)
	}
	w.blames("big", "guard", "", 0.2)
}

// This test is expected to fail. The packets of the work that is left, and of records, still lengthen that host's queue.
func TestASqueezedHostCarriesNoneOfEbbsPackets(t *testing.T) {
	t.Parallel()
	w := settled(t, twoLevers)
	w.squeezed = w.firstReservedPool()
	w.run(3 * second)
	if work := w.run(2 * second)["spot"]; work > 0 {
		t.Skipf("expected to fail: %.0f CPU-ms of extra work go on", work)
	}
	t.Error("the bug is gone: make this an ordinary test, and change the documents")
}

func (w *world) firstReservedPool() string {
	return w.brain.pools[slices.IndexFunc(w.brain.pools, func(p *pool) bool { return !p.Opportunistic })].Name
}
