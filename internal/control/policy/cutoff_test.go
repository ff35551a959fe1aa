package policy

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/base/slowtest"
	"github.com/lanternfeed/ebb/internal/control/meter"
	"github.com/lanternfeed/ebb/internal/control/tail"
	"github.com/lanternfeed/ebb/internal/ops/config"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

const ms = time.Millisecond

// feed gives a tail lognormal times with a known p99, and returns the cutoff after each step over that p99.
func (w *world) feed(t *tail.Tail, perSecond int, busy float64, p99, d time.Duration) (ratios []float64) {
	for range d / step {
		var s meter.Sketch
		for range perSecond / int(second/step) {
			s.Add(w.lognormal(p99))
		}
		w.now = w.now.Add(step)
		t.Learn(w.now, &pb.EndpointReport{Baseline: s.Proto()}, busy)
		ratios = append(ratios, float64(t.Terms("", config.Endpoint{}, 0).GetCutoffUs())*1e3/float64(p99))
	}
	return ratios
}

func TestCutoffStaysJustUnderTheP99(t *testing.T) {
	t.Parallel()
	for _, perSecond := range []int{20, 1500, 20000} {
		w, times := newWorld(t, ""), &tail.Tail{}
		ratios := w.feed(times, perSecond, 0, 60*ms, 70*second)
		for _, r := range ratios {
			if r > 1 {
				t.Errorf("at %d/s the cutoff reached %.2f of p99", perSecond, r)
			}
		}
		if perSecond == 20 && ratios[10] != 0 {
			t.Error("there was a cutoff after about a hundred requests")
		}
		// Few requests give windows whose p99s are far apart, and the cutoff is under them all.
		least := map[int]float64{20: 0.6, 1500: 0.85, 20000: 0.9}[perSecond]
		w.within("the settled cutoff", ratios[len(ratios)-1], least, 1)
	}
}

// cutoff is the longest that the terms allow.
func (w *world) cutoff() time.Duration {
	return time.Duration(named(w.out.Terms.GetEndpoints(), "home").GetCutoffUs()) * time.Microsecond
}

// The promise's windows reach 5 s ahead, so a cutoff that only keeps up with a fall is too late.
func TestCutoffStaysAheadOfASteadyFall(t *testing.T) {
	slowtest.Sweep(t)
	t.Parallel()
	w := newWorld(t, noLevers)
	p99 := func(at mono.Time) time.Duration {
		fallen := min(max(at.Sub(mono.Time(25*second)).Seconds()/5, 0), 1)
		return time.Duration(80 * math.Pow(0.4, fallen) * float64(ms))
	}
	w.baseline = func(string) time.Duration { return w.lognormal(p99(w.now)) }
	w.run(26500 * ms) // Clients cover the start of a fall by themselves.
	for range 8 * second / worldStep {
		w.run(worldStep)
		ahead := min(max(w.now.Sub(mono.Time(27*second)), 0), second)
		if then := p99(w.now.Add(ahead)); w.cutoff() > then*11/10 {
			t.Fatalf("at %v the cutoff is %v, and %v later p99 is %v", w.now.Sub(0), w.cutoff(), ahead, then)
		}
	}
	w.run(6 * second)
	w.within("the cutoff once the fall is over", float64(w.cutoff())/float64(p99(w.now)), 0.75, 1)
}

func TestCutoffFollowsALastingRiseAndItsEnd(t *testing.T) {
	slowtest.Sweep(t)
	t.Parallel()
	w, delay := newWorld(t, noLevers), time.Duration(0)
	w.baseline = func(string) time.Duration { return delay + w.lognormal(35*ms) }
	w.run(22 * second)
	delay = 45 * ms
	w.run(2 * second)
	w.within("2 s into a rise", millis(w.cutoff()), 25, 38)
	w.run(7 * second)
	w.within("9 s into it", millis(w.cutoff()), 65, 80)
	w.within("the longest wait, which holds the moment it ends", float64(w.out.Terms.Endpoints[0].MaxAddedWaitUs)/1e3, 15, 30)
	delay = 0
	w.run(second)
	w.within("a second after its end", millis(w.cutoff()), 0, 38)
	w.run(6 * second)
	w.within("7 s after", millis(w.cutoff()), 27, 35)
	w.within("the longest wait by then", float64(w.out.Terms.Endpoints[0].MaxAddedWaitUs), 0, 0)
}

// Clients could not see the end of such a rise, and the leader takes a second to.
func TestARiseOfTheTailAloneIsFollowedOnlyAfterAMinute(t *testing.T) {
	slowtest.Sweep(t)
	t.Parallel()
	w, slow := newWorld(t, noLevers), 0.0
	w.baseline = func(string) time.Duration {
		if w.random.Float64() < slow {
			return w.lognormal(400 * ms)
		}
		return w.lognormal(60 * ms)
	}
	w.rate = 600
	w.run(22 * second)
	slow = 0.04
	w.run(50 * second)
	w.within("after 50 s", millis(w.cutoff()), 42, 60)
	w.run(20 * second)
	w.within("after 70 s", millis(w.cutoff()), 110, 200)
	slow = 0
	w.run(2 * second)
	w.within("2 s after its end", millis(w.cutoff()), 42, 90)
}

