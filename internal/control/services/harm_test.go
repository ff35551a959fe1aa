package services

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/base/slowtest"
	"github.com/lanternfeed/ebb/internal/client/choose"
	"github.com/lanternfeed/ebb/internal/control/cells"
	"github.com/lanternfeed/ebb/internal/control/governor"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// harmWorld has two services whose governors are on. harm is told of each request of the
// victim, with the attempts of the plan a in the last round. That plan goes live when the function returns.
func harmWorld(t *testing.T, victim int, harm func(w *world, perSecond float64, r *result)) *world {
	w := newWorld(t, strings.Replace(twoServices, "live", "shadow", 1), "a", "b")
	w.reach = []cells.Reach{{Cores: 100}}
	w.setClock()
	counts := map[mono.Time]float64{}
	for i, n := range w.tenants {
		n.rate, n.end = 600, func(d choose.Decision, r *result) {
			if d.Plan != nil && d.Plan.Name == "a" {
				counts[w.now]++
			}
			if r.baseline /= 4; i == victim {
				harm(w, counts[w.now.Add(-round)]/round.Seconds(), r)
			}
		}
	}
	w.run(30 * time.Second)
	w.parse(twoServices)
	return w
}

// harmedFor runs for some seconds, and counts those in which the plan a was well past 200 attempts.
func (w *world) harmedFor(seconds int) (harmed int) {
	for range seconds {
		if w.run(time.Second); w.tenants[0].attempts > 220 {
			harmed++
		}
	}
	return harmed
}

func slows(_ *world, perSecond float64, r *result) {
	if perSecond > 200 {
		r.baseline *= 3
	}
}

func TestAPlanThatHarmsAnotherServiceIsCut(t *testing.T) {
	slowtest.Sweep(t)
	for name, harm := range map[string]func(*world, float64, *result){
		"slower":  slows,
		"failing": func(w *world, perSecond float64, r *result) { r.fails = perSecond > 200 && w.rnd.IntN(5) == 0 },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := harmWorld(t, 1, harm)
			first, later := w.harmedFor(40), w.harmedFor(80)
			if t.Log(first, later); first == 0 || first > 25 || later > 12 || w.tenants[1].attempts < 400 {
				t.Errorf("it did harm for %d s of 40, and then %d of 80, and the victim's plan has %v attempts a second", first, later, w.tenants[1].attempts)
			}
			rests := func(c *pb.CutStatus) bool { return c.NextTryS > 15 }
			for i := 0; i < 300 && !slices.ContainsFunc(w.tenants[0].terms.Cuts, rests); i++ {
				w.run(time.Second)
			}
			w.failOver()
			w.setClock()
			if harmed := w.harmedFor(15); harmed > 0 {
				t.Errorf("after a failover in its rest, it did harm for %d s", harmed)
			}
		})
	}
}

func TestAServiceThatHarmsItselfGetsNoOtherCut(t *testing.T) {
	slowtest.Sweep(t)
	t.Parallel()
	w := harmWorld(t, 0, slows)
	if w.run(2 * time.Minute); w.tenants[0].attempts > 200 || w.tenants[1].attempts < 0.95*w.tenants[1].rate {
		t.Errorf("the plans have %v and %v attempts a second", w.tenants[0].attempts, w.tenants[1].attempts)
	}
}

func (w *world) listsLimited() bool {
	s, _, _ := w.all.Status(w.now, "")
	return slices.ContainsFunc(s.Cuts, func(c *pb.CutStatus) bool { return c.Endpoint == "" && c.NextTryS > 0 })
}

// limitedWorld returns once the trial has limited the plan a.
func limitedWorld(t *testing.T) *world {
	slowtest.Sweep(t)
	t.Parallel()
	w := harmWorld(t, 0, func(_ *world, perSecond float64, r *result) {
		r.baseline = time.Duration(float64(r.baseline/4+30*time.Millisecond) * (1 + perSecond/1000))
	})
	w.troubled = true
	for i := 0; i < 120 && !w.listsLimited(); i++ {
		w.run(time.Second)
	}
	if !w.listsLimited() {
		t.Fatal("the plan was never limited")
	}
	return w
}

