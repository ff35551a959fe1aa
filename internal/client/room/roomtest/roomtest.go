// Package roomtest runs a rule for holds in a service on virtual time, behind a limit that the rule cannot see.
package roomtest

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"sort"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/client/room"
)

// Rule has the methods of a room.Room.
type Rule interface {
	Enter(now, start mono.Time, endpoint string, signs room.Signs) (room.Seat, *room.Hold)
	Leave(mono.Time, *room.Seat, time.Duration)
	Ahead(room.Place)
	Hold(mono.Time, *room.Hold) bool
	Unhold(mono.Time, *room.Hold)
}

// Service gets requests at random. Its baselines have a median of 20 ms and a p99 of 80 ms.
type Service struct {
	PerSecond float64
	// Requests is how many come in all. Zero means 50,000.
	Requests int
	// Paced requests come at even intervals.
	Paced bool
	// Callers, unless zero, send all the requests instead. Each waits for its reply, and then for about Pause.
	Callers int
	Pause   time.Duration
	// Stagger is the time between one caller's start and the next's.
	Stagger time.Duration
	// SlowerP99 says that its endpoint is allowed one.
	SlowerP99 bool
	// Each of its Processes takes Places requests at once. More queue, or are refused if it Sheds.
	Processes, Places int
	Sheds             bool
	Plan              time.Duration
	// Before is how long a request has its place before the rule sees it.
	Before time.Duration
	// Unseen is about how long it keeps its place after the rule has seen it leave.
	Unseen time.Duration
	// Other, unless zero, is about how long the requests of a second endpoint take. They are as many, and need no place.
	Other time.Duration
}

// Outcome is what a service's callers saw. Its shares are of all requests.
type Outcome struct {
	P99                       time.Duration
	Refused, Enhanced, Wasted float64
	// LastRefused is how long after the start that was.
	LastRefused time.Duration
}

// Where p99 may rise, plans begin gradually over the first warmUp requests, as in a safe start.
const warmUp = 500

type event struct {
	at mono.Time
	do func()
}

type process struct {
	Rule
	open int
}

type request struct {
	arrived  mono.Time
	baseline time.Duration
	luck     float64
	unseen   time.Duration
}

type run struct {
	Service
	Outcome
	now       mono.Time
	events    []event
	processes []*process
	queue     []request
	times     []time.Duration

	sent          int
	random, other *rand.Rand
}

// Run gives each process a new rule. A seed always brings the same requests.
func (s Service) Run(seed uint64, newRule func() Rule) Outcome {
	s.Requests = cmp.Or(s.Requests, 50000)
	r := &run{Service: s, random: rand.New(rand.NewPCG(seed, 0)), other: rand.New(rand.NewPCG(seed, 1))}
	for range s.Processes {
		r.processes = append(r.processes, &process{Rule: newRule()})
	}
	for i := range s.Callers {
		r.after(time.Duration(i)*s.Stagger, r.callAgain)
	}
	for next := mono.Time(0); s.Callers == 0 && r.sent < r.Requests; r.arrive() {
		gaps := 1.0
		if !s.Paced {
			gaps = r.random.ExpFloat64()
		}
		next = next.Add(time.Duration(gaps / s.PerSecond * 1e9))
		r.advance(next)
	}
	r.advance(math.MaxInt64)
	slices.Sort(r.times)
	r.P99 = r.times[len(r.times)*99/100]
	return r.Outcome
}

// one is a request's share.
func (r *run) one() float64 { return 1 / float64(r.Requests) }

func (r *run) callAgain() {
	const trip = 5 * time.Microsecond
	r.after(time.Duration((0.5+r.other.Float64())*float64(r.Pause+trip)), func() {
		if r.sent < r.Requests {
			r.arrive()
		}
	})
}

func (r *run) arrive() {
	r.sent++
	r.queue = append(r.queue, request{r.now, time.Duration(20e6 * math.Exp(0.6*r.random.NormFloat64())), r.random.Float64(), time.Duration((0.5 + r.other.Float64()) * float64(r.Unseen))})
	if p := r.processes[0]; r.Other > 0 {
		seat := r.enter(p, "other")
		r.after(time.Duration(r.random.ExpFloat64()*float64(r.Other)), func() { p.Leave(r.now, &seat, 0) })
	}
	if r.accept(); r.Sheds && len(r.queue) > 0 {
		r.queue, r.Refused, r.LastRefused = nil, r.Refused+r.one(), r.now.Sub(0)
	}
}

func (r *run) advance(to mono.Time) {
	for len(r.events) > 0 && r.events[0].at <= to {
		e := r.events[0]
		r.now, r.events = e.at, r.events[1:]
		e.do()
	}
	r.now = to
}

func (r *run) after(d time.Duration, do func()) {
	at := r.now.Add(d)
	r.events = slices.Insert(r.events, sort.Search(len(r.events), func(i int) bool { return r.events[i].at > at }), event{at, do})
}

// accept gives the first request in the queue to a process with a free place. The processes take turns.
func (r *run) accept() {
	if i := slices.IndexFunc(r.processes, func(p *process) bool { return p.open < r.Places }); i >= 0 && len(r.queue) > 0 {
		p, q := r.processes[i], r.queue[0]
		r.processes, r.queue = append(slices.Delete(r.processes, i, i+1), p), r.queue[1:]
		p.open++
		r.after(r.Before, func() { r.serve(p, q) })
	}
}

func (r *run) enter(p *process, endpoint string) room.Seat {
	seat, ended := p.Enter(r.now, r.now.Add(-r.Before), endpoint, room.Signs{})
	if ended != nil {
		r.after(200*time.Microsecond, ended.End) // A reply takes a moment to leave.
	}
	return seat
}

func (r *run) serve(p *process, q request) {
	seat := r.enter(p, "home")
	reply := func() {
		p.Leave(r.now, &seat, 0)
		r.after(q.unseen, func() {
			p.open--
			r.times = append(r.times, r.now.Sub(q.arrived))
			if r.accept(); r.Callers > 0 {
				r.callAgain()
			}
		})
	}
	r.after(q.baseline, func() {
		switch {
		case r.SlowerP99 && seat.Full, !r.SlowerP99 && q.luck < seat.Crowded:
			reply()
		case r.SlowerP99 && r.sent < warmUp && q.luck > float64(r.sent)/warmUp:
			reply()
		case r.Plan <= q.baseline:
			p.Ahead(seat.Place)
			r.Enhanced += r.one()
			reply()
		default:
			r.hold(p, q, seat.Place, reply)
		}
	})
}

func (r *run) hold(p *process, q request, place room.Place, reply func()) {
	h, over := &room.Hold{Start: r.now.Add(-q.baseline), Place: place, PastPeak: r.SlowerP99}, false
	end := func(as *float64) {
		if !over {
			over, *as = true, *as+r.one()
			p.Unhold(r.now, h)
			reply()
		}
	}
	if h.End = func() { end(&r.Wasted) }; p.Hold(r.now, h) {
		r.after(r.Plan-q.baseline, func() { end(&r.Enhanced) })
		return
	}
	r.Wasted += r.one()
	reply()
}
