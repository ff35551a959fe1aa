package sim

import (
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
	realpulse "github.com/lanternfeed/ebb/internal/base/pulse"
	"github.com/lanternfeed/ebb/internal/client/choose"
)

// pulse stands where package pulse does: it tells a client how late its timers are.
// Only a freeze makes them late, so its beats need no events.
type pulse struct {
	pace realpulse.Pace
	due  mono.Time // zero while it has stopped
	// plans and urgent are what has been asked since the last beat.
	plans  int64
	urgent bool
	stalls *choose.Stalls // nil until there has been one
}

// want is for a request that has a plan, or is starved of one.
func (p *pulse) want(now mono.Time, starved bool) {
	p.beatUntil(now)
	if p.urgent = p.urgent || starved; !starved {
		p.plans++
	}
	if p.due == 0 {
		p.beat(now, 0)
	}
}

func (p *pulse) beatUntil(now mono.Time) {
	for p.due != 0 && p.due < now {
		p.beat(p.due, 0)
	}
}

func (p *pulse) beat(now mono.Time, late time.Duration) {
	gap := p.pace.Next(now, late, p.plans, p.urgent)
	if p.due, p.plans, p.urgent = now.Add(gap), 0, false; gap == 0 {
		p.due = 0
	}
}

// thawed follows a time for which the process did not run. A real client reads from its kernel whether that was stolen.
func (p *pulse) thawed(f *frozen, now mono.Time) {
	if p.beatUntil(f.since); p.due == 0 || p.due >= now {
		return
	}
	var before choose.Stalls
	if p.stalls != nil {
		before = *p.stalls
	}
	if after, counts := before.With(now, now.Sub(p.due)); counts && !f.stolen {
		p.stalls = new(after)
	}
	p.beat(now, now.Sub(p.due))
}
