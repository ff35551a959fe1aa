package mono

import "time"

const (
	// remoteMemory is how long a reading is preferred to later ones that were slower to arrive.
	remoteMemory = time.Second
	// One clock may lose a part in drift against another.
	drift = 2000
)

// Remote is what can be known of another process's clock from the readings that it
// sends. A reading is never ahead of that clock when it arrives, however long it took.
// The zero value has had none.
type Remote struct {
	best, next reading // next is the best since best was taken
}

type reading struct{ theirs, at Time }

// ahead is the least by which the other clock is ahead at now.
func (r reading) ahead(now Time) time.Duration { return r.theirs.Sub(r.at) - now.Sub(r.at)/drift }

// Hear takes a reading that has just arrived.
func (r *Remote) Hear(now, theirs Time) {
	heard := reading{theirs, now}
	if r.next.at == r.best.at || heard.ahead(now) >= r.next.ahead(now) {
		r.next = heard
	}
	if r.best.at == 0 || r.next.ahead(now) >= r.best.ahead(now) || now.Sub(r.best.at) > remoteMemory {
		if r.best = r.next; now.Sub(r.best.at) > remoteMemory {
			r.best, r.next = heard, heard
		}
	}
}

// Least is the least that the other clock can read when this one reads t. It is
// early by the time that a frame takes to arrive, which leaves an answer as long.
func (r *Remote) Least(t Time) Time { return t.Add(r.best.ahead(max(t, r.best.at))) }

// Trip is a round trip, as it has been lately.
type Trip time.Duration

// Hear takes a frame that has just arrived, and that its sender stamped with Remote.Least.
// A rise counts only so far, since one hiccup is not distance.
func (t *Trip) Hear(now, sent Time) {
	const gain, rise, most = 8, time.Millisecond, time.Minute
	old := time.Duration(*t)
	*t = Trip(old + (min(max(now.Sub(sent), 0), 2*old+rise, most)-old)/gain)
}
