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
	// syncedFor is long enough for a time service to undo a wrong step.
	syncedFor = 10 * time.Minute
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
	// syncedAt is since when a time service has vouched for a wall clock that is being ignored.
	syncedAt mono.Time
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
		if c.votes > 0 && !wall.Before(c.prunedBefore) {
			c.born, c.bornAt = wall.Round(0), now
		}
		c.polledAt, c.votes = now, 0
	}
}

// consult follows a step far back once a time service has stood by it, since every server may have started ahead.
func (c *tokenClock) consult(now mono.Time, wall time.Time, synced func() bool) {
	switch {
	case !c.ignoring || wall.Before(c.prunedBefore) || !synced():
		c.syncedAt = now
	case now.Sub(c.syncedAt) >= syncedFor:
		c.born, c.bornAt = wall.Round(0), now
	}
}

func (c *tokenClock) read(now mono.Time, wall time.Time) time.Time {
	steady := c.born.Add(now.Sub(c.bornAt))
	if wall.Before(c.prunedBefore) && steady.Before(c.prunedBefore) { // It was already behind at the start.
		c.born, c.bornAt, steady = c.prunedBefore, now, c.prunedBefore
	}
	if c.ignoring = steady.Sub(wall) > maxStepBack; c.ignoring || wall.Before(c.prunedBefore) && wall.Before(steady) {
		return steady
	}
	return wall
}

// tokenTime must be called in the decision loop.
func (c *Controller) tokenTime(now mono.Time, from *ebbv1.RelayRequest) time.Time {
	was, wall := c.clock.ignoring, c.cfg.WallClock()
	c.clock.hear(now, wall, time.UnixMilli(from.GetSteadyUnixMs()))
	c.clock.consult(now, wall, clockIsSynced)
	at := c.clock.read(now, wall)
	if c.clock.ignoring && !was {
		c.cfg.Logger.Error("the wall clock has stepped back by over a day, and tokens keep the earlier reckoning until most relays or a time service agree with it; if it is right and they do not, restart this server", "tokens", at)
	} else if was && !c.clock.ignoring {
		c.cfg.Logger.Info("tokens follow the wall clock again")
	}
	return at
}
