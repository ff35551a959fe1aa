package sim

import (
	"slices"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/client/choose"
	"github.com/lanternfeed/ebb/internal/client/place"
	"github.com/lanternfeed/ebb/lab/raw"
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
	stages  []lanternfeed.Stage
	service *scenario.Service
	place   *place.Attempt
	due     *alarm
	ending  choose.Reason // Chosen until it is known

	// The parts go as far as the stage until, where the work is split anew.
	parts    []part
	until    int
	sent     []sent // by the dispatcher's number
	arrived  int
	lastPart mono.Time
	// reads are those of a declared store that have not ended. The first is under way.
	reads     []*round
	readBegan mono.Time
	carried   raw.Payload
}

// sent is some steps of a part, which went to the dispatcher together.
type sent struct {
	part  int
	steps []*pb.Step
}

type part struct {
	next    int  // a position in stages
	open    int  // calls or reads of that stage with no answer
	waiting bool // for baseline's features
}

func newAttempt(r *request) *attempt {
	c, order := r.client, place.OrderFor(&r.decision, &r.input, r.start())
	plan, _ := ranking.ParsePlan(order.Plan.Name) // The configuration is Lanternfeed's own.
	c.serial++
	c.cell.attempts++
	a := &attempt{
		client: c, request: r, plan: scenario.Plan(plan), stages: c.cell.stages[plan], ending: choose.Chosen,
		service: &c.cell.fleet.Scenario.Service, carried: raw.Payload{Request: r.ID, Plan: scenario.Plan(plan)},
		place: place.NewAttempt(order, c.serial, c.line()),
	}
	a.due = c.newAlarm(a.miss)
	c.attempts = append(c.attempts, a)
	return a
}

// start runs the plan, or asks for leave to.
func (a *attempt) start() {
	c, awaits := a.client, a.place.Awaits()
	if awaits {
		a.send(a.place.Ask(c.now))
	} else if a.request.decision.Book != nil {
		a.send(a.place.Open(c.now))
	}
	a.hold()
	if a.due.setLate(a.place.Cutoff, clientTimerLate); !awaits && !a.place.AskOnly {
		a.run()
	}
}

// run splits the work from the stage until on, as lanternfeed.Work does.
func (a *attempt) run() {
	from, now, most, parts := a.until, a.client.now, a.service.MaxParallelParts, 1
	if a.until, a.arrived = len(a.stages), 0; !a.client.cell.backends.SplitsByStage(a.stages) {
		parts = a.place.Parts(now, most)
	} else {
		if a.stages[from] <= lanternfeed.Feature {
			a.until = from + 1
		}
		if stage := a.declared(a.stages[a.until-1]); stage >= 0 {
			parts = a.place.PartsOf(now, stage, most)
		}
	}
	a.parts = make([]part, parts)
	for i := range a.parts {
		a.parts[i].next = from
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
	case p.next == a.until:
		if a.arrived++; a.arrived == len(a.parts) {
			a.run()
		}
	case a.needsBaseline(p.next) && r.baseline.stage <= scenario.StageFeature:
		p.waiting = true
	case a.stages[p.next] == lanternfeed.Feature && a.service.FeatureHosts != scenario.Gated:
		a.readStore(i)
	case a.stages[p.next] == lanternfeed.Feature && a.service.FanOut == scenario.AllShards:
		shards := a.client.cell.fleet.Shards
		for shard := range shards {
			a.call(i, shard, shards, []*pb.Step{a.step(i, p.next, shards)})
		}
	default:
		steps := []*pb.Step{a.step(i, p.next, 1)}
		for n := p.next + 1; n < len(a.stages) && a.chained(n); n++ {
			steps = append(steps, a.step(i, n, 1))
		}
		a.call(i, 0, 1, steps)
	}
}

// chained reports whether a stage can follow the one before it without coming back to the frontend.
func (a *attempt) chained(stage int) bool {
	embeds := a.stages[stage] >= lanternfeed.Light && a.client.cell.bulkOf(1) > 0
	return a.service.FeatureHosts == scenario.Gated && a.service.FanOut == scenario.OneShard && !a.needsBaseline(stage) && !embeds
}

