package sim

import (
	"strconv"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/client/choose"
	"github.com/lanternfeed/ebb/internal/client/place"
	"github.com/lanternfeed/ebb/internal/client/room"
	"github.com/lanternfeed/ebb/lab/raw"
	"github.com/lanternfeed/ebb/lab/scenario"
	"github.com/lanternfeed/ebb/lab/trace"
	"github.com/lanternfeed/ebb/lanternfeed"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// request is one call of ebb.Do, with Lanternfeed's baseline in it.
type request struct {
	trace.Request
	client   *client
	input    choose.Input
	hints    [len(scenario.ExtraPlans)]choose.Hint
	decision choose.Decision
	attempt  *attempt
	seat     room.Seat
	// dropped is the first choice, if work on it had begun when it gave way.
	dropped scenario.Plan

	// other is nil for one of Lanternfeed's requests.
	other *scenario.OtherService

	// baseline is its present stage.
	baseline   round
	stageBegan mono.Time
	// used lists the hosts that baseline has called. Unless it was rerouted, the trace knows them.
	used         []int32
	fewUsed      [6]int32
	calls        []raw.Call // baseline's, if the cell keeps them
	droppedAs    choose.Reason
	rerouted     bool
	baselineDone mono.Time  // zero until it is
	hold         *room.Hold // nil unless the reply is held
	over         bool
	// place is where it is among its cell's open requests.
	place int
	// pinned keeps it from being used again, since a read of a store may outlast it.
	pinned bool
	// bound holds methods as events, made once for all its uses.
	bound struct {
		begin      func()
		stageEnded func(ok bool)
	}
}

func (r *request) start() mono.Time { return origin.Add(r.At) }

func (r *request) begin() {
	if r.over {
		return
	}
	c := r.client
	c.requests++
	if r.used = r.fewUsed[:0]; r.other != nil {
		r.beginOther()
		return
	}
	r.input = choose.Input{
		Endpoint: lanternfeed.Endpoint, Segment: c.cell.fleet.Scenario.Segments[r.Segment].Name, Shard: c.cell.shardNames[r.Shard],
		User: strconv.FormatUint(r.User, 10), Size: r.Size, Deadline: r.Deadline, Barred: c.cell.barred(r.At),
	}
	if c.cell.fleet.Scenario.Value.Hints {
		for i, plan := range scenario.ExtraPlans {
			r.hints[i] = choose.Hint{Plan: plan.String(), Value: r.Hints[plan]}
		}
		r.input.Hints = r.hints[:]
	}
	r.input.Features = lanternfeed.Features(c.cell.trace.AppendFeatures(nil, r.User))
	if c.cell.fleet.Scenario.Service.FanOut == scenario.AllShards {
		r.input.Shards = c.cell.shardNames
	}
	r.decision = c.decide(&r.input, &r.seat)
	place.VetTime(&r.decision, c.now.Sub(r.start()))
	c.cell.begun++
	r.baseline.done = r.bound.stageEnded
	r.run(scenario.StageUpstream)
	r.pursue()
}

// pursue starts the decision's plan, or asks whether it could have started.
func (r *request) pursue() {
	if d := &r.decision; !r.over && (d.Plan != nil || d.Book != nil) {
		r.attempt = newAttempt(r)
		r.attempt.start()
	}
}

// ended follows the end of an attempt.
func (r *request) ended(a *attempt) {
	c := r.client
	if a.place.Follow(c.now, c.chooser, &r.input, c.rand.Uint64(), &r.decision) {
		if r.attempt = nil; a.place.Verdict == pb.Verdict_VERDICT_SWITCH {
			r.dropped, r.droppedAs = a.plan, a.place.Missed()
		}
		place.Vet(c.now, &r.decision, c.line())
		r.pursue()
	}
	if r.attempt == a {
		c.cell.attempted++
	}
	r.settle()
}

// run starts a stage of baseline.
func (r *request) run(stage scenario.Stage) {
	b := &r.baseline
	b.request, b.key, b.stage, b.cost = r, r.ID, stage, r.stageCost(scenario.Baseline, stage)
	r.stageBegan = r.client.now
	b.start()
}

func (r *request) stageEnded(ok bool) {
	stage := r.baseline.stage
	if !ok {
		r.fail(stage.String() + ": no host answered")
	} else if stage == scenario.StageFeature {
		r.noteStore()
	}
	switch {
	case r.over:
		return
	case stage < scenario.StageLight:
		r.run(stage + 1)
	default:
		r.baselineDone = r.client.now
	}
	if r.attempt != nil {
		if e := r.attempt.ending; r.baselineDone != 0 && (e == choose.Enhanced || e == choose.Dark) {
			r.client.room.Ahead(r.seat.Place)
		}
		r.attempt.baselineAdvanced()
	}
	r.settle()
}

// settle replies once baseline is done and the plan, if any, has ended.
func (r *request) settle() {
	a, c, d := r.attempt, r.client, &r.decision
	if r.over || r.baselineDone == 0 {
		return
	}
	if a != nil && a.ending == choose.Chosen {
		r.takeRoom()
		return
	}
	ending, served := d.Reason, scenario.Baseline
	if a != nil {
		ending = a.ending
	}
	gaveWay := r.dropped != scenario.Baseline && (d.Plan == nil || ending == choose.Refused)
	if gaveWay {
		d.About, ending = r.dropped.String(), r.droppedAs
	}
	row := r.finish(ending)
	if gaveWay {
		row.Plan = r.dropped
	}
	if ending == choose.Enhanced {
		served = a.plan
		row.Label, row.TrueValue = raw.Enhanced, c.cell.trace.TrueValues(&r.Request)[served]
		row.Parts, row.LastPart = len(a.parts), a.lastPart.Sub(r.start())
	}
	r.record(row)
	if !r.pinned {
		defer c.spareRequests.put(r)
	}
	if c.cell.off {
		return // Nothing depends on what is metered.
	}
	c.meter.Observe(&r.input, *d, r.baselineDone.Sub(r.start()), ending, c.now.Sub(r.baselineDone))
	c.tellDispatcher()
	if d.Assignment.SampleRate > 0 {
		d.Assignment.Delivered = ending == choose.Enhanced
		c.outbox.expect(&r.Request, d.Assignment, c.cell.trace.Outcome(&r.Request, served))
	}
}

// takeRoom holds the reply, or gives its plan up if the client has no room for that.
func (r *request) takeRoom() {
	if r.hold != nil {
		return
	}
	hold := &room.Hold{Start: r.start(), Place: r.seat.Place, PastPeak: !r.decision.NeedsRoom(), End: func() { r.attempt.end(r.attempt.place.Missed()) }}
	if r.client.room.Hold(r.client.now, hold) {
		r.hold = hold
	} else {
		hold.End()
	}
}

func (r *request) fail(status string) {
	if r.over {
		return
	}
	row := r.finish(choose.Failed)
	row.Status, row.Label = status, ""
	r.record(row)
	if r.input.Endpoint != "" {
		r.client.self.deliver(r.baselineFailed)
	}
}

// baselineFailed is what ebb.Do does about baseline's error.
func (r *request) baselineFailed() {
	ending := r.decision.Reason
	if a := r.attempt; a != nil {
		a.end(choose.Failed)
		ending = choose.Failed
	}
	r.client.meter.Failed(&r.input, r.decision, ending)
	r.client.tellDispatcher()
}

func (r *request) record(row raw.Request) {
	cell := r.client.cell
	if r.other == nil {
		cell.requests.add(row)
		if cell.calls != nil && cell.slowest.Takes(row.Latency) {
			for _, c := range r.calls {
				cell.calls.add(c)
			}
		}
		return
	}
	cell.others.add(raw.Other{ID: r.ID, Endpoint: r.other.Name, Client: r.Client, Zone: row.Zone, Scheduled: r.At, Latency: row.Latency, Status: row.Status})
}

func (r *request) finish(ending choose.Reason) raw.Request {
	c := r.client
	c.cell.open.remove(r.place)
	if r.over = true; r.input.Endpoint != "" {
		if r.hold != nil {
			c.room.Unhold(c.now, r.hold)
		}
		c.room.Leave(c.now, &r.seat, 0)
		c.requests--
	}
	row := raw.NewRequest(c.cell.fleet.Scenario, &r.Request)
	row.Latency, row.Reason, row.Diverted = c.now.Sub(r.start()), ending.String(), c.number-r.Client
	row.Zone = c.cell.fleet.Zones[c.zone].Name
	for i := 0; r.rerouted && i < len(r.used); i++ {
		row.Hosts = row.Hosts.With(int(r.used[i]))
	}
	if r.attempt != nil {
		row.Plan = r.attempt.plan
	}
	return row
}
