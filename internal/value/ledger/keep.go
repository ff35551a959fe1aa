package ledger

import (
	"context"
	"errors"
	"io"
	"maps"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/lanternfeed/ebb/internal/value/ledger/block"
	"github.com/lanternfeed/ebb/internal/value/ledgerclient"
	"github.com/lanternfeed/ebb/internal/value/uplift"
	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// keepStepBytes is about how much of the tallies one step keeps.
const keepStepBytes = 16 << 20

// keepStep does a step of what must come before a prune that keeps tallies, and returns the cursor for the next.
// It refuses the hours' tokens, tallies all that came before that, and then stores each hour's tally as kept.
func (s service) keepStep(ctx context.Context, before int64, cursor []byte) (next []byte, err error) {
	if len(cursor) != len(tableKept.key(0)) {
		if ok, err := s.upgrade(ctx); !ok {
			return nil, errors.Join(err, ledgerclient.ErrUpgrading)
		}
		_, err := s.propose(ctx, commandClose.with(uint64(before), nil))
		return tableKept.key(s.machine.meta.Load().Blocks), err
	}
	if _, whole, err := s.tallyRound(ctx, hourly, be.Uint64(cursor[1:])); !whole {
		return cursor, err
	}
	written, err := s.proposeFromView(ctx, func(ctx context.Context, db pebble.Reader) ([][]byte, error) {
		return keepSome(ctx, db, s.cfg.layout, before)
	})
	if written == 0 {
		return tableSummaries.key(), err
	}
	return cursor, err
}

// keepSome returns proposals that keep the tallies of some hours before a time, or none if all are kept.
func keepSome(ctx context.Context, db pebble.Reader, l layout, before int64) (proposals [][]byte, err error) {
	t, err := newTallier(db, l, uplift.Levels{})
	if err != nil {
		return nil, err
	}
	kept, err := readKept(db)
	if err != nil {
		return nil, err
	}
	var size uint64
	for _, hour := range slices.Sorted(maps.Keys(t.heads)) {
		h := t.heads[hour]
		if hour >= hourOf(before) || h.From < t.store.doomedBefore || size > keepStepBytes {
			continue
		}
		if h.TooLarge {
			return nil, status.Errorf(codes.FailedPrecondition, "no record was deleted, because in the hour from %s %v",
				time.Unix(h.From, 0).UTC().Format(time.RFC3339), errTooLarge)
		}
		final, err := t.toKeep(ctx, kept[hour], h)
		if err != nil {
			return nil, err
		} else if final != nil {
			proposals, size = append(proposals, final.proposals()...), size+final.Size
		}
	}
	return proposals, nil
}

// toKeep returns a kept tally of those of an hour's records that count, or nil if the kept ones have as much.
func (t *tallier) toKeep(ctx context.Context, kept []tallyHead, records tallyHead) (*tally, error) {
	c, err := t.choose(ctx, kept, []tallyHead{records})
	if err != nil {
		return nil, err
	}
	heads, err := t.otherRecords(ctx, &c)
	if err != nil {
		return nil, err
	}
	own, err := t.copyOf(ctx, heads...)
	if err != nil || slices.ContainsFunc(c.kept, own.within) {
		return nil, err
	}
	d := &draft{sums: uplift.NewHour(t.levels, nil), final: true}
	err = t.eachTally(ctx, heads, func(_ tallyHead, u *unpacked) error {
		return errors.Join(u.mergeInto(d.sums), u.doubts.Each(func(r *uplift.Record) error { return d.add(t, r) }))
	})
	d.assignments, d.facts, d.clients = own.Assignments, own.Facts, own.clients
	return new(d.encode(tallyHead{Hour: records.Hour, Kept: true})), err
}

// restoreTally leaves out an hour that has been pruned here with its tally, and a tally that is here already.
func (s service) restoreTally(ctx context.Context, piece *ebbv1.TallyPiece) error {
	h := tallyHead{Hour: piece.GetHour(), Size: piece.GetSize(), Checksum: piece.GetChecksum(), Facts: piece.GetFacts(), Kept: true}
	index := uint64(piece.GetIndex())
	if h.Hour < 0 || h.Hour >= hourOf(endOfTime) || index >= h.pieces() || uint64(len(piece.GetData())) != min(h.Size-index*pieceBytes, pieceBytes) {
		return status.Error(codes.InvalidArgument, "a piece of a tally is damaged")
	}
	if ok, err := s.upgrade(ctx); !ok {
		return s.unavailable(errors.Join(err, ledgerclient.ErrUpgrading))
	}
	var had tallyHead
	var forgotten int64
	err := s.group.CatchUp(ctx)
	if err == nil {
		err = s.group.View(ctx, func(_ context.Context, db pebble.Reader) error {
			return errors.Join(getIfPresent(db, tableKeptHeads.key(uint64(h.Hour), h.Checksum), decode(&had)), getIfPresent(db, tableForgotten.key(), decode(&forgotten)))
		})
	}
	if err == nil && h.Hour*hourSeconds >= forgotten && !had.Kept {
		err = s.proposeTallyStep(ctx, tallyStep{Head: h, Index: index}.proposal(piece.GetData()))
	}
	if errors.Is(err, errOvertaken) {
		return status.Error(codes.Aborted, "a prune has deleted a tally while it was being restored")
	} else if err != nil {
		return s.unavailable(err)
	}
	return nil
}

// forget deletes the kept tallies that hold anything from before a time.
func forget(db pebble.Reader, batch *pebble.Batch, before int64) error {
	var was int64
	if err := getIfPresent(db, tableForgotten.key(), decode(&was)); err != nil {
		return err
	}
	return errors.Join(batch.Set(tableForgotten.key(), encode(new(max(was, before))), nil),
		deleteHours(batch, hourOf(before+hourSeconds-1), tableKeptHeads, tableKept), deleteDays(batch, 0, before))
}

// hasRemnants reports whether a period has records from before the last prune that are still in sight. They may be
// what an interrupted prune of version 0.2 left, which is no fair sample, or whole records that version 0.1 restored.
func (t *tallier) hasRemnants(ctx context.Context, since, until int64) (found bool, err error) {
	if until = min(until, t.store.meta.PrunedBefore); t.store.doomedBefore > 0 || since >= until {
		return false, nil
	}
	err = t.eachBlock(ctx, 0, t.end, since, until, func(_ uint64, rows *block.Block) error {
		if found = slices.ContainsFunc(rows.Rows, func(r block.Row) bool { return since <= int64(r.Issued) && int64(r.Issued) < until }); found {
			return io.EOF
		}
		return nil
	})
	return found, err
}
