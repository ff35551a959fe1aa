package governor

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/base/knownbug"
)

// losing gives the cell's hosts a noisy loss.
func (c *cell) losing(loss func() float64) {
	c.hosts = func() *Hosts { return &Hosts{Stolen: loss() * (0.5 + c.random.Float64())} }
}

func (c *cell) meanShare() float64 { return (c.share["deep"] + c.share["heavy"]) / 2 }

func TestExtraWorkThatGetsTimeStolenIsKeptLow(t *testing.T) {
	t.Parallel()
	c := newCell(t, 1)
	c.losing(func() float64 { return 0.0003 })
	c.run(15 * second)
	var reports, harmed float64
	c.losing(func() float64 {
		if reports++; c.meanShare() < 0.6 {
			return 0.0003
		}
		harmed++
		return 0.05
	})
	c.run(3 * second)
	c.within("work just after the loss begins", c.run(2 * second)[""], 0, 0.3)
	if cut := c.cutOf("deep"); !strings.Contains(cut.GetEvidence(), "Hypervisors") {
		t.Errorf("the cut is %v", cut)
	}
	reports, harmed = 0, 0
	c.within("work while the hosts stay short", c.run(120 * second)[""], 0.2, 0.6)
	c.within("the share of that time with a loss", harmed/reports, 0, 0.3)

	c.losing(func() float64 { return 0 })
	c.run(20 * second)
	c.within("work once they have room", c.run(5 * second)[""], 0.9, 1)
}

func TestALossThatACutDoesNotEndIsLeftAlone(t *testing.T) {
	t.Parallel()
	c := newCell(t, 1)
	c.losing(func() float64 { return either(c.now > 15*second, 0.02, 0) })
	c.run(55 * second)
	c.within("work under a steady loss", c.run(60 * second)[""], 0.9, 1)
}

func TestTheUsualLossOutlastsTheReservedHosts(t *testing.T) {
	t.Parallel()
	c := newCell(t, 1)
	hosts := func() *Hosts { return &Hosts{Stolen: either(c.now > 15*second, 0.035, 0)} }
	c.hosts = hosts
	c.run(55 * second)
	c.hosts = nil
	c.run(15 * second)
	c.hosts = hosts
	c.within("work when they return to their usual loss", c.run(5 * second)[""], 1, 1)
}

func TestACutAndTheUsualLossOutlastAnOutage(t *testing.T) {
	t.Parallel()
	for _, outage := range []time.Duration{12 * second, 2 * time.Minute} {
		c := newCell(t, 1)
		hear := func(h Hosts, d time.Duration) {
			c.hosts = func() *Hosts { return &h }
			c.run(d)
		}
		hear(Hosts{}, 15*second)
		hear(Hosts{Stolen: 0.035}, 4*second)
		hear(Hosts{Unheard: true}, outage)
		hear(Hosts{Stolen: 0.035}, second)
		c.within("the share under a cut", c.meanShare(), 0.05, 0.5)

		hear(Hosts{Stolen: 0.035}, 35*second)
		hear(Hosts{Unheard: true}, outage)
		hear(Hosts{Stolen: 0.035}, 5*second)
		c.within("the share under the usual loss", c.meanShare(), 1, 1)
	}
}

func bursts(every, lasting time.Duration, loss float64) func(time.Duration) float64 {
	return func(at time.Duration) float64 { return either(at > 10*second && at%every < lasting, loss, 0.001) }
}

func TestStolenTimeThatIsNotExtraWorksDoingCostsLittle(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		loss  func(at time.Duration) float64
		least float64 // of the mean share
	}{
		"always":                {func(time.Duration) float64 { return 0.025 }, 1},
		"pauses":                {bursts(5*second, second, 0.3), 1},
		"small bursts":          {bursts(40*second, 10*second, 0.01), 1},
		"larger bursts":         {bursts(40*second, 4*second, 0.025), 0.9},
		"large bursts":          {bursts(40*second, 4*second, 0.05), 0.9},
		"a lasting burst":       {bursts(time.Hour, time.Hour, 0.025), 0.95},
		"a heavy lasting burst": {bursts(time.Hour, time.Hour, 0.05), 0.93},
		"always heavy":          {func(time.Duration) float64 { return 0.05 }, 0.93},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCell(t, 1)
			c.losing(func() float64 { return test.loss(c.now) })
			c.within("the mean share", c.run(3 * time.Minute)[""], test.least, 1)
		})
	}
}

