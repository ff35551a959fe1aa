package sim

import (
	"slices"
	"strconv"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/client/choose"
	"github.com/lanternfeed/ebb/internal/client/place"
	"github.com/lanternfeed/ebb/lab/raw"
	"github.com/lanternfeed/ebb/lab/scenario"
	"github.com/lanternfeed/ebb/lab/trace"
	"github.com/lanternfeed/ebb/lanternfeed"
)

// request is one call of ebb.Do, with Lanternfeed's baseline in it.
type request struct {
	trace.Request
	client   *client
	input    choose.Input
	hints    [len(scenario.ExtraPlans)]choose.Hint
	decision choose.Decision
	attempt  *attempt

	// Baseline is at this stage, has passed over tries hosts for it, and has called sent of them.
	stage        scenario.Stage
	tries, sent  int
	baselineDone mono.Time // zero until it is
	over         bool
}

func (r *request) start() mono.Time { return origin.Add(r.At) }

func (r *request) begin() {
	if r.over {
		return
	}
	c := r.client
	c.requests++
	for i, plan := range scenario.ExtraPlans {
		r.hints[i] = choose.Hint{Plan: plan.String(), Value: r.Hints[plan]}
	}
	r.input = choose.Input{
		Endpoint: lanternfeed.Endpoint, Segment: c.cell.fleet.Scenario.Segments[r.Segment].Name, Shard: lanternfeed.ShardName(r.Shard),
		User: strconv.FormatUint(r.User, 10), Size: r.Size, Deadline: r.Deadline, Hints: r.hints[:], Barred: c.cell.barred(r.At),
	}
	r.decision = c.decide(&r.input)
	c.cell.begun++
	r.retry()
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
		r.attempt = nil
		place.Vet(&r.decision, c.line())
		r.pursue()
	}
	if r.attempt == a {
		c.cell.attempted++
	}
	r.settle()
}

// retry sends baseline's stage to the next host that is not avoided, as the frontend does.
func (r *request) retry() {
	cell, stage := r.client.cell, r.stage
	pool, first := cell.spec.Feature, r.Shard
	if stage != scenario.StageFeature {
		pool = cell.spec.Serving
		first, _ = slices.BinarySearch(pool, cell.trace.Host(&r.Request, stage, 0))
	}
	for !r.over && r.tries < len(pool) && r.sent < lanternfeed.MaxTries {
		to := cell.hosts[pool[lanternfeed.NthHost(r.ID, first, r.tries, len(pool))]]
		if r.tries++; !to.avoided {
			r.sent++
			r.client.post(to.node, func() { to.call(r, stage) })
			return
		}
	}
	r.fail(stage.String() + ": no host answered")
}

// answered takes a whole answer to baseline's stage.
func (r *request) answered() {
	if r.over {
		return
	}
	r.stage, r.tries, r.sent = r.stage+1, 0, 0
	if r.stage <= scenario.StageLight {
		r.retry()
	} else {
		r.baselineDone = r.client.now
	}
	if r.attempt != nil {
		r.attempt.baselineAdvanced()
	}
	r.settle()
}

// settle replies once baseline is done and the plan, if any, has ended.
func (r *request) settle() {
	a, c, d := r.attempt, r.client, &r.decision
	if r.over || r.baselineDone == 0 || a != nil && a.ending == choose.Chosen {
		return
	}
	ending, served := d.Reason, scenario.Baseline
	if a != nil {
		ending = a.ending
	}
	row := r.finish(ending)
	if ending == choose.Enhanced {
		served = a.plan
		row.Label, row.TrueValue = raw.Enhanced, c.cell.trace.TrueValues(&r.Request)[served]
		row.Parts, row.LastPart = len(a.parts), a.lastPart.Sub(r.start())
	}
	c.cell.requests.add(row)
	c.meter.Observe(&r.input, *d, r.baselineDone.Sub(r.start()), ending, c.now.Sub(r.baselineDone))
	if d.Assignment.SampleRate > 0 {
		d.Assignment.Delivered = ending == choose.Enhanced
		c.outbox.expect(&r.Request, d.Assignment, c.cell.trace.Outcome(&r.Request, served))
	}
}

func (r *request) fail(status string) {
	if r.over {
		return
	}
	row := r.finish(choose.Failed)
	row.Status, row.Label = status, ""
	r.client.cell.requests.add(row)
	if a := r.attempt; a != nil {
		r.client.self.deliver(a.miss)
	}
}

func (r *request) finish(ending choose.Reason) raw.Request {
	c := r.client
	if r.over = true; r.input.Endpoint != "" {
		c.requests--
	}
	row := raw.NewRequest(c.cell.fleet.Scenario, &r.Request)
	row.Latency, row.Reason, row.Diverted = c.now.Sub(r.start()), ending.String(), c.number-r.Client
	if r.attempt != nil {
		row.Plan = r.attempt.plan
	}
	return row
}
