package gate

import (
	"context"
	"errors"
	"strings"
	"testing"

	"github.com/lanternfeed/ebb/internal/base/extra"
	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/wire/lanewire"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

var errTrespass = errors.New("on a baseline connection")

func TestADetachedCallEndsItsJobAndHoldsUpAStop(t *testing.T) {
	calling, answer, filled := make(chan struct{}), make(chan struct{}), make(chan error, 1)
	g := leasedGate(t, func(ctx context.Context) error {
		go func() {
			filled <- extra.Trespass(context.WithoutCancel(ctx), errTrespass, func() error { close(calling); <-answer; return nil })
		}()
		<-ctx.Done()
		return ctx.Err()
	})
	c := connect(t, g)
	c.start(1)
	await(t, "the call", calling)
	if err := lanewire.ErrorOf(c.reply()); err == nil || !strings.Contains(err.Error(), errTrespass.Error()) || !g.running() {
		t.Errorf("the job ended with %v, and a stop would wait: %v", err, g.running())
	}
	if close(answer); await(t, "the fill", filled) != nil || g.running() {
		t.Error("the fill failed, or holds up a stop after its end")
	}
}

func TestJobsThatKeepDetachingCallsAreRationed(t *testing.T) {
	const jobs = 100
	made := make(chan string, 2*jobs)
	g := leasedGate(t, func(ctx context.Context) error {
		_ = extra.Trespass(ctx, errTrespass, func() error { made <- "attached"; return nil })
		return extra.Trespass(context.WithoutCancel(ctx), errTrespass, func() error { made <- "detached"; return nil })
	})
	c := connect(t, g)
	for id := range uint64(jobs) {
		c.start(id + 1)
		if m := c.await(func(m *pb.FromGate) bool { return m.Job != 0 }); !m.Failed && m.News != pb.JobNews_JOB_NEWS_REFUSED {
			t.Fatal("a job succeeded")
		}
	}
	if n := len(made); n != 5 || <-made != "detached" {
		t.Errorf("%d jobs made %d calls", jobs, n)
	}
}

func TestARationedJobIsRefusedAndNotFailed(t *testing.T) {
	g := leasedGate(t, func(ctx context.Context) error {
		return extra.Trespass(context.WithoutCancel(ctx), errTrespass, func() error { return nil })
	})
	c := connect(t, g)
	var last *pb.FromGate
	for id := range uint64(10) {
		c.start(id + 1)
		last = c.await(func(m *pb.FromGate) bool { return m.Job != 0 })
	}
	if last.Failed || last.News != pb.JobNews_JOB_NEWS_REFUSED {
		t.Errorf("a job that never ran is reported as %v", last)
	}
}

func TestARefresherThatAJobStartedDoesNotHoldUpAStop(t *testing.T) {
	started := make(chan context.Context, 1)
	g := leasedGate(t, func(ctx context.Context) error { started <- context.WithoutCancel(ctx); return nil })
	c := connect(t, g)
	c.start(1)
	c.reply()
	mark, _ := extra.From(<-started)
	mark.FinishBy = mono.Now()
	_ = extra.Trespass(extra.With(t.Context(), mark), errTrespass, func() error {
		if g.running() {
			t.Error("a stop would wait for a call that began after the job's cutoff")
		}
		return nil
	})
}

func TestAHandlerThatHasCalledAfterItsAnswerIsBelievedNoMore(t *testing.T) {
	started := make(chan context.Context, 1)
	c := connect(t, leasedGate(t, func(ctx context.Context) error { started <- ctx; return nil }))
	run := func(id uint64) (context.Context, error) {
		c.start(id)
		return <-started, lanewire.ErrorOf(c.reply())
	}
	ctx, _ := run(1)
	_ = extra.Track(context.WithoutCancel(ctx), func() error { return nil })
	ctx, err := run(2)
	if err != nil {
		t.Fatalf("after a detached call: %v", err)
	}
	_ = extra.Track(ctx, ctx.Err)
	if _, err := run(3); err == nil || !strings.Contains(err.Error(), "after it had returned") {
		t.Errorf("after a late call: %v", err)
	}
}
