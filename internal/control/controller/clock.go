package controller

import (
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
)

// maxStepBack is more than any time zone, and well under the ledger's horizon.
const maxStepBack = 24 * time.Hour

// A tokenClock dates tokens. The wall clock may have been wrong at the start, or may be stepped wrongly later.
// Only a date that is far too early loses outcomes, so it follows the wall clock everywhere but far back.
type tokenClock struct {
	born     time.Time
	bornAt   mono.Time
	ignoring bool
}

func (c *tokenClock) read(now mono.Time, wall time.Time) time.Time {
	steady := c.born.Add(now.Sub(c.bornAt))
	if c.ignoring = steady.Sub(wall) > maxStepBack; c.ignoring {
		return steady
	}
	return wall
}

// tokenTime must be called in the decision loop.
func (c *Controller) tokenTime(now mono.Time) time.Time {
	was := c.clock.ignoring
	at := c.clock.read(now, c.cfg.WallClock())
	if c.clock.ignoring && !was {
		c.cfg.Logger.Error("the wall clock has stepped back by over a day, and tokens keep the earlier reckoning; if the clock is right now, restart this server", "tokens", at)
	}
	return at
}
