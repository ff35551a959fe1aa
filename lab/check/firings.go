package check

import (
	"slices"
	"strings"
	"time"

	"github.com/lanternfeed/ebb/lab/raw"
	"github.com/lanternfeed/ebb/lab/scenario"
)

// controllerPrefix starts a controller's name in a raw.Firing.
const controllerPrefix = "controller-"

// firings is when the occurrences really reached each node.
type firings map[occurrence][]raw.Firing

func readFirings(rows raw.Rows[raw.Firing]) (firings, error) {
	fired := firings{}
	err := rows.Each(func(f *raw.Firing) {
		name := occurrence{f.Event, f.Round}
		fired[name] = append(fired[name], *f)
	})
	return fired, err
}

// first is the earliest start or end of an occurrence on the nodes that pass a
// test, or the planned time if none was recorded.
func (f firings) first(o *scenario.Occurrence, planned time.Duration, test func(*raw.Firing) bool) time.Duration {
	at, found, rows := planned, false, f[nameOf(o)]
	for i := range rows {
		if test(&rows[i]) && (!found || rows[i].At < at) {
			at, found = rows[i].At, true
		}
	}
	return at
}

// apply gives the timeline as it really happened.
func (f firings) apply(planned scenario.Timeline) scenario.Timeline {
	actual := slices.Clone(planned)
	for i := range actual {
		o := &actual[i]
		o.Start = f.first(o, o.Start, func(f *raw.Firing) bool { return !f.Ends })
		o.End = f.first(o, o.End, func(f *raw.Firing) bool { return f.Ends })
	}
	return actual
}

// missed lists the occurrences that act on nodes and reached none, as when there
// was no leader to kill.
func (f firings) missed(planned scenario.Timeline) scenario.Timeline {
	return slices.DeleteFunc(slices.Clone(planned), func(o scenario.Occurrence) bool {
		return len(f[nameOf(&o)]) > 0 || !o.Kind.Stops() && o.Kind != scenario.FalseNotice && o.Kind != scenario.Disk
	})
}

// lostMajorities gives a crash of the controllers for each stretch in which two of
// the three were dead or frozen. Only the firings say which node a leader was.
func (f firings) lostMajorities(planned scenario.Timeline) (crashes scenario.Timeline) {
	type absence struct {
		node       string
		start, end time.Duration
	}
	var absences []absence
	for i := range planned {
		o := &planned[i]
		for _, began := range f[nameOf(o)] {
			if !o.Kind.Stops() || began.Ends || !strings.HasPrefix(began.Node, controllerPrefix) {
				continue
			}
			a := absence{began.Node, began.At, f.first(o, o.End, func(f *raw.Firing) bool { return f.Ends && f.Node == began.Node })}
			for _, b := range absences {
				if start, end := max(a.start, b.start), min(a.end, b.end); a.node != b.node && start < end {
					crash := *o
					crash.Event, crash.Start, crash.End = &scenario.Event{Kind: scenario.Crash}, start, end
					crash.On = scenario.Targets{Roles: []scenario.Role{scenario.Controller}}
					crashes = append(crashes, crash)
				}
			}
			absences = append(absences, a)
		}
	}
	return crashes
}
