// Package room decides which of a process's replies may be held for their plans. It does no I/O and reads no clock.
//
// A held reply keeps whatever its request took on the way in: a worker, a connection, or a place under a limit.
// Ebb cannot see those, or the requests that queue or are refused for want of them.
// A service that states how many it has to spare gets that many holds. Otherwise Ebb goes by what it can see:
//
//   - Replies are held only while the requests in progress are fewer than baseline alone has lately reached.
//     The process is known to take that many, so the next one gets in, and its arrival ends a hold. The same goes for each endpoint.
//     A reply that makes way first does the rest of its request, so the longer that takes, the more places stay free.
//   - If no requests arrive while only held replies are in progress, they may be queueing outside, as for a worker that
//     takes one at a time. Such a process holds replies for only a small share of its time.
//
// An endpoint that is allowed a slower p99 asks for more than that, and is bounded only by a limit that has been met,
// unless work after the calls would hide that.
// journal/bugs/bug-held-replies-get-requests-shed.md has what each of the two does alone.
//
// The room also learns when an endpoint's callers give up, so that holds end before that.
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
	// MaxHeld, unless zero, is how many places the service has for held replies, beside those that baseline needs. It is then the only bound.
	MaxHeld int
	// Unseated is how many requests are in progress that have not entered.
	Unseated int

	// A limit may be on the whole process, or on one of its routes.
	all       crowd
	endpoints map[uint64]*endpoint
	holds     []*Hold // the latest request's is last

	// credit is for how much longer replies may be held, as of at. A hold that has begun may overdraw it.
	credit time.Duration
	at     mono.Time
	// restsUntil is when the requests that have left are likely to have ended.
	restsUntil mono.Time
	// gap is the mean time between arrivals.
	gap      time.Duration
	arrived  mono.Time
	arrivals uint
	// steadyGap is gap over many more arrivals. ownRest is the mean rest, once a few have been timed. A call that does not end its context has none.
	steadyGap, ownRest time.Duration
	// behind is the share of plans that outlast their baselines.
	behind float64
	// lost is the share of plans that are given up for want of room, by the places that were spare at their start.
	lost [mostSpare + 1]float64

	calls   calls
	limit   limit
	stated  stated
	threads threads
}

type endpoint struct {
	crowd
	after   rest
	leavers leavers
	ends    ends
}

// Seat is what a request is told as it enters.
type Seat struct {
	// Crowded is the chance that it must do without a plan.
	Crowded float64
	// Full says that it must, even where its endpoint is allowed a slower p99.
	Full bool
	// Timeout, unless zero, is how long after their start its endpoint's callers have lately given up.
	Timeout time.Duration
	// Rest is how long the work that follows its endpoint's calls may take, and RestSpread by how much that is longer than usual.
	Rest, RestSpread time.Duration
	Place            Place
	Call
}

// Place is where a request stood as it entered.
type Place struct {
	endpoint       *endpoint
	start, entered mono.Time
	// spare is how many more requests there was room for, or negative if it could not count on a hold.
	spare int
}

// Tell sets what a decision needs to know of the seat.
func (s *Seat) Tell(in *choose.Input) {
	in.Crowded, in.Full, in.Partial, in.HeldBefore = s.Crowded, s.Full, s.Partial, s.Held
	if in.RestSpread = s.RestSpread; s.Timeout > 0 {
		in.Deadline = choose.Within(in.Deadline, s.Timeout-s.Rest)
	}
}

// Hold is one reply's wait for its plan.
type Hold struct {
	// Start and Place are the request's.
	Start mono.Time
	Place Place
	// PastPeak says that its endpoint is allowed a slower p99. Room.Hold clears it if that makes no difference.
	PastPeak bool
	// End makes the reply leave. It is for whoever Enter returns the hold to.
	End func()
}

