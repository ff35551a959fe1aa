package ledger

import (
	"context"
	"errors"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/lanternfeed/ebb/internal/value/ledger/block"
	"github.com/lanternfeed/ebb/internal/value/token"
	"github.com/lanternfeed/ebb/internal/value/uplift"
)

// A tallier brings the tallies of one snapshot up to date, in memory. To it, the open block is the one after the last that is sealed.
type tallier struct {
	db     pebble.Reader
	store  *store
	levels uplift.Levels
	// progress hears of each block's rows.
	progress func(rows int) error
	// end is the first block that is left out of a tally that is made anew.
	end uint64

	grain grain
	// The tallies cover all blocks before tallied, from a time of issue on. An hour that has none has no rows there.
	tallied uint64
	from    int64
	heads   tallyHeads
	fresh   map[int64]tally // Those that are not in the database.
	filing  *filing         // Nil unless they are to be stored.

	// without are the kept tallies whose clients are left out of a tally that is made anew.
	without []hourCopy

	rows   block.Block
	latest int64 // The latest time of issue that has been read.
	// arrived has the IDs of the rows that advance is adding.
	arrived *idFilter
}

// maxTallierPages bounds the part of the seen set that a tallier holds, at about 150 bytes a page.
const maxTallierPages = 1 << 17

func unheard(int) error { return nil }

func newTallier(db pebble.Reader, l layout, levels uplift.Levels) (*tallier, error) {
	s, err := loadRows(db, l)
	if err != nil {
		return nil, err
	}
	t, err := (&tallier{db: db, store: s, levels: levels, progress: unheard, end: s.meta.Blocks, fresh: map[int64]tally{}}).of(hourly)
	if err != nil || len(levels) > 0 {
		return t, err
	}
	// The latest records say what levels are usual.
	for number := max(s.meta.Blocks, 2) - 2; number < s.meta.Blocks; number++ {
		err = errors.Join(err, getIfPresent(db, tableBlocks.key(number), t.rows.Decode), t.rows.Slice(0, min(len(t.rows.Rows), 1<<14)).Each(levels.Learn))
	}
	return t, errors.Join(err, s.open.Each(levels.Learn))
}

// of returns a tallier of the same snapshot that starts from a grain's stored tallies.
func (t *tallier) of(g grain) (other *tallier, err error) {
	other = new(*t)
	other.grain, other.tallied, other.from, other.rows = g, t.store.reach(g).Tallied, t.store.reach(g).From, block.Block{}
	other.heads, err = readHeads(t.db, g.heads)
	return other, err
}

func (t *tallier) tally(hour int64) (tally, error) {
	if fresh, ok := t.fresh[hour]; ok {
		return fresh, nil
	}
	return readTally(t.db, t.heads[hour])
}

// span is what prunes have left of an hour.
func (t *tallier) span(hour int64) (from, to int64) {
	return max(t.grain.start(hour), t.from), t.grain.start(hour + 1)
}