// extra is how many candidates a part fetches beyond baseline's.
func (a *attempt) extra(i int) int {
	return ranking.Request{Size: a.request.Size}.Extra(ranking.Plan(a.plan)).Part(i, len(a.parts)).Len()
}

// declared is the position of a stage in the plan as Ebb knows it.
func (a *attempt) declared(stage lanternfeed.Stage) int {
	return slices.IndexFunc(a.place.Plan.Stages, func(s choose.Stage) bool { return s.Name == stage.String() })
}

// step makes a part's call of a stage, or one of several equal pieces of that call.
func (a *attempt) step(i, stage, pieces int) *pb.Step {
	r, cell, candidates := a.request, a.client.cell, a.extra(i)/pieces
	p := payload{request: r.ID, plan: a.plan, stage: scenario.Stage(a.stages[stage]), part: i + 1, replyBytes: candidates * ranking.Width}
	p.cost = r.stageCost(a.plan, p.stage) / float64(len(a.parts)*pieces)
	length := payloadHead
	switch p.stage {
	case scenario.StageUpstream:
		p.candidates = candidates
	case scenario.StageFeature:
		length += candidates * ranking.Width
	default:
		if a.needsBaseline(stage) {
			candidates += ranking.Request{Size: r.Size}.Base().Part(i, len(a.parts)).Len()
		}
		length, p.bulk, p.replyBytes = length+candidates*a.service.CandidateBytes, cell.bulkOf(candidates), rankingBytes
	}
	return &pb.Step{Stage: uint32(a.declared(a.stages[stage])), Call: cell.slab.encode(p, length)}
}

// call sends some steps, for one of the shards that they fan out to.
// A plan fails if its configuration lacks one of their stages.
func (a *attempt) call(i, shard, shards int, steps []*pb.Step) {
	if slices.ContainsFunc(steps, func(s *pb.Step) bool { return s.Stage >= uint32(len(a.place.Plan.Stages)) }) {
		a.end(choose.Failed)
		return
	}
	a.sent = append(a.sent, sent{i, steps})
	a.parts[i].open++
	a.send(a.place.Enter(a.client.now, int(steps[0].Stage)))
	m := a.place.Call(a.client.now, 1/float64(len(a.parts)*shards), steps)
	m.Part.Shard = uint32(shard)
	a.send(m)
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
		if a.due.setLate(r.baselineDone.Add(wait), clientTimerLate); a.ending == choose.Chosen {
			a.send(a.place.Hold(r.baselineDone.Add(wait)))
		}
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
	if m.Start && m.Turn == 0 {
		a.run()
	}
	if m.Start || m.Vouch {
		return
	}
	if bad := slices.IndexFunc(m.Replies, func(reply []byte) bool { return len(reply) == 0 }); bad >= 0 {
		a.send(&pb.FromClient{Blame: m.Gates[bad], BlamePlan: a.place.Plan.Name})
		a.end(choose.Failed)
		return
	}
	sent, zone := a.sent[m.Part], a.client.zone
	for i, reply := range m.Replies {
		bytes := len(sent.steps[i].Call) + len(reply)
		a.carried.Bytes, a.carried.Relayed = a.carried.Bytes+bytes, a.carried.Relayed+bytes
		if int(reply[0]) != zone || a.place.Line.Link.(*clientConn).near.remote.zone != zone {
			a.carried.CrossZone += bytes
		}
	}
	a.answered(sent.part, len(m.Replies))
}

// answered takes a part some stages further, if that was the last answer that it waited for.
func (a *attempt) answered(i, stages int) {
	p := &a.parts[i]
	if p.open--; p.open == 0 {
		p.next += stages
		a.advance(i)
	}
}

// conclude ends a plan that has all its parts, and baseline's scores if it is merged with them.
func (a *attempt) conclude() {
	if a.parts == nil || a.arrived < len(a.parts) || !a.plan.Includes(scenario.Heavy) && a.request.baselineDone == 0 {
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
	if a.ending = ending; a.carried.Bytes > 0 {
		a.client.cell.payloads.add(a.carried)
	}
	if m := a.place.End(a.client.now); m != nil {
		m.Finished = ending == choose.Enhanced
		a.send(m)
	}
	a.returned()
	a.client.attempts = slices.DeleteFunc(a.client.attempts, func(other *attempt) bool { return other == a })
	a.request.ended(a)
}
