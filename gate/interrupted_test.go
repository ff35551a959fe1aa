package gate

import (
	"context"
	"testing"

	"github.com/lanternfeed/ebb/internal/wire/lanewire"
)

func TestAHandlerThatStopsAtYieldsErrorFailsItsJob(t *testing.T) {
	c := connect(t, leasedGate(t, func(ctx context.Context) error {
		ctx, cancel := context.WithTimeout(ctx, 0)
		defer cancel()
		_ = Yield(ctx)
		return nil
	}))
	if c.start(1); lanewire.ErrorOf(c.reply()) == nil {
		t.Error("the job succeeded")
	}
}
