package policy

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/base/slowtest"
	"github.com/lanternfeed/ebb/internal/client/choose"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

const second = time.Second

// settled returns a world 8 s after a cold start, with no tick to come and shares that move only after a cut.
func settled(t testing.TB, text string) *world {
	w := newWorld(t, text)
	w.brain.tickAt = mono.Time(time.Hour)
	for _, p := range w.brain.pools {
		p.moved = w.brain.tickAt
	}
	w.run(8 * second)
	return w
}

// use is the load on web and spot together, over what they are booked for.
func (w *world) use(sums map[string]float64) float64 {
	return (sums["web"] + sums["spot"]) / (w.booked("web", 16) + w.booked("spot", 5))
}

// onSpot is the load that spot would get from a dispatcher. The world runs a stage with two
// pools on the cheaper, however full that is, where a dispatcher rescues on replicas what web has no room for.
func (w *world) onSpot(sums map[string]float64) float64 {
	return sums["spot"] + max(sums["web"]-w.booked("web", 16), 0)
}

func TestColdStartFillsEveryPoolAndStaysFlat(t *testing.T) {
	t.Parallel()
	w := settled(t, twoLevers)
	var attempts []float64
	for range 10 {
		sums := w.run(2 * second)
		w.within("use", w.use(sums), 0.85, 1.15)
		attempts = append(attempts, sums["attempts"])
	}
	w.within("swing", slices.Max(attempts)/slices.Min(attempts), 1, 1.2)
	sums := w.run(4 * second)
	w.within("poor over rich", sums["poor"]/sums["rich"], 0, 0.25)
	w.within("store", sums["store"]/w.booked("store", 4), 0.3, 1.1)

	s := w.brain.Status(w.now)
	w.within("clients", s.Clients, 19, 21)
	w.within("requests/s", s.RequestsPerS, 1400, 1600)
	w.within("coverage", s.Coverage*1500/sums["attempts"], 0.9, 1.1)
	w.within("waste", s.WastedShare, 0, 0.1)
	w.within("big's cost per CPU-hour", s.Plans[0].Cost/s.Plans[0].CpuHours, 1.999, 2.001)
	w.blames("big", "pool", "spot", 0.3)
	if _, err := w.brain.Explain(w.now, "huge"); err == nil || !strings.Contains(err.Error(), "big, wide") {
		t.Errorf("explaining an unknown plan gave %v", err)
	}
}

func TestExplainPointsOutAMisspeltPool(t *testing.T) {
	slowtest.Sweep(t)
	t.Parallel()
	w := settled(t, twoLevers)
	for i := range w.gates {
		w.gates[i].Pool = strings.Replace(w.gates[i].Pool, "spot", "sp%st", 1)
	}
	w.brain.Gates(w.now, w.gates)
	w.run(3 * second)
	why, err := w.brain.Explain(w.now, "big")
	if err != nil || !strings.Contains(why.GetConstraints()[0].GetDetail(), `Pool spot has no live gate, or no spare capacity. A gate gives its pool as "sp%st"`) {
		t.Errorf("got %v, %v", why, err)
	}
}

func TestOneSeedGivesOneResult(t *testing.T) {
	slowtest.Sweep(t)
	t.Parallel()
	a, b := settled(t, twoLevers), settled(t, twoLevers)
	if !proto.Equal(a.out.Terms, b.out.Terms) || !proto.Equal(a.brain.Status(a.now), b.brain.Status(b.now)) {
		t.Error("two equal runs ended differently")
	}
}

func TestIdenticalRequestsWithNoHintsStillFit(t *testing.T) {
	slowtest.Sweep(t)
	t.Parallel()
	w := newWorld(t, twoLevers)
	w.brain.tickAt, w.hints = mono.Time(time.Hour), nil
	w.run(10 * second)
	for range 3 {
		w.within("use", w.use(w.run(3*second)), 0.8, 1.15)
	}
}

func TestMassReclaim(t *testing.T) {
	t.Parallel()
	w := settled(t, twoLevers)
	before := w.run(4 * second)

	w.setCores("spot", 0)
	first := w.run(second)
	w.within("wide in the first second", first["wide"]/before["wide"], 0.5, 1.15)
	w.run(3 * second)
	gone := w.run(4 * second)
	w.within("work on the lost pool", first["spot"]+gone["spot"], 0, 0)
	w.within("web while it is gone", gone["web"]/w.booked("web", 16), 0.85, 1.1)
	w.blames("big", "pool", "spot", 0.9)

	w.setCores("spot", 5)
	for i := range 4 {
		back := w.run(second)
		if w.within("use on the way back", w.use(back), 0, 1.15); i == 1 {
			w.within("spot in its second second", back["spot"]/before["spot"], 0.8, 1.15)
			w.within("spot over what it is booked for", w.onSpot(back)/w.booked("spot", 5), 0.85, 1.15)
		}
	}
	w.within("use after 4 s", w.use(w.run(2*second)), 0.87, 1.15)

	w.setCores("spot", 2)
	half := w.run(second)
	w.within("spot at once", half["spot"]/w.booked("spot", 2), 0.6, 1.25)
	w.within("poor over rich", half["poor"]/half["rich"], 0, 0.08)
}

