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

	"github.com/lanternfeed/ebb/internal/base/wait"
	"github.com/lanternfeed/ebb/internal/value/ledger/block"
	"github.com/lanternfeed/ebb/internal/value/ledgerclient"
	"github.com/lanternfeed/ebb/internal/value/uplift"
	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
)

const (
	// keepStepBytes is about how much of the tallies one step keeps.
	keepStepBytes = 16 << 20
	// keepStepHours are summed up at a time, unless they have nothing to keep.
	keepStepHours = 4 * dayHours
	// keepStepBlocks is about how many blocks without stored tallies one step sums up.
	keepStepBlocks = 16
	// roomPatience is how long a step waits for other members' room, once the leader has freed its own.
	roomPatience = 10 * time.Second
)

// A keepCursor says how far a prune that keeps tallies has come.
type keepCursor struct {
	// All records to be pruned are in the blocks before Blocks, and those before the hour KeptTo have kept tallies.
	Blocks uint64
	KeptTo int64
	// Deleting says that those are being deleted to make room, from the block Next on.
	Deleting bool
	Next     uint64
	Room     uint64 // What was free when the prune began.
}

func (c keepCursor) encode() []byte { return append(tableKept.key(), encode(&c)...) }

// keepStep does a step of what must come before a prune that keeps tallies, and returns the cursor for the next. It refuses the
// hours' tokens, and then stores each hour's tally as kept, oldest first. While room is short it deletes their records as it goes.
func (s service) keepStep(ctx context.Context, before int64, cursor []byte) (rows uint64, next []byte, err error) {
	var at keepCursor
	if len(cursor) == 0 || decode(&at)(cursor[1:]) != nil {
		if ok, err := s.upgrade(ctx); !ok {
			return 0, nil, errors.Join(err, ledgerclient.ErrUpgrading)
		}
		_, err := s.propose(ctx, commandClose.with(uint64(before), nil))
		return 0, keepCursor{Blocks: s.machine.meta.Load().Blocks, Room: s.disk.roomAbove(noFloor)}.encode(), err
	}
	if at.Deleting {
		rows, next, err = s.pruneStep(ctx, min(hourly.start(at.KeptTo), before), tableSummaries.key(at.Next))
		// The seen set stays until the end, since later hours are judged by their neighbors in it.
		if at.Deleting = err == nil && tableSummaries.holds(next); at.Deleting {
			err = decode(&at.Next)(next[1:])
		}
		return rows, at.encode(), err
	}
	if _, tallied, _ := s.machine.thinnedAndTallied(); tallied < at.Blocks && at.KeptTo == 0 && s.disk.roomAbove(optionalFloor) > 0 {
		// Stored tallies let a busy hour be summed up over several steps.
		if _, _, err := s.tallyRound(ctx, hourly, at.Blocks); !errors.Is(err, errNoRoom) {
			return 0, cursor, err
		}
	}
	if at.KeptTo, err = s.keepFrom(ctx, at.KeptTo, hourOf(before), keepFloor(at.Room)); at.KeptTo >= hourOf(before) {
		return 0, tableSummaries.key(), err
	}
	at.Deleting, at.Next = s.disk.roomAbove(optionalFloor) < proposalCopies*keepStepBytes, 0
	return 0, at.encode(), err
}

// keepFrom keeps as many of the hours in [first, last) as one step has room for, and returns the first that is left.
func (s service) keepFrom(ctx context.Context, first, last int64, least floor) (next int64, err error) {
	fitting := func() uint64 { return s.disk.roomAbove(least) / (proposalCopies + 1) }
	// This comes before the view, which would hold on to the files that the last step has made useless.
	if fitting() < keepStepBytes {
		if err := s.machine.sweeper.Load().freeWithin(ctx); err != nil {
			return first, err
		}
	}
	var finals []*tally
	err = s.group.View(ctx, func(ctx context.Context, db pebble.Reader) (err error) {
		finals, next, err = keepSome(ctx, db, s.cfg.layout, first, last, min(fitting(), keepStepBytes))
		return err
	})
	if err != nil || len(finals) == 0 {
		return next, err
	}
	fits := func() bool { return fitting() >= finals[0].Size }
	if err := s.machine.sweeper.Load().settle(ctx, fits); err != nil {
		return first, err
	}
	for began := time.Now(); !fits(); {
		if time.Since(began) > roomPatience || !wait.Sleep(ctx, diskInterval) {
			return first, cannotKeep(finals[0].Hour, errors.New("the disks have no room for its tally: grow them, or prune some hours without keeping tallies"))
		}
	}
	var size uint64
	for i, most := 0, min(fitting(), keepStepBytes); i < len(finals); i++ {
		if size += finals[i].Size; i > 0 && size > most {
			return finals[i].Hour, nil
		}
		if _, err := s.proposeSteps(ctx, finals[i].proposals(), least, s.proposeTallyStep); err != nil {
			return first, err
		}
	}
	return next, nil
}

