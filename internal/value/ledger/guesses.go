package ledger

import (
	"errors"
	"maps"
	"slices"

	"github.com/lanternfeed/ebb/internal/value/ledger/block"
	"github.com/lanternfeed/ebb/internal/value/token"
)

// Whether a record counts as fair depends on its neighbors, which may arrive at any later time. So a tally lists every
// verdict in its sums that could still change. New rows have those verdicts checked, and wrong ones have it made again.

const (
	guessBytes = 33
	// Reading a large hour again takes minutes, so it waits until wrong guesses concern one request in wrongShare.
	wrongShare = 1000
)

// A guess has a bit for each ID of a block whose records have been summed as fair, and as unfair.
type guess struct {
	fair, unfair uint64
	wrong        bool
}

// guesses are kept by the first ID of their block.
type guesses map[token.ID]guess

func (all *guesses) join(first token.ID, g guess) {
	if *all == nil {
		*all = guesses{}
	}
	was := (*all)[first]
	(*all)[first] = guess{was.fair | g.fair, was.unfair | g.unfair, was.wrong || g.wrong}
}

func (all *guesses) add(id token.ID, fair bool) {
	if first, place := id.Block(); fair {
		all.join(first, guess{fair: 1 << place})
	} else {
		all.join(first, guess{unfair: 1 << place})
	}
}

// spoil reports whether too many are wrong, for a tally of so many requests.
func (all guesses) spoil(requests uint64) bool {
	var wrong uint64
	for _, g := range all {
		if g.wrong {
			wrong += token.IDsInBlock
		}
	}
	return wrong*wrongShare > requests
}

func (all guesses) compressed() []byte {
	data := make([]byte, 0, guessBytes*len(all))
	for _, first := range slices.SortedFunc(maps.Keys(all), token.ID.Compare) {
		g := all[first]
		for _, word := range [...]uint64{first.Source, first.Seq, g.fair, g.unfair} {
			data = be.AppendUint64(data, word)
		}
		if data = append(data, 0); g.wrong {
			data[len(data)-1] = 1
		}
	}
	return block.Compress(data)
}

// An idFilter holds blocks of IDs in fixed memory. It may also claim some that it was not given.
type idFilter [1 << 16]uint64

func (f *idFilter) locate(id token.ID) (word *uint64, bit uint64) {
	first, _ := id.Block()
	at := first.Source + first.Seq/token.IDsInBlock // Sources are random.
	return &f[at/64%uint64(len(f))], 1 << (at % 64)
}

func (f *idFilter) add(rows *block.Block) {
	for i := range rows.Rows {
		word, bit := f.locate(rows.Rows[i].ID)
		*word |= bit
	}
}

func (f *idFilter) mayHave(id token.ID) bool {
	word, bit := f.locate(id)
	return *word&bit != 0
}

// review checks those guesses of an hour's tally that have new neighbors, and gives keep all but those that are now sure to be right.
func (t *tallier) review(hour int64, keep func(token.ID, guess)) (changed bool, err error) {
	if !t.heads[hour].Guessed {
		return false, nil
	}
	u, err := t.unpack(hour)
	if err != nil {
		return false, err
	}
	data, err := block.Decompress(u.compressedGuesses)
	if err != nil || len(data)%guessBytes != 0 {
		return false, errors.Join(err, errShortTally)
	}
	for stored := range slices.Chunk(data, guessBytes) {
		first := token.ID{Source: be.Uint64(stored), Seq: be.Uint64(stored[8:])}
		g := guess{be.Uint64(stored[16:]), be.Uint64(stored[24:]), stored[32] != 0}
		if t.arrived.mayHave(first) {
			fair, sure, err := t.store.seen.judgeBlock(t.db, first)
			if err != nil {
				return false, err
			}
			wrong := g.fair&^fair|g.unfair&fair != 0
			if sure && !wrong {
				changed = true
				continue
			}
			changed, g.wrong = changed || wrong != g.wrong, wrong
		}
		keep(first, g)
	}
	return changed, nil
}
