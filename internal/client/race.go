package client

import (
	"context"
	"math/rand/v2"
	"reflect"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternfeed/ebb/internal/base/alarm"
	"github.com/lanternfeed/ebb/internal/base/extra"
	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/base/stack"
	"github.com/lanternfeed/ebb/internal/client/choose"
	"github.com/lanternfeed/ebb/internal/client/place"
	"github.com/lanternfeed/ebb/internal/client/room"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// An alarm rings alarmAfter the cutoff, since its timer was set a moment after the clock was read.
const alarmAfter = 20 * time.Microsecond

// race is the extra work of one request: its plan, and its second choice if that is refused.
type race[T any] struct {
	client *Client
	ctx    context.Context
	start  mono.Time
	place  room.Place  // only for the request's goroutine
	shared atomic.Bool // as in extra.Mark

	mu       sync.Mutex // guards the rest; taken before the route's
	in       choose.Input
	plans    Plans[T]
	decision choose.Decision
	attempt  *attempt // nil if no plan runs after all
	value    *T       // valid once the attempt has ended as Enhanced
	// dropped is the first choice, if work on it had begun when it gave way.
	dropped *attempt
	// Once over, the decision is final, and nothing of the caller's request is read.
	over bool
}

func startRace[T any](ctx context.Context, c *Client, in *choose.Input, d *choose.Decision, start mono.Time, plans Plans[T]) *race[T] {
	r := &race[T]{client: c, ctx: ctx, in: *in, plans: plans, start: start, decision: *d}
	r.shared.Store(true)
	r.mu.Lock()
	defer r.mu.Unlock()
	r.pursueLocked()
	return r
}

// pursueLocked starts the decision's plan, or asks whether it could have started.
func (r *race[T]) pursueLocked() {
	d := &r.decision
	if r.attempt = nil; d.Plan == nil && d.Book == nil {
		return
	}
	notePlanned(r.ctx)
	order := place.OrderFor(d, &r.in, r.start)
	order.Zone = r.client.route.core.Zone
	a := r.client.newAttempt(r.ctx, order, d.Book != nil, func(a *attempt) { r.follow(a, true) })
	r.announceLocked(a)
	if r.attempt = a; d.Plan == nil {
		return
	}
	plan, value := r.plans.named(d.Plan.Name), new(T)
	r.value, a.shared, a.code = value, &r.shared, extra.Code{Plan: d.Plan.Name, Func: reflect.ValueOf(plan).Pointer()}
	whole := &scope{attempt: a, share: 1}
	run := func(ctx context.Context) (err error) {
		stack.Grow()
		if err := r.client.escapes.Admit(a.place.Plan.Name); err != nil {
			return err
		}
		if *value, err = plan(ctx); err == nil {
			err = whole.moveOn(0)
		}
		if err == nil {
			a.succeed()
		}
		return err
	}
	go a.whenAdmitted(whole, run)
}

// follow acts on the end of an attempt, unless that has been done, and returns the attempt that stands.
func (r *race[T]) follow(a *attempt, goOn bool) *attempt {
	r.mu.Lock()
	defer r.mu.Unlock()
	if a != nil && a == r.attempt && !r.over && a.place.Follow(mono.Now(), r.client.chooser, &r.in, rand.Uint64(), &r.decision) {
		if a.place.Verdict == pb.Verdict_VERDICT_SWITCH {
			r.dropped = a
		}
		r.client.vet(&r.decision)
		r.pursueLocked()
	}
	r.over = r.over || !goOn && a == r.attempt
	return r.attempt
}

// await holds a finished baseline for as long as the decision allows, and returns how
// the request ended, and why if it Failed. The race is then over.
func (r *race[T]) await(baselineDone mono.Time, baselineErr error) (choose.Reason, error) {
	if r.shared.Store(false); baselineErr != nil {
		r.end()
		return choose.Failed, nil
	}
	r.mu.Lock()
	a, maxWait, pastPeak := r.attempt, r.decision.Wait(baselineDone.Sub(r.start)), !r.decision.NeedsRoom()
	r.mu.Unlock()
	hold := context.Background()
	if maxWait > 0 {
		var cancel context.CancelFunc
		hold, cancel = context.WithTimeout(hold, maxWait)
		defer cancel()
	}
	giveUp, rationed := hold.Done(), true
	for a != nil {
		if rationed && (a.ctx.Err() == nil || a.returned.Load() != 0) {
			var giveBack func()
			giveUp, giveBack = r.takeRoom(hold, a, baselineDone, pastPeak)
			defer giveBack()
			rationed = false // A second choice has the same hold.
		}
		if maxWait > 0 && hold.Err() == nil {
			a.heldUntil(baselineDone.Add(maxWait))
		}
		var punctual *alarm.Alarm
		if a.ctx.Err() == nil && a.place.Cutoff.Sub(r.start) < choose.Punctual {
			punctual = alarm.Set(a.place.Cutoff.Sub(mono.Now()) + alarmAfter)
		}
		a.await(giveUp)
		punctual.Stop()
		r.watch(hold, a)
		ending, err := a.end()
		if next := r.follow(a, false); next != a {
			a = next
		} else if ending == choose.Enhanced && r.decision.Dark {
			return choose.Dark, nil
		} else {
			return ending, err
		}
	}
	return r.decision.Reason, nil
}

// account returns the decision that stood, the ending to report, and the plan that was attempted, if any. Work
// was done for a first choice that was dropped, so unless the second had its turn, the first's ending stands.
func (r *race[T]) account(ending choose.Reason) (_ choose.Decision, _ choose.Reason, plan string) {
	d := r.decision
	switch {
	case r.dropped != nil && (d.Plan == nil || ending == choose.Refused):
		if d.About = r.dropped.place.Plan.Name; ending != choose.Failed {
			ending = r.dropped.place.Missed()
		}
		return d, ending, d.About
	case d.Plan != nil:
		return d, ending, d.Plan.Name
	}
	return d, ending, ""
}

// end abandons whatever is still going on.
func (r *race[T]) end() {
	r.shared.Store(false)
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.over && r.attempt != nil {
		_, _ = r.attempt.end()
	}
	r.over = true
}
