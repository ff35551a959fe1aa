package ledger

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"math"
	"runtime"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	"github.com/lanternfeed/ebb/internal/value/ledger/block"
	"github.com/lanternfeed/ebb/internal/value/ledgerclient"
	"github.com/lanternfeed/ebb/internal/value/uplift"
	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// These bound the memory and the cores that reports take from new records.
const (
	maxReports, maxMergers = 2, 4
	// A merger takes some tens of times the size of a stored tally.
	mergerBytes = 4 << 20
)

// endOfTime is a whole hour, after any token's date.
const endOfTime = (math.MaxUint32/hourSeconds + 1) * hourSeconds

func (s service) Report(request *ebbv1.ValueReportRequest, stream grpc.ServerStreamingServer[ebbv1.ValueReportPart]) error {
	return streamView(s, stream, func(ctx context.Context, db pebble.Reader, send func(*ebbv1.ValueReportPart) error) error {
		if err := s.reporting.Acquire(ctx, 1); err != nil {
			return err
		}
		var read atomic.Uint64
		report, err := makeReport(ctx, db, s.cfg.layout, request, func(rows int) error {
			return send(&ebbv1.ValueReportPart{RowsRead: read.Add(uint64(rows))})
		})
		if s.reporting.Release(1); err != nil {
			return err
		}
		text, err := json.Marshal(report)
		for piece := range slices.Chunk(text, pieceBytes) {
			err = cmp.Or(err, send(&ebbv1.ValueReportPart{Report: piece}))
		}
		return err
	})
}

func makeReport(ctx context.Context, db pebble.Reader, l layout, request *ebbv1.ValueReportRequest, progress func(int) error) (*ledgerclient.Report, error) {
	t, err := newTallier(db, l, uplift.Levels{})
	if err != nil {
		return nil, err
	}
	t.progress, t.end = progress, t.store.meta.Blocks+1
	report := &ledgerclient.Report{PrunedBefore: t.store.meta.PrunedBefore}
	since, until := min(max(request.Since, 0), endOfTime), min(max(cmp.Or(request.Until, endOfTime), 0), endOfTime)
	records, err := t.cover(ctx, since, until)
	if err == nil {
		report.Remnants, err = t.hasRemnants(ctx, since, until)
	}
	if err != nil {
		return nil, err
	}
	var sum *uplift.Hour
	heads, err := t.withKept(ctx, records, since, until, report)
	if err == nil {
		sum, err = t.sum(ctx, heads)
	}
	if report.TooLarge = errors.Is(err, errTooLarge); report.TooLarge {
		return report, nil
	} else if err != nil {
		return nil, err
	}
	for _, name := range sum.Names() {
		if _, asked := request.Missing[name]; asked {
			tally := ledgerclient.TallyFor(name, request.Missing[name])
			sum.Fill(tally)
			report.Outcomes = append(report.Outcomes, tally.Summary())
		} else if name != "" {
			report.OtherNames = append(report.OtherNames, name)
		}
	}
	return report, nil
}

// cover makes tallies of all the records in [since, until), and returns their heads.
func (t *tallier) cover(ctx context.Context, since, until int64) (tallyHeads, error) {
	first, last := hourly.firstFrom(since), hourOf(until)
	if since <= t.store.doomedBefore {
		since, first = t.store.doomedBefore, hourOf(t.store.doomedBefore)
	}
	heads := tallyHeads{}
	err := t.coverWhole(ctx, heads, first, last)
	for _, hour := range slices.Compact([]int64{hourOf(since), last}) {
		if err == nil && (hour < first || hour >= last) {
			err = t.coverPart(ctx, heads, max(since, hour*hourSeconds), min(until, (hour+1)*hourSeconds))
		}
	}
	return heads, err
}

// coverWhole brings the tallies of the hours in [first, last) up to date, and adds them to heads.
func (t *tallier) coverWhole(ctx context.Context, heads tallyHeads, first, last int64) error {
	for first < last && t.tallied < t.end {
		if err := t.advance(ctx, t.end, first, last); err != nil {
			return err
		}
	}
	for hour, h := range t.heads {
		if first <= hour && hour < last {
			heads[hour] = h
		}
	}
	return nil
}

var errTooLarge = errors.New("there are too many combinations of segment, plan, version and outcome to keep a tally of")

// sum merges tallies. It reads them twice, because rows are split by the versions that served over the whole period.
func (t *tallier) sum(ctx context.Context, byHour []tallyHead) (*uplift.Hour, error) {
	heads, err := fewest(t.db, byHour)
	if err != nil {
		return nil, err
	}
	all, doubts := uplift.Rollouts{}, block.Block{}
	if err := t.eachTally(ctx, heads, func(h tallyHead, u *unpacked) error {
		own := uplift.Rollouts{}
		err := errors.Join(own.Merge(u.rollouts), u.doubts.Each(func(r *uplift.Record) error {
			if h.MadeOf == 0 { // A day's rollouts have them already.
				own.Add(r)
			}
			return nil
		}))
		all.JoinWhole(own)
		doubts.Extend(&u.doubts)
		return err
	}); err != nil {
		return nil, err
	}
	var largest uint64
	for _, h := range heads {
		largest = max(largest, h.Size)
	}
	sums := make([]*uplift.Hour, min(runtime.GOMAXPROCS(0), maxMergers, 1+len(heads)/8, 1+int(mergerBytes/(largest+1))))
	merging, ctx := errgroup.WithContext(ctx)
	for i := range sums {
		if sums[i] = uplift.NewSum(nil, all); i == 0 {
			sums[i] = uplift.NewSum(t.levels, all)
		}
		merging.Go(func() error {
			return t.eachTally(ctx, heads[i*len(heads)/len(sums):(i+1)*len(heads)/len(sums)], func(_ tallyHead, u *unpacked) error {
				if sums[i].Size() > maxTallySize {
					return errTooLarge
				}
				return u.mergeInto(sums[i])
			})
		})
	}
	d := draft{sums: sums[0], final: true}
	err = errors.Join(merging.Wait(), doubts.Each(func(r *uplift.Record) error { return d.add(t, r) }))
	for i := 1; i < len(sums) && err == nil; i++ {
		err = d.sums.Merge(sums[i].Encode())
	}
	return d.sums, err
}

// eachTally may be called from several goroutines.
func (t *tallier) eachTally(ctx context.Context, heads []tallyHead, visit func(tallyHead, *unpacked) error) (err error) {
	for _, h := range heads {
		stored, ok := t.fresh[h.Hour]
		if h.TooLarge {
			return errTooLarge
		} else if !ok || stored.tallyHead != h {
			stored, err = readTally(t.db, h)
		}
		u, bad := stored.unpack()
		if err := cmp.Or(err, bad, ctx.Err(), t.progress(0)); err != nil {
			return err
		}
		if err := visit(h, &u); err != nil {
			return err
		}
	}
	return nil
}