func TestAShortStallCostsLittleMoreThanItself(t *testing.T) {
	slowtest.Sweep(t)
	t.Parallel()
	w := settled(t, twoLevers)
	before := w.run(4 * second)
	w.setCores("spot", 0)
	w.within("work during the stall", w.run(second / 5)["spot"], 0, 0)
	w.setCores("spot", 5)
	w.within("the second after", w.run(second)["big"]/before["big"], 0.85, 1.15)
}

func TestHotShardAndRisingCost(t *testing.T) {
	slowtest.Sweep(t)
	t.Parallel()
	w := settled(t, twoLevers)
	w.factor["join"] = 3
	w.run(4 * second)
	w.within("store at three times the cost", w.run(4 * second)["store"]/w.booked("store", 4), 0.85, 1.15)

	w.shard = func() string { return fmt.Sprint(max(w.random.IntN(8)-4, 0)) }
	w.run(5 * second)
	sums := w.run(10 * second)
	for _, shard := range []string{"0", "1", "2", "3"} {
		w.within("shard "+shard, sums["store/"+shard]/w.booked("store", 1), 0.75, 1.25)
	}
	w.blames("wide", "shard", "store/0", 0.01)

	w.setGates(w.gates[:5]...)
	w.run(second)
	w.within("work on a lost shard", w.run(2 * second)["store/3"], 0, 0)
}

func TestAHotShardIsPricedWhereP99MayRiseToo(t *testing.T) {
	slowtest.Sweep(t)
	t.Parallel()
	w := newWorld(t, twoLevers+"\nendpoints: {home: {cutoff: 150ms, allow_slower_p99: true}}")
	w.shard = func() string { return fmt.Sprint(max(w.random.IntN(8)-4, 0)) }
	w.factor["join"] = 3
	w.run(25 * second)
	sums := w.run(10 * second)
	for _, shard := range []string{"0", "1", "2", "3"} {
		w.within("shard "+shard, sums["store/"+shard]/w.booked("store", 1), 0.75, 1.25)
	}
}

func TestCapLimitAndStop(t *testing.T) {
	slowtest.Sweep(t)
	t.Parallel()
	w := settled(t, strings.Replace(twoLevers, "1M/s", "8k/s", 1))
	w.within("cap", w.run(10 * second)["rows"]/8000, 0.85, 1.05)
	w.blames("wide", "cap", "rows", 0.2)
	full := w.run(4 * second)["attempts"]

	w.brain.SetLimit(w.now, 0.1)
	w.run(worldStep)
	if !w.out.Cut || w.out.Pools["spot"].Share != 0.1 {
		t.Errorf("a limit gave cut %v and %+v", w.out.Cut, w.out.Pools)
	}
	sums := w.run(10 * second)
	w.within("limited use", (sums["web"]+sums["spot"])/(0.1*(5000+16000*worldSpare)), 0.7, 1.1)
	w.blames("big", "limit", "spot", 0.5)

	w.brain.SetLimit(w.now, 1)
	w.within("the first second of a raise", w.run(second)["attempts"]/full, 0.1, 0.6)
	for range 4 {
		w.within("attempts during a raise", w.run(second)["attempts"]/full, 0.3, 1.15)
	}

	w.brain.Stop(w.now, true)
	w.run(worldStep)
	w.brain.SetConfig(w.now, w.parse(twoLevers))
	w.within("attempts and shares after a stop", w.run(2 * second)["attempts"]+w.out.Pools["web"].Share, 0, 0)
	w.blames("big", "stop", "", 1)
	w.brain.Stop(w.now, false)
	w.run(4 * second)
	w.within("use after resuming", w.use(w.run(2*second)), 0.85, 1.15)
}

