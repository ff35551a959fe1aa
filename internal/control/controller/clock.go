package controller

import (
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
)

const (
	// maxStepBack is more than any time zone, and well under the ledger's horizon.
	maxStepBack = 24 * time.Hour
	// pollFor is long enough for every relay to renew several times.
	pollFor = 3 * time.Second
)

// A tokenClock dates tokens. The wall clock may have been wrong at the start, or may be stepped wrongly later.
// Only a date that is far too early loses outcomes, so it follows the wall clock everywhere but far back, or back past a prune.
type tokenClock struct {
	born     time.Time
	bornAt   mono.Time
	ignoring bool
	// prunedBefore is the earliest date that the ledger takes, when it was last heard.
	prunedBefore time.Time
	// Since polledAt, so many more requests have borne the wall clock out than have not.
	polledAt mono.Time
	votes    int
}

// hear takes a relay's own reckoning, which no step has moved. If most relays agree
// with a wall clock that has stepped far back, it was the start that was wrong.
func (c *tokenClock) hear(now mono.Time, wall, relays time.Time) {
	if !c.ignoring || now.Sub(c.polledAt) > 2*pollFor {
		c.polledAt, c.votes = now, 0
		return
	}
	if relays.Sub(wall).Abs() < maxStepBack/2 {
		c.votes++
	} else {
		c.votes--
	}
	if now.Sub(c.polledAt) >= pollFor {
		if c.votes > 0 {
			c.born, c.bornAt = wall.Round(0), now
		}
		c.polledAt, c.votes = now, 0
	}
}

func (c *tokenClock) read(now mono.Time, wall time.Time) time.Time {
	steady := c.born.Add(now.Sub(c.bornAt))
	if c.ignoring = steady.Sub(wall) > maxStepBack; c.ignoring || wall.Before(c.prunedBefore) && wall.Before(steady) {
		return steady
	}
	return wall
}

// tokenTime must be called in the decision loop.
func (c *Controller) tokenTime(now mono.Time, from *ebbv1.RelayRequest) time.Time {
	was, wall := c.clock.ignoring, c.cfg.WallClock()
	c.clock.hear(now, wall, time.UnixMilli(from.GetSteadyUnixMs()))
	at := c.clock.read(now, wall)
	if c.clock.ignoring && !was {
		c.cfg.Logger.Error("the wall clock has stepped back by over a day, and tokens keep the earlier reckoning until most relays agree with it; if it is right and they do not, restart this server", "tokens", at)
	} else if was && !c.clock.ignoring {
		c.cfg.Logger.Info("tokens follow the wall clock again")
	}
	return at
}
