package ledger

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/lanternfeed/ebb/internal/value/ledger/block"
	"github.com/lanternfeed/ebb/internal/value/uplift"
)

// A part of a run has the sums of each second that has many rows in it. The other rows would be larger as sums, and are copied.
// So are those that may yet turn fair or unfair. No second spans a change of version, so no later record can make a part wrong.
//
// A part is a list of items, of three sections each: a second, its rollouts and its sums, or else two empty ones and a block.

const (
	// A cell's sums take about as much disk as this fraction of a block.
	cellShare = 256
	rowMemory = 88
)

// A partDraft is a part that rows are being added to.
type partDraft struct {
	rows    block.Block
	seconds []secondDraft
}

type secondDraft struct {
	rows int
	sums *uplift.Hour // Nil while they are few.
}

func (p *partDraft) add(t *tallier, r *uplift.Record) error {
	second := &p.seconds[r.Issued%fine.seconds]
	if second.rows++; second.sums == nil && second.rows > max(p.rows.Cells(), 1)*t.store.layout.blockRows/cellShare {
		second.sums = uplift.NewHour(t.levels, nil)
	}
	return p.place(t, r)
}

func (p *partDraft) place(t *tallier, r *uplift.Record) error {
	if sums := p.seconds[r.Issued%fine.seconds].sums; sums != nil {
		if fair, sure, err := t.store.seen.judge(t.db, r); err != nil || sure {
			sums.Add(r, fair)
			return err
		}
	}
	p.rows.Add(r)
	return nil
}

func (p *partDraft) bytes() int {
	n := rowMemory*len(p.rows.Rows) + 16*len(p.seconds)
	for _, second := range p.seconds {
		if second.sums != nil {
			n += second.sums.Bytes()
		}
	}
	return n
}

func (p *partDraft) encode(t *tallier, start int64) (part []byte, err error) {
	item := func(sections ...[]byte) {
		for _, section := range sections {
			part = protowire.AppendBytes(part, section)
		}
	}
	early := p.rows // Some came before their second had sums.
	p.rows = block.Block{}
	err = early.Each(func(r *uplift.Record) error { return p.place(t, r) })
	for i, second := range p.seconds {
		if second.sums != nil {
			rollouts, sums := second.sums.Encode()
			item(be.AppendUint64(nil, uint64(start)+uint64(i)), rollouts, block.Compress(sums))
		}
	}
	p.rows.Sort()
	for from := 0; from < len(p.rows.Rows); from += block.MaxRows {
		item(nil, nil, p.rows.Slice(from, min(from+block.MaxRows, len(p.rows.Rows))).Compressed())
	}
	return part, err
}

// makeRun returns a run of the blocks in [from, to), and the edits that store its parts. It stops short if they would take too much memory.
func (t *tallier) makeRun(ctx context.Context, from, to uint64) (made run, stored edits, err error) {
	made.runHead = runHead{From: from, To: from, Oldest: math.MaxInt64}
	parts := map[int64]*partDraft{}
	var last *partDraft
	var number int64
	add := func(r *uplift.Record) error {
		if own := fine.number(r.Issued); own != number {
			if parts[own] == nil {
				parts[own] = &partDraft{seconds: make([]secondDraft, fine.seconds)}
			}
			number, last = own, parts[own]
		}
		made.Oldest, made.Newest, made.Rows = min(made.Oldest, r.Issued), max(made.Newest, r.Issued), made.Rows+1
		return last.add(t, r)
	}
	for size, cells := 0, 0; made.To < to && size < draftBytes && cells < block.MaxRows/4 && err == nil; made.To++ {
		err = t.eachBlock(ctx, made.To, made.To+1, 0, endOfTime, func(_ uint64, rows *block.Block) error { return rows.Each(add) })
		size = 0
		for _, p := range parts {
			size, cells = size+p.bytes(), max(cells, p.rows.Cells())
		}
	}
	var before int64
	for _, number := range slices.Sorted(maps.Keys(parts)) {
		part, bad := parts[number].encode(t, fine.start(number))
		if err := cmp.Or(err, bad, ctx.Err()); err != nil {
			return made, nil, err
		}
		made.storePart(&stored, number, part)
		made.parts, before = protowire.AppendVarint(made.parts, uint64(number-before)), number
		delete(parts, number)
	}
	return made, stored, err
}

// sumSeconds sums up the rows of [since, until) in the blocks before end, from the index. The draft's counts are of no use.
// The error may be errNotIndexed.
func (t *tallier) sumSeconds(ctx context.Context, since, until, now int64, end uint64) (*draft, error) {
	d := &draft{sums: uplift.NewHour(t.levels, uplift.Rollouts{})}
	runs, err := readRuns(t.db)
	for number := fine.number(since); fine.start(number) < until && err == nil && !d.tooLarge; number++ {
		from, to := max(fine.start(number), since), min(fine.start(number+1), until)
		err = partReader{t, d, from, to}.read(ctx, runs, end)
		d.tidy(min(now, to)) // All of that time's changes of version are known.
	}
	d.tidy(now)
	return d, err
}

// A partReader adds the rows of a time within five minutes to a draft.
type partReader struct {
	*tallier
	draft        *draft
	since, until int64
}

func (p partReader) read(ctx context.Context, runs []run, end uint64) (err error) {
	var next uint64
	for i := 0; i < len(runs) && err == nil; i++ {
		if r := &runs[i]; next <= r.From && r.To <= end {
			if err = p.readBlocks(ctx, next, r.From); err == nil && r.has(fine.number(p.since)) {
				err = p.readPart(ctx, r)
			}
			next = r.To
		}
	}
	if err != nil {
		return err
	}
	return p.readBlocks(ctx, next, end)
}

// readBlocks reads those that no run has.
func (p partReader) readBlocks(ctx context.Context, from, to uint64) error {
	if from >= to {
		return nil
	}
	return p.eachBlock(ctx, from, to, p.since, p.until, func(number uint64, rows *block.Block) error {
		if number < p.store.thinned {
			return errNotIndexed
		}
		return p.addRows(rows)
	})
}

func (p partReader) readPart(ctx context.Context, r *run) error {
	part, err := r.part(p.db, fine.number(p.since))
	for len(part) > 0 && err == nil {
		var second []byte
		var u unpacked
		switch part, err = cutSections(part, &second, &u.rollouts, &u.compressedSums); {
		case err != nil:
		case len(second) == 0:
			err = errors.Join(p.rows.Decode(u.compressedSums), p.addRows(&p.rows))
		case p.since <= int64(be.Uint64(second)) && int64(be.Uint64(second)) < p.until:
			err = cmp.Or(u.mergeInto(p.draft.sums), p.fits())
		}
	}
	p.store.seen.evictOver(maxTallierPages)
	return cmp.Or(err, ctx.Err(), p.progress(0))
}

func (p partReader) addRows(rows *block.Block) error {
	keepWithin(rows, p.since, p.until)
	return cmp.Or(rows.Each(func(r *uplift.Record) error { return p.draft.add(p.tallier, r) }), p.fits())
}

// fits fails if the sums, which keep all of the five minutes' times apart, take too much memory. Blocks can be summed in less.
func (p partReader) fits() error {
	if p.draft.sums.Size() > maxTallySize {
		return errNotIndexed
	}
	return nil
}
