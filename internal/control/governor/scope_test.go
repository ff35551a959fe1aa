package governor

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/base/slowtest"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// troubles has each kind that an endpoint can have, while something holds.
var troubles = map[string]func(c *cell, endpoint string, holds func() bool){
	"slow": func(c *cell, endpoint string, holds func() bool) {
		c.slower = func(e string) float64 { return either(e == endpoint && holds(), 5, 1) }
	},
	"a little slow": func(c *cell, endpoint string, holds func() bool) {
		c.slower = func(e string) float64 { return either(e == endpoint && holds(), 1.5, 1) }
	},
	"failing": func(c *cell, endpoint string, holds func() bool) {
		c.failing = func(e string) float64 { return either(e == endpoint && holds(), 0.5, 0) }
	},
}

func eachTrouble(t *testing.T, test func(c *cell, while func(holds func() bool))) {
	t.Parallel()
	for name, set := range troubles {
		for _, endpoint := range []string{"home", "other"} {
			t.Run(endpoint+" "+name, func(t *testing.T) {
				t.Parallel()
				c := newCell(t, 1)
				c.run(40 * second)
				test(c, func(holds func() bool) { set(c, endpoint, holds) })
			})
		}
	}
}

func TestOnlyThePlanThatDoesHarmStaysCutAndOnlyWhileItDoes(t *testing.T) {
	slowtest.Sweep(t)
	eachTrouble(t, func(c *cell, while func(func() bool)) {
		while(func() bool { return c.share["deep"] > 0.5 })
		c.run(2 * time.Minute)
		c.within("the share of the time with harm", c.timeOver(0.5, 4*time.Minute), 0, 0.03)
		c.within("the harmless plan's share", c.run(2 * time.Minute)["heavy"], 0.95, 1)
		while(func() bool { return false })
		c.run(13 * time.Minute)
		c.within("both plans' share once the harm has passed", c.run(10 * second)[""], 1, 1)
	})
}

func TestTroubleThatIsNoPlansDoingCostsUnderThreePercent(t *testing.T) {
	slowtest.Sweep(t)
	t.Parallel()
	for _, spell := range []struct{ lasts, every time.Duration }{{second, 7 * second}, {10 * second, 40 * second}, {20 * second, 100 * second}, {time.Hour, time.Hour}} {
		t.Run(fmt.Sprint(spell.lasts), func(t *testing.T) {
			eachTrouble(t, func(c *cell, while func(func() bool)) {
				while(func() bool { return c.now%spell.every < spell.lasts })
				c.within("the plans' share", c.run(15 * time.Minute)[""], 0.97, 1)
			})
		})
	}
}

func TestGrossHarmStopsWithinASecondAndAnAcquittalRestoresAtOnce(t *testing.T) {
	t.Parallel()
	c := newCell(t, 1)
	c.run(30 * second)
	troubles["failing"](c, "home", func() bool { return true })
	c.run(3 * cellStep)
	c.within("the share in the probe", c.share["deep"], 0, 0)
	if cut := c.cutOf("deep"); cut.GetState() != "probing" || !strings.Contains(cut.GetEvidence(), `endpoint "home" failed`) || len(c.scope.Troubled()) != 1 {
		t.Errorf("the cut is %v, and %q are troubled", cut, c.scope.Troubled())
	}
	c.run(second)
	c.within("the share after it", c.run(30 * second)[""], 1, 1)
}

func TestOnlyASlowdownThatOutlastsAProbeAcquitsAPlan(t *testing.T) {
	t.Parallel()
	for _, harmless := range []bool{true, false} {
		c, probed, acquitted := newCell(t, 1), false, false
		c.run(30 * second)
		c.slower = func(string) float64 { return either(harmless, 1.3, 1.3+c.share["deep"]) }
		for range 10 * second / cellStep {
			c.step()
			probed = probed || c.share["deep"] == 0
			acquitted = acquitted || probed && c.share["deep"] == 1 && c.cutOf("deep") == nil
		}
		if acquitted != harmless {
			t.Errorf("harmless is %v, but acquitted is %v", harmless, acquitted)
		}
		if !harmless {
			c.within("the harmful plan's share afterwards", c.run(10 * second)["deep"], 0, 0.25)
		}
	}
}

func TestANewVersionIsFreeOfACellsCut(t *testing.T) {
	t.Parallel()
	c := newCell(t, 1)
	c.version = "old"
	c.run(30 * second)
	troubles["slow"](c, "home", func() bool { return c.version == "old" && c.share["deep"] > 0.5 })
	c.run(8 * second)
	c.within("the old version's share", c.run(second)["deep"], 0, 0.5)
	c.version = "new"
	c.run(second)
	c.within("the new one's", c.run(10 * second)["deep"], 1, 1)
}

func TestAPlanReturnsToACellThatHasLostHalfOfItsClients(t *testing.T) {
	t.Parallel()
	c := newCell(t, 1)
	c.run(30 * second)
	troubles["failing"](c, "home", func() bool { return c.gone == 0 })
	c.run(3 * cellStep)
	c.gone = 100
	c.run(3 * second)
	c.within("the plans' share of their old rate", c.run(10 * second)[""], 0.5, 1)
}

func TestASuccessorKeepsACutAndItsRest(t *testing.T) {
	t.Parallel()
	c := newCell(t, 1)
	c.run(30 * second)
	troubles["slow"](c, "home", func() bool { return c.share["deep"] > 0.5 })
	c.run(8 * second)
	before, saved := c.cutOf("deep"), c.scope.Save()
	c.scope = NewScope(cellLag)
	c.scope.Restore(saved)
	if after := c.cutOf("deep"); before.GetState() != "resting" || Describe(after) != Describe(before) {
		t.Errorf("the cut was %v, and is %v", before, after)
	}
	c.within("the share of the time with harm", c.timeOver(0.5, 2*time.Minute), 0, 0.03)
}

func TestTheLeaderLeavesAFewCellsTroubleToThem(t *testing.T) {
	t.Parallel()
	for troubled, wantsProbe := range map[uint64]bool{20: false, 400: true} {
		c, probed := newCell(t, 1), false
		for i := range 200 {
			r := c.report("home", 200)
			if r.Plans = []*pb.PlanCount{{Plan: "deep", Attempts: 50}}; i > 100 {
				r.Failed, r.TroubledFailed = troubled, troubled
			}
			probed = c.scope.Advance(Step{Elapsed: cellStep, Covered: cellStep, Endpoints: []*pb.EndpointReport{r}}) || probed
		}
		if probed != wantsProbe {
			t.Errorf("with %d of %d requests failing in troubled cells, a probe of all cells is %v", troubled, 200+troubled, probed)
		}
	}
}

func TestStrayNamesAreBoundedAndHideNoHarm(t *testing.T) {
	t.Parallel()
	c := newCell(t, 1)
	for i := range 20 {
		s := Step{Elapsed: cellStep, Covered: cellStep}
		for j := range 64 {
			s.Endpoints = append(s.Endpoints, c.report(fmt.Sprint(i, "/", j), 1))
		}
		c.scope.Advance(s)
	}
	c.within("endpoints", float64(len(c.scope.endpoints)), 1, maxEndpoints)
	c.run(4 * second)
	troubles["failing"](c, "home", func() bool { return c.share["deep"] > 0.5 })
	c.within("the share of the time with harm", c.timeOver(0.5, 20*second), 0, 0.1)
}
