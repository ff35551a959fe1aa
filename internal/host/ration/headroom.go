package ration

import (
	"math"
	"sync"
	"time"
)

const (
	// Baseline's peak is that of the last one to two peakSpans. It is unknown for Watch after its calls first overlap.
	peakSpan, Watch = time.Minute, 10 * time.Second
	// A backend that refuses when it is full is barred for firstBar, and barGrowth times as long each time that it does so again.
	firstBar, barGrowth, longestBar = 10 * time.Second, 8, 12 * time.Hour
	// mostConnections is where the count of connections is no longer told apart.
	mostConnections = 1024
)

// Outcome is how a backend ended a call.
type Outcome int

// The outcomes. Applications also refuse for reasons of their own, such as a call's size or a tenant's quota.
const (
	Unknown Outcome = iota // cut short, or failed in another way
	Served
	Refused    // with a status that a full server gives
	TurnedAway // refused, and its connection closed, as by a server that counts connections
)

// Headroom says how many calls of its own Ebb may have in a backend that serves baseline too.
//
// Such a call cannot be taken back, and baseline is never held. So a baseline call whose slot it has is
// queued by the backend, or refused. Ebb therefore uses only the slots that baseline has not needed lately,
// until the backend has shown that it queues, and none once it has shown that it refuses.
//
// It is safe for concurrent use. A nil Headroom has no bounds.
type Headroom struct {
	slots  int
	stated bool // that the backend queues

	mu sync.Mutex
	// What the backend has now. A silent stream counts, since a server that refuses may count it.
	baseline, own, probes, connections int
	// peaks are the most that baseline has had open in this span and in the one before.
	peaks               [2]int
	spanEnds, watchEnds time.Time
	byCalls, byConns    ladder
	bar                 time.Duration
	barEnds             time.Time
	served              time.Time // when a call last was
}

// NewHeadroom is for a backend that runs so many calls at once, and may be stated to queue the rest.
func NewHeadroom(slots int, queues bool) *Headroom {
	return &Headroom{slots: slots, stated: queues, byCalls: make(ladder, slots), byConns: make(ladder, mostConnections)}
}

// Shortage is why a backend gets no extra work.
type Shortage int

// The shortages.
const (
	NoShortage Shortage = iota
	Watching            // baseline's peak is not known yet
	AllNeeded           // by baseline, in a backend that may refuse
	Refuses
)

// Shortage reports whether the backend should be offered for extra work.
func (h *Headroom) Shortage(now time.Time) Shortage {
	if h == nil {
		return NoShortage
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	switch {
	case now.Before(h.barEnds):
		return Refuses
	case h.sizeLocked(now) <= 0:
		return AllNeeded
	case !h.queuesLocked() && now.Before(h.watchEnds):
		return Watching
	}
	return NoShortage
}

// Size is how many calls Ebb may have in the backend.
func (h *Headroom) Size(now time.Time) int {
	if h == nil {
		return math.MaxInt
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.sizeLocked(now)
}

// LastServed is when the backend last served a call.
func (h *Headroom) LastServed() time.Time {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.served
}

func (h *Headroom) queuesLocked() bool { return h.stated || h.byCalls[h.slots-1] < 0 }

func (h *Headroom) sizeLocked(now time.Time) int {
	switch {
	case now.Before(h.barEnds):
		return 0
	case h.queuesLocked():
		return math.MaxInt
	}
	h.rollLocked(now)
	return max(h.slots-max(h.peaks[0], h.peaks[1]), 0)
}

// rollLocked must come before each change of baseline.
func (h *Headroom) rollLocked(now time.Time) {
	if now.Before(h.spanEnds) {
		return
	}
	if now.Sub(h.spanEnds) >= peakSpan {
		h.peaks[0] = h.baseline
	}
	h.peaks, h.spanEnds = [2]int{h.baseline, h.peaks[0]}, now.Add(peakSpan)
}

// Ticket is one call in the backend. It must End once. The zero value counts nothing.
type Ticket struct {
	h     *Headroom
	count *int
	// What the backend had besides, as the call went in. Probes are left out, since few servers count them.
	calls, connections int
}

// Baseline counts a call that is on its way to the backend.
func (h *Headroom) Baseline(now time.Time) Ticket {
	if h == nil {
		return Ticket{}
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	h.rollLocked(now)
	t := Ticket{h, &h.baseline, h.baseline + h.own, h.connections - 1 + h.own}
	if h.baseline++; h.baseline > 1 && h.watchEnds.IsZero() {
		h.watchEnds = now.Add(Watch)
	}
	h.peaks[0] = max(h.peaks[0], h.baseline)
	return t
}

// Extra counts a call of extra work or of a warm-up, if there is room for it.
func (h *Headroom) Extra(now time.Time) (_ Ticket, ok bool) {
	if h == nil {
		return Ticket{}, true
	}
	return h.take(now, &h.own)
}

// Probe is Extra for a health probe.
func (h *Headroom) Probe(now time.Time) (_ Ticket, ok bool) {
	if h == nil {
		return Ticket{}, true
	}
	return h.take(now, &h.probes)
}

func (h *Headroom) take(now time.Time, count *int) (_ Ticket, ok bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.own+h.probes >= h.sizeLocked(now) {
		return Ticket{}, false
	}
	t := Ticket{h, count, h.baseline + h.own, h.connections + h.own}
	*count++
	return t, true
}

// Connection counts one of baseline's connections to the backend. Each of Ebb's own calls is taken to have one more.
func (h *Headroom) Connection() (closed func()) {
	if h == nil {
		return func() {}
	}
	add := func(n int) {
		h.mu.Lock()
		defer h.mu.Unlock()
		h.connections += n
	}
	add(1)
	return func() { add(-1) }
}

// End notes that the call has left the backend.
func (t Ticket) End(now time.Time, outcome Outcome) {
	h := t.h
	if h == nil {
		return
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	h.rollLocked(now)
	*t.count--
	var lead int8
	switch {
	case outcome == Served:
		h.served = now
		h.byCalls.served(t.calls)
		h.byConns.served(t.connections)
	case outcome != Unknown && t.count == &h.baseline: // A plan whose calls are all refused must not stop the others.
		lead = h.byCalls.refused(t.calls)
	}
	if outcome == TurnedAway && t.connections >= h.slots {
		lead = max(lead, h.byConns.refused(t.connections))
	}
	switch {
	case lead <= 0:
		return
	case now.Before(h.barEnds): // The rest of one burst.
	case lead == 1:
		h.bar = firstBar
	default:
		h.bar = min(max(h.bar*barGrowth, firstBar), longestBar)
	}
	h.barEnds = now.Add(h.bar)
}

// ladder tells a server that is full from an application that refuses some calls. The first refuses most of the calls that
// come behind a certain number of others. So rung i has refusals less answers, of the calls that came behind more than i.
type ladder []int8

// farthest bounds a rung, so that a server which changes is believed after so many calls.
const farthest = 16

func (l ladder) below(others int) ladder { return l[:min(max(others, 0), len(l))] }

func (l ladder) served(behind int) {
	for i, rung := range l.below(behind) {
		l[i] = max(rung-1, -farthest)
	}
}

// refused returns the greatest lead that refusals have on one of the call's rungs.
func (l ladder) refused(behind int) (lead int8) {
	for i, rung := range l.below(behind) {
		l[i] = min(rung+1, farthest)
		lead = max(lead, l[i])
	}
	return lead
}