func TestReconnectDoesNotOvershoot(t *testing.T) {
	slowtest.Sweep(t)
	t.Parallel()
	w := settled(t, twoLevers)
	full := w.run(4 * second)["attempts"]
	w.cutOff = true
	w.run(4 * second)
	w.within("attempts with no lease", w.run(4 * second)["attempts"], 0, 0)
	w.within("clients in status", w.brain.Status(w.now).Clients, 0, 0)
	w.cutOff = false
	for range 10 {
		w.within("attempts", w.run(second)["attempts"]/full, 0, 1.15)
	}
	w.within("attempts in the end", w.run(2 * second)["attempts"]/full, 0.9, 1.1)
}

func TestSuccessorCarriesOnWithoutADip(t *testing.T) {
	slowtest.Sweep(t)
	t.Parallel()
	w := newWorld(t, twoLevers)
	w.factor["join"] = 2
	w.run(31 * second)
	before, share := w.run(4*second), w.out.Pools["web"].Share
	w.brain = New(w.cfg, w.saved, w.now, 2)
	w.brain.InForce(w.now, w.out.Terms.Serial)
	w.run(second / 2)
	w.brain.Gates(w.now, w.gates)
	for range 4 {
		sums := w.run(2 * second)
		w.within("attempts", sums["attempts"]/before["attempts"], 0.88, 1.12)
		w.within("store", sums["store"]/before["store"], 0.8, 1.2)
	}
	w.within("share", w.out.Pools["web"].Share, share, share)

	w.brain = New(w.cfg, w.saved, w.now, 3)
	w.brain.SetLimit(w.now, 0.1)
	if terms := w.brain.Advance(w.now).Terms; !terms.Pools[0].Closed {
		t.Errorf("a successor under a new limit repeated the old terms: %v", terms.Pools[0])
	}
}

func TestSuccessorTrustsNoCutoffOfUnknownAge(t *testing.T) {
	slowtest.Sweep(t)
	t.Parallel()
	const p99 = 30 * time.Millisecond // half of what was saved
	for _, rate := range []float64{1500, 100} {
		w := settled(t, twoLevers)
		w.brain, w.rate = New(w.cfg, w.saved, w.now, 2), rate
		w.brain.Gates(w.now, w.gates)
		w.brain.InForce(w.now, w.saved.Terms.Serial+maxUnsavedTerms+1)
		w.baseline = func(string) time.Duration { return w.lognormal(p99) }
		for _, c := range w.clients {
			c.meter.Drain(second)
		}
		for range maxHandover / worldStep {
			w.run(worldStep)
			for _, e := range w.out.Terms.Endpoints {
				if cutoff := time.Duration(e.CutoffUs) * time.Microsecond; cutoff > p99*11/10 {
					t.Fatalf("at %v requests/s: a cutoff of %v, and p99 is %v", rate, cutoff, p99)
				}
			}
		}
		if len(w.out.Terms.Endpoints) == 0 {
			t.Errorf("at %v requests/s: still no cutoff", rate)
		}
	}
}

func TestMaxCoverage(t *testing.T) {
	t.Parallel()
	w := settled(t, twoLevers+"segments: {rich: {max_coverage: 20%}, poor: {max_coverage: 0%}}")
	sums := w.run(8 * second)
	w.within("rich", sums["rich"]/750, 0.17, 0.21)
	w.within("poor", sums["poor"], 0, 0)
	w.blames("big", "segment", "rich", 0.1)
}

func TestNewPlanGoesThroughEveryMode(t *testing.T) {
	slowtest.Sweep(t)
	t.Parallel()
	inMode := func(mode string) string {
		return strings.Replace(twoLevers, "12ms}, mode: live", "12ms}, mode: "+mode, 1)
	}
	w := settled(t, inMode("off"))
	wide := w.run(4 * second)["wide"]
	w.brain.SetConfig(w.now, w.parse(inMode("shadow")))
	w.run(6 * second)
	sums := w.run(4 * second)
	w.within("attempts in shadow", sums["big"], 0, 0)
	w.within("the live plan beside it", sums["wide"]/wide, 0.9, 1.1)
	w.within("what it would get", w.brain.Status(w.now).Plans[0].Target, 0.01, 1)
	for _, mode := range []string{"dark", "live"} {
		w.brain.SetConfig(w.now, w.parse(inMode(mode)))
		w.run(6 * second)
		sums := w.run(3 * second)
		w.within("attempts when "+mode, sums["big"], 10, 1500)
		w.within("use when "+mode, w.use(sums), 0.8, 1.15)
	}
}

