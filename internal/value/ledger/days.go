package ledger

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/lanternfeed/ebb/internal/value/ledgerclient"
	"github.com/lanternfeed/ebb/internal/value/uplift"
)

// A day's tally is its hours' merged in advance. It names them by their checksums, and a report
// uses it only in place of exactly those. So nothing has to keep it up to date for reports to be right.

const (
	dayHours = 24
	// dayRest is how many times as long as it took to merge days the leader waits before it does so again.
	dayRest = 10
	// roundDays is how many are merged at a time.
	roundDays = 4
)

// firstHour is that of an hour's day, under which the day's tally is stored.
func firstHour(hour int64) int64 { return hour / dayHours * dayHours }

// A day is some heads of one day, in order.
type day []tallyHead

func byDay(heads []tallyHead) (days []day) {
	slices.SortFunc(heads, func(a, b tallyHead) int {
		return cmp.Or(cmp.Compare(a.Hour, b.Hour), cmp.Compare(a.Checksum, b.Checksum))
	})
	for _, h := range heads {
		if len(days) == 0 || days[len(days)-1].start() != firstHour(h.Hour) {
			days = append(days, nil)
		}
		days[len(days)-1] = append(days[len(days)-1], h)
	}
	return days
}

func (d day) start() int64 { return firstHour(d[0].Hour) }

// digest is never zero.
func (d day) digest() (sum uint64) {
	for _, h := range d {
		sum = ledgerclient.UpdateChecksum(sum, be.AppendUint64(nil, h.Checksum))
	}
	return sum | 1
}

// fewest returns heads that stand for the given ones, with days in place of hours wherever they can be.
func fewest(db pebble.Reader, hours []tallyHead) (heads []tallyHead, err error) {
	stored, err := readHeads(db, tableDayHeads)
	for _, d := range byDay(hours) {
		if h := stored[d.start()]; h.MadeOf == d.digest() {
			d = day{h}
		}
		heads = append(heads, d...)
	}
	return heads, err
}

// storedHours returns the heads of the stored tallies that reports use as they are.
func (t *tallier) storedHours(ctx context.Context) (heads []tallyHead, err error) {
	records, err1 := readHeads(t.db, tableHeads)
	kept, err2 := readKept(t.db)
	for hour := range kept {
		own := records.take(hour)
		c, err := t.choose(ctx, kept[hour], own)
		if err != nil && !errors.Is(err, errTooLarge) {
			return nil, err
		}
		if heads = append(heads, headsOf(c.counted)...); c.displaced == 0 {
			heads = append(heads, own...)
		}
	}
	return slices.AppendSeq(heads, maps.Values(records)), errors.Join(err1, err2)
}

// mergeDays returns proposals that store some of the days before an hour whose tallies are out of date.
func mergeDays(ctx context.Context, db pebble.Reader, before int64) (proposals [][]byte, err error) {
	t := &tallier{db: db, progress: unheard}
	hours, err1 := t.storedHours(ctx)
	stored, err2 := readHeads(db, tableDayHeads)
	if err := errors.Join(err1, err2); err != nil {
		return nil, err
	}
	due := slices.DeleteFunc(byDay(hours), func(d day) bool { return d.start()+dayHours > before || stored[d.start()].MadeOf == d.digest() })
	for _, d := range due[:min(len(due), roundDays)] {
		merged := draft{sums: uplift.NewHour(nil, uplift.Rollouts{})}
		err := t.eachTally(ctx, d, func(_ tallyHead, u *unpacked) error {
			merged.doubts.Extend(&u.doubts)
			err := errors.Join(u.mergeInto(merged.sums), u.doubts.Each(func(r *uplift.Record) error {
				merged.sums.Expect(r)
				return nil
			}))
			merged.tidy(endOfTime)
			return err
		})
		if merged.tooLarge = merged.tooLarge || errors.Is(err, errTooLarge); err != nil && !merged.tooLarge {
			return nil, err
		}
		merged.sums.Close()
		final := merged.encode(tallyHead{Hour: d.start(), MadeOf: d.digest()})
		proposals = append(proposals, final.proposals()...)
	}
	return proposals, nil
}

func (s service) dayRound(ctx context.Context) (rest time.Duration, err error) {
	began := time.Now()
	_, err = s.proposeFromView(ctx, func(ctx context.Context, db pebble.Reader) ([][]byte, error) {
		return mergeDays(ctx, db, hourOf(s.surelyNow())-1)
	})
	return max(usualRest, dayRest*time.Since(began)), err
}

// deleteDays deletes the days that have any of the time from since to until.
func deleteDays(batch *pebble.Batch, since, until int64) error {
	from, to := uint64(firstHour(hourOf(since))), uint64(hourOf(max(until, since))+1)
	return errors.Join(batch.DeleteRange(tableDayHeads.key(from), tableDayHeads.key(to), nil), batch.DeleteRange(tableDays.key(from), tableDays.key(to), nil))
}
