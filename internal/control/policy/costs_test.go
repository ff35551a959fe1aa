package policy

import (
	"strings"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/base/slowtest"
	"github.com/lanternfeed/ebb/internal/client/choose"
	"github.com/lanternfeed/ebb/internal/cost"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// refusing has one plan, whose attempts are refused if they are said to take longer than the cutoff, but for one a second.
func refusing(t *testing.T, declared string) *world {
	w := newWorld(t, noLevers+"plans:\n  big: {uses: {spot: "+declared+"}, mode: live}")
	w.rate, w.hints = 200, nil
	var tested mono.Time
	w.ending = func(_ *choose.Input, d choose.Decision) choose.Reason {
		if d.Plan.Stages[0].Cost <= d.Cutoff {
			return choose.Enhanced
		}
		if w.now.Sub(tested) < time.Second {
			return choose.Refused
		}
		tested = w.now
		return choose.Enhanced
	}
	return w
}

func TestACostThatKeepsAPlanFromRunningIsMeasuredAgain(t *testing.T) {
	t.Parallel()
	w := refusing(t, "2ms")
	w.run(5 * time.Second)
	w.factor["spot"] = 100
	w.run(3 * time.Second)
	w.within("the cost in a slow spell", w.status("big").Stages[0].LearnedMs, 60, 200)
	w.factor["spot"] = 1
	w.run(12 * time.Second)
	w.within("the cost after it", w.status("big").Stages[0].LearnedMs, 1.9, 2.2)
	w.within("coverage", w.status("big").Coverage, 0.6, 1)
}

func TestADeclaredCostThatIsFarTooHighIsCorrected(t *testing.T) {
	t.Parallel()
	w := refusing(t, "200ms")
	w.factor["spot"] = 0.01
	w.run(16 * time.Second)
	w.within("the cost", w.status("big").Stages[0].LearnedMs, 1.9, 2.2)
}

func TestACostOutlastsAStopAndALull(t *testing.T) {
	t.Parallel()
	w := refusing(t, "2ms")
	w.factor["spot"] = 4
	w.run(6 * time.Second)
	w.brain.Stop(w.now, true)
	w.run(8 * time.Second)
	w.rate = 0
	w.brain.Stop(w.now, false)
	w.run(8 * time.Second)
	w.within("the cost", w.status("big").Stages[0].LearnedMs, 7.9, 8.1)
}

func TestTinyRequestsTeachNoCost(t *testing.T) {
	t.Parallel()
	w := refusing(t, "8ms")
	w.run(5 * time.Second)
	var tiny cost.Samples
	for range 100 {
		tiny.Add(0.001, 1, 8*time.Millisecond)
	}
	for range 10 {
		w.brain.learnCosts(0, step, &pb.Report{
			Clients: &pb.ClientReport{Endings: []*pb.EndingCount{{Plan: "big", Reason: uint32(choose.Enhanced), Count: 100, Size: 0.1}}},
			Pools: []*pb.PoolReport{{Name: "spot", Gates: &pb.GateReport{Stages: []*pb.StageWork{{
				Plan: "big", Stage: "spot", Units: 0.1, Seconds: 0.8,
				Costs: tiny.Proto(),
			}}}}},
		})
	}
	w.within("the cost", w.status("big").Stages[0].LearnedMs, 7.9, 8.1)
}

// sized has a client whose requests have the sizes given, and cost 8 ms times the real size that goes with each.
type sized struct {
	*world
	served map[float64]float64 // attempts that ran, by size
	cpu    time.Duration
}

func newSized(t *testing.T, text string, draw func(w *world) float64, real func(size float64) float64) *sized {
	s := &sized{world: newWorld(t, noLevers+text), served: map[float64]float64{}}
	s.rate, s.hints = 600, nil
	s.setCores("spot", 1)
	s.size = func() float64 { return draw(s.world) }
	s.ending = func(in *choose.Input, d choose.Decision) choose.Reason {
		if float64(d.Plan.Stages[0].Cost)*cost.CurveOf(d.Terms.Terms().Plans[0].Charged, 1).At(in.Size) > float64(d.Cutoff) {
			return choose.Refused
		}
		declared := s.cfg.Plans[0].Stages[0].Cost
		cpu := time.Duration(8e6 * real(in.Size))
		s.factor["spot"] = float64(cpu) / (float64(declared) * in.Size)
		s.served[in.Size]++
		s.cpu += cpu
		return choose.Enhanced
	}
	return s
}

// load lets time pass, and returns the CPU that prices asked for over what they should.
func (s *sized) load(d time.Duration) float64 {
	s.cpu = 0
	clear(s.served)
	s.run(d)
	return millis(s.cpu) / d.Seconds() / s.booked("spot", 1)
}

func sometimes(share, size float64) func(*world) float64 {
	return func(w *world) float64 {
		if w.random.Float64() < share {
			return size
		}
		return 1
	}
}

func TestSmallRequestsTeachTheirCost(t *testing.T) {
	t.Parallel()
	for name, draw := range map[string]func(*world) float64{"alone": sometimes(1, 0.0001), "beside larger ones": sometimes(0.4, 0.01)} {
		s := newSized(t, "plans: {big: {uses: {spot: 2ms}, mode: live}}", draw, func(size float64) float64 { return size })
		served := s.ending
		s.ending = func(in *choose.Input, d choose.Decision) choose.Reason {
			if in.Size == 1 {
				return choose.NoDispatcher
			}
			return served(in, d)
		}
		s.run(12 * time.Second)
		s.within("the cost, "+name, s.status("big").Stages[0].LearnedMs, 7.5, 8.5)
	}
}

func TestAClientThatUnderstatesItsSizesOutbidsNobody(t *testing.T) {
	slowtest.Sweep(t)
	t.Parallel()
	for _, share := range []float64{0.25, 0.75} {
		s := newSized(t, "plans: {big: {uses: {spot: 8ms}, mode: live}}", sometimes(share, 0.001), func(float64) float64 { return 1 })
		s.run(10 * time.Second)
		s.within("the load", s.load(4*time.Second), 0.8, 1.2)
		s.within("its part of the plan, over its part of the traffic", s.served[0.001]/(s.served[0.001]+s.served[1])/share, 0.75, 1.25)
		s.within("the cost", s.status("big").Stages[0].LearnedMs, 7.9, 8.1)
		s.within("the share that is wasted", s.status("big").WastedCpuHours/s.status("big").CpuHours, 0, 0.15)
	}
}

func TestOrdinaryRequestsGetAPlanWhoseCostTinyOnesTaught(t *testing.T) {
	t.Parallel()
	share := 1.0
	s := newSized(t, "plans: {big: {uses: {spot: 8ms}, mode: live}}",
		func(w *world) float64 { return sometimes(share, 0.001)(w) }, func(float64) float64 { return 1 })
	s.rate = 300
	s.run(10 * time.Second)
	share = 0.5
	s.run(25 * time.Second)
	s.load(3 * time.Second)
	s.within("their part of the plan", s.served[1]/(s.served[0.001]+s.served[1]), 0.35, 0.65)
}

func TestACostOutlastsWhateverElseKeepsAPlanFromRunning(t *testing.T) {
	t.Parallel()
	const text = noLevers + "caps: {rows: 1M/s}\nplans: {big: {stages: [{name: spot, pool: spot, cost: 2ms, draws: {rows: 1}}], mode: live}}"
	for name, change := range map[string]func(w *world){
		"a closed cap":     func(w *world) { w.apply(strings.Replace(text, "1M/s", "0/s", 1)) },
		"a closed segment": func(w *world) { w.apply(text + "\nsegments: {rich: {max_coverage: 0%}, poor: {max_coverage: 0%}}") },
		"no dispatcher": func(w *world) {
			w.ending = func(*choose.Input, choose.Decision) choose.Reason { return choose.NoDispatcher }
		},
	} {
		w := newWorld(t, text)
		w.rate, w.hints, w.factor["spot"] = 100, nil, 4
		w.run(7 * time.Second)
		change(w)
		w.run(8 * time.Second)
		w.within("the cost after "+name, w.status("big").Stages[0].LearnedMs, 7.9, 8.1)
	}
}

func TestADarkPlanThatItsCostPricesOutIsMeasuredAgain(t *testing.T) {
	t.Parallel()
	w := newWorld(t, noLevers+"plans: {big: {uses: {spot: 2ms}, mode: dark}, next: {uses: {spot: 4ms}, mode: dark}}")
	w.rate, w.hints = 400, nil
	w.setCores("spot", 1)
	w.brain.plans[0].costs[0].measured = 0.03
	w.run(12 * time.Second)
	w.within("the cost", w.status("big").Stages[0].LearnedMs, 1.9, 2.2)
}

// forwardedLoad is the CPU-ms a second that a plan forwards to a pool of one core, which it does not list.
func forwardedLoad(t *testing.T, to Gate, pools string) float64 {
	w := newWorld(t, "pools: {spot: {kind: opportunistic}, "+pools+"}\nplans: {big: {uses: {spot: 1ms}, mode: live}}")
	w.rate, w.hints = 400, nil
	w.setGates(Gate{Pool: "spot", Cores: 100}, to)
	w.decided = func(d choose.Decision) {
		if d.Plan != nil {
			w.meter(to).Extra("big", to.Pool, 1, 10*time.Millisecond, true)
		}
	}
	w.run(9 * time.Second)
	return 10 * w.run(3 * time.Second)["big"]
}

func TestForwardedCPUIsPriced(t *testing.T) {
	t.Parallel()
	if got := forwardedLoad(t, Gate{"far", "", 1, 0}, "far: {kind: opportunistic}"); got < 900 || got > 1400 {
		t.Errorf("one core is asked for %.0f ms a second", got)
	}
}

func TestCPUForwardedToShardsIsPriced(t *testing.T) {
	t.Parallel()
	if got := forwardedLoad(t, Gate{"far", "0", 1, 0}, "far: {kind: opportunistic, sharded: true}"); got < 900 || got > 1400 {
		t.Errorf("one core is asked for %.0f ms a second", got)
	}
}