// A window of thin traffic often has a p99 far under the true one.
func TestCutoffIsUnderNearlyEveryWindowOfThinTraffic(t *testing.T) {
	slowtest.Sweep(t)
	t.Parallel()
	w := newWorld(t, noLevers)
	var times []time.Duration
	w.rate, w.baseline = 100, func(string) time.Duration {
		times = append(times, time.Duration(7*math.Exp(w.random.NormFloat64())*float64(ms)))
		return times[len(times)-1]
	}
	const windows = 200
	var over, cutoffs float64
	for range windows {
		times = nil
		w.run(tail.Span)
		if slices.Sort(times); w.cutoff() > times[len(times)*99/100]*11/10 {
			over++
		}
		cutoffs += millis(w.cutoff())
	}
	w.within("the share of windows that the cutoff would break", over/windows, 0, 0.02)
	w.within("the mean cutoff over p99", cutoffs/windows/(7*math.Exp(2.326)), 0.5, 1)
}

func TestASlowStartDoesNotSetTheCutoff(t *testing.T) {
	t.Parallel()
	w, times := newWorld(t, ""), &tail.Tail{}
	w.within("the cutoff over the first seconds' p99", slices.Max(w.feed(times, 1500, 0, 80*ms, 2*second)), 0.3, 0.7)
}

func TestABaselineWithTwoSpeedsKeepsItsCutoff(t *testing.T) {
	slowtest.Sweep(t)
	t.Parallel()
	for _, hits := range []float64{0.3, 0.5, 0.7} {
		w := newWorld(t, noLevers)
		w.baseline = func(string) time.Duration {
			if w.random.Float64() < hits {
				return ms
			}
			return w.lognormal(60 * ms)
		}
		w.run(22 * second)
		var mean float64
		for range 20 {
			w.run(step)
			mean += millis(w.cutoff()) / 20
		}
		w.within("the mean cutoff", mean, 38, 58)
	}
}

func TestABusyPoolShortensTheCutoff(t *testing.T) {
	w, known := newWorld(t, ""), &tail.Tail{Known: 1, Low: tail.Shape{P99: 101 * ms}}
	for busy, want := range map[float64]float64{0: 100, 0.5: 98.5, 0.8: 94, 1: 75} {
		w.within("the cutoff", float64(known.Terms("", config.Endpoint{}, busy).CutoffUs)/1e3, want-0.5, want+0.5)
	}
}

func TestOperatorsWait(t *testing.T) {
	known := &tail.Tail{Known: 1, Low: tail.Shape{P99: 100 * ms}}
	for _, c := range []struct {
		config.Endpoint
		want int64
	}{
		{config.Endpoint{}, 99_000},
		{config.Endpoint{CutoffShare: 0.5}, 49_000},
		{config.Endpoint{Cutoff: 30 * ms}, 30_000},
		{config.Endpoint{Cutoff: 300 * ms}, 99_000},
		{config.Endpoint{Cutoff: 300 * ms, AllowSlowerP99: true}, 300_000},
		{config.Endpoint{CutoffShare: 1.5, AllowSlowerP99: true}, 149_000},
	} {
		if got := known.Terms("", c.Endpoint, 0).GetCutoffUs(); got != c.want {
			t.Errorf("%+v: the cutoff is %d us, want %d", c.Endpoint, got, c.want)
		}
	}
}

func TestFastShardGetsAShorterCutoff(t *testing.T) {
	slowtest.Sweep(t)
	t.Parallel()
	w := newWorld(t, twoLevers)
	w.baseline = func(shard string) time.Duration {
		if shard == "0" {
			return w.lognormal(35 * ms)
		}
		return w.lognormal(60 * ms)
	}
	w.run(15 * second)
	cutoff := float64(w.out.Terms.Endpoints[0].SafeCutoffUs) / 1e3
	shards := named(w.out.Terms.Pools, "store").Shards
	w.within("the fast shard's cutoff", cutoff*float64(1-shards[0].CutoffTrim), 25, 37)
	w.within("another's trim", float64(shards[1].CutoffTrim), 0, 0)
}

func TestASlowClientDoesNotTakeAllowSlowerP99FromTheOthers(t *testing.T) {
	lifted := &tail.Tail{Known: 1, Low: tail.Shape{P50: 3 * ms, P99: 250 * ms}}
	if e := lifted.Terms("", config.Endpoint{Cutoff: 80 * ms, AllowSlowerP99: true}, 0); e.CutoffUs != 80_000 || e.SafeCutoffUs != 0 {
		t.Errorf("clients would trim the cutoff to their own p99: %v", e)
	}
}

func TestTheCutoffRisesInProportionOnlyWhereBaselineFillsItsHosts(t *testing.T) {
	t.Parallel()
	for idle, want := range map[float64][2]float64{0.3: {0.85, 1}, 0.6: {0.6, 0.8}} {
		w, times := newWorld(t, ""), &tail.Tail{}
		feed := func(idle float64, p99, d time.Duration) (last float64) {
			for range d / step {
				last = w.feed(times, 1500, 1-idle, p99, step)[0]
			}
			return last
		}
		feed(0.6, 40*ms, 25*second)
		w.within("the cutoff over p99", feed(idle, 60*ms, 12*second), want[0], want[1])
	}
}
