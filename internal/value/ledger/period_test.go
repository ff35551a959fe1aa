package ledger

import (
	"context"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/lanternfeed/ebb/internal/base/bubble"
	"github.com/lanternfeed/ebb/internal/value/ledgerclient"
)

func TestAPruneByAgeStopsAtAGapAfterKeptTallies(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, source, old := newCluster(t, 1), newSource(1), time.Now().AddDate(0, 0, -6)
		c.send(source.entries(100, old))
		c.send(source.entries(100, time.Now()))
		prune := func(p ledgerclient.Pruning) time.Time {
			_, before, err := c.client.PruneAs(patient(t), p, func(uint64) {})
			return must(before, err)
		}
		prune(ledgerclient.Pruning{Before: old.Add(2 * time.Hour), KeepTallies: true})
		if before := prune(ledgerclient.Pruning{Period: 72 * time.Hour}); before.After(old) {
			t.Errorf("it pruned before %v, which deletes the tally of %v", before, old)
		}
	})
}

func TestLateOutcomesMakeAPruneByAgeReadNoBlock(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, source := newCluster(t, 1), newSource(1)
		for range 5 {
			c.send(source.entries(smallLayout.blockRows, time.Now()))
			c.send(source.entries(1, time.Now().AddDate(0, 0, -3)))
		}
		n := c.hosts[0].node
		must(0, n.group.CatchUp(patient(t)))
		if err := n.group.View(patient(t), func(ctx context.Context, db pebble.Reader) error {
			_, err := spansOf(ctx, tableDamaged{db, tableBlocks}, n.cfg.layout)
			return err
		}); err != nil {
			t.Error("it read one: ", err)
		}
	})
}

func TestAPruneByAgeKeepsNoLessForAKeptTallyThanForItsRecords(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, source := newCluster(t, 1), newSource(1)
		c.send(source.entries(100, time.Now().AddDate(0, 0, -6)))
		c.send(source.entries(100, time.Now().AddDate(0, 0, -3).Truncate(time.Hour).Add(30*time.Minute)))
		n, now := c.hosts[0].node, time.Now()
		threeDays := func() int64 { return countBack(must(n.busySpans(patient(t))), now.Unix(), 3*longestGap) }
		byRecords := threeDays()
		_, _, err := c.client.PruneAs(patient(t), ledgerclient.Pruning{Before: now.Add(-time.Hour), KeepTallies: true}, func(uint64) {})
		if byTallies := must(threeDays(), err); byTallies > byRecords {
			t.Errorf("it would delete %d s more", byTallies-byRecords)
		}
	})
}

func TestAPruneByAgeGoesByTheEarlierClock(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := newCluster(t, 1, func(cfg *Config) { cfg.WallClock = func() time.Time { return time.Now().Add(-50 * time.Minute) } })
		_, before, err := c.client.PruneAs(patient(t), ledgerclient.Pruning{Period: time.Hour}, func(uint64) {})
		if age := time.Since(must(before, err)); age < 110*time.Minute {
			t.Errorf("by the leader's clock, it kept only %v", age-50*time.Minute)
		}
	})
}
