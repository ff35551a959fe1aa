package client

import (
	"context"
	"errors"
	"runtime"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/base/extra"
	"github.com/lanternfeed/ebb/internal/base/failure"
	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/base/wait"
	"github.com/lanternfeed/ebb/internal/client/choose"
	"github.com/lanternfeed/ebb/internal/client/place"
	"github.com/lanternfeed/ebb/internal/client/script"
	"github.com/lanternfeed/ebb/internal/wire/link"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// unanswered returns a plan that reads the store "rows", and its context. Its dispatcher says nothing.
func unanswered(t *testing.T, slowRead time.Duration) (*attempt, context.Context) {
	c := Start(Config{Script: script.Script{Stub: &script.Stub{Ending: choose.Enhanced}}})
	t.Cleanup(c.Close)
	plan := &choose.Plan{Name: "deep", Stages: []choose.Stage{{Pool: "rows", Kind: choose.Store, SlowRead: slowRead}}}
	a := c.newAttempt(t.Context(), place.Order{Plan: plan, Cutoff: mono.Now().Add(20 * time.Second)}, false, nil)
	c.script.Stub, a.place.Line = nil, &place.Line{Link: &line{out: link.NewQueue(), grantsCalls: true}}
	a.place.Ask(mono.Now())
	return a, extra.With(a.ctx, extra.Mark{Work: &scope{attempt: a, share: 1}, Tether: &a.tether})
}

func TestAPlanThatReturnsWhileAReadAwaitsItsTurnIsNotServed(t *testing.T) {
	a, ctx := unanswered(t, time.Millisecond)
	go func() { _ = Read(ctx, "rows", func() error { return nil }) }()
	for counted := false; !counted && ctx.Err() == nil; runtime.Gosched() {
		a.step(func(mono.Time) { counted = a.unfinished > 0 })
	}
	a.succeed()
	if ending, err := a.end(); !errors.Is(err, failure.ErrUnfinished) {
		t.Errorf("the plan ended as %v, with %v", ending, err)
	}
}

func TestADetachedReadIsMadeThoughItsTurnNeverComes(t *testing.T) {
	for _, c := range []struct{ timeout, slowRead time.Duration }{{0, time.Millisecond}, {time.Hour, time.Millisecond}, {5 * time.Second, time.Hour}} {
		a, ctx := unanswered(t, c.slowRead)
		if ctx = context.WithoutCancel(ctx); c.timeout > 0 {
			var cancel context.CancelFunc
			ctx, cancel = context.WithTimeout(ctx, c.timeout)
			defer cancel()
		}
		made := false
		err := Read(ctx, "rows", func() error { made = true; return ctx.Err() })
		if ending, _ := a.end(); err != nil || !made || ending != choose.StoreBusy {
			t.Errorf("%+v: the read was made: %v, and gave %v; the plan ended as %v", c, made, err, ending)
		}
	}
}

func TestALargeCallIsKeptOnlyUntilItsAnswerOrItsPlansEnd(t *testing.T) {
	a, ctx := unanswered(t, 0)
	for range 2 {
		a.call(scopeOf(ctx), []*pb.Step{{Call: make([]byte, place.DirectFrom)}})
	}
	if a.step(func(now mono.Time) { a.hearLocked(now, &pb.ToClient{Part: 1}) }); len(a.withheld) != 1 || a.withheld[stepPlace{}] == nil {
		t.Errorf("with the second of two calls answered, %d are kept", len(a.withheld))
	}
	if _, _ = a.end(); len(a.withheld) > 0 {
		t.Errorf("%d are kept after the plan's end", len(a.withheld))
	}
}

func TestAReadWithItsOwnTimeoutWaitsForADistantRelayUnlessItsPlanDetachesReads(t *testing.T) {
	const slowRead, trip, timeout = time.Millisecond, 24 * time.Millisecond, 10 * time.Second
	for _, detaches := range []bool{false, true} {
		a, ctx := unanswered(t, slowRead)
		if detaches {
			ctx = context.WithoutCancel(ctx)
		}
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		first, _ := a.patience(ctx, 0, trip)
		_ = Read(ctx, "rows", func() error { return nil })
		if next, _ := a.patience(ctx, 0, trip); first > slowRead || (next > trip) == detaches {
			t.Errorf("a plan that detaches reads (%t) waits %v at first, and then %v", detaches, first, next)
		}
	}
}

func TestAPlanWithNoRoomForALaterStageIsNotRefused(t *testing.T) {
	a, ctx := unanswered(t, 0)
	for _, want := range []choose.Reason{choose.Refused, choose.Late} {
		a.step(func(now mono.Time) {
			if got := a.noRoomLocked(now); got != want {
				t.Errorf("got %v, want %v", got, want)
			}
		})
		a.call(scopeOf(ctx), []*pb.Step{{}})
	}
}

func TestAPlanEndsWithItsDispatchersLeaseThoughItHearsNoMore(t *testing.T) {
	for _, left := range []time.Duration{-time.Second, 20 * time.Millisecond} {
		a, ctx := unanswered(t, 0)
		a.admitted = wait.NewSignal()
		a.step(func(now mono.Time) {
			a.hearLocked(now, &pb.ToClient{Start: true, CutShortNs: int64(a.place.Cutoff.Sub(now) - left)})
		})
		if left < 0 && ctx.Err() == nil {
			t.Error("a plan was started after the lease's end")
		}
		if <-ctx.Done(); !errors.Is(ctx.Err(), context.Canceled) {
			t.Errorf("with %v of the lease left, the plan ran until its own cutoff", left)
		}
	}
}

func TestAPlanThatFinishesWithNoReadCostsItsStoreNextToNothing(t *testing.T) {
	for reads, free := range map[int]bool{0: true, 1: false} {
		a, _ := unanswered(t, time.Hour)
		a.spent, a.place.Size = make([]time.Duration, 1), 1
		for range reads {
			a.step(func(now mono.Time) {
				a.place.BeginRead(0, func() {})
				a.place.EndRead(now, 0, time.Millisecond, false)
			})
		}
		a.succeed()
		a.step(a.returnLocked)
		pools := a.client.meter.Drain(time.Second).Pools
		if got := len(pools) == 1 && pools[0].Gates.Stages[0].Seconds == unreadCost.Seconds(); got != free {
			t.Errorf("after %d reads, the report has %v", reads, pools)
		}
	}
}

func TestARemotePlanIsToldOfItsDispatchersLease(t *testing.T) {
	for _, startsFirst := range []bool{false, true} {
		a, _ := unanswered(t, 0)
		a.admitted = wait.NewSignal()
		var told Hold
		r := &race[struct{}]{client: a.client, start: mono.Now(), ctx: &Remote{Context: t.Context(), Hold: func(h Hold) { told = h }}}
		start := func(now mono.Time) { a.hearLocked(now, &pb.ToClient{Start: true, CutShortNs: int64(time.Second)}) }
		if startsFirst {
			a.step(start)
		}
		if r.announceLocked(a); !startsFirst {
			a.step(start)
		}
		if want := a.place.Cutoff.Sub(r.start) - time.Second; told.Cutoff != want {
			t.Errorf("with the start before the first hold (%t), the process was told of a cutoff of %v, want %v", startsFirst, told.Cutoff, want)
		}
	}
}
