package check

import (
	"fmt"
	"time"

	"github.com/lanternfeed/ebb/lab/scenario"
)

const (
	windowLength = 5 * time.Second
	edgeLength   = time.Second
)

// latencies is what the latency gate keeps of a pair, by position in the schedule.
type latencies struct {
	control, treated, bare []micros
	marks                  []mark
	slices                 []*slice
	windows                []window
}

type mark uint8

const (
	labeledEnhanced mark = 1 << iota
	attemptedPlan
)

// windowName is the same in every pair, although an event's time may differ.
type windowName struct {
	kind windowKind
	// from is set for a rolling window, and occurrence for an event's edge.
	from time.Duration
	occurrence
}

type windowKind uint8

const (
	wholeRun windowKind = iota
	rolling
	eventStart
	eventEnd
)

type window struct {
	windowName
	label        string
	begins, ends time.Duration
	span
	// around is the 5 s that surround an event's second, and otherwise empty.
	around span
	// void is set if the rig itself lagged.
	void bool
}

func (p *pair) markLatencies() {
	l := &p.latency
	l.marks = make([]mark, len(p.facts))
	for i := range l.marks {
		if p.treated.rows[i].enhanced {
			l.marks[i] |= labeledEnhanced
		}
		if p.facts[i].attempted != scenario.Baseline {
			l.marks[i] |= attemptedPlan
		}
	}
	if p.run.Interleaved {
		p.means, p.moreFailures = l.interleave(p.wholeSeconds()), l.failuresByCouple(p.wholeSeconds())
	}
	l.windows = p.windows()
	inParallel(len(l.windows), func(w int) {
		l.windows[w].place(p.schedule)
		l.windows[w].void = p.rigLagged(l.windows[w].span)
	})
	p.cutSlices()
}

// place finds the window's requests in a schedule.
func (w *window) place(s *schedule) {
	const margin = (windowLength - edgeLength) / 2
	if w.span = s.between(w.begins, w.ends); w.kind >= eventStart {
		w.around = s.between(w.begins-margin, w.ends+margin)
	}
}

func (p *pair) windows() []window {
	end := p.fleet.Scenario.DurationS.Duration()
	windows := []window{{label: "in the whole run", ends: end}}
	for from := time.Duration(0); end >= windowLength && from+windowLength < end+time.Second; from += time.Second {
		from := min(from, end-windowLength)
		windows = append(windows, window{
			windowName: windowName{kind: rolling, from: from},
			label:      fmt.Sprintf("from %g to %g s", from.Seconds(), (from + windowLength).Seconds()),
			begins:     from, ends: from + windowLength,
		})
	}
	edge := func(o *scenario.Occurrence, kind windowKind, verb string, at time.Duration) {
		if at < end {
			windows = append(windows, window{
				windowName: windowName{kind: kind, occurrence: nameOf(o)},
				label:      fmt.Sprintf("in the second after the %s event %s at %.1f s", o.Kind, verb, at.Seconds()),
				begins:     at, ends: at + edgeLength,
			})
		}
	}
	for i := range p.timeline {
		o := &p.timeline[i]
		edge(o, eventStart, "starts", o.Start)
		edge(o, eventEnd, "ends", o.End)
	}
	return windows
}

// rigLagged reports whether the p99 lag is over the limit for the load generator
// in either run, or for clients in the control. A client that is slow in the
// treated run is the system's own doing.
func (p *pair) rigLagged(in span) bool {
	var control, treated, pickup int
	count := func(n *int, late bool) {
		if late {
			*n++
		}
	}
	for i := in.from; i < in.to; i++ {
		count(&control, p.control.rows[i].sentLate)
		count(&treated, p.treated.rows[i].sentLate)
		count(&pickup, p.control.rows[i].pickedLate)
	}
	return 100*max(control, treated, pickup) > in.to-in.from
}
