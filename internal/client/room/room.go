// Package room decides which of a process's replies may be held for their plans. It does no I/O and reads no clock.
//
// A held reply keeps whatever its request took on the way in: a worker, a connection, or a place under a limit.
// Ebb cannot see those, or the requests that queue or are refused for want of them. So it goes by what it can see:
//
//   - Replies are held only while the requests in progress are fewer than baseline alone has lately reached.
//     The process is known to take that many, so the next one gets in, and its arrival ends a hold. The same goes for each endpoint.
//   - If no requests arrive while replies are held, they may be queueing outside, as for a worker that
//     takes one at a time. Such a process holds replies for only a small share of its time.
//
// An endpoint that is allowed a slower p99 asks for more than that, and is bounded only by a limit that has been met.
// journal/bugs/bug-held-replies-get-requests-shed.md has what each of the two does alone.
package room

import (
	"slices"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/client/choose"
)

const (
	// Holds may take idleShare of the time with no request, since a queue grows as that time shrinks.
	// busyShare of the rest lets a process that is never idle hold a few.
	idleShare, busyShare = 0.1, 0.01
	// An arrival during a hold pays for holding as long as provenGaps arrivals usually take. By then there has been another.
	provenGaps = 10
	// Running means rest on about so many requests.
	remembered = 32
	// Requests that find more than mostSpare places are all alike.
	// Fewer plans start once over bearableLoss of them are given up.
	mostSpare, bearableLoss = 15, 0.5
	// Endpoints past mostEndpoints count as one.
	mostEndpoints = 256
	// leastTried of the plans that cannot be waited for still start, to show whether they need it.
	leastTried = 1.0 / 16
)

// Room is one process's requests in progress. The zero value is ready. It is not safe for concurrent use.
type Room struct {
	// A limit may be on the whole process, or on one of its routes.
	all       crowd
	endpoints map[uint64]*crowd
	holds     []*Hold // the latest request's is last

	// credit is for how much longer replies may be held, as of at. A hold that has begun may overdraw it.
	credit time.Duration
	at     mono.Time
	// gap is the mean time between arrivals.
	gap     time.Duration
	arrived mono.Time
	// behind is the share of plans that outlast their baselines.
	behind float64
	// lost is the share of plans that are given up for want of room, by the places that were spare at their start.
	lost [mostSpare + 1]float64

	calls calls
	limit limit
}

// Seat is what a request is told as it enters.
type Seat struct {
	// Crowded is the chance that it must do without a plan.
	Crowded float64
	// Full says that it must, even where its endpoint is allowed a slower p99.
	Full  bool
	Place Place
	Call
}

// Place is where a request stood as it entered.
type Place struct {
	crowd *crowd // its endpoint's
	// spare is how many more requests there was room for, or negative if it could not count on a hold.
	spare int
}

// Tell sets what a decision needs to know of the seat.
func (s *Seat) Tell(in *choose.Input) {
	in.Crowded, in.Full, in.Partial, in.HeldBefore = s.Crowded, s.Full, s.Partial, s.Held
}

// Hold is one reply's wait for its plan.
type Hold struct {
	// Start and Place are the request's.
	Start mono.Time
	Place Place
	// PastPeak says that its endpoint is allowed a slower p99.
	PastPeak bool
	// End makes the reply leave. It is for whoever Enter returns the hold to.
	End func()
}

// Enter counts a request that began at start, which must Leave. It also returns the hold that must end for it, if any.
func (r *Room) Enter(now, start mono.Time, endpoint string, signs Signs) (seat Seat, end *Hold) {
	r.advance(now)
	if r.arrived != 0 {
		r.gap += (r.at.Sub(r.arrived) - r.gap) / remembered
	}
	if r.arrived = r.at; len(r.holds) > 0 {
		r.credit = provenGaps * r.gap
	}
	if seat.Call = r.calls.begin(now, endpoint, signs); seat.place.earlier > 0 {
		start = now // It was counted in its earlier calls.
	}
	own := r.crowdOf(seat.place.endpoint)
	own.enter(now, start)
	r.all.enter(now, start)
	if spare := min(r.spare(own), mostSpare); seat.Partial || r.credit < 0 || spare < 0 {
		seat.Place, seat.Crowded = Place{own, -1}, r.behind
	} else { // The last places are of little use to a plan that outlasts many arrivals.
		seat.Place, seat.Crowded = Place{own, spare}, max(r.lost[spare]-bearableLoss, 0)/(1-bearableLoss)
	}
	seat.Crowded = min(seat.Crowded, 1-leastTried)
	r.limit.enter(r.at)
	seat.Full = r.limit.full()
	if end = r.makeWay(own); end == nil {
		end = r.limit.makeWay()
	}
	return seat, end
}

