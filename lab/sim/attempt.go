package sim

import (
	"slices"

	"github.com/lanternfeed/ebb/internal/choose"
	"github.com/lanternfeed/ebb/internal/mono"
	"github.com/lanternfeed/ebb/internal/place"
	"github.com/lanternfeed/ebb/lab/scenario"
	"github.com/lanternfeed/ebb/lanternfeed"
	"github.com/lanternfeed/ebb/lanternfeed/ranking"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// attempt makes the calls of one Lanternfeed plan through the shipped placement.
type attempt struct {
	client  *client
	request *request
	plan    scenario.Plan
	stages  []lanternfeed.Stage // in the order of the configuration's
	place   *place.Attempt[*lane]
	due     *alarm
	booking bool          // the plan has not started, and waits for its booking
	ending  choose.Reason // Chosen until it is known

	parts    []part
	calls    []int // the part that made each call
	arrived  int
	lastPart mono.Time
}

type part struct {
	next    int  // a position in stages
	waiting bool // for baseline's features
}

func newAttempt(r *request, p *choose.Plan) *attempt {
	c, d := r.client, &r.decision
	plan, _ := ranking.ParsePlan(p.Name) // The configuration is Lanternfeed's own.
	a := &attempt{client: c, request: r, plan: scenario.Plan(plan), stages: c.cell.stages[plan], ending: choose.Chosen}
	c.serial++
	a.place = place.New(place.Order{
		Serial: c.serial, Plan: p, Value: d.Value, Edge: d.Edge, Size: r.input.Units(), Shard: r.input.Shard,
		Cutoff: r.start().Add(d.Cutoff), Random: c.rand.Uint32(),
	}, c.directory, a)
	a.due = c.newAlarm(a.wake)
	c.attempts = append(c.attempts, a)
	return a
}

// start runs the plan.
func (a *attempt) start() {
	c := a.client
	c.cell.attempted++
	a.parts = make([]part, a.place.Parts(c.now, c.cell.fleet.Scenario.Service.MaxParallelParts))
	for i := range a.parts {
		a.advance(i)
	}
	a.rearm()
}

// limit is when the plan is given up.
func (a *attempt) limit() mono.Time {
	if r := a.request; r.decision.MaxWait > 0 && r.baselineDone != 0 {
		return min(a.place.Cutoff, r.baselineDone.Add(r.decision.MaxWait))
	}
	return a.place.Cutoff
}

// rearm follows every call to the placement.
func (a *attempt) rearm() {
	if a.booking && a.place.Booked() {
		a.request.booked(a, true)
	}
	if a.ending == choose.Chosen {
		a.due.setLate(min(a.place.Next(), a.limit()), clientTimerLate)
	}
}

func (a *attempt) wake() {
	switch now := a.client.now; {
	case now >= a.limit():
		a.Fail()
	case now >= a.place.Next():
		a.place.Advance(now)
	}
	a.rearm()
}

// advance makes a part's next call, unless that needs what baseline has yet to fetch.
func (a *attempt) advance(i int) {
	p, now := &a.parts[i], a.client.now
	switch {
	case a.ending != choose.Chosen:
	case p.next == len(a.stages):
		a.arrived, a.lastPart = a.arrived+1, now
		a.conclude()
	case a.stages[p.next] == lanternfeed.Heavy && a.plan.Includes(scenario.Heavy) && a.request.stage <= scenario.StageFeature:
		p.waiting = true
	default:
		a.calls = append(a.calls, i)
		a.place.Call(now, p.next, 1/float64(len(a.parts)))
	}
}

func (a *attempt) baselineAdvanced() {
	for i := range a.parts {
		if a.parts[i].waiting {
			a.parts[i].waiting = false
			a.advance(i)
		}
	}
	a.conclude()
	a.rearm()
}

func (a *attempt) replied(from *lane, id uint64, whole bool) {
	call, ok := a.place.Reply(from, id)
	switch {
	case !ok:
	case whole:
		a.parts[a.calls[call]].next++
		a.advance(a.calls[call])
	default:
		from.conn.blame()
		a.end(choose.Failed)
	}
	a.rearm()
}

// conclude ends a plan that has all its parts, and baseline's scores if it is merged with them.
func (a *attempt) conclude() {
	if a.booking || a.arrived < len(a.parts) || !a.plan.Includes(scenario.Heavy) && a.request.baselineDone == 0 {
		return
	}
	switch {
	case a.client.now > a.place.Cutoff:
		a.Fail()
	case a.request.decision.Dark:
		a.end(choose.Dark)
	default:
		a.end(choose.Enhanced)
	}
}

func (a *attempt) end(ending choose.Reason) {
	if a.ending != choose.Chosen {
		return
	}
	a.ending = ending
	a.place.End()
	a.client.attempts = slices.DeleteFunc(a.client.attempts, func(other *attempt) bool { return other == a })
	if a.request.attempt == a {
		a.request.settle()
	}
}

// The methods below are place.Effects.

func (a *attempt) Ticket(to *lane, t *pb.LaneTicket) { to.conn.ticket(t) }

func (a *attempt) Book(to *lane, t *pb.LaneTicket) { to.conn.book(t) }

func (a *attempt) Cancel(to *lane, id uint64) { to.conn.cancel(id) }

func (a *attempt) Send(to *lane, call int, id uint64, t *pb.LaneTicket) {
	r, i := a.request, a.calls[call]
	p := payload{request: r.ID, plan: a.plan, stage: scenario.Stage(a.stages[a.parts[i].next]), size: r.Size / float64(len(a.parts))}
	if p.stage == scenario.StageUpstream {
		p.candidates = ranking.Request{Size: r.Size}.Extra(ranking.Plan(a.plan)).Part(i, len(a.parts)).Len()
	}
	to.conn.call(id, p, t)
}

func (a *attempt) Resting(gate *lane, now mono.Time) bool { return now < gate.restUntil }

func (a *attempt) Fail() {
	if a.booking {
		a.request.booked(a, false)
	}
	if a.place.Begun {
		a.end(choose.Late)
	}
	a.end(choose.Refused)
}
