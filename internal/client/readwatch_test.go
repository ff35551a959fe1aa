package client

import (
	"context"
	"io"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/control/meter"
)

func TestAWatchedBaselineReportsItsRoundTripsAndItsQuickestRead(t *testing.T) {
	c := &Client{meter: meter.NewClient(1)}
	_, _ = watched(t.Context(), c, "home", func(ctx context.Context) (string, error) {
		ended, cancel := context.WithCancel(ctx)
		cancel()
		_ = TimedRead(ended, "Rows", func() (time.Duration, error) { return 1, ended.Err() })
		_ = TimedRead(ctx, "users", func() (time.Duration, error) { return 2, nil })
		return "", TimedRead(ctx, "Rows", func() (time.Duration, error) {
			return 7, TimedRead(ctx, "Rows", func() (time.Duration, error) { return 5, io.EOF }) // beside the other
		})
	})
	relay := meter.NewMerger(1)
	relay.AddClient(c.meter.Drain(time.Second))
	stores := relay.Drain().GetStores()
	if len(stores) != 2 || stores[0].Name != "rows" || stores[0].QuickestBaselineNs != 5 || len(stores[0].Trips) != 1 || stores[0].Trips[0].Sum != 3 {
		t.Errorf("the leader is told %v", stores)
	}
}

func TestAnInstantErrorIsNotAStoresRoundTrip(t *testing.T) {
	c := &Client{meter: meter.NewClient(1)}
	for _, r := range []struct {
		took time.Duration
		err  error
	}{{time.Millisecond, nil}, {1, io.ErrClosedPipe}} {
		_, _ = watched(t.Context(), c, "home", func(ctx context.Context) (string, error) {
			return "", TimedRead(ctx, "rows", func() (time.Duration, error) { return r.took, r.err })
		})
	}
	if got := c.meter.Drain(time.Second).Stores[0].QuickestBaselineNs; got != int64(time.Millisecond) {
		t.Errorf("the quickest read is said to take %d ns", got)
	}
}
