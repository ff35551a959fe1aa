package policy

import (
	"math"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/base/slowtest"
	"github.com/lanternfeed/ebb/internal/client/choose"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

const oneCheapPlan = noLevers + "caps: {rows: 1M/s}\nplans: {big: {uses: {spot: 1ms}, draws: {rows: 1}, mode: live}}"

func TestBurstsShowOnlyTheWasteThatThereIs(t *testing.T) {
	slowtest.Sweep(t)
	w := newWorld(t, oneCheapPlan)
	w.run(15 * time.Second)
	var most float64
	for i := range 24 {
		if w.rate = 200; i%6 < 2 {
			w.rate = 1500
		}
		w.run(step)
		most = max(most, w.brain.Status(w.now).WastedShare)
	}
	w.within("the most waste shown when all is served", most, 0, 0)

	w.rate, w.ending = 1000, w.endsAs(choose.Late, 0.3)
	w.run(12 * time.Second)
	w.within("the waste shown when 30% is late", w.brain.Status(w.now).WastedShare, 0.25, 0.35)
}

func (w *world) endsAs(reason choose.Reason, share float64) func(*choose.Input, choose.Decision) choose.Reason {
	return func(*choose.Input, choose.Decision) choose.Reason {
		if w.random.Float64() < share {
			return reason
		}
		return choose.Enhanced
	}
}

func TestSlotsThatShareACoreCostOneCore(t *testing.T) {
	w := newWorld(t, oneCheapPlan)
	for range time.Minute / step { // Eight slots on one core, all in use.
		slots := 8 * step.Seconds()
		w.now = w.now.Add(step)
		w.brain.Report(w.now, &pb.Report{Pools: []*pb.PoolReport{{Name: "spot", Gates: &pb.GateReport{
			Use:    &pb.GateUse{Total: slots, Usable: slots, Extra: slots, Surplus: slots - step.Seconds()},
			Stages: []*pb.StageWork{{Plan: "big", Stage: "spot", Units: 100, Seconds: slots}},
		}}}})
		w.brain.Advance(w.now)
	}
	plan := w.brain.Status(w.now).Plans[0]
	w.within("core-minutes", 60*plan.CpuHours, 0.999, 1.001)
	w.within("the cost, for each hour", 60*plan.Cost, 1.999, 2.001)
}

func TestExplainAccountsForEveryRequest(t *testing.T) {
	slowtest.Sweep(t)
	for reason, kind := range map[choose.Reason][2]string{choose.Capped: {"cap", "rows"}, choose.NoCutoff: {"cutoff", "big"}, choose.Refused: {"gates", "big"}} {
		t.Run(reason.String(), func(t *testing.T) {
			w := newWorld(t, oneCheapPlan)
			w.rate, w.ending = 600, w.endsAs(reason, 0.3)
			for range 20 {
				w.run(time.Second)
				e := w.explain("big")
				sum := e.Coverage
				for _, c := range e.Constraints {
					sum += c.Share
				}
				if math.Abs(sum-1) > 0.005 {
					t.Fatalf("the rows add up to %.3f: %v", sum, e)
				}
			}
			w.blames("big", kind[0], kind[1], 0.3*w.explain("big").Coverage)
		})
	}
}

func TestACapShowsDrawsThatNoGateSaw(t *testing.T) {
	w := newWorld(t, oneCheapPlan)
	w.brain.Report(w.now, &pb.Report{Draws: []*pb.CapDraw{{Cap: "rows", Wanted: 900, Got: 600}}})
	w.brain.Advance(w.now.Add(time.Second))
	if c := w.brain.Status(w.now).Caps[0]; c.UsedPerS != 600 || c.WantedPerS != 900 {
		t.Errorf("got %v", c)
	}
}

func TestCallingAStageSeveralTimesIsNoWaste(t *testing.T) {
	slowtest.Sweep(t)
	w := newWorld(t, oneCheapPlan)
	late := w.endsAs(choose.Late, 0.2)
	w.rate, w.ending = 500, func(in *choose.Input, d choose.Decision) choose.Reason {
		w.work(in, d)
		w.work(in, d)
		return late(in, d)
	}
	w.run(30 * time.Second)
	plan := w.brain.Status(w.now).Plans[0]
	w.within("the wasted share of all CPU", plan.WastedCpuHours/plan.CpuHours, 0.16, 0.24)
}

func TestACapsRefusalsDoNotLowerItsPrice(t *testing.T) {
	slowtest.Sweep(t)
	w := newWorld(t, noLevers+"caps: {rows: 200/s}\nplans: {wide: {uses: {store: 1ms}, draws: {rows: 1}, mode: live}}")
	w.ending = w.endsAs(choose.Capped, 0.5)
	w.run(20 * time.Second)
	w.within("draws attempted, over the cap", w.run(5 * time.Second)["rows"]/200, 0.8, 1.15)
}
