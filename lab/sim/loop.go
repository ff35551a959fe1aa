package sim

import (
	"math"
	"math/rand/v2"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
)

const never = mono.Time(math.MaxInt64)

// loop is the events of one cell, one zone or the control plane, in order of time.
// During an epoch it touches nothing that belongs to another loop.
type loop struct {
	_      cacheLine
	now    mono.Time
	source rand.PCG
	rand   rand.Rand
	events queue
	pushed uint64
	// outbox holds events for other loops until the epoch ends.
	outbox []parcel
	// nearest is the least that extra work has ever needed to reach another loop.
	nearest time.Duration
	// Loops that share something take turns on one core, as a team. follows leads to the team's
	// leader, and joining lists the teams that the loop wants to be in from the next epoch.
	follows *loop
	joining []**loop

	spareRequests spares[request]
	spareCalls    spares[call]
	spareJobs     spares[job]
	_             cacheLine
}

// cacheLine keeps what different cores write apart.
type cacheLine [64]byte

type event struct {
	at    mono.Time
	order uint64 // settles ties, first come first served
	// to, if set, is where the event must be handled. Otherwise it just happens.
	to *port
	do func()
}

type parcel struct {
	loop *loop
	event
}

func (e *event) before(other *event) bool {
	return e.at < other.at || e.at == other.at && e.order < other.order
}

func newLoop(now mono.Time, seed, stream uint64, rate float64) *loop {
	l := &loop{now: now, events: newQueue(now, rate), nearest: math.MaxInt64, source: *rand.NewPCG(seed, stream)}
	l.rand = *rand.New(&l.source)
	return l
}

// elapsed is the time since the start of the run.
func (l *loop) elapsed() time.Duration { return l.now.Sub(origin) }

// upTo draws a duration from 0 up to d.
func (l *loop) upTo(d time.Duration) time.Duration {
	return time.Duration(l.rand.Float64() * float64(d))
}

// at makes something happen that no process's state can stop.
func (l *loop) at(t mono.Time, do func()) { l.push(event{at: t, do: do}) }

// pushTo schedules an event on any loop. Another loop gets it after this epoch, and at once if it is then past due.
func (l *loop) pushTo(other *loop, e event) {
	if other == l {
		l.push(e)
		return
	}
	l.outbox = append(l.outbox, parcel{other, e})
}

// forward empties the outbox. No loop may be running.
func (l *loop) forward() {
	for _, p := range l.outbox {
		p.loop.push(p.event)
	}
	clear(l.outbox)
	l.outbox = l.outbox[:0]
}

func (l *loop) push(e event) {
	l.pushed++
	e.at, e.order = max(e.at, l.now), l.pushed
	l.events.add(e)
}

// runUntil handles every event before end.
func (l *loop) runUntil(end mono.Time) {
	for l.events.hasBefore(end) {
		e := l.events.take()
		if l.now = e.at; e.to == nil {
			e.do()
		} else {
			e.to.deliver(e.do)
		}
	}
	l.now = end
}

// alarm wakes a process at the earliest time that it was set for. It may also ring
// when nothing is due any more, so its owner checks, and sets it again.
type alarm struct {
	proc *process
	to   *port
	due  mono.Time
	ring func()
}

func (p *process) newAlarm(wake func()) *alarm {
	a := &alarm{proc: p, to: &p.self, due: never}
	a.ring = func() {
		if a.due <= p.now {
			a.due = never
			wake()
		}
	}
	return a
}

func (a *alarm) set(t mono.Time) {
	if t < a.due {
		a.due = t
		a.proc.push(event{at: t, to: a.to, do: a.ring})
	}
}

// setLate sets the alarm as a real timer would keep it. Time then always passes
// between two rings, even for an owner that is forever due.
func (a *alarm) setLate(t mono.Time, by time.Duration) {
	if t != never {
		a.set(max(t, a.proc.now).Add(by))
	}
}
