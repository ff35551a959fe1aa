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
	"github.com/lanternfeed/ebb/internal/client/choose"
	"github.com/lanternfeed/ebb/internal/client/room"
)

// Rule has the methods of a room.Room.
type Rule interface {
	Enter(now, start mono.Time, endpoint string, signs room.Signs) (room.Seat, *room.Hold)
	Leave(mono.Time, *room.Seat, time.Duration) bool
	Ended(now mono.Time, p room.Place, rest, held time.Duration)
	Deserted(mono.Time, room.Place, room.Departure)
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
	// Bursts, unless zero, is a period whose first tenth has all of its requests.
	Bursts time.Duration
	// Hits is the share of baselines that take a tenth of the time.
	Hits float64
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
	// After is about how long it keeps its place after its call: within half of that, or with an AfterTail like baseline's, or AfterExactly that.
	After                   time.Duration
	AfterTail, AfterExactly bool
	// Contexts says that each request has one, which ends with it.
	Contexts bool
	// Threads says that each request is told how long its thread was away. They take turns, and start as they are needed, or all at once if Prestarted.
	Threads, Prestarted bool
	// Cutoff, unless zero, ends holds. Hasty is the share of callers that give up after about Timeout.
	Cutoff, Timeout time.Duration
	Hasty           float64
	// Fickle is the share of callers that leave at any time in the 100 ms that follow their first Patient.
	Fickle  float64
	Patient time.Duration
	// Holdout is the share of requests that get no plan.
	Holdout float64
	// Other, unless zero, is about how long the requests of a second endpoint take. They are as many, and need no place.
	Other time.Duration
}

// Outcome is what a service's callers saw. Its shares are of all requests.
type Outcome struct {
	P99                       time.Duration
	Refused, Enhanced, Wasted float64
	// Missed are the replies that hasty callers would have had but for a hold.
	Missed float64
	// LastRefused is how long after the start that was.
	LastRefused time.Duration
}

// Where p99 may rise, plans begin gradually over the first warmUp requests, as in a safe start.
const warmUp = 500

const median = 20 * time.Millisecond

type event struct {
	at mono.Time
	do func()
}

type process struct {
	Rule
	open int
	// idle has when each thread with no request last left a call.
	idle []mono.Time
}

type request struct {
	arrived  mono.Time
	baseline time.Duration
	luck     float64
	after    time.Duration
	// patience, unless zero, is when its caller leaves.
	patience time.Duration
	hasty    bool
}

type run struct {
	Service
	Outcome
	now       mono.Time
	events    []event
	processes []*process
	queue     []request
	times     []time.Duration

	sent                  int
	random, other, habits *rand.Rand
}