// Enter counts a request that began at start, which must Leave. It also returns the hold that must end for it, if any.
func (r *Room) Enter(now, start mono.Time, name string, signs Signs) (seat Seat, end *Hold) {
	r.advance(now)
	seat.Call = r.calls.begin(now, name, signs)
	if r.arrivals++; r.arrived != 0 {
		r.gap += (r.at.Sub(r.arrived) - r.gap) / remembered
		r.steadyGap += (r.at.Sub(r.arrived) - r.steadyGap) / time.Duration(min(r.arrivals-1, steadyMean))
	}
	if r.arrived = r.at; len(r.holds) > 0 {
		r.credit = provenGaps * r.gap
	}
	own := r.endpointOf(seat.place.endpoint)
	seat.Place = Place{endpoint: own, start: start, entered: now}
	seat.Timeout, seat.Rest, seat.RestSpread = own.leavers.enter(now), own.after.most, own.after.most-own.after.mean
	if r.MaxHeld > 0 {
		// One that finds every place taken may still get one when its baseline has ended.
		seat.Full = r.stated.full(r.forecast(&seat, max(r.MaxHeld-r.stated.taken(now), 0), true))
		return seat, nil
	}
	if seat.place.earlier > 0 {
		start = now // It was counted in its earlier calls.
	} else if signs.Away > 0 {
		r.threads.enter(r.at, signs.Away)
	}
	own.enter(now, start)
	r.all.enter(now, start)
	alone := r.forecast(&seat, r.spare(own), r.credit >= 0)
	if r.limit.enter(r.at); r.Searches() {
		seat.Full = r.limit.full()
	} else {
		seat.Full = r.stated.full(alone)
	}
	if end = r.makeWay(own); end == nil {
		end = r.limit.makeWay()
	}
	return seat, end
}

// Searches reports whether holds that may pass baseline's peak are bounded only by a limit that they meet.
func (r *Room) Searches() bool { return r.MaxHeld == 0 && r.limit.showsBeside(r.resting()) }

// resting is the mean number of requests that keep their places after their calls.
func (r *Room) resting() float64 { return r.ownRest.Seconds() / max(r.steadyGap.Seconds(), 1e-9) }

// forecast sets a seat's Crowded. It returns what that would be for a request's only call.
func (r *Room) forecast(seat *Seat, spare int, mayHold bool) (alone float64) {
	if spare = min(spare, mostSpare); !mayHold || spare < 0 {
		spare, alone = -1, r.behind
	} else { // The last places are of little use to a plan that outlasts many arrivals.
		alone = max(r.lost[spare]-bearableLoss, 0) / (1 - bearableLoss)
	}
	alone = min(alone, 1-leastTried)
	if seat.Place.spare, seat.Crowded = spare, alone; seat.Partial {
		seat.Place.spare, seat.Crowded = -1, min(r.behind, 1-leastTried)
	}
	return alone
}

// Leave notes that a request's call has returned, after being held for so long.
// It reports whether Ended should be told when the call's context ends.
func (r *Room) Leave(now mono.Time, seat *Seat, held time.Duration) (watch bool) {
	r.calls.end(now, &seat.Call, held)
	r.advance(now)
	own := seat.Place.endpoint
	if r.MaxHeld == 0 {
		r.limit.leave(r.at)
		work := max(now.Sub(seat.Place.entered)-held, 0)
		r.all.leave(work, own.after.mean)
		own.leave(work, own.after.mean)
		r.threads.leave(work + held)
		r.restsUntil = max(r.restsUntil, now.Add(max(own.after.mean, r.threads.rest())))
	}
	endsIt, rest := r.calls.endsItsContext(&seat.Call), own.after.mean
	if own.after.seen < fewRests || !endsIt && seat.signs[byContext] != (sign{}) {
		rest = 0
	}
	r.ownRest += (rest - r.ownRest) / remembered
	return endsIt && own.after.due(now, held >= leastHold, own.ends.suspects())
}

// Rested notes that a request went on for so long after its last call.
func (r *Room) Rested(p Place, took time.Duration) {
	if took <= LongestRest {
		p.endpoint.after.note(max(took, 0))
	}
}

// Ended is Rested for a request whose context has just ended, which may be because its caller has left.
func (r *Room) Ended(now mono.Time, p Place, rest, held time.Duration) {
	r.Rested(p, rest)
	own, age := p.endpoint, now.Sub(p.start)
	if share := own.ends.note(end{age, rest, held >= leastHold}); share > 0 {
		own.leavers.find(now, age, own.leavers.requests+int64(worth(share)))
	}
}

