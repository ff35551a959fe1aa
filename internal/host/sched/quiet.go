package sched

import (
	"cmp"
	"math/rand/v2"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
)

// quiet is the random schedule of periods with no extra work, in which a host sees baseline alone.
//
// A spell with no job serves as one. A plan that fans out needs every shard, so one shard's period
// leaves the others without jobs, and they fall into step. Otherwise each would stop that plan in turn.
type quiet struct {
	on    bool
	until mono.Time
	// emptySince is when the last job left, or zero while there is one.
	emptySince mono.Time
}

const quietGap = float64(quietPeriod) / quietShare

func (q *quiet) plan(now mono.Time, r *rand.Rand) {
	q.on, q.until = false, now.Add(time.Duration(r.ExpFloat64()*quietGap))
}

// note takes word of whether the host has any job. A job that ends a spell puts the next period off by about the usual gap.
func (q *quiet) note(now mono.Time, empty bool, r *rand.Rand) {
	const jitter = 0.25
	switch {
	case empty:
		q.emptySince = cmp.Or(q.emptySince, now)
		return
	case q.emptySince != 0 && !q.on && now.Sub(q.emptySince) >= HeapEvery:
		q.until = now.Add(time.Duration((1 + jitter*(2*r.Float64()-1)) * quietGap))
	}
	q.emptySince = 0
}

// advance returns the time of the next change.
func (q *quiet) advance(now mono.Time, servesBaseline bool, r *rand.Rand) mono.Time {
	switch {
	case now < q.until:
	case q.on || !servesBaseline:
		q.plan(now, r)
	default:
		q.on, q.until = true, now.Add(quietPeriod)
	}
	return q.until
}
