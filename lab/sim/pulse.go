package sim

import (
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/client/choose"
)

// A real pulse beats each pulseEvery, until one to two seconds after it was last wanted.
const pulseEvery, pulseLasts = 10 * time.Millisecond, 1500 * time.Millisecond

// pulse stands where package pulse does: it tells a client how late its timers are.
// Only a freeze makes them late, so its beats need no events.
type pulse struct {
	// It beats at due and each pulseEvery after that, up to until.
	due, until mono.Time
	stalls     *choose.Stalls // nil until there has been one
}

func (p *pulse) want(now mono.Time) {
	if now > p.until {
		p.due = now.Add(pulseEvery)
	}
	p.until = now.Add(pulseLasts)
}

// thawed follows a time for which the process did not run.
func (p *pulse) thawed(since, now mono.Time) {
	if since > p.until {
		return
	}
	if p.due < since {
		p.due = since.Add(pulseEvery - since.Sub(p.due)%pulseEvery)
	}
	if p.due >= now {
		return
	}
	var before choose.Stalls
	if p.stalls != nil {
		before = *p.stalls
	}
	if after, counts := before.With(now, now.Sub(p.due)); counts {
		p.stalls = new(after)
	}
	p.due, p.until = now.Add(pulseEvery), p.until.Add(now.Sub(p.due))
}
