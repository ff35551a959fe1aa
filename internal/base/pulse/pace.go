package pulse

import (
	"math/rand/v2"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
)

const (
	// A quick pulse beats as often as the monitor thread looks at a busy process. A slow one costs an idle process under 0.1% of a core.
	quick, slow = 10 * time.Millisecond, 200 * time.Millisecond
	// From manyPlans in a window, quick beats cost less than their calls would in waking that thread.
	manyPlans = 20
	// A beat that is alarming late makes the pulse quick too. That, and each plan, counts for one or two windows.
	alarming, window = 4 * time.Millisecond, time.Second
)

// Pace decides when the pulse beats. The zero value is one that has stopped.
type Pace struct {
	since           mono.Time
	present, former demand
	jitter          rand.PCG
}

type demand struct {
	plans  int64
	urgent bool
}

// Next returns the time to the next beat, or 0 if there is none. It is told how late this one is,
// how many plans have begun since the last, and whether anything has asked for a quick pace.
func (p *Pace) Next(now mono.Time, late time.Duration, plans int64, urgent bool) time.Duration {
	if now.Sub(p.since) >= window {
		p.since, p.former, p.present = now, p.present, demand{}
	}
	p.present = demand{p.present.plans + plans, p.present.urgent || urgent}
	most := max(p.present.plans, p.former.plans)
	if late >= alarming && most > 0 {
		p.present.urgent = true
	}
	switch {
	case p.present.urgent || p.former.urgent || most >= manyPlans:
		return quick
	case most == 0:
		return 0
	}
	// Beats at a steady pace could all miss the stalls of a CPU quota, which are as steady.
	return slow*3/4 + time.Duration(p.jitter.Uint64()%uint64(slow/2))
}