func TestHarmfulPlanIsWithdrawnAtOnceAndStillExplored(t *testing.T) {
	t.Parallel()
	w := settled(t, twoLevers)
	estimate := &pb.Estimate{Segment: "rich", Plan: "wide", A: 0.5, B: -3, Uplift: -1.5, Low: -2, High: -1, MeanHint: 3}
	w.brain.Estimates(w.now, &pb.Estimates{Estimates: []*pb.Estimate{estimate}})
	w.run(2 * second)
	w.within("withdrawn", w.run(5 * second)["rich/wide"]/750, 0.001, 0.03)
	w.blames("wide", "value", "rich", 0.4)

	estimate = &pb.Estimate{Segment: "rich", Plan: "wide", A: 1, Uplift: 3, Low: 2, High: 4, MeanHint: 3, HintsHold: 1}
	w.brain.Estimates(w.now, &pb.Estimates{Estimates: []*pb.Estimate{estimate}})
	w.within("before the tick", w.run(2 * second)["rich/wide"]/750, 0, 0.03)
	w.brain.tickAt = w.now
	w.run(2 * second)
	w.within("after it", w.run(2 * second)["rich/wide"]/750, 0.15, 1)
}

func TestChanceIsLearnedBySizeAndNeverLocksAPlanOut(t *testing.T) {
	slowtest.Sweep(t)
	t.Parallel()
	w := settled(t, "pools: {spot: {kind: opportunistic}}\nplans: {big: {uses: {spot: 3ms}, mode: live}}")
	w.setCores("spot", 2)
	var late, all float64
	w.ending = func(*choose.Input, choose.Decision) choose.Reason { return choose.Refused }
	w.run(6 * second)
	w.within("attempts while all are refused", w.run(2 * second)["big"], 500, 1500)

	w.brain.SetConfig(w.now, w.parse("pools: {spot: {kind: opportunistic}}\nplans: {big: {uses: {spot: 30ms}, mode: live, version: 2}}"))
	w.cfg = w.brain.cfg
	w.setCores("spot", 20)
	w.ending = func(in *choose.Input, _ choose.Decision) choose.Reason {
		if all++; in.Size > 1 {
			late++
			return choose.Late
		}
		return choose.Enhanced
	}
	w.run(12 * second)
	late, all = 0, 0
	w.run(3 * second)
	w.within("late attempts, with half of all requests too large", late/all, 0, 0.3)

	w.ending = func(*choose.Input, choose.Decision) choose.Reason { return choose.Late }
	w.run(5 * second)
	w.rate = 0
	w.run(time.Minute)
	w.within("the chance after a rest", float64(w.out.Terms.Plans[0].Finish[4]), 0.85, 1)
}

func BenchmarkStep(b *testing.B) {
	for _, shards := range []int{4, 480} {
		b.Run(fmt.Sprint(shards, " shards"), func(b *testing.B) {
			w := newWorld(b, twoLevers)
			gates := []Gate{{"web", "", 4 * shards, 0}, {"spot", "", 5 * shards / 4, 0}}
			for i := range shards {
				gates = append(gates, Gate{"store", fmt.Sprint(i), 1, 0})
			}
			w.setGates(gates...)
			w.rate, w.factor["join"] = 375*float64(shards), 2
			w.shard = func() string { return fmt.Sprint(w.random.IntN(shards)) }
			w.run(6 * second)
			for b.Loop() {
				// A fresh step's worth of the sample, as if the requests had changed.
				for range surveysPerSecond / 2 {
					w.brain.traffic.sample[w.random.IntN(len(w.brain.traffic.sample))].Size *= 1 + 0.3*(w.random.Float64()-0.5)
				}
				w.now = w.now.Add(step)
				w.brain.Advance(w.now)
			}
		})
	}
}

// A report comes from other machines, and a saved state from another version.
func FuzzAnyInputGivesSoundTerms(f *testing.F) {
	w := settled(f, twoLevers)
	w.run(second / 4)
	report, _ := proto.Marshal(w.brain.inbox.Drain())
	state, _ := proto.Marshal(w.saved)
	f.Add(report, state)
	f.Fuzz(func(t *testing.T, report, state []byte) {
		r, saved := &pb.Report{}, &pb.PolicyState{}
		if proto.Unmarshal(report, r) != nil || proto.Unmarshal(state, saved) != nil {
			return
		}
		b := New(w.cfg, saved, 0, 1)
		b.Gates(0, w.gates)
		for now := mono.Time(0); now < mono.Time(12*second); now = now.Add(3 * second) {
			b.Report(now, r)
			out := b.Advance(now)
			if _, err := proto.Marshal(out.Terms); err != nil || !(out.Pools["web"].Share <= 1) {
				t.Fatalf("got %+v: %v", out.Pools, err)
			}
			b.Status(now)
			if _, err := b.Explain(now, "wide"); err != nil {
				t.Fatal(err)
			}
		}
	})
}
