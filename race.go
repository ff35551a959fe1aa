package ebb

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/lanternfeed/ebb/internal/choose"
	"github.com/lanternfeed/ebb/internal/mono"
	"github.com/lanternfeed/ebb/internal/place"
)

// race is the extra work of one request, from its booking to its cutoff.
type race[T any] struct {
	client *Client
	ctx    context.Context
	cancel context.CancelFunc
	in     choose.Input
	start  mono.Time

	// settled is closed once decision and attempt are final. Nothing of the
	// caller's request is read after that, and Do does not return before it.
	settled  chan struct{}
	decision choose.Decision
	attempt  *attempt // nil if no plan runs after all
	value    T        // valid once the attempt has ended as Enhanced
}

func startRace[T any](ctx context.Context, c *Client, in *choose.Input, d *choose.Decision, start mono.Time, plans Plans[T]) *race[T] {
	r := &race[T]{client: c, in: *in, start: start, decision: *d, settled: make(chan struct{})}
	r.ctx, r.cancel = context.WithCancel(ctx)
	go r.run(plans)
	return r
}

func (r *race[T]) run(plans Plans[T]) {
	a := r.admit()
	if a == nil {
		close(r.settled)
		return
	}
	plan := plans.named(r.decision.Plan.Name)
	r.attempt = a
	close(r.settled)
	_ = (&scope{attempt: a, share: 1}).run(a.ctx, func(ctx context.Context) (err error) {
		if r.value, err = plan(ctx); err == nil {
			a.succeed()
		}
		return err
	})
}

// admit books the decision's plan if it must be, and decides again if that fails.
func (r *race[T]) admit() *attempt {
	c, d := r.client, &r.decision
	if d.Book != nil {
		a := r.newAttempt(d.Book)
		taken := a.book(d.MaxWait)
		if taken && d.Plan != nil {
			return a
		}
		if a.end(); !taken {
			*d = c.chooser.Instead(mono.Now(), &r.in, rand.Uint64(), d)
			c.lanes.directory().Vet(d, r.in.Shard)
		}
	}
	if d.Plan == nil {
		return nil
	}
	return r.newAttempt(d.Plan)
}

func (r *race[T]) newAttempt(plan *choose.Plan) *attempt {
	return r.client.newAttempt(r.ctx, place.Order{
		Plan: plan, Value: r.decision.Value, Edge: r.decision.Edge,
		Size: r.in.Units(), Shard: r.in.Shard, Cutoff: r.start.Add(r.decision.Cutoff),
	})
}

// await holds a finished baseline for as long as the decision allows, and
// returns how the request ended.
func (r *race[T]) await(baselineErr error) choose.Reason {
	if baselineErr != nil {
		r.end()
		return choose.Failed
	}
	began := mono.Now()
	if <-r.settled; r.attempt == nil {
		return r.decision.Reason
	}
	if wait := r.decision.MaxWait; wait > 0 {
		defer time.AfterFunc(began.Add(wait).Sub(mono.Now()), r.cancel).Stop()
	}
	<-r.attempt.ctx.Done()
	ending := r.attempt.end()
	if ending == choose.Enhanced && r.decision.Dark {
		return choose.Dark
	}
	return ending
}

// end abandons whatever is still going on.
func (r *race[T]) end() {
	r.cancel()
	if <-r.settled; r.attempt != nil {
		r.attempt.end()
	}
}
