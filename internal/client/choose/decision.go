// Package choose decides, for one request, which plan to attempt.
//
// The leader's [pb.Terms] are compiled once. A client's [Chooser] adds what only
// that client knows: when its lease ends, and news of lost capacity. The leader
// prices resources by running the same scoring, [Compiled.Weigh] and [Compiled.Best],
// over a sample of offered requests. Time and randomness are passed in.
package choose

import (
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/value/feature"
	"github.com/lanternfeed/ebb/internal/value/token"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// Limits on a configuration. They let Decide work on the stack.
const (
	MaxPlans = 16
	MaxPools = 16
	MaxCaps  = 8
)

// Hint is the caller's guess at what a plan is worth to one request.
type Hint struct {
	Plan  string
	Value float64
}

// Input describes a request.
type Input struct {
	Endpoint, Segment, Shard, User string
	// Shards are those that a stage fans out to.
	Shards []string
	// Size scales costs and draws. Anything but a positive number counts as 1.
	Size float64
	// Deadline is counted from the request's start. Zero means none.
	Deadline time.Duration
	// Hints that are not finite are ignored.
	Hints []Hint
	// Features count only if there are no Hints.
	Features []feature.Feature
	Exclude  bool
	// Barred keeps the request from extra work. Unlike an excluded one, it counts as demand.
	Barred bool
	// Crowded is the chance that the request must do without a plan, because its process could not hold its reply.
	Crowded float64
	// Full says that it must, even where its endpoint is allowed a slower p99.
	Full bool
	// Partial says that this is one of several calls that a request makes in a row. The earlier ones were held for HeldBefore.
	Partial    bool
	HeldBefore time.Duration
	// RestSpread is by how much the work that follows the call may be longer than usual.
	RestSpread time.Duration
	// Stalls are the process's own, or nil.
	Stalls *Stalls
	// Has reports whether the caller can run a plan. Nil means all of them.
	Has func(plan string) bool
}

// ExcludedSuffix ends the name under which an endpoint's excluded requests are measured.
const ExcludedSuffix = "(excluded)"

// MeasuredAs is the endpoint that the request's baseline counts toward. Excluded requests have one
// of their own, so that they move no cutoff, and are still protected from others' plans.
func (in *Input) MeasuredAs() string {
	if in.Exclude {
		return in.Endpoint + ExcludedSuffix
	}
	return in.Endpoint
}

// Described returns the features that count.
func (in *Input) Described() []feature.Feature {
	if len(in.Hints) > 0 || in.Exclude {
		return nil
	}
	return in.Features
}

// Units is the size that the request is charged for.
func (in *Input) Units() float64 {
	if in.Size > 0 {
		return min(max(in.Size, minSize), maxSize)
	}
	return 1
}

// Decision is what to do beside baseline.
type Decision struct {
	// Plan is nil if only baseline runs.
	Plan *Plan
	// Book, if set, must be booked on its shards before the decision stands. If that
	// fails, Instead decides again. It may be set for a held-out request too, whose Plan is
	// nil, so that both arms of the experiment are requests that could be booked.
	Book *Plan
	// Passed is the plan that could not be booked, and PassedClass its class.
	Passed      *Plan
	PassedClass int
	// Dark says to compute the plan and discard its result.
	Dark bool
	// Reason is Chosen if Plan is set, and otherwise why it is not.
	Reason Reason
	// About names the plan that Reason concerns, if there is one.
	About string
	// Value is what the result is worth, for the dispatcher's queue. It is positive.
	Value float64
	// Stake is set with Book.
	Stake Stake
	// Expires is when the lease ends.
	Expires mono.Time
	// Cutoff is counted from the request's start, with deadline and margins applied.
	Cutoff time.Duration
	// MaxWait, if not zero, also limits how long a finished baseline is held. See [Decision.Wait].
	MaxWait time.Duration
	// Aim, if not zero, is how long after its start a request with a quick baseline would stop waiting.
	Aim time.Duration
	// Assignment is for the reply's token. If its SampleRate is zero there is none.
	Assignment token.Assignment

	// Terms are the latest known, expired or not; nil before the first lease.
	Terms *Compiled
	// Cell is the terms of the client's dispatcher, or nil.
	Cell *pb.CellTerms
	// Class is the tightness class of the attempt.
	Class int
	// SafeCutoff is what baseline's tail is counted against, or 0.
	SafeCutoff time.Duration
	Trial      Trial

	// wholeChance says that the token compares this request with some that never ask for a booking.
	wholeChance bool
	// afterBook waits for a held-out request's booking to be answered.
	afterBook darkPlan

	tail *ownTail
	size float64
	// inTail is settled before baseline runs: the first to finish would all be quick ones.
	inTail bool
	// quickShard says that the terms trim the whole cutoff for the request's shard.
	quickShard bool
	// watched says that the dispatcher looks out for falls in baseline's times.
	watched bool
}

// NeedsRoom reports whether the reply may be held only within baseline's peak. An endpoint that is allowed
// a slower p99 asks for more requests in progress than baseline ever has, so that cannot be its bound.
func (d *Decision) NeedsRoom() bool { return d.SafeCutoff > 0 }

type darkPlan struct {
	plan  *Plan
	value float64
	class int
}

// Unbook ends a held-out request's booking. If that was answered, it goes on to its dark plan, if it has one.
func (d *Decision) Unbook(answered bool) {
	d.Book = nil
	if next := d.afterBook; answered && next.plan != nil {
		d.Plan, d.Dark, d.Reason, d.About = next.plan, true, Chosen, next.plan.Name
		d.Value, d.Class, d.Stake = next.value, next.class, Stake{}
	}
}

// Stake is what a request gives up for a plan, in units of value.
type Stake struct {
	// Charge is the price of the plan's resources.
	Charge float64
	// Second is the net gain of the request's second choice, or 0, and SecondCost its CPU time.
	Second     float64
	SecondCost time.Duration
}

// Plan is one whole enhanced computation. It is shared and must not be changed.
type Plan struct {
	Name, Version string
	// Stages are in the order that they run.
	Stages []Stage
}

// Stage is the part of a plan that runs on one pool.
type Stage struct {
	Name, Pool string
	// Or is another pool that can run the stage, or "".
	Or   string
	Kind pb.StageKind
	// SlowRead is how long a read of a Store may take. SlowLoneRead is that for baselines of one round trip, or 0.
	SlowRead, SlowLoneRead time.Duration
	// Sharded and Reserved describe Pool.
	Sharded, Reserved bool
	// Cost is the learned CPU time per unit of size.
	Cost  time.Duration
	Draws []Draw
	// Price and OrPrice are per CPU-millisecond, and infinite for a pool with no capacity.
	Price, OrPrice float64
	// Busy is baseline's use of Pool, from 0 to 1.
	Busy float64
}

// Draw is a stage's use of a global cap.
type Draw struct {
	Cap     string
	PerSize float64
	// Priced is set while demand for the cap exceeds it.
	Priced bool
}
