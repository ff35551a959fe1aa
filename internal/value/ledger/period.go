package ledger

import (
	"cmp"
	"context"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/lanternfeed/ebb/internal/value/ledger/block"
)

// longestGap is the most seconds that a time without records counts for in a period. A clock that
// has jumped ahead leaves such a gap, and looks just like a ledger that was idle.
const longestGap = 24 * 60 * 60

// A busySpan is a time, in Unix seconds, in which no two records are over longestGap apart.
type busySpan struct{ oldest, newest int64 }

// countBack returns the time that lies a period before now, counted through the spans.
func countBack(spans []busySpan, now, period int64) int64 {
	slices.SortFunc(spans, func(a, b busySpan) int { return cmp.Compare(b.newest, a.newest) })
	before, reached := now-period, now
	for _, s := range spans {
		if before >= reached-longestGap {
			break
		}
		before -= max(reached-s.newest-longestGap, 0)
		reached = min(reached, s.oldest)
	}
	return before
}

func (n *Node) busySpans(ctx context.Context) (spans []busySpan, err error) {
	if err := n.group.CatchUp(ctx); err != nil {
		return nil, err
	}
	err = n.group.View(ctx, func(_ context.Context, db pebble.Reader) error {
		spans, err = spansOf(ctx, db, n.cfg.layout)
		return err
	})
	return spans, err
}

// spansOf reads only the blocks that took over a day to fill. Of one that is long because of late
// outcomes it takes just the two ends, which can only keep more than was asked.
func spansOf(ctx context.Context, db pebble.Reader, l layout) (spans []busySpan, err error) {
	addRows := func(b *block.Block) {
		days := map[int64]int{} // Places in spans.
		for i := range b.Rows {
			at := int64(b.Rows[i].Issued)
			if j, ok := days[at/longestGap]; ok {
				spans[j] = busySpan{min(spans[j].oldest, at), max(spans[j].newest, at)}
			} else {
				days[at/longestGap], spans = len(spans), append(spans, busySpan{at, at})
			}
		}
	}
	store, err := loadRows(db, l)
	if err != nil {
		return nil, err
	}
	addRows(&store.open)
	err = eachHead(db, tableKeptHeads, func(h tallyHead) {
		// Its records may have been at either end, so the gaps on both sides are taken to reach across it.
		spans = append(spans, busySpan{oldest: (h.Hour+1)*hourSeconds - 1, newest: h.Hour * hourSeconds})
	})
	if err != nil {
		return nil, err
	}
	var rows block.Block
	var reached int64
	err = tableSummaries.each(db, tableSummaries.key(), func(key, value []byte) error {
		var sum summary
		err := cmp.Or(ctx.Err(), decode(&sum)(value))
		switch {
		case err != nil:
		case sum.Newest-sum.Oldest <= longestGap:
			spans = append(spans, busySpan{sum.Oldest, sum.Newest})
		case max(sum.Newest-reached, reached-sum.Newest) <= longestGap:
			spans = append(spans, busySpan{sum.Oldest, sum.Oldest}, busySpan{sum.Newest, sum.Newest})
		default:
			err = get(db, tableBlocks.key(be.Uint64(key[1:])), rows.Decode)
			addRows(&rows)
		}
		reached = sum.Newest
		return err
	})
	return spans, err
}
