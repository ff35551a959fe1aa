package ledger

import (
	"context"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/lanternfeed/ebb/internal/value/ledgerclient"
)

func TestAPruneByAgeStopsAtAGapAfterKeptTallies(t *testing.T) {
	t.Parallel()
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
}

func TestLateOutcomesMakeAPruneByAgeReadNoBlock(t *testing.T) {
	t.Parallel()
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
}