func TestANeighborsBurstDelaysOnlyTheNextCut(t *testing.T) {
	t.Parallel()
	c := newCell(t, 1)
	lose := func(loss float64, d time.Duration) {
		c.hosts = func() *Hosts { return &Hosts{Stolen: loss} }
		c.run(d)
	}
	untilCut := func() float64 {
		from := c.now
		for c.cutOf("deep") == nil && c.now < from+time.Minute {
			lose(0.05, cellStep)
		}
		return (c.now - from).Seconds()
	}
	lose(0, 10*second)
	lose(0.05, 4*second)
	lose(0, time.Minute)
	c.within("seconds until a lasting loss is cut for", untilCut(), 4.5, 4.5)
	lose(0, 10*second)
	c.within("and until it is when it comes back", untilCut(), 2, 2)
}

// On a host that is short of CPU, controls lost 2 to 9% of their time, and extra work added up to as much again.
func TestAHeavyLossHoldsExtraWorkDownWhoeverBeganIt(t *testing.T) {
	t.Parallel()
	for _, without := range []float64{0.025, 0.03, 0.06, 0.09} {
		c := newCell(t, 1)
		c.losing(func() float64 { return without * (1 + c.meanShare()) })
		c.within("the mean loss that extra work adds", without*c.run(3 * time.Minute)[""], 0, stolenBy)
		c.within("the share at the end", c.run(30 * second)[""], 0.125, 0.7)
	}
}

func TestAHostThatExtraWorkSqueezesGetsRoom(t *testing.T) {
	t.Parallel()
	c := newCell(t, 1)
	c.hosts = func() *Hosts { return &Hosts{Squeezed: c.now > 10*second && c.share["deep"] > 0.3} }
	c.run(25 * second)
	c.within("the share of the time that it is squeezed", c.timeOver(0.3, 2*time.Minute), 0, 0.1)
}

func TestACutEndsWhenNoReservedHostIsLeft(t *testing.T) {
	t.Parallel()
	c := newCell(t, 1)
	c.losing(func() float64 { return either(c.now > 10*second, 0.05, 0) })
	c.run(14 * second)
	c.within("the share under the loss", c.meanShare(), 0, 0.5)
	c.hosts = nil
	c.run(15 * second)
	c.within("the share with only replicas", c.meanShare(), 1, 1)
}

// This test is expected to fail. It has the first design's limits: journal/bugs/bug-stolen-time-tests.md.
func TestAnyLossThatExtraWorkCausesIsCutToAThirdAtOnce(t *testing.T) {
	t.Parallel()
	shareAfter := func(loss float64) float64 {
		c := newCell(t, 1)
		c.losing(func() float64 { return either(c.now <= 10*second || c.meanShare() < 0.6, 0.0003, loss) })
		c.run(15 * second)
		return c.meanShare()
	}
	if share := shareAfter(0.05); share > 0.3 {
		t.Fatalf("a loss of 5%% leaves a share of %v", share)
	}
	knownbug.Shows(t, shareAfter(0.01) > 0.3, "a loss of 1% brings no cut")
}

// This test is expected to fail. The packets of its cell's extra work, and of records, still lengthen the queue of a host that is squeezed without them too.
func TestASqueezedHostCarriesNoneOfEbbsPackets(t *testing.T) {
	t.Parallel()
	c := newCell(t, 1)
	c.hosts = func() *Hosts { return &Hosts{Squeezed: true} }
	c.run(15 * second)
	work := c.run(2 * second)[""]
	knownbug.Shows(t, work > 0, fmt.Sprintf("%.2f of extra work goes on", work))
}
