package scenario

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"
)

// falseNoticeLasts is how long a false notice stands before it is withdrawn.
const falseNoticeLasts = time.Second

// Occurrence is one time that an event happens.
type Occurrence struct {
	*Event
	// Index is the event's position in Scenario.Events, and Round counts its
	// repeats from 0. Together they name the occurrence in raw files.
	Index, Round int
	// Start and End count from the start of the run. An event that outlasts the
	// run, or has no end, ends with the run.
	Start, End time.Duration
	// On is the event's target, or what was picked of it. A partition has Source and Dest instead.
	On, Source, Dest Targets
	// Guests are the machines of a steal event's target. For OneDispatcher they include every relay's.
	Guests []Guest

	fleet *Fleet
}

// Active reports whether t is within the occurrence.
func (o *Occurrence) Active(t time.Duration) bool { return o.Start <= t && t < o.End }

// Reaches is when the occurrence reaches the i'th of its n targets: they are
// spread evenly over SpreadMs. A reclaimed host is told then, dies NoticeMs
// later, and returns at End.
func (o *Occurrence) Reaches(i, n int) time.Duration {
	return o.Start + o.SpreadMs.Duration()*time.Duration(i)/time.Duration(max(n-1, 1))
}

// Timeline is every occurrence of a scenario's events, in order of Start.
type Timeline []Occurrence

// Triggered says when triggers fired, by position in Scenario.Events.
type Triggered map[int]time.Duration

// Timeline resolves the events. One whose trigger is not in triggered starts at
// its AtS. When a trigger fires, resolve again: only occurrences that have not
// started yet move. An event that comes after another counts from the other's
// first start.
func (f *Fleet) Timeline(triggered Triggered) Timeline {
	s := f.Scenario
	runEnd := s.DurationS.Duration()
	var timeline Timeline
	for i := range s.Events {
		e := &s.Events[i]
		first := s.firstStart(i, triggered)
		length := runEnd
		switch {
		case e.ForS > 0:
			length = e.ForS.Duration()
		case e.UntilS > 0:
			length = e.UntilS.Duration() - first
		case e.Kind == FalseNotice:
			length = falseNoticeLasts
		}
		repeat := *cmp.Or(e.Repeat, &Repeat{Times: 1})
		rng := rand.New(rand.NewPCG(f.Seed, uint64(len(pools)+i)))
		o := Occurrence{Event: e, Index: i, Start: first, fleet: f, On: f.resolve(e.Kind, e.Target), Source: f.resolve(e.Kind, e.From), Dest: f.resolve(e.Kind, e.To)}
		for ; o.Round < repeat.Times; o.Round++ {
			if o.Round > 0 {
				o.Start = first + (Seconds(o.Round)*repeat.EveryS + Seconds(2*rng.Float64()-1)*repeat.JitterS).Duration()
			}
			if o.End = min(o.Start+length, runEnd); o.Start < runEnd {
				timeline = append(timeline, o)
			}
		}
	}
	slices.SortStableFunc(timeline, func(a, b Occurrence) int { return cmp.Compare(a.Start, b.Start) })
	f.pick(timeline)
	f.placeGuests(timeline)
	return timeline
}

// HasTriggers reports whether any event's time depends on the treated run,
// which must then go first in its pair so that the control can replay it.
func (s *Scenario) HasTriggers() bool {
	return slices.ContainsFunc(s.Events, func(e Event) bool { return e.Trigger != nil })
}

func (s *Scenario) firstStart(event int, triggered Triggered) time.Duration {
	e := &s.Events[event]
	if at, ok := triggered[event]; ok {
		return at
	}
	if e.After == "" {
		return e.AtS.Duration()
	}
	return s.firstStart(s.eventIndex(e.After), triggered) + e.DelayS.Duration()
}

func (s *Scenario) eventIndex(id string) int {
	return slices.IndexFunc(s.Events, func(e Event) bool { return e.ID == id })
}

// Speed is a host's speed at t: its standing speed, times slow events and a cold
// start. It does not say whether the host is alive.
func (tl Timeline) Speed(h *Host, t time.Duration) float64 {
	speed := h.Speed
	for i := range tl {
		switch o := &tl[i]; {
		case o.Kind == Slow && o.Active(t) && o.On.HasHost(h.Index):
			speed *= o.ramp(1, o.Speed, t)
		case o.Cold != nil && o.End <= t && t < o.End+o.Cold.ForS.Duration() && o.On.HasHost(h.Index):
			speed *= o.Cold.Speed
		}
	}
	return speed
}

// ramp is a value that moves in a line over the occurrence's RampS.
func (o *Occurrence) ramp(from, to float64, t time.Duration) float64 {
	return Curve{{o.Start, from}, {o.Start + o.RampS.Duration(), to}}.At(t)
}

// Stolen is the share of a host's time that neighbors take at t. Speed leaves it out.
func (tl Timeline) Stolen(host int, t time.Duration) float64 {
	left := 1.0
	for i := range tl {
		if o := &tl[i]; o.Kind == Neighbor && o.Active(t) && o.On.HasHost(host) {
			left *= 1 - o.ramp(0, o.Share, t)
		}
	}
	return 1 - left
}

// Only is the part of the timeline that is of these kinds.
func (tl Timeline) Only(kinds ...Kind) Timeline {
	return tl.filter(func(o *Occurrence) bool { return slices.Contains(kinds, o.Kind) })
}

// OnHost is the part of the timeline that has a host in its target, which is quicker to ask about that host.
func (tl Timeline) OnHost(host int) Timeline {
	return tl.filter(func(o *Occurrence) bool { return o.On.HasHost(host) })
}

func (tl Timeline) filter(keep func(*Occurrence) bool) (kept Timeline) {
	for i := range tl {
		if keep(&tl[i]) {
			kept = append(kept, tl[i])
		}
	}
	return kept
}

// CostFactor is what cost events multiply a plan's stage by at t.
func (tl Timeline) CostFactor(p Plan, stage Stage, t time.Duration) float64 {
	factor := 1.0
	for i := range tl {
		if o := &tl[i]; o.Kind == Cost && o.Active(t) && o.Resource == stage && slices.Contains(o.Plans, p) {
			factor *= o.ramp(1, o.Factor, t)
		}
	}
	return factor
}

// Budget is the share of spare capacity that the operator allows at t: the
// lowest of the budget events in force, or 1.
func (tl Timeline) Budget(t time.Duration) float64 {
	share := 1.0
	for i := range tl {
		if o := &tl[i]; o.Kind == Budget && o.Active(t) {
			share = min(share, o.Share)
		}
	}
	return share
}
