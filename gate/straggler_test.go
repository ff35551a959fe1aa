package gate

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/base/extra"
	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/wire/lanewire"
)

func TestTheFirstAnswerOfAHandlerThatReturnsJustBeforeItsCallIsWithheld(t *testing.T) {
	started := make(chan context.Context, 1)
	g := leasedGate(t, func(ctx context.Context) error { started <- ctx; return nil })
	g.sleep = func(time.Duration) {
		ctx := <-started
		_ = extra.Track(ctx, ctx.Err)
	}
	c := connect(t, g)
	c.start(1)
	if err := lanewire.ErrorOf(c.reply()); err == nil || !strings.Contains(err.Error(), "after it had returned") {
		t.Errorf("the answer came with %v", err)
	}
}

func TestOnlyAHandlersFirstAnswersAreHeldAndWithinTheirTime(t *testing.T) {
	const jobs = 20
	holds := make(chan time.Duration, jobs)
	g := leasedGate(t, func(context.Context) error { return nil })
	g.sleep = func(d time.Duration) { holds <- d }
	c := connect(t, g)
	for id := range uint64(jobs) {
		c.start(id + 1)
		if err := lanewire.ErrorOf(c.reply()); err != nil {
			t.Fatal(err)
		}
	}
	if n := len(holds); n != 8 || <-holds != extra.TrialHold {
		t.Errorf("%d answers were held, or not for %v", n, extra.TrialHold)
	}

	const left = 8 * time.Millisecond
	j := &job{g: g, Job: testJob(jobs + 1), cancel: func(error) {}}
	j.FinishBy = int64(mono.Now().Add(left))
	holds = make(chan time.Duration, 1)
	if err := j.vet(t.Context(), extra.Code{Plan: "hurried"}); err != nil || len(holds) != 1 || <-holds > left/4 {
		t.Errorf("a job with %v left was held too long, or not at all (%v)", left, err)
	}
}
