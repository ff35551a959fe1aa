package ration

import (
	"slices"
	"time"
)

// burst is a run of refused calls that overlapped. They had no slots, so they did not fill the backend for each other:
// each counts as behind what the first of them was. That one may end last, so what they have changed can be put back.
type burst struct {
	// A call with a ticket up to this number was open at the last refusal.
	lastTicket         uint64
	calls, connections int
	// Whether it has a refusal that each ladder counts.
	ofBaseline, turnedAway bool

	// How things stood before it.
	byCalls, byConns ladder
	bar              time.Duration
	began, barEnds   time.Time
}

func (h *Headroom) refusedLocked(now time.Time, t Ticket, outcome Outcome) {
	b := &h.burst
	if t.number > b.lastTicket {
		*b = burst{
			calls: t.calls, connections: t.connections, byCalls: slices.Clone(h.byCalls), byConns: slices.Clone(h.byConns),
			bar: h.bar, began: now, barEnds: h.barEnds,
		}
	}
	b.lastTicket, b.calls, b.connections = h.tickets, min(b.calls, t.calls), min(b.connections, t.connections)
	if t.count == &h.baseline {
		b.ofBaseline = true
		h.byCalls.refused(b.calls)
	}
	if outcome == TurnedAway && t.connections >= h.slots {
		b.turnedAway = true
		h.byConns.refused(b.connections)
	}
	h.byCalls.putBack(b.calls, b.byCalls)
	h.byConns.putBack(b.connections, b.byConns)

	var full, again bool
	if b.ofBaseline {
		full = h.byCalls.leads(b.calls)
		// A backend that is stated to queue is not full with slots to spare.
		again = full && b.byCalls.leads(b.calls) && (!h.stated || b.calls >= h.slots)
	}
	if b.turnedAway && h.byConns.leads(b.connections) {
		full, again = true, again || b.byConns.leads(b.connections)
	}
	switch h.bar, h.barEnds = b.bar, b.barEnds; {
	case !full:
		return
	case b.began.Before(b.barEnds): // Extra work has not been tried again.
	case again:
		h.bar = min(max(h.bar*barGrowth, firstBar), longestBar)
	default:
		h.bar = firstBar
	}
	if h.barEnds = now.Add(h.bar); b.calls >= h.slots {
		h.queues.forget()
	}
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

func (l ladder) refused(behind int) {
	for i, rung := range l.below(behind) {
		l[i] = min(rung+1, farthest)
	}
}

// putBack takes the refusals since before off the rungs that a call behind so many others does not reach.
func (l ladder) putBack(behind int, before ladder) {
	for i := len(l.below(behind)); i < len(l); i++ {
		l[i] = min(l[i], before[i])
	}
}

// leads reports whether refusals lead on one of such a call's rungs.
func (l ladder) leads(behind int) bool {
	return slices.ContainsFunc(l.below(behind), func(rung int8) bool { return rung > 0 })
}
