// Package room decides which of a process's replies may be held for their plans. It does no I/O and reads no clock.
//
// A held reply keeps whatever its request took on the way in: a worker, a connection, or a place under a limit.
// Ebb cannot see those, or the requests that queue or are refused for want of them. So it goes by what it can see:
//
//   - Replies are held only while the requests in progress are fewer than baseline alone has lately reached.
//     The process is known to take that many, so the next one gets in, and its arrival ends a hold.
//   - If no requests arrive while replies are held, they may be queueing outside, as for a worker that
//     takes one at a time. Such a process holds replies for only a small share of its time.
//
// journal/bugs/bug-held-replies-get-requests-shed.md has what each of the two does alone.
package room

import (
	"math"
	"slices"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/client/choose"
)

const (
	// A peak is remembered for one to two eras. Each lasts eraSpan, or eraRequests if those take longer.
	eraSpan, eraRequests = time.Minute, 1000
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
	// leastTried of the plans that cannot be waited for still start, to show whether they need it.
	leastTried = 1.0 / 16
)

// Room is one process's requests in progress. The zero value is ready. It is not safe for concurrent use.
type Room struct {
	open  int     // requests in progress
	holds []*Hold // the latest request's is last
	ended int     // holds that an arrival has ended, and that await Unhold

	peak peak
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
}

// Seat is what a request is told as it enters.
type Seat struct {
	// Crowded is the chance that it must do without a plan.
	Crowded float64
	// Spare is how many more requests there was room for, or negative if it could not count on a hold.
	Spare int
	Call
}

// Tell sets what a decision needs to know of the seat.
func (s *Seat) Tell(in *choose.Input) {
	in.Crowded, in.Partial, in.HeldBefore = s.Crowded, s.Partial, s.Held
}

// Hold is one reply's wait for its plan.
type Hold struct {
	// Start and Spare are the request's.
	Start mono.Time
	Spare int
	// End makes the reply leave. It is for whoever Enter returns the hold to.
	End func()
}

// Enter counts a request, which must Leave. It also returns the hold that must end for it, if any.
func (r *Room) Enter(now mono.Time, endpoint string, signs Signs) (seat Seat, end *Hold) {
	r.advance(now)
	if r.arrived != 0 {
		r.gap += (r.at.Sub(r.arrived) - r.gap) / remembered
	}
	if r.arrived = r.at; len(r.holds) > 0 {
		r.credit = provenGaps * r.gap
	}
	r.open++
	r.peak.note(now, r.open-r.ended-len(r.holds))
	if seat.Call = r.calls.begin(now, endpoint, signs); seat.Partial || !r.mayHold() {
		seat.Spare, seat.Crowded = -1, r.behind
	} else { // The last places are of little use to a plan that outlasts many arrivals.
		seat.Spare = min(r.spare(), mostSpare)
		seat.Crowded = max(r.lost[seat.Spare]-bearableLoss, 0) / (1 - bearableLoss)
	}
	seat.Crowded = min(seat.Crowded, 1-leastTried)
	if last := len(r.holds) - 1; last >= 0 && r.spare() < 0 { // Its plan has done the least.
		end, r.ended = r.holds[last], r.ended+1
		r.holds = slices.Delete(r.holds, last, last+1)
	}
	return seat, end
}

// Leave notes that a request's reply has left, after being held for so long.
func (r *Room) Leave(now mono.Time, seat *Seat, held time.Duration) {
	r.calls.end(now, &seat.Call, held)
	r.advance(now)
	r.open--
}

// Ahead notes that a plan has finished before its baseline.
func (r *Room) Ahead(spare int) {
	r.behind -= r.behind / remembered
	r.learn(spare, 0)
}

func (r *Room) learn(spare int, lost float64) {
	if spare >= 0 {
		r.lost[spare] += (lost - r.lost[spare]) / remembered
	}
}

// Hold reports whether a reply may wait for its plan. If so, Unhold is due, however the wait ends.
func (r *Room) Hold(now mono.Time, h *Hold) bool {
	r.advance(now)
	if r.behind += (1 - r.behind) / remembered; !r.mayHold() {
		r.learn(h.Spare, 1)
		return false
	}
	i := len(r.holds)
	for i > 0 && r.holds[i-1].Start > h.Start {
		i--
	}
	r.holds = slices.Insert(r.holds, i, h)
	return true
}

// Unhold notes the end of a wait.
func (r *Room) Unhold(now mono.Time, h *Hold) {
	r.advance(now)
	if i := slices.Index(r.holds, h); i >= 0 {
		r.holds = slices.Delete(r.holds, i, i+1)
		r.learn(h.Spare, 0)
	} else {
		r.learn(h.Spare, 1)
		r.ended--
	}
}

func (r *Room) mayHold() bool { return r.credit >= 0 && r.spare() >= 0 }

// spare is how many more requests there may be while replies are held.
// It leaves places under the peak for requests that arrive together, before a reply can make way.
func (r *Room) spare() int {
	most := max(r.peak.present, r.peak.former, 1)
	return most - int(math.Sqrt(float64(most-1))) - (r.open - r.ended)
}

// advance accounts for the time since the last event. Time only repays a debt: credit that was saved up would be spent in one long queue.
func (r *Room) advance(now mono.Time) {
	passed := max(now.Sub(r.at), 0)
	r.at = r.at.Add(passed)
	share := busyShare
	if r.open == 0 {
		share = idleShare
	}
	if len(r.holds) > 0 {
		r.credit -= passed
	} else if r.credit < 0 {
		r.credit = min(r.credit+time.Duration(share*float64(passed)), 0)
	}
}

// peak is the most baselines that have been in progress at once, in this era and the one before.
type peak struct {
	present, former int
	since           mono.Time
	requests        int
}

func (p *peak) note(now mono.Time, baselines int) {
	if p.requests++; p.requests > eraRequests && now.Sub(p.since) > eraSpan {
		*p = peak{former: p.present, since: now}
	}
	p.present = max(p.present, baselines)
}
