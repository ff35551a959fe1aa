package governor

import (
	"fmt"
	"testing"
	"time"
)

func TestACellThatStartsUnderHarmIsCut(t *testing.T) {
	t.Parallel()
	c := fresh(t, 1)
	c.slower = func(string) float64 { return either(c.share["deep"] > 0.5, 2, 1) }
	c.run(15 * second)
	c.within("the share of the time with harm", c.timeOver(0.5, time.Minute), 0, 0.1)
}

func fresh(t *testing.T, seed uint64) *cell {
	c := newCell(t, seed)
	c.scope = NewCell(cellLag)
	return c
}

// moved returns a cell whose plans are at their full rate when its scope begins.
func moved(t *testing.T, seed uint64) *cell {
	c := fresh(t, seed)
	c.share = map[string]float64{"deep": 1, "heavy": 1}
	return c
}

func TestACellThatMovesUnderHarmIsCut(t *testing.T) {
	t.Parallel()
	for name, set := range troubles {
		for _, endpoint := range []string{"home", "other"} {
			t.Run(fmt.Sprint(endpoint, " ", name), func(t *testing.T) {
				c := moved(t, 1)
				set(c, endpoint, func() bool { return c.share["deep"] > 0.5 })
				c.run(15 * second)
				c.within("the share of the time with harm", c.timeOver(0.5, time.Minute), 0, 0.1)
			})
		}
	}
}

func TestAHealthyCellIsProbedOnlyIfItWasNeverSeenWithoutWork(t *testing.T) {
	t.Parallel()
	for seed := range uint64(10) {
		c := fresh(t, seed)
		c.within("a new cell's share", c.run(30 * second)[""], 1, 1)
		c.within("a moved cell's share", moved(t, seed).run(30 * second)[""], 0.94, 0.99)
	}
}
