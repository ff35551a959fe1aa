package scenario

import (
	"math"
	"math/rand/v2"
	"time"
)

// A share that changes is looked at this often in the time that it takes to change, or else each leastLook.
const looksPerChange, leastLook = 8, time.Millisecond

// Pauses draws when a Guest is paused during one occurrence. It is not safe for concurrent use.
type Pauses struct {
	// Due is when Step is to be called next. There are no more pauses once it is the occurrence's End.
	Due time.Duration

	o     *Occurrence
	guest *Guest
	rng   *rand.Rand
	share func(t time.Duration) float64
	look  time.Duration
	// begins says that a pause begins at Due. Otherwise the share is only looked at again.
	begins bool
}

// Pauses returns the pauses that depend on the seed alone, and so are the same in both halves of a pair.
func (o *Occurrence) Pauses(g *Guest) *Pauses {
	look := o.End - o.Start
	if o.Shares != nil {
		look = o.SpellS.Duration() / looksPerChange
	}
	return o.newPauses(g, 0, look, g.Share)
}

// AddedPauses returns those that extra work draws, or nil if it draws none. They may overlap the others.
// extraCPU says how much CPU extra work has had on the guest's hosts so far.
func (o *Occurrence) AddedPauses(g *Guest, extraCPU func() time.Duration) *Pauses {
	if o.WithExtra == 0 || len(g.Hosts) == 0 {
		return nil
	}
	use := recentUse{span: max(o.LagS.Duration(), leastLook)}
	cores := float64(len(g.Hosts) * o.fleet.Shape.HostCores)
	return o.newPauses(g, 1, use.span/looksPerChange, func(t time.Duration) float64 {
		own := g.Share(t)
		all := min(own+o.WithExtra*use.add(t, extraCPU())/cores, MostStolen)
		return (all - own) / (1 - own) // These take their share of what the others leave.
	})
}

func (o *Occurrence) newPauses(g *Guest, stream int, look time.Duration, share func(time.Duration) float64) *Pauses {
	rng := rand.New(rand.NewPCG(g.seed, ^uint64(2*o.Round+stream)))
	return &Pauses{Due: o.Start, o: o, guest: g, rng: rng, share: share, look: max(look, leastLook)}
}

// Step returns the length of the pause that begins at Due, which may be zero, and moves Due to its end or beyond.
func (p *Pauses) Step() (length time.Duration) {
	o, share := p.o, p.share(p.Due)
	odds, left := share/(1-share), float64(o.End-p.Due)
	if p.begins {
		mean, factor := o.BurstMs, p.rng.ExpFloat64()
		if o.RunMs > 0 {
			mean, factor = o.RunMs*Millis(odds), math.Exp(o.PauseSigma*p.rng.NormFloat64()-o.PauseSigma*o.PauseSigma/2)
		}
		length = time.Duration(min(float64(mean)*factor*float64(time.Millisecond), left))
	}
	run := o.RunMs
	if run == 0 {
		run = o.BurstMs / Millis(odds)
	}
	// An exponential wait forgets how long it has lasted, so it can be drawn anew at each look.
	wait := float64(run) * p.rng.ExpFloat64() * float64(time.Millisecond)
	if p.begins = wait < float64(p.look); !p.begins {
		wait = float64(p.look)
	}
	p.Due = min(p.Due+length+time.Duration(wait), o.End)
	return length
}

// recentUse turns readings of a CPU clock into the cores in use over the last span.
type recentUse struct {
	span     time.Duration
	readings []useReading // the first is the last from before the span
}

type useReading struct{ at, cpu time.Duration }

func (u *recentUse) add(at, cpu time.Duration) (cores float64) {
	u.readings = append(u.readings, useReading{at, cpu})
	for len(u.readings) > 1 && u.readings[1].at <= at-u.span {
		u.readings = u.readings[1:]
	}
	first := u.readings[0]
	if first.at >= at-u.span { // Nothing is known from before the first reading.
		return float64(cpu-first.cpu) / float64(max(at-first.at, 1))
	}
	next := u.readings[1]
	before := float64(next.cpu-first.cpu) * float64(at-u.span-first.at) / float64(next.at-first.at)
	return (float64(cpu-first.cpu) - before) / float64(u.span)
}
