package check

import (
	"slices"
	"time"

	"github.com/lanternfeed/ebb/lab/raw"
	"github.com/lanternfeed/ebb/lab/scenario"
)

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
