package sim

import (
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/lab/scenario"
	"github.com/lanternfeed/ebb/lab/trace"
)

// neighbor is whoever takes whole milliseconds of a host's cores, ahead of all its work.
type neighbor struct {
	host, cores int
	trace       *trace.Trace
	events      scenario.Timeline // empty for most hosts
}

// has reports whether the neighbor has a core at t, and when that millisecond ends. A number
// past the last core is of a task that started just before another gave that core up.
func (n *neighbor) has(core int, t mono.Time) (taken bool, until mono.Time) {
	from := t - t%mono.Time(time.Millisecond)
	at := from.Sub(origin)
	return n.trace.Taken(n.host, core%n.cores, at, n.events.Stolen(n.host, at)), from.Add(time.Millisecond)
}

// after is when a core has run for d, counting from t.
func (n *neighbor) after(core int, t mono.Time, d time.Duration) mono.Time {
	for len(n.events) > 0 {
		taken, until := n.has(core, t)
		if !taken && until.Sub(t) >= d {
			break
		} else if !taken {
			d -= until.Sub(t)
		}
		t = until
	}
	return t.Add(d)
}

// took is how much of a core the neighbor has between two times.
func (n *neighbor) took(core int, from, to mono.Time) (sum time.Duration) {
	for len(n.events) > 0 && from < to {
		taken, until := n.has(core, from)
		if taken {
			sum += min(until, to).Sub(from)
		}
		from = until
	}
	return sum
}
