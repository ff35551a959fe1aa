package policy

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/config"
	"github.com/lanternfeed/ebb/internal/meter"
	"github.com/lanternfeed/ebb/internal/mono"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

const ms = time.Millisecond

// feed gives a tail lognormal times with a known p99, and returns the cutoff after each step over that p99.
func (w *world) feed(t *tail, perSecond int, p99, d time.Duration) (ratios []float64) {
	for range d / step {
		var s meter.Sketch
		for range perSecond / int(second/step) {
			s.Add(w.lognormal(p99))
		}
		w.now = w.now.Add(step)
		t.learn(w.now, &pb.EndpointReport{Baseline: s.Proto()})
		ratios = append(ratios, float64(t.terms("", config.Endpoint{}).GetCutoffUs())*1e3/float64(p99))
	}
	return ratios
}

func TestCutoffStaysJustUnderTheP99(t *testing.T) {
	t.Parallel()
	for _, perSecond := range []int{20, 1500, 20000} {
		w, tail := newWorld(t, ""), &tail{}
		ratios := w.feed(tail, perSecond, 60*ms, 70*second)
		for _, r := range ratios {
			if r > 1.05 {
				t.Errorf("at %d/s the cutoff reached %.2f of p99", perSecond, r)
			}
		}
		if perSecond == 20 && ratios[10] != 0 {
			t.Error("there was a cutoff after about a hundred requests")
		}
		w.within("the settled cutoff", ratios[len(ratios)-1], 0.75, 0.92)
	}
}

func TestCutoffFollowsAFallAndIgnoresASpell(t *testing.T) {
	t.Parallel()
	w, tail := newWorld(t, ""), &tail{}
	w.feed(tail, 1500, 200*ms, 20*second)
	for _, r := range w.feed(tail, 1500, 60*ms, 10*second)[1:] {
		if r > 1.1 {
			t.Errorf("a second after overload ended, the cutoff was %.2f of p99", r)
		}
	}
	spell := w.feed(tail, 1500, 120*ms, 70*second)
	w.within("45 s into a slow spell", spell[90]*2, 0.75, 0.92)
	w.within("once it is the new normal", spell[139], 0.75, 0.92)
}

func TestABurstInTheFirstWindowDoesNotSetTheCutoff(t *testing.T) {
	t.Parallel()
	w, tail := newWorld(t, ""), &tail{}
	w.feed(tail, 1500, 60*ms, second)
	burst := w.feed(tail, 1500, 120*ms, 4*second)
	w.within("the cutoff over the usual p99, after a burst", burst[len(burst)-1]*2, 0.5, 0.92)
}

func TestAnOpeningSpellDoesNotSetTheCutoff(t *testing.T) {
	t.Parallel()
	w, tail := newWorld(t, ""), &tail{}
	spell := w.feed(tail, 1500, 80*ms, 2*second)
	w.within("the cutoff over the spell's p99", slices.Max(spell), 0.3, 0.7)
}

func TestOperatorsWait(t *testing.T) {
	known := &tail{lately: 100 * ms}
	for _, c := range []struct {
		config.Endpoint
		want int64
	}{
		{config.Endpoint{}, 89_000},
		{config.Endpoint{CutoffShare: 0.5}, 49_000},
		{config.Endpoint{Cutoff: 30 * ms}, 30_000},
		{config.Endpoint{Cutoff: 300 * ms}, 89_000},
		{config.Endpoint{Cutoff: 300 * ms, AllowSlowerP99: true}, 300_000},
		{config.Endpoint{CutoffShare: 1.5, AllowSlowerP99: true}, 149_000},
	} {
		if got := known.terms("", c.Endpoint).GetCutoffUs(); got != c.want {
			t.Errorf("%+v: the cutoff is %d us, want %d", c.Endpoint, got, c.want)
		}
	}
}

func TestFastShardGetsAShorterCutoff(t *testing.T) {
	t.Parallel()
	w := newWorld(t, twoLevers)
	w.baseline = func(shard string) time.Duration {
		if shard == "0" {
			return w.lognormal(35 * ms)
		}
		return w.lognormal(60 * ms)
	}
	w.run(15 * second)
	cutoff := float64(w.out.Terms.Endpoints[0].CutoffUs) / 1e3
	shards := named(w.out.Terms.Pools, "store").Shards
	w.within("the fast shard's cutoff", cutoff*float64(1-shards[0].CutoffTrim), 25, 37)
	w.within("another's trim", float64(shards[1].CutoffTrim), 0, 0)
}

// queues returns a second of reports from hosts with one core at 60% load.
// Each is quiet for 2.5% of its 200 ms spells, and otherwise slowed by harm.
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
		var test harmTest
		for range c.seconds {
			if test.add(second, queues(w.random, backlog, c.harm)) {
				cuts++
			}
		}
		w.within("cuts", cuts, c.least, c.most)
	}
}

func TestHarmCutsAtOnceAndTicksRaiseInSteps(t *testing.T) {
	t.Parallel()
	w, backlog := newWorld(t, twoLevers), make([]float64, 100)
	w.brain.tickAt = mono.Time(tick)
	w.brain.Advance(0)
	for !w.out.Cut && w.now < mono.Time(10*second) {
		w.now = w.now.Add(second)
		w.brain.Report(w.now, &pb.Report{Pools: []*pb.PoolReport{{Name: "web", Gates: queues(w.random, backlog, 2)}}})
		w.out = w.brain.Advance(w.now)
	}
	share := func(at time.Duration) float64 { return w.brain.Advance(mono.Time(at)).Pools["web"].Share }
	const cut = firstShareReserved * shareCut
	w.within("after the cut", w.out.Pools["web"].Share, cut-1e-9, cut+1e-9)
	w.within("the other pool", w.out.Pools["store"].Share, firstShareReserved, firstShareReserved)
	w.within("at the next tick", share(tick), cut-1e-9, cut+1e-9)
	w.within("at the one after", share(2*tick), cut+shareStep-1e-9, firstShareReserved-1e-9)
}
