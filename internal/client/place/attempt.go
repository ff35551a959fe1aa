// Package place is a client's side of dispatching: which dispatcher it uses, how a plan
// is split, and what it sends for a plan. It does no I/O and reads no clock.
package place

import (
	"cmp"
	"slices"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/base/served"
	"github.com/lanternfeed/ebb/internal/client/choose"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// Order is one request's plan.
type Order struct {
	Plan  *choose.Plan
	Value float64
	Stake choose.Stake
	Size  float64
	Shard string
	// Zone is that of the front end that has the request.
	Zone string
	// Shards is set only if a stage fans out.
	Shards []string
	// Cutoff is also no later than the end of the client's lease.
	Cutoff mono.Time
	// Past Doubt, a reply is held only for a plan that its dispatcher has vouched for. It may be zero.
	Doubt mono.Time
	// Aim, unless zero, is when the plan should be done by, since its reply may not wait until the cutoff.
	Aim mono.Time
	// Begun is set for work that an earlier tier has started.
	Begun bool
	// Served is set for a forwarded call. It belongs to the work that makes the call.
	Served *served.Log
	// AskOnly only asks whether the plan would be admitted.
	AskOnly bool

	batchCosts *pb.BatchCosts // as its dispatcher last said
}

// Priority is the order's value per millisecond of CPU.
func (o *Order) Priority() float64 {
	var cost time.Duration
	for _, st := range o.Plan.Stages {
		if st.Kind != choose.Store {
			cost += st.Cost
		}
	}
	return o.Value / max(o.Size*cost.Seconds()*1e3, 1e-3)
}

// When a dispatcher dies or slows, every plan is late at once, and every reply would be held to the
// very cutoff. If p99 then fell, they would all be over it. So the last doubtShare of the wait needs
// the dispatcher's word, which leaves vouchMargin early for timers and jitter.
const doubtShare, vouchMargin = 0.2, 4 * time.Millisecond

// OrderFor returns the order that a decision calls for, which has a Plan or a Book.
func OrderFor(d *choose.Decision, in *choose.Input, start mono.Time) Order {
	o := Order{Plan: d.Plan, Value: d.Value, Stake: d.Stake, Size: in.Units(), Shard: in.Shard, Cutoff: start.Add(d.Cutoff)}
	if d.Expires != 0 {
		o.Cutoff = min(o.Cutoff, d.Expires)
	}
	o.Doubt = o.Cutoff.Add(-scale(d.Cutoff, doubtShare))
	if d.Aim > 0 {
		o.Aim = start.Add(d.Aim)
	}
	if d.Plan == nil {
		o.Plan, o.AskOnly = d.Book, true
	}
	if o.Plan.Has(choose.AllShards) {
		o.Shards = slices.Clone(in.Shards) // The plan may outlive the caller's request.
	}
	return o
}

// Attempt is an order in progress. Its methods return the frames to send on its Line, or nil.
type Attempt struct {
	Order
	ID   uint64
	Line *Line

	// Verdict is the dispatcher's last word, if it has said one.
	Verdict pb.Verdict

	opened, vouched bool
	capped          bool // as in pb.ToClient
	parts           uint32
	open            int       // parts with no answer
	called          []float64 // the share of each stage
	permit          permit
	heldUntil       mono.Time // as in pb.FromClient
}

// NewAttempt begins an order. The id must be new, and not zero.
func NewAttempt(o Order, id uint64, line *Line) *Attempt {
	if line != nil {
		o.batchCosts = line.batchCosts
	}
	return &Attempt{Order: o, ID: id, Line: line, called: make([]float64, len(o.Plan.Stages))}
}

// Open sends the order by itself. Otherwise it goes with the first part.
func (a *Attempt) Open(now mono.Time) *pb.FromClient {
	m := &pb.FromClient{Id: a.ID}
	if a.Line.await(now); a.opened {
		return m
	}
	a.opened = true
	m.Order = &pb.Order{
		Plan: a.Plan.Name, Stages: make([]*pb.OrderStage, len(a.Plan.Stages)), Value: a.Value, Size: a.Size, Shards: a.Shards, Zone: a.Zone,
		Charge: a.Stake.Charge, Second: a.Stake.Second, SecondCostNs: int64(a.Stake.SecondCost),
		Sent: int64(a.Line.clock.Least(now)), Cutoff: int64(a.Line.clock.Least(a.Cutoff)), Begun: a.Begun, AskOnly: a.AskOnly,
	}
	if a.heldUntil != 0 {
		m.HeldUntil = int64(a.Line.clock.Least(a.heldUntil))
	}
	m.Order.VersionSeed, m.Order.Versions = a.Served.Wanted()
	// An order that begins too late for that word goes without.
	if a.vouched = a.Doubt.Sub(now) < vouchMargin+a.Line.trip; !a.vouched {
		m.Order.VouchAt = int64(a.Line.clock.Least(a.Doubt.Add(-vouchMargin)))
	}
	for i, st := range a.Plan.Stages {
		to := &pb.OrderStage{Name: st.Name, Pool: st.Pool, Sharded: st.Sharded, Or: st.Or, OrIsCheaper: st.OrPrice < st.Price, CostNs: int64(st.Cost)}
		to.AllShards, to.Local, to.SlowReadNs = st.Kind == choose.AllShards, st.Kind == choose.Local, int64(st.SlowRead)
		for _, d := range st.Draws {
			to.Draws, to.Scarce = append(to.Draws, &pb.Draw{Cap: d.Cap, Amount: d.PerSize}), to.Scarce || d.Priced
		}
		if m.Order.Stages[i] = to; st.Sharded && !to.AllShards {
			m.Order.Shard = a.Shard
		}
	}
	return m
}

// Call sends a part. Parts are numbered from zero.
func (a *Attempt) Call(now mono.Time, share float64, steps []*pb.Step) *pb.FromClient {
	m := a.Open(now)
	m.Part = &pb.Part{Number: a.parts, Share: share, Steps: steps}
	a.parts++
	a.open++
	for _, step := range steps {
		a.called[step.Stage] += share
		a.Line.carry(now, len(step.Call))
	}
	return m
}

// Hold notes that baseline has finished, and that its reply waits only until the given time.
func (a *Attempt) Hold(until mono.Time) *pb.FromClient {
	if until >= a.Cutoff || a.heldUntil != 0 || a.AskOnly {
		return nil
	}
	if a.heldUntil = until; !a.opened || !a.short() {
		return nil
	}
	return &pb.FromClient{Id: a.ID, HeldUntil: int64(a.Line.clock.Least(until))}
}

// short reports whether some of the plan's calls have yet to be made or answered.
func (a *Attempt) short() bool {
	const whole = 0.999
	return a.open > 0 || slices.ContainsFunc(a.called, func(share float64) bool { return share < whole })
}

// Hear takes a frame with the attempt's id, and reports whether the attempt goes on.
// It then answers a part, unless it only vouches or lets the plan start or read. Otherwise it is the Verdict.
func (a *Attempt) Hear(m *pb.ToClient) (goesOn bool) {
	switch a.Verdict = m.Verdict; {
	case a.Verdict != pb.Verdict_VERDICT_UNSPECIFIED:
		a.capped = m.Capped
		return false
	case m.Turn > 0:
		a.hearTurn(a.Line.heard, int(m.Turn-1))
	case m.Start:
		a.permit.started = a.Line.heard
	case m.Vouch:
		a.vouched = true
	default:
		a.open--
	}
	return true
}

// Doubtful reports whether a finished baseline should be held no longer.
func (a *Attempt) Doubtful(now mono.Time) bool {
	return now >= a.Doubt && a.opened && !a.vouched && (a.open > 0 || a.AskOnly || a.permit.asked && a.permit.started == 0 || a.awaitsTurn())
}

// Missed is how the attempt ended, given that it did not finish.
func (a *Attempt) Missed() choose.Reason {
	if a.capped {
		return choose.Capped
	}
	switch a.Verdict {
	case pb.Verdict_VERDICT_NO_HOST:
		return choose.NoCapacity
	case pb.Verdict_VERDICT_BUSY:
		return choose.Refused
	case pb.Verdict_VERDICT_CAPPED:
		return choose.Capped
	case pb.Verdict_VERDICT_STORE_BUSY:
		return choose.StoreBusy
	default:
		return choose.Late
	}
}

// End withdraws the order, unless the dispatcher has nothing left to do or keep for it.
func (a *Attempt) End(now mono.Time) *pb.FromClient {
	if !a.opened || !a.short() || a.Verdict != pb.Verdict_VERDICT_UNSPECIFIED || now >= a.Cutoff {
		return nil
	}
	return &pb.FromClient{Id: a.ID, Withdraw: true}
}

func scale(d time.Duration, by float64) time.Duration { return time.Duration(float64(d) * by) }

// Vet withdraws a decision's plan if there is no line to send it on, or only one to a dispatcher that would not understand it.
// Nor does a congested line take one.
func Vet(now mono.Time, d *choose.Decision, line *Line) {
	if plan := cmp.Or(d.Plan, d.Book); plan != nil && (line == nil || !line.startsPlans && plan.Has(choose.AllShards, choose.Store, choose.Local)) {
		d.Plan, d.Book, d.Reason = nil, nil, choose.NoDispatcher
	} else if plan != nil && !line.backoff.admits(now) {
		d.Plan, d.Book, d.Reason = nil, nil, choose.NoCapacity
	}
}

// VetTime withdraws a decision's plan if its cutoff has passed already.
func VetTime(d *choose.Decision, elapsed time.Duration) {
	if elapsed >= d.Cutoff && (d.Plan != nil || d.Book != nil) {
		d.Plan, d.Book, d.Reason = nil, nil, choose.NoCutoff
	}
}

// Follow changes a request's decision, if the end of its attempt calls for that, and reports whether it did.
func (a *Attempt) Follow(now mono.Time, c *choose.Chooser, in *choose.Input, rnd uint64, d *choose.Decision) (changed bool) {
	cutoff := d.Cutoff
	switch {
	// Instead forgets the first draw, so it is only for refusals that held-out requests get too. Those never start.
	case a.Verdict == pb.Verdict_VERDICT_BUSY && d.Book != nil && a.permit.started == 0:
		*d = c.Instead(now, in, rnd, d)
	case a.Verdict == pb.Verdict_VERDICT_STORE_BUSY && d.Book != nil:
		if *d = c.Instead(now, in, rnd, d); d.Plan == nil && d.Reason != choose.Holdout {
			d.Reason = choose.StoreBusy
		}
	case a.Verdict == pb.Verdict_VERDICT_SWITCH && d.Book != nil:
		*d = c.Switch(now, in, rnd, d)
	case a.AskOnly:
		d.Unbook(a.Verdict != pb.Verdict_VERDICT_UNSPECIFIED)
	case a.Verdict == pb.Verdict_VERDICT_NO_HOST:
		d.Plan, d.Book, d.Reason = nil, nil, choose.NoCapacity
	default:
		return false
	}
	d.Cutoff = min(d.Cutoff, cutoff)
	return true
}
