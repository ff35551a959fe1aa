package sim

import (
	"slices"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/client/choose"
	"github.com/lanternfeed/ebb/internal/client/place"
	"github.com/lanternfeed/ebb/lab/scenario"
	"github.com/lanternfeed/ebb/lanternfeed"
	"github.com/lanternfeed/ebb/lanternfeed/ranking"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// attempt makes the calls of one Lanternfeed plan through the shipped client code.
type attempt struct {
	client  *client
	request *request
	plan    scenario.Plan
	stages  []lanternfeed.Stage // in the order of the configuration's
	place   *place.Attempt
	due     *alarm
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

func newAttempt(r *request) *attempt {
	c, order := r.client, place.OrderFor(&r.decision, &r.input, r.start())
	plan, _ := ranking.ParsePlan(order.Plan.Name) // The configuration is Lanternfeed's own.
	c.serial++
	a := &attempt{
		client: c, request: r, plan: scenario.Plan(plan), stages: c.cell.stages[plan], ending: choose.Chosen,
		place: place.NewAttempt(order, c.serial, c.line()),
	}
	a.due = c.newAlarm(a.miss)
	c.attempts = append(c.attempts, a)
	return a
}

// start runs the plan.
func (a *attempt) start() {
	c := a.client
	if a.request.decision.Book != nil {
		a.send(a.place.Open(c.now))
	}
	a.hold()
	if a.due.setLate(a.place.Cutoff, clientTimerLate); a.place.AskOnly {
		return
	}
	a.parts = make([]part, a.place.Parts(c.now, c.cell.fleet.Scenario.Service.MaxParallelParts))
	for i := range a.parts {
		a.advance(i)
	}
}

func (a *attempt) send(m *pb.FromClient) {
	if m != nil {
		a.client.Send(a.place.Line, m)
		a.client.rearm()
	}
}

// needsBaseline reports whether a stage takes what baseline fetches.
func (a *attempt) needsBaseline(stage int) bool {
	return a.stages[stage] == lanternfeed.Heavy && a.plan.Includes(scenario.Heavy)
}

// advance makes a part's next calls, unless they need what baseline has yet to fetch.
func (a *attempt) advance(i int) {
	p, r := &a.parts[i], a.request
	switch {
	case a.ending != choose.Chosen:
	case p.next == len(a.stages):
		a.arrived, a.lastPart = a.arrived+1, a.client.now
		a.conclude()
	case a.needsBaseline(p.next) && r.stage <= scenario.StageFeature:
		p.waiting = true
	default:
		var steps []*pb.Step
		for n := p.next; n == p.next || n < len(a.stages) && !a.needsBaseline(n); n++ {
			call := payload{request: r.ID, plan: a.plan, stage: scenario.Stage(a.stages[n]), part: i + 1, size: r.Size / float64(len(a.parts))}
			if call.stage == scenario.StageUpstream {
				call.candidates = ranking.Request{Size: r.Size}.Extra(ranking.Plan(a.plan)).Part(i, len(a.parts)).Len()
			}
			steps = append(steps, &pb.Step{Stage: uint32(n), Call: call.encode()})
		}
		a.calls = append(a.calls, i)
		a.send(a.place.Call(a.client.now, 1/float64(len(a.parts)), steps))
	}
}

func (a *attempt) baselineAdvanced() {
	for i := range a.parts {
		if a.parts[i].waiting {
			a.parts[i].waiting = false
			a.advance(i)
		}
	}
	a.hold()
	a.conclude()
}

// hold sets the limits on how long a finished baseline waits.
func (a *attempt) hold() {
	r, c := a.request, a.client
	if r.baselineDone == 0 {
		return
	}
	if wait := r.decision.Wait(r.baselineDone.Sub(r.start())); wait > 0 {
		a.due.setLate(r.baselineDone.Add(wait), clientTimerLate)
	}
	c.after(max(a.place.Doubt.Sub(c.now), 0)+clientTimerLate, func() {
		if a.place.Doubtful(c.now) {
			a.miss()
		}
	})
}

func (a *attempt) hear(m *pb.ToClient) {
	if !a.place.Hear(m) {
		a.miss()
		return
	}
	if m.Vouch {
		return
	}
	if bad := slices.IndexFunc(m.Replies, func(reply []byte) bool { return len(reply) == 0 }); bad >= 0 {
		a.send(&pb.FromClient{Blame: m.Gates[bad], BlamePlan: a.place.Plan.Name})
		a.end(choose.Failed)
		return
	}
	a.parts[a.calls[m.Part]].next += len(m.Replies)
	a.advance(a.calls[m.Part])
}

// conclude ends a plan that has all its parts, and baseline's scores if it is merged with them.
func (a *attempt) conclude() {
	if a.place.AskOnly || a.arrived < len(a.parts) || !a.plan.Includes(scenario.Heavy) && a.request.baselineDone == 0 {
		return
	}
	switch {
	case a.client.now > a.place.Cutoff:
		a.miss()
	case a.request.decision.Dark:
		a.end(choose.Dark)
	default:
		a.end(choose.Enhanced)
	}
}

func (a *attempt) miss() { a.end(a.place.Missed()) }

func (a *attempt) end(ending choose.Reason) {
	if a.ending != choose.Chosen {
		return
	}
	a.ending = ending
	a.send(a.place.End(a.client.now))
	a.client.attempts = slices.DeleteFunc(a.client.attempts, func(other *attempt) bool { return other == a })
	a.request.ended(a)
}
