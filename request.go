package ebb

import (
	"context"
	"time"

	"github.com/lanternfeed/ebb/internal/client/choose"
)

// Request is what Ebb knows of a request when it decides. Every field is optional.
type Request struct {
	// Endpoint groups requests whose baseline takes about as long. The cutoff is measured per endpoint.
	Endpoint string
	// User keeps a person in or out of roll-outs and the holdout. Only a keyed hash of it is stored.
	User string
	// Segment groups requests whose value is measured together.
	Segment string
	// Shard is where the request's work goes in a sharded pool.
	Shard string
	// Shards are those that a stage with "fan_out: all" runs on. The plan is admitted on all of them or on none.
	Shards []string
	// Size scales the configured costs and draws. Zero counts as 1.
	Size float64
	// Start is when the request arrived, if that was before Do.
	Start time.Time
	// Deadline, from Start, is when an enhanced result becomes useless. The context's deadline counts too:
	// a plan gets at most half of that time, so that the reply can reach a distant caller.
	Deadline time.Duration
	// Hints guess what each plan is worth to this request. Measurement corrects them.
	Hints []Hint
	// Features let Ebb learn what each plan is worth to this request. Those past MaxFeatures are
	// ignored, and so are all of them if there are Hints.
	Features []Feature
	// Exclude keeps the request out of extra work and out of its measurement. It is still protected from other requests' plans.
	Exclude bool
}

// Hint is a struct with the fields Plan, a string, and Value, a float64: the
// outcome that the plan is expected to add.
type Hint = choose.Hint

// Plans holds the enhanced computations that a caller can run, by their names in
// Ebb's configuration. Each returns a whole result, as baseline does.
//
// A plan runs on its own goroutine, and may outlive Do. It must not touch buffers
// that the caller reuses, or have side effects that matter. Its context ends when
// its result is no longer wanted.
type Plans[T any] map[string]func(context.Context) (T, error)

// Result is a reply, and how it came about.
type Result[T any] struct {
	// Value is exactly what baseline returned, or exactly what Plan returned.
	Value T
	Label Label
	// Plan is the plan that was attempted, served or not; empty if none was.
	Plan   string
	Reason Reason
	// Err is the plan's error, if it failed. The request has not: Value is then baseline's.
	Err error
	// Token names this reply to Client.Record. It is empty if the reply was not sampled.
	Token string
	// Version is that of the model which served an enhanced reply, as its hosts state it, or empty if they state none.
	// If the plan's pools differ, it names each that states one, as in "features=f3+ranker=v7".
	Version     string
	Explanation Explanation
}

// Label says which computation a reply is.
type Label string

// The labels.
const (
	Baseline Label = "baseline"
	Enhanced Label = "enhanced"
)

func labelOf(ending choose.Reason) Label {
	if ending == choose.Enhanced {
		return Enhanced
	}
	return Baseline
}

// Reason says why a reply has its label: "enhanced", "refused", "late",
// "low_value" and so on. docs/sdk.md lists them. It is fit for a metric's label.
type Reason string

func (r Reason) String() string { return string(r) }
