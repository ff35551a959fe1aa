package ledger

import (
	"errors"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/lanternfeed/ebb/internal/value/ledger/block"
	"github.com/lanternfeed/ebb/internal/value/uplift"
)

const (
	// maxTallySize bounds the cells and segments that one tally may have.
	maxTallySize = 100_000
	// draftBytes is how much memory the drafts of several hours may take together.
	draftBytes = 96 << 20
	// A tally holds so many doubts that now seem fair, and so many that do not. The rest count as they seem.
	maxFairDoubts, maxUnfairDoubts = 128, 4096
)

// A draft is a tally that records are being added to.
type draft struct {
	sums        *uplift.Hour
	assignments uint64
	// doubts are the outcomes for which later records may yet change whether their time's notices count as lost.
	// They are kept out of the sums, and judged each time that the tally is read.
	doubts                   block.Block
	fairDoubts, unfairDoubts int
	// final says that nothing is to be held as a doubt.
	final bool
	// A draft that is spoilt must be made again from all of its records.
	spoilt, tooLarge bool
}

func (d *draft) add(from *tallier, r *uplift.Record) error {
	if r.First {
		d.assignments++
	}
	if d.spoilt || d.tooLarge {
		return nil
	}
	if r.Noticed() {
		d.sums.Add(r, true)
		return nil
	}
	fair, sure, err := from.store.seen.judge(from.db, r.ID)
	held, most := &d.fairDoubts, maxFairDoubts
	if !fair {
		held, most = &d.unfairDoubts, maxUnfairDoubts
	}
	if sure || d.final || *held == most {
		d.sums.Add(r, fair)
		return err
	}
	*held++
	d.doubts.Add(r)
	d.sums.Expect(r)
	return err
}

func (d *draft) tidy(now int64) {
	if d.spoilt = !d.sums.Tidy(now) || d.spoilt; d.sums.Size() > maxTallySize {
		d.sums, d.tooLarge = uplift.NewHour(nil, nil), true
	}
}

func (d *draft) encode(h tallyHead) tally {
	if h.Assignments, h.TooLarge = d.assignments, d.tooLarge; d.tooLarge {
		*d = draft{sums: uplift.NewHour(nil, nil)}
	}
	rollouts, sums := d.sums.Encode()
	var data []byte
	for _, section := range [][]byte{block.Compress(rollouts), d.doubts.Compressed(), block.Compress(sums)} {
		data = protowire.AppendBytes(data, section)
	}
	return newTally(h, data)
}

// unpacked is the contents of a tally.
type unpacked struct {
	rollouts, compressedSums []byte
	doubts                   block.Block
}

func (t *tally) unpack() (u unpacked, err error) {
	var sections [3][]byte
	for i, rest := 0, t.data; i < len(sections); i++ {
		var n int
		if sections[i], n = protowire.ConsumeBytes(rest); n < 0 {
			return u, errors.New("a stored tally is cut short")
		}
		rest = rest[n:]
	}
	u.compressedSums = sections[2]
	u.rollouts, err = block.Decompress(sections[0])
	return u, errors.Join(err, u.doubts.Decode(sections[1]))
}

func (u *unpacked) mergeInto(h *uplift.Hour) error {
	sums, err := block.Decompress(u.compressedSums)
	if err != nil {
		return err
	}
	return h.Merge(u.rollouts, sums)
}
