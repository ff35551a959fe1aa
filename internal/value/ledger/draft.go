package ledger

import (
	"bytes"
	"errors"
	"io"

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
	// A draft that is spoilt must be made again from all of its records. Its counts are still right, unless it is miscounted.
	spoilt, miscounted, tooLarge bool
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
		d.guesses.add(r, fair)
		if d.sums.Add(r, false); fair {
			d.sums.Redeem(r, false)
		}
		return errors.Join(err, from.filing.add(r))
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
	var sums []byte
	rollouts := d.sums.EncodeTo(func(piece []byte) { sums = append(sums, block.Compress(piece)...) })
	data := []byte{listsClients}
	for _, section := range [][]byte{d.clients.encode(), block.Compress(rollouts), d.doubts.Compressed(), sums} {
		data = protowire.AppendBytes(data, section)
	}
	guesses := d.guesses.encode()
	h.Guessed = guesses != nil
	return newTally(h, append(data, guesses...))
}

// unpacked is the contents of a tally.
type unpacked struct {
	clients, rollouts, compressedSums, guesses []byte
	doubts                                     block.Block
}

var errShortTally = errors.New("a stored tally is cut short")

func (t *tally) unpack() (u unpacked, err error) {
	var rollouts, doubts []byte
	sections := []*[]byte{&u.clients, &rollouts, &doubts, &u.compressedSums}
	rest, listed := bytes.CutPrefix(t.data, []byte{listsClients})
	if !listed {
		sections = sections[1:]
	}
	if u.guesses, err = cutSections(rest, sections...); err != nil {
		return u, err
	}
	u.rollouts, err = block.Decompress(rollouts)
	return u, errors.Join(err, u.doubts.Decode(doubts))
}

// cutSections takes strings of bytes, each after its length, from the start of data.
func cutSections(data []byte, sections ...*[]byte) (rest []byte, err error) {
	for _, section := range sections {
		var n int
		if *section, n = protowire.ConsumeBytes(data); n < 0 {
			return nil, errShortTally
		}
		data = data[n:]
	}
	return data, nil
}

func (u *unpacked) mergeInto(h *uplift.Hour) error {
	if len(u.compressedSums) > pieceBytes {
		return u.streamInto(h, true)
	}
	sums, err := block.Decompress(u.compressedSums)
	if err != nil {
		return err
	}
	return h.Merge(u.rollouts, sums)
}

// streamInto is slower to begin, but never holds all of the sums' stored form, which is about as large as they are.
func (u *unpacked) streamInto(h *uplift.Hour, trust bool) error {
	return block.ReadCompressed(u.compressedSums, func(sums io.Reader) error { return h.MergeFrom(u.rollouts, sums, trust) })
}
