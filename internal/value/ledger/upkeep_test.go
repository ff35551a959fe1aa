package ledger

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/base/bubble"
	"github.com/lanternfeed/ebb/internal/base/slowtest"
	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
)

func TestAPruneOfAFullDiskWaitsForAChoreThatBeganWhileThereWasRoom(t *testing.T) {
	slowtest.Sweep(t)
	bubble.Test(t, func(t *testing.T) {
		c := newCluster(t, 1)
		c.send(newSource(1).entries(10, time.Now()))
		node := service{Node: c.hosts[0].node}
		ctx, stop := context.WithCancel(patient(t))
		var err error
		node.repeat(ctx, "test", func(ctx context.Context) (time.Duration, error) {
			defer stop()
			c.hosts[0].full.Store(true)
			_, err = node.Prune(ctx, &ebbv1.PruneRequest{Before: 1})
			return 0, nil
		})
		if err == nil || !strings.Contains(err.Error(), "is reading it") {
			t.Errorf("beside a chore: %v", err)
		}
		must(c.client.Prune(patient(t), time.Unix(1, 0), func(uint64) {}))
	})
}
