package scenario

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"
)

// falseNoticeLasts is how long a false notice stands before it is withdrawn.
const falseNoticeLasts = time.Second

// Targets is a resolved list of targets.
type Targets struct {
	Members
	Roles []Role
}

// HasRole reports whether the list names r itself.
func (t Targets) HasRole(r Role) bool { return slices.Contains(t.Roles, r) }

// Occurrence is one time that an event happens.
type Occurrence struct {
	*Event
	// Index is the event's position in Scenario.Events, and Round counts its
	// repeats from 0. Together they name the occurrence in raw files.
	Index, Round int
	// Start and End count from the start of the run. An event that outlasts the
	// run, or has no end, ends with the run.
	Start, End time.Duration
	// On is the event's target. A partition has Source and Dest instead.
	On, Source, Dest Targets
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
		o := Occurrence{Event: e, Index: i, Start: first, On: f.resolve(e.Target), Source: f.resolve(e.From), Dest: f.resolve(e.To)}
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

func (f *Fleet) resolve(names []string) Targets {
	var t Targets
	for _, name := range names {
		if m, ok := f.Members[name]; ok {
			t.Hosts = append(t.Hosts, m.Hosts...)
			t.Clients = append(t.Clients, m.Clients...)
		} else if !t.HasRole(Role(name)) {
			t.Roles = append(t.Roles, Role(name))
		}
	}
	slices.Sort(t.Hosts)
	slices.Sort(t.Clients)
	t.Hosts, t.Clients = slices.Compact(t.Hosts), slices.Compact(t.Clients)
	return t
}

// Speed is a host's speed at t: its standing speed, times slow events and a cold
// start. It does not say whether the host is alive.
func (tl Timeline) Speed(h *Host, t time.Duration) float64 {
	speed := h.Speed
	for i := range tl {
		switch o := &tl[i]; {
		case o.Kind == Slow && o.Active(t) && o.On.HasHost(h.Index):
			speed *= Curve{{o.Start, 1}, {o.Start + o.RampS.Duration(), o.Speed}}.At(t)
		case o.Cold != nil && o.End <= t && t < o.End+o.Cold.ForS.Duration() && o.On.HasHost(h.Index):
			speed *= o.Cold.Speed
		}
	}
	return speed
}

// CostFactor is what cost events multiply a plan's stage by at t.
func (tl Timeline) CostFactor(p Plan, stage Stage, t time.Duration) float64 {
	factor := 1.0
	for i := range tl {
		if o := &tl[i]; o.Kind == Cost && o.Active(t) && o.Resource == stage && slices.Contains(o.Plans, p) {
			factor *= o.Factor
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
