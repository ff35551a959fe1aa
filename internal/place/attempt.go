// Package place decides where the parts of one plan run. It is the client's
// half of what package sched does on a host, and like it a state machine.
//
// A plan is admitted whole: its sharded stages are booked, and one lead part
// must win a core on its value, before any other part is placed. After that its
// parts are committed, and go ahead of plans that have not begun.
package place

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/lanternfeed/ebb/internal/choose"
	"github.com/lanternfeed/ebb/internal/mono"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// Never is what Next returns when nothing is due.
const Never = mono.Time(math.MaxInt64)

// IDBits is how many low bits of an id on a lane tell one attempt's tickets apart.
const IDBits = 12

// MaxCalls is how many calls one attempt may make. Each may be placed twice.
const MaxCalls = 1 << (IDBits - 2)

// Order is one request's plan.
type Order struct {
	// Serial is unique among a client's attempts. An id on a lane, shifted right by IDBits, gives it back.
	Serial uint64
	Plan   *choose.Plan
	// Edge is how much of Value would be lost if the booking failed. Zero means all of it.
	Value, Edge float64
	Size        float64
	Shard       string
	Cutoff      mono.Time
	// Random picks the gates.
	Random uint32
	// Begun marks work that continues a plan admitted further up the call chain.
	Begun bool

	hop time.Duration // to the furthest of the plan's pools
}

// Effects carries out decisions. Its methods must not call the Attempt.
type Effects[G comparable] interface {
	Ticket(gate G, t *pb.LaneTicket)
	Book(gate G, t *pb.LaneTicket)
	Cancel(gate G, id uint64)
	// Send sends a call's payload. t is nil if the gate has offered a core for id.
	Send(gate G, call int, id uint64, t *pb.LaneTicket)
	// Resting reports whether a gate has told this client to stay away.
	Resting(gate G, now mono.Time) bool
	// Fail says that the plan cannot finish. Everything has been cancelled.
	Fail()
}

// Attempt places one plan. It is not safe for concurrent use.
type Attempt[G comparable] struct {
	Order
	dir Directory[G]
	fx  Effects[G]

	lastID   uint64
	cursor   int // moves round each pool, so that parts ask different gates
	bookings []booking[G]
	parts    []part[G] // by call number
	ended    bool
}

// booking is a sharded stage's place on one gate.
type booking[G comparable] struct {
	stage    int
	gate     G
	id       uint64
	answerBy mono.Time // Never once it is taken
}

// New returns an attempt that has sent nothing yet.
func New[G comparable](o Order, dir Directory[G], fx Effects[G]) *Attempt[G] {
	o.hop = leastHop
	for i := range o.Plan.Stages {
		o.hop = max(o.hop, dir.of(&o.Plan.Stages[i], o.Shard).hop())
	}
	return &Attempt[G]{Order: o, dir: dir, fx: fx, lastID: o.Serial << IDBits, cursor: int(o.Random >> 1)}
}

// Call places a share of a stage. Calls are numbered from 0 in the order made.
func (a *Attempt[G]) Call(now mono.Time, stage int, share float64) {
	a.parts = append(a.parts, part[G]{stage: stage, share: share})
	switch {
	case len(a.parts) > MaxCalls:
		a.fail()
	case len(a.parts) == 1 && len(a.bookings) == 0:
		a.book(now, share, Never)
	}
	a.Advance(now)
}

// Book books the plan's sharded stages before any call. It soon ends in Booked or
// in Fail, and within limit unless that is zero, so that there is still time for another plan.
func (a *Attempt[G]) Book(now mono.Time, limit time.Duration) {
	wait := scale(a.Cutoff.Sub(now), bookWait) + a.hop/2
	if limit > 0 {
		wait = min(wait, limit)
	}
	a.book(now, 1/float64(a.Parts(now, usualParts)), now.Add(wait))
}

// Booked reports whether every booking has been taken.
func (a *Attempt[G]) Booked() bool {
	return !a.ended && !slices.ContainsFunc(a.bookings, func(b booking[G]) bool { return b.answerBy != Never })
}

func (a *Attempt[G]) book(now mono.Time, share float64, answerBy mono.Time) {
	answerBy = min(answerBy, a.timesFor(now, 0, share, a.Begun).startBy)
	for i := range a.Plan.Stages {
		st := &a.Plan.Stages[i]
		if !st.Sharded || a.ended {
			continue
		}
		gates := a.dir.of(st, a.Shard).List
		if len(gates) == 0 || a.fx.Resting(gates[a.cursor%len(gates)], now) || answerBy < now {
			a.fail()
			return
		}
		after, _ := a.path(a.Plan.Stages[i+1:], share)
		t := a.ticket(i, 1)
		t.Priority = a.priority(cmp.Or(a.Edge, a.Value))
		t.StartWithinNs, t.FinishWithinNs = int64(answerBy.Sub(now)), int64(a.Cutoff.Sub(now)-after)
		b := booking[G]{i, gates[a.cursor%len(gates)], t.Id, answerBy}
		a.bookings = append(a.bookings, b)
		a.fx.Book(b.gate, t)
	}
}

// ticket describes a share of a stage under a new id.
func (a *Attempt[G]) ticket(stage int, share float64) *pb.LaneTicket {
	st := &a.Plan.Stages[stage]
	a.lastID++
	t := &pb.LaneTicket{
		Id: a.lastID, Plan: a.Plan.Name, Stage: st.Name, Priority: a.priority(a.Value),
		Units: a.Size * share, CostNs: int64(a.cpu(st, share)), Committed: a.Begun,
	}
	for _, d := range st.Draws {
		t.Draws = append(t.Draws, &pb.LaneDraw{Cap: d.Cap, Amount: d.PerSize * t.Units})
	}
	return t
}

// Next is when Advance is due if nothing else happens.
func (a *Attempt[G]) Next() mono.Time {
	next := Never
	if a.ended {
		return next
	}
	for _, b := range a.bookings {
		next = min(next, b.answerBy)
	}
	for i := range a.parts {
		if p := &a.parts[i]; p.state == asking {
			next = min(next, p.startBy, p.widenAt)
		}
	}
	return next
}

// Advance does what is due at now.
func (a *Attempt[G]) Advance(now mono.Time) {
	for _, b := range a.bookings {
		if b.answerBy != Never {
			if now >= b.answerBy {
				a.fail()
			}
			return
		}
	}
	for i := 0; i < len(a.parts) && !a.ended && (i == 0 || a.Begun); i++ {
		a.advancePart(now, i)
	}
}

// End cancels whatever is still out. Nothing is sent after it.
func (a *Attempt[G]) End() {
	if a.ended {
		return
	}
	a.ended = true
	for i := range a.parts {
		a.withdraw(&a.parts[i])
	}
	for _, b := range a.bookings {
		a.fx.Cancel(b.gate, b.id)
	}
}

func (a *Attempt[G]) fail() {
	if !a.ended {
		a.End()
		a.fx.Fail()
	}
}

func (a *Attempt[G]) bookingAt(gate G, id uint64) int {
	return slices.IndexFunc(a.bookings, func(b booking[G]) bool { return b.gate == gate && b.id == id })
}