func cannotKeep(hour int64, cause error) error {
	return status.Errorf(codes.FailedPrecondition, "no record was deleted from %s on, because in that hour %v",
		time.Unix(hourly.start(hour), 0).UTC().Format(time.RFC3339), cause)
}

// keepSome returns the tallies to keep, in order, for the hours from first to next, which is at most last.
// It stops once they take over so many bytes.
func keepSome(ctx context.Context, db pebble.Reader, l layout, first, last int64, most uint64) (finals []*tally, next int64, err error) {
	stored, err := newTallier(db, l, uplift.Levels{})
	if err != nil {
		return nil, first, err
	}
	kept, err1 := readKept(db)
	next, err2 := nextHourWithRecords(db, max(first, hourOf(stored.store.doomedBefore)), last)
	if err := errors.Join(err1, err2); err != nil {
		return nil, first, err
	}
	if last, err = stored.withinAStep(next, last); err != nil {
		return nil, first, err
	}
	stored.end++ // As in a report, so that every tally is brought up to date.
	for hours, found := int64(keepStepHours), false; next < last && !found; hours *= 2 {
		t, err := stored.of(hourly)
		from, heads := next, tallyHeads{}
		if next = min(from+hours, last); err == nil {
			err = t.coverWhole(ctx, heads, from, next)
		}
		if found = len(heads) > 0; err == nil {
			finals, next, err = t.allToKeep(ctx, kept, heads, next, most)
		}
		if err != nil {
			return nil, first, err
		}
	}
	return finals, next, nil
}

// nextHourWithRecords returns an hour from first to last, before which none of those has a sealed record.
func nextHourWithRecords(db pebble.Reader, first, last int64) (int64, error) {
	err := tableSummaries.each(db, tableSummaries.key(), func(_, value []byte) error {
		var sum summary
		err := decode(&sum)(value)
		if hourOf(sum.Newest) >= first {
			last = min(last, max(hourOf(sum.Oldest), first))
		}
		return err
	})
	return last, err
}

// withinAStep returns how far one step can go from the hour first: to last, or else an hour at least.
func (t *tallier) withinAStep(first, last int64) (int64, error) {
	var ends []int64
	err := tableSummaries.each(t.db, tableSummaries.key(t.tallied), func(_, value []byte) error {
		var sum summary
		err := decode(&sum)(value)
		if hourOf(sum.Newest) >= first {
			ends = append(ends, hourOf(sum.Newest))
		}
		return err
	})
	if slices.Sort(ends); len(ends) > keepStepBlocks {
		last = min(last, max(ends[keepStepBlocks], first+1))
	}
	return last, err
}

// allToKeep takes the heads of the hours before last. It stops short, at next, once it has over so many bytes.
func (t *tallier) allToKeep(ctx context.Context, kept map[int64][]tallyHead, records tallyHeads, last int64, most uint64) (finals []*tally, next int64, err error) {
	var size uint64
	for _, hour := range slices.Sorted(maps.Keys(records)) {
		if size > most {
			return finals, hour, nil
		} else if records[hour].TooLarge {
			return nil, hour, cannotKeep(hour, errTooLarge)
		}
		if final, err := t.toKeep(ctx, kept[hour], records[hour]); err != nil {
			return nil, hour, err
		} else if final != nil {
			finals, size = append(finals, final), size+final.Size
		}
	}
	return finals, last, nil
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