// Leave notes that a request's reply has left, after being held for so long.
func (r *Room) Leave(now mono.Time, seat *Seat, held time.Duration) {
	r.calls.end(now, &seat.Call, held)
	r.advance(now)
	r.limit.leave(r.at)
	r.all.open--
	seat.Place.crowd.open--
}

// Ahead notes that a plan has finished before its baseline.
func (r *Room) Ahead(p Place) {
	r.behind -= r.behind / remembered
	r.learn(p, 0)
}

func (r *Room) learn(p Place, lost float64) {
	if p.spare >= 0 {
		r.lost[p.spare] += (lost - r.lost[p.spare]) / remembered
	}
}

// Hold reports whether a reply may wait for its plan. If so, Unhold is due, however the wait ends.
func (r *Room) Hold(now mono.Time, h *Hold) bool {
	if r.advance(now); h.PastPeak {
		return r.limit.hold(r.at, h)
	}
	if r.behind += (1 - r.behind) / remembered; r.credit < 0 || r.spare(h.Place.crowd) < 0 {
		r.learn(h.Place, 1)
		return false
	}
	r.holds = byStartWith(r.holds, h)
	r.count(h, 1, 0)
	return true
}

func byStartWith(holds []*Hold, h *Hold) []*Hold {
	i := len(holds)
	for i > 0 && holds[i-1].Start > h.Start {
		i--
	}
	return slices.Insert(holds, i, h)
}

// Unhold notes the end of a wait.
func (r *Room) Unhold(now mono.Time, h *Hold) {
	if r.advance(now); h.PastPeak {
		r.limit.unhold(r.at, h)
		return
	}
	if i := slices.Index(r.holds, h); i >= 0 {
		r.holds = slices.Delete(r.holds, i, i+1)
		r.count(h, -1, 0)
		r.learn(h.Place, 0)
	} else {
		r.count(h, 0, -1)
		r.learn(h.Place, 1)
	}
}

// makeWay returns the hold that must end for an arrival in a crowd, if any. That is the latest request's, whose plan has done the least.
func (r *Room) makeWay(own *crowd) *Hold {
	if r.spare(own) >= 0 {
		return nil
	}
	anyWillDo := own.spare() >= 0 || own.held == 0 && r.all.spare() < 0
	for i, h := range slices.Backward(r.holds) {
		if anyWillDo || h.Place.crowd == own {
			r.holds = slices.Delete(r.holds, i, i+1)
			r.count(h, -1, 1)
			return h
		}
	}
	return nil
}

func (r *Room) count(h *Hold, held, ended int) {
	for _, c := range [...]*crowd{&r.all, h.Place.crowd} {
		c.held, c.ended = c.held+held, c.ended+ended
	}
}

func (r *Room) spare(own *crowd) int { return min(r.all.spare(), own.spare()) }

func (r *Room) crowdOf(endpoint uint64) *crowd {
	if r.endpoints == nil {
		r.endpoints = map[uint64]*crowd{}
	}
	if r.endpoints[endpoint] == nil && len(r.endpoints) >= mostEndpoints {
		endpoint = 0
	}
	if r.endpoints[endpoint] == nil {
		r.endpoints[endpoint] = &crowd{}
	}
	return r.endpoints[endpoint]
}

// advance accounts for the time since the last event. Time only repays a debt: credit that was saved up would be spent in one long queue.
func (r *Room) advance(now mono.Time) {
	passed := max(now.Sub(r.at), 0)
	r.at = r.at.Add(passed)
	share := busyShare
	if r.all.open == 0 {
		share = idleShare
	}
	if len(r.holds) > 0 {
		r.credit -= passed
	} else if r.credit < 0 {
		r.credit = min(r.credit+time.Duration(share*float64(passed)), 0)
	}
}