// PlaceOf returns a Place that serves Rested, for a request that is known only by its endpoint.
func (r *Room) PlaceOf(name string) Place { return Place{endpoint: r.endpointOf(signOf(name).number)} }

// Deserted notes that a request's caller has stopped waiting for it.
func (r *Room) Deserted(now mono.Time, p Place, how Departure) {
	p.endpoint.leavers.note(now, now.Sub(p.start), min(p.entered, now).Sub(p.start), how)
}

// ComeWithin reports whether many requests in a row have come at under such a gap, on average.
func (r *Room) ComeWithin(gap time.Duration) bool { return r.arrivals > steadyMean && r.gap < gap }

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
	r.advance(now)
	if h.PastPeak = h.PastPeak && r.Searches(); h.PastPeak {
		return r.limit.hold(r.at, h)
	}
	switch r.behind += (1 - r.behind) / remembered; {
	case r.MaxHeld > 0 && r.stated.taken(now) < r.MaxHeld:
		r.stated.held++
	case r.MaxHeld == 0 && r.credit >= 0 && r.spare(h.Place.endpoint) >= 0:
		r.holds = byStartWith(r.holds, h)
		r.count(h, 1, 0)
	default:
		r.learn(h.Place, 1)
		return false
	}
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
	r.advance(now)
	switch i := slices.Index(r.holds, h); {
	case r.MaxHeld > 0:
		r.stated.unhold(now, &h.Place.endpoint.after)
		r.learn(h.Place, 0)
	case h.PastPeak:
		r.limit.unhold(r.at, h)
	case i >= 0:
		r.holds = slices.Delete(r.holds, i, i+1)
		r.count(h, -1, 0)
		r.learn(h.Place, 0)
	default:
		r.count(h, 0, -1)
		r.learn(h.Place, 1)
	}
}

// makeWay returns the hold that must end for an arrival in a crowd, if any. That is the latest request's, whose plan has done the least.
func (r *Room) makeWay(own *endpoint) *Hold {
	if r.spare(own) >= 0 {
		return nil
	}
	anyWillDo := own.spare() >= 0 || own.held == 0 && r.spareInAll() < 0
	for i, h := range slices.Backward(r.holds) {
		if anyWillDo || h.Place.endpoint == own {
			r.holds = slices.Delete(r.holds, i, i+1)
			r.count(h, -1, 1)
			return h
		}
	}
	return nil
}

func (r *Room) count(h *Hold, held, ended int) {
	for _, c := range [...]*crowd{&r.all, &h.Place.endpoint.crowd} {
		c.held, c.ended = c.held+held, c.ended+ended
	}
}

func (r *Room) spare(own *endpoint) int { return min(r.spareInAll(), own.spare()-r.Unseated) }

func (r *Room) spareInAll() int {
	return min(r.all.spare(), r.threads.room(r.all.inside.most())-(r.all.open-r.all.ended)) - r.Unseated
}

func (r *Room) endpointOf(name uint64) *endpoint {
	if known := r.endpoints[name]; known != nil {
		return known
	}
	if r.endpoints == nil {
		r.endpoints = map[uint64]*endpoint{}
	}
	if len(r.endpoints) >= mostEndpoints {
		name = 0
	}
	if r.endpoints[name] == nil {
		r.endpoints[name] = &endpoint{}
	}
	return r.endpoints[name]
}

// advance accounts for the time since the last event. Time only repays a debt: credit that was saved up would be spent in one long queue.
func (r *Room) advance(now mono.Time) {
	passed := max(now.Sub(r.at), 0)
	r.at = r.at.Add(passed)
	var idle time.Duration
	if r.all.open == 0 {
		idle = min(max(r.at.Sub(r.restsUntil), 0), passed)
	}
	switch {
	case len(r.holds) == 0 && r.credit < 0:
		r.credit = min(r.credit+time.Duration(idleShare*float64(idle)+busyShare*float64(passed-idle)), 0)
	case len(r.holds) > 0 && r.all.open == len(r.holds)+r.all.ended: // Beside a baseline, a hold keeps no such worker busy that would not be.
		r.credit -= passed
	}
}