// Run gives each process a new rule. A seed always brings the same requests.
func (s Service) Run(seed uint64, newRule func() Rule) Outcome {
	s.Requests = cmp.Or(s.Requests, 50000)
	r := &run{Service: s, random: rand.New(rand.NewPCG(seed, 0)), other: rand.New(rand.NewPCG(seed, 1)), habits: rand.New(rand.NewPCG(seed, 2))}
	for range s.Processes {
		p := &process{Rule: newRule()}
		if r.processes = append(r.processes, p); s.Prestarted {
			p.idle = make([]mono.Time, s.Places)
		}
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
		if at := next.Sub(0); s.Bursts > 0 {
			r.advance(mono.Time(at.Truncate(s.Bursts) + at%s.Bursts/10))
		} else {
			r.advance(next)
		}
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
	r.queue = append(r.queue, r.newRequest())
	if p := r.processes[0]; r.Other > 0 {
		seat := r.enter(p, "other", room.Signs{})
		r.after(time.Duration(r.random.ExpFloat64()*float64(r.Other)), func() { p.Leave(r.now, &seat, 0) })
	}
	if r.accept(); r.Sheds && len(r.queue) > 0 {
		r.queue, r.Refused, r.LastRefused = nil, r.Refused+r.one(), r.now.Sub(0)
	}
}

func (r *run) newRequest() request {
	q := request{arrived: r.now, baseline: tailed(median, r.random), luck: r.random.Float64(), after: time.Duration((0.5 + r.other.Float64()) * float64(r.After))}
	if r.habits.Float64() < r.Hits {
		q.baseline /= 10
	}
	if r.AfterTail {
		q.after = tailed(r.After, r.habits)
	} else if r.AfterExactly {
		q.after = r.After
	}
	switch habit := r.habits.Float64(); {
	case habit < r.Hasty:
		q.hasty, q.patience = true, time.Duration((0.95+0.05*r.habits.Float64())*float64(r.Timeout))
	case habit < r.Hasty+r.Fickle:
		q.patience = r.Patient + time.Duration(r.habits.Float64()*100e6)
	}
	return q
}

func tailed(median time.Duration, random *rand.Rand) time.Duration {
	return time.Duration(float64(median) * math.Exp(0.6*random.NormFloat64()))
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

func (r *run) enter(p *process, endpoint string, signs room.Signs) room.Seat {
	seat, ended := p.Enter(r.now, r.now.Add(-r.Before), endpoint, signs)
	if ended != nil {
		r.after(200*time.Microsecond, ended.End) // A reply takes a moment to leave.
	}
	return seat
}

func (r *run) serve(p *process, q request) {
	var signs room.Signs
	if r.Contexts {
		signs.Context = make(chan struct{})
	}
	if r.Threads && len(p.idle) > 0 {
		if p.idle[0] != 0 {
			signs.Away = max(r.now.Sub(p.idle[0]), 1)
		}
		p.idle = p.idle[1:]
	}
	seat, entered := r.enter(p, "home", signs), r.now
	reply := func() {
		held := max(r.now.Sub(entered)-q.baseline, 0)
		watched, left, rest := p.Leave(r.now, &seat, held), r.now, q.after
		if remains := q.patience - left.Sub(entered); q.patience > 0 && remains <= 0 {
			watched = false // Its context has ended already.
		} else if q.patience > 0 && remains < rest {
			if rest = remains; q.hasty && q.baseline+q.after < q.patience {
				r.Missed += r.one()
			}
		}
		r.after(rest, func() {
			if watched {
				p.Ended(r.now, seat.Place, rest, held)
			}
			if p.open--; r.Threads {
				p.idle = append(p.idle, left)
			}
			r.times = append(r.times, r.now.Sub(q.arrived))
			if r.accept(); r.Callers > 0 {
				r.callAgain()
			}
		})
	}
	if q.patience > 0 && q.patience <= q.baseline {
		r.after(q.patience, func() {
			p.Deserted(r.now, seat.Place, room.EndedBaseline)
			reply()
		})
		return
	}
	r.after(q.baseline, func() {
		switch {
		case q.luck > 1-r.Holdout, r.SlowerP99 && seat.Full, !r.SlowerP99 && q.luck < seat.Crowded:
			reply()
		case r.SlowerP99 && r.sent < warmUp && q.luck > float64(r.sent)/warmUp:
			reply()
		case r.Plan <= q.baseline:
			p.Ahead(seat.Place)
			r.Enhanced += r.one()
			reply()
		default:
			r.hold(p, q, &seat, reply)
		}
	})
}

// cutoff is as a client would set it.
func (r *run) cutoff(seat *room.Seat) time.Duration {
	var in choose.Input
	seat.Tell(&in)
	cutoff := cmp.Or(in.Deadline, time.Hour)
	if r.Cutoff > 0 {
		cutoff = min(cutoff, choose.BeforeRest(r.Cutoff, median, in.RestSpread))
	}
	return cutoff
}

func (r *run) hold(p *process, q request, seat *room.Seat, reply func()) {
	h, over, cutoff := &room.Hold{Start: r.now.Add(-q.baseline), Place: seat.Place, PastPeak: r.SlowerP99}, false, r.cutoff(seat)
	end := func(as *float64) {
		if !over {
			over, *as = true, *as+r.one()
			p.Unhold(r.now, h)
			reply()
		}
	}
	switch h.End = func() { end(&r.Wasted) }; {
	case cutoff <= q.baseline || !p.Hold(r.now, h):
		r.Wasted += r.one()
		reply()
	case q.patience > 0 && q.patience < min(cutoff, r.Plan):
		r.after(q.patience-q.baseline, func() {
			if !over {
				p.Deserted(r.now, seat.Place, room.DuringHold)
			}
			if q.hasty {
				end(&r.Missed)
			}
			h.End()
		})
	case cutoff < r.Plan:
		r.after(cutoff-q.baseline, h.End)
	default:
		r.after(r.Plan-q.baseline, func() { end(&r.Enhanced) })
	}
}
