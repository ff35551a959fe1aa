package ledger

import (
	"bytes"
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
	// A tally holds these fractions of a block of doubts that now seem fair, and of those that do not. The rest are guessed.
	fairDoubtsShare, unfairDoubtsShare = 512, 16
)

// A draft is a tally that records are being added to.
type draft struct {
	sums               *uplift.Hour
	assignments, facts uint64
	clients            clients
	// doubts are the outcomes for which later records may yet change whether their time's notices count as lost.
	// They are kept out of the sums, and judged each time that the tally is read.
	doubts                   block.Block
	fairDoubts, unfairDoubts int
	guesses                  guesses
	// final says that every verdict is taken as sure.
	final bool
	// A draft that is spoilt must be made again from all of its records.
	spoilt, tooLarge bool
}

func (d *draft) add(from *tallier, r *uplift.Record) error {
	had := d.facts
	if r.First {
		d.assignments++
		d.facts++
	}
	if r.HasOutcome {
		d.facts++
	}
	if d.clients.add(r.ID.Source, d.facts-had); d.spoilt || d.tooLarge {
		return nil
	}
	fair, sure, err := from.store.seen.judge(from.db, r)
	if sure || d.final {
		d.sums.Add(r, fair)
		return err
	}
	held, share := &d.fairDoubts, fairDoubtsShare
	if !fair {
		held, share = &d.unfairDoubts, unfairDoubtsShare
	}
	if *held == from.store.layout.blockRows/share {
		d.guesses.add(r.ID, fair)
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

// listsClients starts a tally whose first section is its clients. Older ones start with a length, which is never zero.
const listsClients = 0

func (d *draft) encode(h tallyHead) tally {
	if h.Assignments, h.Facts, h.TooLarge = d.assignments, d.facts, d.tooLarge; d.tooLarge {
		*d = draft{sums: uplift.NewHour(nil, nil)}
	}
	rollouts, sums := d.sums.Encode()
	data := []byte{listsClients}
	for _, section := range [][]byte{d.clients.encode(), block.Compress(rollouts), d.doubts.Compressed(), block.Compress(sums)} {
		data = protowire.AppendBytes(data, section)
	}
	if h.Guessed = len(d.guesses) > 0; h.Guessed {
		data = append(data, d.guesses.compressed()...)
	}
	return newTally(h, data)
}

// unpacked is the contents of a tally.
type unpacked struct {
	clients, rollouts, compressedSums, compressedGuesses []byte
	doubts                                               block.Block
}

var errShortTally = errors.New("a stored tally is cut short")

func (t *tally) unpack() (u unpacked, err error) {
	var sections [4][]byte
	rest, listed := bytes.CutPrefix(t.data, []byte{listsClients})
	for i := range sections {
		if i == 0 && !listed {
			continue
		}
		var n int
		if sections[i], n = protowire.ConsumeBytes(rest); n < 0 {
			return u, errShortTally
		}
		rest = rest[n:]
	}
	u.clients, u.compressedSums, u.compressedGuesses = sections[0], sections[3], rest
	u.rollouts, err = block.Decompress(sections[1])
	return u, errors.Join(err, u.doubts.Decode(sections[2]))
}

func (u *unpacked) mergeInto(h *uplift.Hour) error {
	sums, err := block.Decompress(u.compressedSums)
	if err != nil {
		return err
	}
	return h.Merge(u.rollouts, sums)
}