func (w *world) moveToANewService() {
	w.apply(strings.Replace(twoServices, "service: a", "service: c", 1))
	w.tenants[0].name, w.tenants[0].prepare = "c", func(in *choose.Input) { in.Endpoint, in.Hints[0].Plan = "a0", "a" }
}

func TestAVerdictOutlastsAFailoverAndAMove(t *testing.T) {
	for name, event := range map[string]func(*world){"a failover": (*world).failOver, "a move": (*world).moveToANewService} {
		t.Run(name, func(t *testing.T) {
			w := limitedWorld(t)
			w.run(3 * time.Second)
			before := w.tenants[0].attempts
			event(w)
			w.setClock()
			w.run(5 * time.Second)
			if w.run(5 * time.Second); !w.listsLimited() || w.tenants[0].attempts > min(before, 75) {
				t.Errorf("the plan had %v attempts a second, has %v, and is listed as limited: %v", before, w.tenants[0].attempts, w.listsLimited())
			}
		})
	}
}

func TestAVerdictHoldsWhileANewServicesTrafficSeemsThin(t *testing.T) {
	w := limitedWorld(t)
	w.moveToANewService()
	w.setClock()
	w.tenants[0].rate = 180
	w.run(3 * time.Second)
	if w.run(time.Second); w.tenants[0].attempts > 30 {
		t.Errorf("the plan has %v attempts a second", w.tenants[0].attempts)
	}
}

func TestACutForAnotherServiceOutlastsTheLastNamedService(t *testing.T) {
	const alone = "pools: {model: {kind: opportunistic}}\nplans:\n  a: {uses: {model: 20ms}, mode: live}\n"
	w := newWorld(t, alone+"  b: {service: b, uses: {model: 20ms}}")
	w.all.owner("a").HoldForOthers(governor.Held{Lasting: []*pb.SavedCut{{Plan: "a", Endpoint: "home", RestS: 20}}}, false)
	w.apply(alone)
	if s, _, _ := w.all.Status(w.now, ""); len(s.Cuts) != 1 {
		t.Errorf("the cuts are %v", s.Cuts)
	}
}

func TestACutIsInASaveAsSoonAsItIsInTheTerms(t *testing.T) {
	slowtest.Sweep(t)
	t.Parallel()
	w, rests := harmWorld(t, 1, slows), 0
	for range 90 * time.Second / round {
		if w.run(round); slices.ContainsFunc(w.tenants[0].terms.Cuts, func(c *pb.CutStatus) bool { return c.NextTryS > 5 }) {
			if rests++; !slices.ContainsFunc(statesIn(w.saved)["a"].Governor.Cuts, func(c *pb.SavedCut) bool { return c.RestS > 0 }) {
				t.Fatalf("no save has %v", w.tenants[0].terms.Cuts)
			}
		}
	}
	if rests == 0 {
		t.Error("the plan never rested")
	}
}

func TestARelapseAfterAFailoverDoublesTheRest(t *testing.T) {
	slowtest.Sweep(t)
	t.Parallel()
	w := harmWorld(t, 1, slows)
	restsFor := func(seconds float64) bool {
		for range 90 {
			if w.run(time.Second); slices.ContainsFunc(w.tenants[0].terms.Cuts, func(c *pb.CutStatus) bool { return c.NextTryS > seconds }) {
				return true
			}
		}
		return false
	}
	if !restsFor(15) {
		t.Fatal("the plan was never cut")
	}
	w.failOver()
	w.setClock()
	w.run(20 * time.Second)
	if !restsFor(15) || w.tenants[0].terms.Cuts[0].NextTryS < 35 {
		t.Errorf("the next cut is %v", w.tenants[0].terms.Cuts)
	}
}
