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
// until the route that it calls has shown a queue, and none once it has shown that it refuses.
//
// It is safe for concurrent use. A nil Headroom has no bounds.
type Headroom struct {
	slots  int
	stated bool // that the backend queues

	mu sync.Mutex
	// What the backend has now. A silent stream counts, since a server that refuses may count it.
	baseline, checks, own, probes, connections int
	// peaks are the most that baseline and its checks have had open in this span and in the one before.
	peaks               [2]int
	spanEnds, watchEnds time.Time
	byCalls, byConns    ladder
	bar                 time.Duration
	barEnds             time.Time
	tickets             uint64
	burst               burst
	queues              queues
	route               Route // of the last call of extra work
}

// NewHeadroom is for a backend that runs so many calls at once, and may be stated to queue the rest.
func NewHeadroom(slots int, stated bool) *Headroom {
	return &Headroom{slots: slots, stated: stated, queues: queues{}, byCalls: make(ladder, slots), byConns: make(ladder, mostConnections)}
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
	route := h.route
	if route == 0 { // Only an offer brings the call that tells.
		route = h.queues.anyShown()
	}
	switch {
	case now.Before(h.barEnds):
		return Refuses
	case h.sizeLocked(now, route) <= 0:
		return AllNeeded
	case !h.queuesLocked(route) && now.Before(h.watchEnds):
		return Watching
	}
	return NoShortage
}

// Size is how many calls Ebb may have in the backend, for one of a route to go in.
func (h *Headroom) Size(now time.Time, route Route) int {
	if h == nil {
		return math.MaxInt
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.sizeLocked(now, route)
}

func (h *Headroom) queuesLocked(route Route) bool { return h.stated || h.queues.shown(route) }

func (h *Headroom) sizeLocked(now time.Time, route Route) int {
	switch {
	case now.Before(h.barEnds):
		return 0
	case h.queuesLocked(route):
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
		h.peaks[0] = h.baseline + h.checks
	}
	h.peaks, h.spanEnds = [2]int{h.baseline + h.checks, h.peaks[0]}, now.Add(peakSpan)
}

// Ticket is one call in the backend. It must End once. The zero value counts nothing.
type Ticket struct {
	h     *Headroom
	count *int
	// number is how many tickets there had been, with this one.
	number uint64
	// What the backend had besides, as the call went in. Probes are left out, since few servers count them.
	calls, connections int
	place              place
}

// Baseline counts a call that is on its way to the backend.
func (h *Headroom) Baseline(now time.Time) Ticket {
	if h == nil {
		return Ticket{}
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	h.rollLocked(now)
	h.tickets++
	t := Ticket{h: h, count: &h.baseline, number: h.tickets, calls: h.baseline + h.own, connections: h.connections - 1 + h.own}
	if h.baseline++; h.baseline > 1 && h.watchEnds.IsZero() {
		h.watchEnds = now.Add(Watch)
	}
	h.notePeakLocked()
	return t
}

// On returns baseline's ticket with its route, which is read after the call has begun.
func (t Ticket) On(route Route) Ticket {
	if t.h != nil && t.place.route == 0 {
		t.h.mu.Lock()
		defer t.h.mu.Unlock()
		t.place = t.h.queues.join(route)
	}
	return t
}

// Check counts a probe that is made for a load balancer. Like baseline, it goes in at once, and extra work must leave it room.
func (h *Headroom) Check(now time.Time) Ticket {
	if h == nil {
		return Ticket{}
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	h.rollLocked(now)
	h.checks++
	h.notePeakLocked()
	return Ticket{h: h, count: &h.checks}
}

// Extra counts a call of extra work, if there is room for it.
func (h *Headroom) Extra(now time.Time, route Route) (_ Ticket, ok bool) {
	if h == nil {
		return Ticket{}, true
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	h.route = route
	return h.takeLocked(now, route, &h.own)
}

// Warmup is Extra for a warm-up, whose route need not be that of extra work.
func (h *Headroom) Warmup(now time.Time, route Route) (_ Ticket, ok bool) {
	if h == nil {
		return Ticket{}, true
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.takeLocked(now, route, &h.own)
}

// Probe is Extra for a health probe of Ebb's own, which has the room that extra work has.
func (h *Headroom) Probe(now time.Time) (_ Ticket, ok bool) {
	if h == nil {
		return Ticket{}, true
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.takeLocked(now, h.route, &h.probes)
}

func (h *Headroom) takeLocked(now time.Time, route Route, count *int) (_ Ticket, ok bool) {
	if h.own+h.probes >= h.sizeLocked(now, route) {
		return Ticket{}, false
	}
	h.tickets++
	t := Ticket{h: h, count: count, number: h.tickets, calls: h.baseline + h.own, connections: h.connections + h.own}
	if *count++; count == &h.own && route != 0 {
		t.place = h.queues.join(route)
	}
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
	if *t.count--; t.place.route != 0 {
		h.queues.leave(t.place, h.slots, outcome)
	}
	switch {
	case outcome == Served:
		h.byCalls.served(t.calls)
		h.byConns.served(t.connections)
	case outcome == TurnedAway, outcome == Refused && t.count == &h.baseline: // A plan whose calls are all refused must not stop the others.
		h.refusedLocked(now, t, outcome)
	}
}

// notePeakLocked counts one check at most. They are made in turn, and each one's ticket outlasts it by a moment.
func (h *Headroom) notePeakLocked() { h.peaks[0] = max(h.peaks[0], h.baseline+min(h.checks, 1)) }
