package policy

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/base/knownbug"
	"github.com/lanternfeed/ebb/internal/control/meter"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

func TestAPlansLimitHoldsWhenEveryRequestTurnsToItAsASecondChoice(t *testing.T) {
	t.Parallel()
	w := newWorld(t, `
pools: {redis: {kind: store}, spot: {kind: opportunistic}}
plans: {wide: {uses: {redis: 1ms}, mode: live}, big: {uses: {spot: 10ms}, mode: live}}`)
	w.rate, w.hints = 400, map[string]map[string]float64{"rich": {"big": 1, "wide": 50}, "poor": {"big": 1, "wide": 50}}
	w.brain.SetLimits(w.now, Limits{Plans: map[string]float64{"big": 0.1}})
	w.runStore(10*time.Second, 100, time.Millisecond)
	const requests, allowed = 2000, 50
	var turn float64
	for range requests {
		if math.Exp(0.6*w.random.NormFloat64()) > named(w.out.Terms.Plans, "big").Toll*math.Exp(0.4*w.random.NormFloat64()) {
			turn += w.rate / requests
		}
	}
	w.within("the requests a second that could pay the toll", turn, allowed/2, allowed*1.2)
}

func TestAPlansLimitHoldsInEachPoolThatAStageMayRunIn(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		stages    string
		web, spot int
		mostCores float64
	}{
		{"{name: score, pool: web, or: spot, cost: 10ms}", 10, 50, 0.1 * 10 * worldSpare},
		{"{name: score, pool: spot, or: web, cost: 10ms}", 10, 50, 0.1 * 10 * worldSpare},
		{"{name: score, pool: web, or: spot, cost: 10ms}", 10, 0, 0.1 * 10 * worldSpare},
		{"{name: fetch, pool: spot, cost: 10ms}, {name: score, pool: web, or: spot, cost: 10ms}", 100, 8, 0.1 * 8},
	} {
		w := newWorld(t, noLevers+"plans: {big: {mode: live, stages: ["+c.stages+"]}}")
		w.setGates(slices.DeleteFunc([]Gate{{"web", "", c.web, 0}, {"spot", "", c.spot, 0}}, func(g Gate) bool { return g.Cores == 0 })...)
		w.brain.SetLimits(w.now, Limits{Plans: map[string]float64{"big": 0.1}})
		w.run(15 * second)
		ms := w.run(15 * second)
		w.within(fmt.Sprintf("with %+v, the work over what the smaller pool may take", c), (ms["web"]+ms["spot"])/1e3/c.mostCores, 0.8, 1.1)
	}
}

func TestAPlansLimitHoldsInEachBurst(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		calm         float64
		lasts, every time.Duration
	}{{0, 5 * second, 20 * second}, {10, 3 * second, 10 * second}, {0, 5 * second, time.Minute}} {
		w := newWorld(t, "pools: {spot: {kind: opportunistic}}\nplans: {big: {uses: {spot: 10ms}, mode: live}}")
		w.brain.SetLimits(w.now, Limits{Plans: map[string]float64{"big": 0.05}})
		var attempts float64
		for i := range 6 {
			w.rate = 180
			if got := w.run(c.lasts)["attempts"]; i > 1 {
				attempts += got / 4
			}
			w.rate = c.calm
			w.run(c.every - c.lasts)
		}
		w.rate = 180
		w.run(20 * second)
		w.within(fmt.Sprintf("with %+v, attempts in bursts over those in steady traffic", c), attempts/w.run(time.Minute)["attempts"], 0.6, 1.3)
	}
}

// This test is expected to fail: journal/bugs/bug-bursts-pass-plan-limit.md.
func TestAPlansLimitHoldsInAFirstBurst(t *testing.T) {
	t.Parallel()
	w := newWorld(t, "pools: {spot: {kind: opportunistic}}\nplans: {big: {uses: {spot: 10ms}, mode: live}}")
	w.brain.SetLimits(w.now, Limits{Plans: map[string]float64{"big": 0.05}})
	w.rate = 20
	w.run(40 * second)
	w.rate = 180
	first := w.run(2 * second)["attempts"]
	w.run(20 * second)
	steady := w.run(20 * second)["attempts"]
	knownbug.Shows(t, first > 1.5*steady, fmt.Sprintf("it has %.0f attempts a second, and later %.0f", first, steady))
}