// eachBlock visits the blocks in [from, to) that may have rows from [since, until). visit may change the rows, and end early with io.EOF.
func (t *tallier) eachBlock(ctx context.Context, from, to uint64, since, until int64, visit func(number uint64, rows *block.Block) error) error {
	var ended bool
	read := func(number uint64, sum summary, fill func() error) error {
		if ended = number >= to; ended {
			return io.EOF
		} else if ctx.Err() != nil || sum.Newest < since || sum.Oldest >= until {
			return ctx.Err()
		}
		err := fill()
		if t.latest = max(t.latest, sum.Newest); err == nil {
			err = t.progress(len(t.rows.Rows))
		}
		if err == nil {
			err = visit(number, &t.rows)
		}
		t.store.seen.evictOver(maxTallierPages)
		ended = err != nil
		return err
	}
	err := tableSummaries.each(t.db, tableSummaries.key(from), func(key, value []byte) error {
		var sum summary
		if err := decode(&sum)(value); err != nil {
			return err
		}
		number := be.Uint64(key[1:])
		return read(number, sum, func() error { return get(t.db, tableBlocks.key(number), t.rows.Decode) })
	})
	if open := &t.store.open; err == nil && !ended {
		err = read(t.store.meta.Blocks, summarize(open), func() error {
			t.rows.Reset()
			t.rows.Extend(open)
			return nil
		})
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

// leastBlocks are worth the memory, since a round ends by writing each of its tallies whole.
const leastBlocks = 8

// advance takes the tallies of the hours in [first, last) towards the block to. It stops short if they would take too much memory.
func (t *tallier) advance(ctx context.Context, to uint64, first, last int64) error {
	drafts, reached := map[int64]*draft{}, to
	since, until := max(t.grain.start(first), t.from), t.grain.start(last)
	t.arrived = new(idFilter)
	// The rows just outside the period may be neighbors of those in it.
	err := t.eachBlock(ctx, t.tallied, to, since-hourSeconds, until+hourSeconds, func(number uint64, rows *block.Block) error {
		t.arrived.add(rows)
		if err := t.addBlock(drafts, number, rows, since, until); err != nil {
			return err
		}
		var size int
		for _, d := range drafts {
			d.tidy(t.latest)
			size += d.sums.Bytes() + 2*guessBytes*len(d.guesses.added)
		}
		if size > draftBytes && (len(drafts) > 1 && number >= t.tallied+leastBlocks || size > 4*draftBytes) {
			reached = number + 1
			return io.EOF
		}
		return nil
	})
	for hour, h := range t.heads {
		from, end := t.span(hour)
		if err != nil || drafts[hour] != nil || end <= since || from >= until {
			continue
		}
		due := h.From != from || h.Open && t.latest >= end+uplift.OpenSeconds
		if !due {
			_, due, err = t.review(hour)
		}
		if due {
			drafts[hour], err = t.reopen(hour)
		}
	}
	for hour, d := range drafts {
		if err == nil {
			err = t.finish(ctx, hour, d, reached)
		}
		delete(drafts, hour)
	}
	t.tallied = reached
	return err
}

func (t *tallier) addBlock(drafts map[int64]*draft, number uint64, rows *block.Block, since, until int64) (err error) {
	var own *draft // Of the latest row's hour, if its tally lacks this block.
	hour := int64(-1)
	find := func(issued int64) bool {
		if err != nil || issued < since || issued >= until {
			return false
		}
		if hour != t.grain.number(issued) {
			if hour, own = t.grain.number(issued), nil; number >= t.heads[hour].Through {
				if drafts[hour] == nil {
					drafts[hour], err = t.reopen(hour)
				}
				// A block that has lost notices adds up only with all the others.
				if own = drafts[hour]; number < t.store.thinned {
					own.spoilt, own.miscounted = true, true
				}
			}
		}
		return own != nil && err == nil
	}
	for _, issued := range rows.Dropped {
		find(int64(issued))
	}
	added := rows.Each(func(r *uplift.Record) error {
		if !find(r.Issued) {
			return nil
		}
		return own.add(t, r)
	})
	return errors.Join(err, added)
}

// reopen returns a draft for what is to be added to an hour's tally, beginning with its doubts. It is not nil.
func (t *tallier) reopen(hour int64) (*draft, error) {
	rollouts := uplift.Rollouts{}
	d := &draft{sums: uplift.NewHour(t.levels, rollouts)}
	h, stored := t.heads[hour]
	if from, _ := t.span(hour); !stored || h.From != from {
		d.spoilt, d.miscounted = stored, stored
		return d, nil
	}
	u, err := t.unpack(hour)
	if err == nil {
		err = errors.Join(rollouts.Merge(u.rollouts), u.doubts.Each(func(r *uplift.Record) error { return d.add(t, r) }))
	}
	d.assignments, d.facts, d.clients, d.tooLarge = h.Assignments, h.Facts, nil, h.TooLarge
	return d, errors.Join(err, d.clients.merge(u.clients))
}

func (t *tallier) unpack(hour int64) (unpacked, error) {
	stored, err := t.tally(hour)
	if err != nil {
		return unpacked{}, err
	}
	return stored.unpack()
}

// finish makes an hour's tally from the one that it had, and a draft of the rest.
func (t *tallier) finish(ctx context.Context, hour int64, d *draft, through uint64) (err error) {
	h, stored := t.heads[hour]
	if stored && !d.spoilt && !d.tooLarge {
		if err := t.mergeRevised(ctx, hour, d); err != nil {
			return err
		}
	}
	from, to := t.span(hour)
	now := t.latest
	if stored && !h.Open {
		now = max(now, to+uplift.OpenSeconds)
	}
	through = max(through, h.Through)
	if d.tidy(now); d.spoilt && !d.miscounted && !d.tooLarge {
		if again, err := t.sumSeconds(ctx, from, to, now, through); err == nil {
			again.assignments, again.facts, again.clients = d.assignments, d.facts, d.clients
			d = again
		} else if !errors.Is(err, errNotIndexed) {
			return err
		}
	}
	if d.spoilt && !d.tooLarge {
		if d, err = t.remake(ctx, from, to, now); err != nil {
			return err
		}
		through = t.end
	}
	t.fresh[hour] = d.encode(tallyHead{Hour: hour, Through: through, From: from, Open: now < to+uplift.OpenSeconds})
	t.heads[hour] = t.fresh[hour].tallyHead
	return nil
}

// remake sums up a time within one hour from its records. If they show a change of version too late, it reads them again.
func (t *tallier) remake(ctx context.Context, since, until, now int64) (*draft, error) {
	d, err := t.sumUp(ctx, since, until, now, uplift.Rollouts{})
	if err == nil && d.spoilt && !d.tooLarge {
		return t.sumUp(ctx, since, until, now, d.sums.Rollouts())
	}
	return d, err
}

func (t *tallier) sumUp(ctx context.Context, since, until, now int64, known uplift.Rollouts) (*draft, error) {
	d := &draft{sums: uplift.NewHour(t.levels, known)}
	add := func(r *uplift.Record) error {
		if r.Issued < since || r.Issued >= until || slices.ContainsFunc(t.without, func(c hourCopy) bool { return c.mayHave(r.ID.Source) }) {
			return nil
		}
		return d.add(t, r)
	}
	var thinned, spoilt bool
	err := t.eachBlock(ctx, 0, t.end, since, until, func(number uint64, rows *block.Block) (err error) {
		newest := summarize(rows).Newest
		keepWithin(rows, since, until)
		if thinned = thinned || number < t.store.thinned; thinned {
			err = t.store.restoreNotices(t.db, rows)
		}
		err = errors.Join(err, rows.Each(add))
		d.tidy(min(newest, now))
		spoilt, d.spoilt = spoilt || d.spoilt, false // It goes on, to learn of every change.
		return err
	})
	if err == nil && thinned && t.end == t.store.meta.Blocks {
		err = t.addNoticesOfOpenOutcomes(add)
	}
	d.tidy(now)
	d.spoilt = d.spoilt || spoilt
	return d, err
}

// keepWithin drops the rows of other times. Most blocks are read only for a few late outcomes.
func keepWithin(rows *block.Block, since, until int64) {
	rows.Rows = slices.DeleteFunc(rows.Rows, func(r block.Row) bool { return int64(r.Issued) < since || int64(r.Issued) >= until })
}

// addNoticesOfOpenOutcomes adds the sealed notices that restoreNotices left out for the sake of outcomes in the open block.
// That block will be read as it is, once it has been sealed.
func (t *tallier) addNoticesOfOpenOutcomes(add func(*uplift.Record) error) error {
	open := map[token.ID]bool{}
	return t.store.open.Each(func(r *uplift.Record) error {
		if r.First {
			open[r.ID] = true
		} else if r.Name == "" && !open[r.ID] {
			if byName, err := t.store.seen.knownByName(t.db, r.ID); err != nil || byName {
				return err
			}
			r.First, r.HasOutcome = true, false
			return add(r)
		}
		return nil
	})
}
