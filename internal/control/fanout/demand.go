package fanout

import (
	"math"
	"slices"
	"time"
)

const (
	// demandMemory is the time constant of the demand that a relay claims slices for.
	demandMemory = 2 * time.Second
	// Demand has ended, as when a cell moves to another relay, once this many draws were due and none came.
	missedDraws = 6
)

// demand is how much of one cap a relay is asked for.
type demand struct {
	latest, recent drawSums
	got            float64 // of latest.wanted
	// seconds is the time that recent covers, so that new demand counts in full at once. quiet is its end, with no draw.
	seconds, quiet float64
}

// drawSums has what was wanted, and the number and sizes of the draws that it came in.
type drawSums struct{ wanted, draws, sizes, squares, logs float64 }

func (d *demand) note(wanted, size float64, got bool) {
	if got {
		d.got += wanted
	}
	if s := &d.latest; size > 0 {
		*s = drawSums{s.wanted + wanted, s.draws + 1, s.sizes + size, s.squares + size*size, s.logs + math.Log(size)}
	}
}

// fold adds the latest draws, which came in span, to the recent ones.
func (d *demand) fold(span time.Duration) {
	keep, r, l := math.Exp(-span.Seconds()/demandMemory.Seconds()), d.recent, d.latest
	if d.quiet += span.Seconds(); l.draws > 0 {
		d.quiet = 0
	} else if r.draws < 1e-3 || r.draws*d.quiet > missedDraws*d.seconds {
		*d = demand{}
		return
	}
	d.recent = drawSums{r.wanted*keep + l.wanted, r.draws*keep + l.draws, r.sizes*keep + l.sizes, r.squares*keep + l.squares, r.logs*keep + l.logs}
	d.seconds, d.latest, d.got = d.seconds*keep+span.Seconds(), drawSums{}, 0
}

// describe returns the figures of a claim: wants, draws and common draws.
func (d *demand) describe() (perSecond, usual, common float64) {
	r := d.recent
	if r.draws == 0 {
		return 0, 0, 0
	}
	return r.wanted / max(d.seconds, roundEvery.Seconds()), r.squares / r.sizes, math.Exp(r.logs / r.draws)
}

// planLengths tracks how long the plans that draw may run. The leader counts the brief part of a slice for
// as long as the relay said, so a longer plan may not use that part until the leader has heard of it.
type planLengths struct {
	// Both are by the number of a request, modulo their size: the longest plan before it, and what it stated.
	seen, stated [32]time.Duration
	latest       time.Duration
	agreed       time.Duration
}

func (p *planLengths) covers(length time.Duration) bool {
	p.latest = max(p.latest, length)
	return length <= p.agreed
}

func (p *planLengths) state(request uint64) time.Duration {
	i := request % uint64(len(p.seen))
	p.seen[i], p.latest = min(p.latest+p.latest/8, time.Minute), 0
	p.stated[i] = slices.Max(p.seen[:])
	return p.stated[i]
}

func (p *planLengths) agree(request uint64) { p.agreed = p.stated[request%uint64(len(p.stated))] }
