package check

import (
	"slices"
	"sort"
	"time"

	"github.com/lanternfeed/ebb/lab/report"
	"github.com/lanternfeed/ebb/lab/scenario"
)

const (
	// leastWindow is how many requests, over all pairs, a slice's window is widened to hold.
	leastWindow = 1000
	// widenStep is how much a window grows at a time, at each end.
	widenStep = 10 * time.Millisecond
)

// slice is the latencies of some requests, which are tested alone.
type slice struct {
	latencies
	name string
	// only says which of Lanternfeed's requests it has, unless it is of another service.
	only    filter
	foreign bool
	// judged is set if the verdict rests on it. Other slices only give figures.
	judged bool
	// before counts its requests before each multiple of widenStep. It is nil if windows are not widened.
	before []int
}

// cutSlices makes the scenario's slices, one for each zone, and those that checks need. Their order is the same in every pair.
func (p *pair) cutSlices() {
	l, s := &p.latency, p.fleet.Scenario
	add := func(name string, only filter, judged bool) {
		if only != (filter{}) && l.sliceOf(only) < 0 {
			l.slices = append(l.slices, &slice{name: name, only: only, judged: judged})
		}
	}
	for _, name := range s.Expect.LatencySlices {
		if p.inGroup[name] != nil {
			add(name, filter{group: name}, true)
		}
	}
	for _, zone := range s.Fleet.Zones {
		add("zone "+zone.Name, filter{zone: zone.Name}, slices.Contains(s.Expect.LatencySlices, scenario.EachZone))
	}
	for i := range s.Expect.Checks {
		if c := &s.Expect.Checks[i]; c.Metric == scenario.BrokenS {
			add(scope(c), filterOf(c), false)
		}
	}
	inParallel(len(l.slices), func(n int) {
		cut, passes := l.slices[n], p.passes(l.slices[n].only)
		var own schedule
		for i, a := range p.arrivals {
			if passes(i) {
				own.arrivals = append(own.arrivals, a)
				cut.control, cut.treated, cut.marks = append(cut.control, l.control[i]), append(cut.treated, l.treated[i]), append(cut.marks, l.marks[i])
			}
		}
		p.placeWindows(cut, &own)
	})
}

// placeWindows gives a slice the pair's windows, by the times of its own requests.
func (p *pair) placeWindows(s *slice, own *schedule) {
	s.windows = slices.Clone(p.latency.windows)
	for i := range s.windows {
		s.windows[i].place(own)
	}
	for at := time.Duration(0); p.realFleet() && at < p.fleet.Scenario.DurationS.Duration()+widenStep; at += widenStep {
		s.before = append(s.before, own.between(0, at).to)
	}
}

// sliceOf is the position of the slice that a filter gives, or else everyRequest.
func (l *latencies) sliceOf(only filter) int {
	return slices.IndexFunc(l.slices, func(s *slice) bool { return s.only == only && !s.foreign })
}

// widened is a window with some steps more at each end. It stops at the ends of the run.
func (s *slice) widened(w *window, steps int) *window {
	wide := *w
	first, last := int(w.begins.Round(widenStep)/widenStep)-steps, int(w.ends.Round(widenStep)/widenStep)+steps
	wide.span = span{s.before[max(first, 0)], s.before[min(last, len(s.before)-1)]}
	if w.around != (span{}) {
		wide.around = span{min(w.around.from, wide.span.from), max(w.around.to, wide.to)}
	}
	return &wide
}

// widen grows a slice's window in every pair alike, until they hold leastWindow requests together.
func (t *pooled) widen() {
	if len(t.cuts) == 0 || t.cuts[0].before == nil || t.size(ofControl) >= leastWindow {
		return
	}
	narrow := slices.Clone(t.parts)
	widenBy := func(steps int) (enough bool) {
		for i, p := range narrow {
			t.parts[i].window = t.cuts[i].widened(p.window, steps+1)
		}
		return t.size(ofControl) >= leastWindow
	}
	widenBy(sort.Search(len(t.cuts[0].before), widenBy))
}

// brokenSeconds counts the broken 5 s windows that start between two times. It looks
// at the slice that a filter gives or, with no filter, at the judged one that has most.
func (j *Judge) brokenSeconds(tests []*pooled, from, to time.Duration, only filter) (most int) {
	asked, counts := j.pairs[0].latency.sliceOf(only), map[int]int{}
	for _, t := range tests {
		looked := t.slice == asked || asked == everyRequest && t.judged
		if looked && t.kind == rolling && from <= t.from && t.from < to && t.brokenGate() >= 0 {
			counts[t.slice]++
			most = max(most, counts[t.slice])
		}
	}
	return most
}

// brokenGate is the position of the first gate that is broken, or -1.
func (t *pooled) brokenGate() int {
	return slices.IndexFunc(t.gates[:], func(g report.LatencyTest) bool { return g.Status == report.Broken })
}

// testsOf keeps the tests of one slice, with the whole run's first.
func testsOf(tests []*pooled, slice int) []*pooled {
	return slices.DeleteFunc(slices.Clone(tests), func(t *pooled) bool { return t.slice != slice })
}
