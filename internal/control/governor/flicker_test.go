package governor

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/base/slowtest"
)

// busy adds the noise of queues at two thirds of their limit to whatever else slows the cell.
func (c *cell) busy() {
	slower := c.slower
	c.slower = func(endpoint string) float64 {
		noise := math.Exp(0.07 * c.random.NormFloat64())
		if slower != nil {
			return noise * slower(endpoint)
		}
		return noise
	}
}

// flickers returns trouble that comes and goes at random, whatever the plans do, with these mean times.
func (c *cell) flickers(seed uint64, lasts, pauses time.Duration) func() bool {
	random, on, until := rand.New(rand.NewPCG(seed, 1)), false, c.now
	return func() bool {
		for c.now >= until {
			on = !on
			until += inSeconds(random.ExpFloat64() * either(on, lasts.Seconds(), pauses.Seconds()))
		}
		return on
	}
}

func (c *cell) suffer(trouble string, holds func() bool) {
	if set := troubles[trouble]; set != nil {
		set(c, "home", holds)
	} else {
		c.hosts = func() *Hosts { return &Hosts{Squeezed: holds()} }
	}
}

// newBusyCell returns one that has run for a while, and from then on has some trouble while something holds.
func newBusyCell(t *testing.T, seed uint64, trouble string) (c *cell, while func(holds func() bool)) {
	c, holds := newCell(t, seed), func() bool { return false }
	c.suffer(trouble, func() bool { return holds() })
	c.busy()
	c.run(30 * second)
	return c, func(h func() bool) { holds = h }
}

var passingTroubles = []string{"a little slow", "failing", "squeezed"}

func TestAWrongCutOfABusyCellIsOverIn45Seconds(t *testing.T) {
	t.Parallel()
	for _, trouble := range passingTroubles {
		for seed := range uint64(5) {
			c, while := newBusyCell(t, seed, trouble)
			while(func() bool { return c.share["deep"] > 0.5 })
			for c.cutOf("deep").GetState() != "resting" {
				if c.step(); c.now > time.Minute {
					t.Fatalf("no cut for %q", trouble)
				}
			}
			while(func() bool { return false })
			c.run(45 * second)
			c.within("the plans' share", c.run(20 * second)[""], 1, 1)
		}
	}
}

func TestAPlanThatDidNotRunIsNotCut(t *testing.T) {
	t.Parallel()
	for _, trouble := range passingTroubles {
		for seed := range uint64(5) {
			c, while := newBusyCell(t, seed, trouble)
			c.closed = true
			c.run(5 * second)
			while(func() bool { return c.share["deep"] > 0.5 }) // By chance, it keeps step with the probes.
			for range 30 * second / cellStep {
				if c.step(); c.cutOf("deep").GetState() == "resting" {
					t.Fatalf("%q, seed %d: %v", trouble, seed, c.cutOf("deep"))
				}
			}
		}
	}
}

func TestTroubleThatFlickersSeldomCutsACellForAMinute(t *testing.T) {
	slowtest.Sweep(t)
	t.Parallel()
	const seeds, seconds = 40, 180
	var runs, long float64
	for _, trouble := range passingTroubles {
		for _, times := range [][2]time.Duration{{second, 3 * second}, {4 * second, 4 * second}, {2 * second, 10 * second}, {3 * second, 30 * second}} {
			var c *cell
			var while func(func() bool)
			var mean float64
			for seed := range uint64(seeds) {
				c, while = newBusyCell(t, seed, trouble)
				while(c.flickers(seed, times[0], times[1]))
				cut, longest := 0, 0
				for range seconds {
					share := c.run(second)[""]
					if cut++; share > 0.9 {
						cut = 0
					}
					mean, longest = mean+share/seconds/seeds, max(longest, cut)
				}
				runs, long = runs+1, long+either(longest >= 60, 1, 0)
			}
			c.within(fmt.Sprint("the plans' share if ", trouble, times), mean, 0.85, 1)
		}
	}
	if t.Logf("%v of %v runs had a cut of a minute", long, runs); long > runs/100 {
		t.Error("that is over 1 in 100")
	}
}
