package gate

import (
	"context"
	"errors"
	"testing"

	"github.com/lanternfeed/ebb/internal/base/extra"
)

func TestAJobsWaitsAreNoPartOfASlice(t *testing.T) {
	var g *Gate
	g = leasedGate(t, func(ctx context.Context) error {
		expect := func(when string, inSlice bool) {
			if got := jobOf(ctx).sliceStart.Load() != 0; got != inSlice {
				t.Errorf("%s, the job is in a slice: %v", when, got)
			}
		}
		call := func() error {
			expect("in a call", false)
			defer expect("after a call has yielded, as it does to encode a large message", false)
			return jobOf(ctx).Yield(ctx)
		}
		g.Waiting(ctx, func() {
			expect("in Waiting", false)
			_ = extra.Track(ctx, call)
			expect("after one call of a fan-out", false)
		})
		expect("after Waiting", true)
		defer expect("after a call", true)
		return extra.Track(ctx, call)
	})
	c := connect(t, g)
	c.start(1)
	c.reply()
}

func TestAHandlerThatComputesBesideItsOwnCallIsStillTimed(t *testing.T) {
	c := connect(t, leasedGate(t, func(ctx context.Context) error {
		j := jobOf(ctx)
		return extra.Track(ctx, func() error {
			_ = Yield(ctx) // as another goroutine of the handler would
			began := j.sliceStart.Load()
			if _ = j.Yield(ctx); began == 0 || j.sliceStart.Load() != began {
				t.Errorf("the handler's slice began at %d, and after the call's own yield at %d", began, j.sliceStart.Load())
			}
			return nil
		})
	}))
	c.start(1)
	c.reply()
}

func TestAJobIsBlamelessOnlyIfAFurtherTierHadNoRoom(t *testing.T) {
	broken := errors.New("broken")
	for err, want := range map[error]bool{broken: false, extra.NoRoomFor(broken): true} {
		c := connect(t, leasedGate(t, func(ctx context.Context) error { return extra.Refuse(ctx, err) }))
		if c.start(1); c.reply().Blameless != want {
			t.Errorf("after a %T, blameless is not %v", err, want)
		}
	}
}