func TestALimitOnAStoreIsAShareOfWhatFullWindowsWouldServe(t *testing.T) {
	for name, limits := range map[string]Limits{"plan": {Plans: map[string]float64{"wide": 0.5}}, "zone": {Zones: map[string]float64{"": 0.5}}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const workers = 4 // Twice as many turns fit the window, and then take twice as long.
			var reads meter.Sketch
			for i := range 10 {
				reads.Add(time.Duration(1+i/9) * 10 * time.Millisecond)
			}
			w := newWorld(t, onAStore)
			w.brain.SetLimits(w.now, limits)
			var used float64
			for i := range 40 {
				w.brain.Report(w.now, &pb.Report{Stores: []*pb.StoreReport{{
					Name: "redis", WindowSeconds: step.Seconds(), LimitSeconds: 2 * workers * step.Seconds(), Reads: reads.Proto(),
				}}})
				if ms := w.run(step)["redis"]; i >= 30 {
					used += ms / 1e3 / workers / 10
				}
			}
			w.within("the plan's share of the store", used, 0.4, 0.57)
		})
	}
}

func TestASmallLimitHoldsOnAStoreWhoseReadsNoLongerWait(t *testing.T) {
	const workers, read, limit = 2, 2 * time.Millisecond, 0.05
	ofPlan := func(w *world) { w.brain.SetLimits(w.now, Limits{Plans: map[string]float64{"wide": limit}}) }
	for name, c := range map[string]struct {
		set     func(*world)
		refused uint64
	}{
		"after full load":     {ofPlan, 10},
		"after chance bursts": {ofPlan, 0},
		"on all work":         {func(w *world) { w.brain.SetLimit(w.now, limit) }, 10},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, onAStore)
			// run returns the plan's share of the store.
			run := func(steps int, turns float64, slowest time.Duration, refused uint64) (used float64) {
				var reads meter.Sketch
				for i := range 10 {
					reads.Add(max(read, time.Duration(i/9)*slowest))
				}
				for range steps {
					w.brain.Report(w.now, &pb.Report{Stores: []*pb.StoreReport{{
						Name: "redis", WindowSeconds: step.Seconds(), LimitSeconds: turns * step.Seconds(), Reads: reads.Proto(), Refused: refused,
					}}})
					used += w.run(step)["redis"] / 1e3 / workers / float64(steps)
				}
				return used
			}
			c.set(w)
			run(10, workers, read, 10)
			run(10, 2*workers, 2*read, c.refused)
			run(20, 2*workers, read, 0)
			w.within("its share", run(40, 2*workers, read, 0), 0.6*limit, 1.3*limit)
			w.brain = New(w.cfg, w.saved, w.now, 2)
			c.set(w)
			run(20, 2*workers, read, 0)
			w.within("its share under a new leader", run(40, 2*workers, read, 0), 0.6*limit, 1.3*limit)
			run(10, 2*workers, read, 10)
			w.within("its share, once full windows are quick", run(40, 2*workers, read, 0), 1.4*limit, 2.6*limit)
		})
	}
}

// This test is expected to fail: journal/bugs/bug-local-limit-is-only-an-average.md.
func TestALimitOnALocalPoolHoldsInTheBusiestFrontEnd(t *testing.T) {
	t.Parallel()
	const frontEnds, limit = 6, 0.2
	w := newWorld(t, "pools: {here: {kind: local}}\nplans: {big: {uses: {here: 5ms}, mode: live}}")
	w.rate, w.clients = 160, w.clients[:1] // The others have a core each too, and no requests.
	w.setGates(Gate{"here", "", frontEnds, 0})
	w.brain.SetLimit(w.now, limit)
	w.run(15 * second)
	used := w.run(10 * second)["here"] / 1e3 / worldSpare
	knownbug.Shows(t, used > 2*limit, fmt.Sprintf("the plan takes %.0f%% of its spare time", 100*used))
}
