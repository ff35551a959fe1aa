package policy

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/base/slowtest"
	"github.com/lanternfeed/ebb/internal/client/choose"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

func TestBaselineUseIsTrueOrUnknown(t *testing.T) {
	t.Parallel()
	w := newWorld(t, noLevers)
	w.rate = 0
	web := func() *pb.ResourceStatus {
		all := w.brain.Status(w.now).Resources
		return all[slices.IndexFunc(all, func(r *pb.ResourceStatus) bool { return r.Pool == "web" })]
	}
	if !web().UseUnknown {
		t.Errorf("before any report: %v", web())
	}
	w.brain.Gates(w.now, nil) // They take no extra work, and still report.
	w.run(2 * time.Second)
	w.within("baseline's use", web().BaselineUse, 0.59, 0.61)
	w.gates = nil
	if w.run(5 * time.Second); !web().UseUnknown {
		t.Errorf("with no reports: %v", web())
	}
}

func TestLostTrafficIsExplained(t *testing.T) {
	t.Parallel()
	for name, lose := range map[string]func(*world){"clients leave": func(w *world) { w.cutOff = true }, "requests end": func(*world) {}} {
		w := withModels(t, twoModels)
		w.rate = 300
		w.run(6 * time.Second)
		w.within(name+": coverage before", w.explain("big").Coverage, 0.1, 1)
		w.rate = 0
		lose(w)
		w.run(12 * time.Second)
		w.blames("big", "traffic", "", 1)
		w.within(name+": coverage after", w.explain("big").Coverage+w.brain.Status(w.now).Coverage, 0, 0)
	}
}

func TestRequestsOfACellWithNoGateAreExplained(t *testing.T) {
	t.Parallel()
	w := withModels(t, twoModels)
	w.rate = 300
	w.run(4 * time.Second)
	for _, c := range w.clients[:len(w.clients)*3/4] {
		c.Capacity(w.now, "spot", 0)
	}
	w.run(10 * time.Second)
	w.blames("big", "gates", "big", 0.65)
	e := w.explain("big")
	total := e.Coverage
	for _, c := range e.Constraints {
		total += c.Share
	}
	w.within("coverage and its causes", total, 0.97, 1.03)
}

func TestAnotherServicesEmptyCellIsNoCause(t *testing.T) {
	t.Parallel()
	w := withModels(t, twoModels)
	w.rate = 300
	w.run(4 * time.Second)
	for range 10 {
		w.brain.Report(w.now, &pb.Report{Clients: &pb.ClientReport{
			Requests: 300, Endings: []*pb.EndingCount{{Reason: uint32(choose.NoCapacity), Count: 300}},
			Offers: slices.Repeat([]*pb.Offer{{Weight: 10, Size: 1, Endpoint: "home"}}, 42),
		}})
		w.run(time.Second)
	}
	for _, c := range w.explain("big").Constraints {
		if c.Kind == "gates" && c.Share > 0.05 {
			t.Errorf("explain blames %v", c)
		}
	}
}

func TestRefusalsUnderALimitNameIt(t *testing.T) {
	t.Parallel()
	w := withModels(t, twoModels)
	w.rate, w.ending = 300, func(*choose.Input, choose.Decision) choose.Reason { return choose.Refused }
	w.brain.SetLimit(w.now, 0.2)
	w.run(5 * time.Second)
	if first := w.explain("big").Constraints[0]; !strings.Contains(first.Detail, "ebb limit") {
		t.Errorf("the first cause is %v", first)
	}
}

func TestIdleClientsThatLeaveDoNotRaiseTheRate(t *testing.T) {
	t.Parallel()
	w := withModels(t, twoModels)
	w.rate = 300
	for range 20 * time.Second / worldStep {
		w.brain.Report(w.now, &pb.Report{Clients: &pb.ClientReport{ClientSeconds: 1}})
		w.run(worldStep)
	}
	w.within("the rate before", w.brain.Status(w.now).RequestsPerS, 270, 330)
	w.run(8 * time.Second)
	w.within("the rate after", w.brain.Status(w.now).RequestsPerS, 270, 330)
}

func TestStatusGivesTheTimeStolenFromReservedHosts(t *testing.T) {
	slowtest.Sweep(t)
	t.Parallel()
	w := settled(t, twoLevers)
	w.stolen = func(pool string) float64 {
		if pool == "spot" {
			return 0.3
		}
		return 0.035
	}
	w.run(40 * second)
	w.within("the loss in the status", w.brain.Status(w.now).Stolen, 0.034, 0.036)
}

func TestAPlanThatFindsNoRoomCountsAsAttempted(t *testing.T) {
	t.Parallel()
	w := newWorld(t, twoLevers)
	w.run(second)
	b := w.brain
	for _, reason := range []choose.Reason{choose.Refused, choose.Capped, choose.StoreBusy} {
		recent := &recentEndings{requests: 100, plans: map[ending]float64{{plan: b.plans[0].Name, reason: reason}: 25}}
		if got := b.planStatus(0, recent).Attempted; got != 0.25 {
			t.Errorf("a quarter of the requests ended as %v, and %v attempted the plan", reason, got)
		}
	}
}
