package ledger

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"maps"
	"math"
	"slices"

	"github.com/lanternfeed/ebb/internal/value/ledger/block"
	"github.com/lanternfeed/ebb/internal/value/token"
	"github.com/lanternfeed/ebb/internal/value/uplift"
)

// Whether an outcome counts as fair depends on its neighbors, which may arrive at any later time, and sums cannot give a record back.
// So an outcome whose verdict may change is summed as unfair for good, listed in a guess, and filed by its ID; see filed.go.
// While it seems fair it is also in the trusted sums, and once that is sure it is in the redeemed ones instead; see [uplift.Hour.Redeem].
// Only the trusted sums are ever made again, and only from their own outcomes.

const (
	guessBytes = 49
	// Trusted sums of up to fewGuesses are made again at any change. Larger ones wait until wrong guesses concern one request in wrongShare.
	fewGuesses, wrongShare = 1024, 1000
)

// A guessKey is the first ID of a block, and the hash of an outcome's name.
type guessKey struct {
	first token.ID
	name  uint64
}

// anyName marks the guesses of tallies that filed nothing, and have no trusted sums. If one is wrong, its hour is made again.
const anyName = math.MaxUint64

func guessOf(r *uplift.Record) (key guessKey, bit uint64) {
	first, place := r.ID.Block()
	return guessKey{first, namedID(token.ID{}, r.Name).Source}, 1 << place
}

// A guess has a bit for each ID of a block.
type guess struct {
	guessKey
	// held are the outcomes that are yet to be redeemed. Of those, fair are so by the latest verdict, and trusted are in the trusted sums.
	held, fair, trusted uint64
	sure                bool
}

func (g guess) compare(key guessKey) int {
	return cmp.Or(g.first.Compare(key.first), cmp.Compare(g.name, key.name))
}

func (g guess) wrong() bool { return g.trusted&^g.fair != 0 }

// due are the outcomes that are fair, and do not yet count so.
func (g guess) due() uint64 { return g.fair &^ g.trusted }

// guesses are those of a draft.
type guesses struct {
	stored []guess // In order.
	added  map[guessKey]guess
}

func (all *guesses) add(r *uplift.Record, fair bool) {
	if all.added == nil {
		all.added = map[guessKey]guess{}
	}
	key, bit := guessOf(r)
	g := all.added[key]
	if g.guessKey, g.held = key, g.held|bit; fair {
		g.fair, g.trusted = g.fair|bit, g.trusted|bit
	}
	all.added[key] = g
}

// filedGuesses starts a list of guesses. Those that filed nothing start with zstd's magic number.
const filedGuesses = 1

// encode returns nil if there are none.
func (all *guesses) encode() []byte {
	data := make([]byte, 0, guessBytes*(len(all.stored)+len(all.added)))
	write := func(g guess) {
		for _, word := range [...]uint64{g.first.Source, g.first.Seq, g.name, g.held, g.fair, g.trusted} {
			data = be.AppendUint64(data, word)
		}
		if data = append(data, 0); g.sure {
			data[len(data)-1] = 1
		}
	}
	added := slices.SortedFunc(maps.Values(all.added), func(a, b guess) int { return a.compare(b.guessKey) })
	for _, g := range all.stored {
		for ; len(added) > 0 && added[0].compare(g.guessKey) <= 0; added = added[1:] {
			if more := added[0]; more.guessKey == g.guessKey {
				g = guess{g.guessKey, g.held | more.held, g.fair | more.fair, g.trusted | more.trusted, false}
			} else {
				write(more)
			}
		}
		if g.held != 0 {
			write(g)
		}
	}
	for _, g := range added {
		write(g)
	}
	if len(data) == 0 {
		return nil
	}
	return append([]byte{filedGuesses}, block.Compress(data)...)
}

func decodeGuesses(stored []byte) ([]guess, error) {
	stored, filed := bytes.CutPrefix(stored, []byte{filedGuesses})
	size, decode := guessBytes, decodeGuess
	if !filed {
		size, decode = unfiledGuessBytes, decodeUnfiledGuess
	}
	data, err := block.Decompress(stored)
	if err != nil || len(data)%size != 0 {
		return nil, errors.Join(err, errShortTally)
	}
	all := make([]guess, 0, len(data)/size)
	for one := range slices.Chunk(data, size) {
		all = append(all, decode(token.ID{Source: be.Uint64(one), Seq: be.Uint64(one[8:])}, one[16:]))
	}
	return all, nil
}

func decodeGuess(first token.ID, data []byte) guess {
	return guess{guessKey{first, be.Uint64(data)}, be.Uint64(data[8:]), be.Uint64(data[16:]), be.Uint64(data[24:]), data[32] != 0}
}

const unfiledGuessBytes = 33

func decodeUnfiledGuess(first token.ID, data []byte) guess {
	fair, unfair := be.Uint64(data), be.Uint64(data[8:])
	g := guess{guessKey: guessKey{first, anyName}, held: fair | unfair, fair: fair, trusted: fair}
	if wrong := data[16] != 0 || fair&unfair != 0; wrong {
		g.held, g.fair, g.trusted = 0, 0, 1 // No verdict agrees with that.
	}
	return g
}

// review returns the guesses of an hour's tally, with new verdicts for those that have new neighbors.
func (t *tallier) review(hour int64) (all []guess, changed bool, err error) {
	if !t.heads[hour].Guessed {
		return nil, false, nil
	}
	u, err := t.unpack(hour)
	if err == nil {
		all, err = decodeGuesses(u.guesses)
	}
	for i := 0; i < len(all) && err == nil; i++ {
		if g, was := &all[i], all[i]; t.arrived.mayHave(g.first) {
			g.fair, g.sure, err = t.store.seen.judgeBlock(t.db, g.first)
			g.fair &= g.held
			changed = changed || *g != was
		}
	}
	return all, changed, err
}

// distrust reports whether the trusted sums of a tally of so many requests are to be made again.
// They are also once half of their guesses are sure, so that those need be listed no longer.
func distrust(all []guess, requests uint64) bool {
	var trusted, wrong, sure uint64
	for _, g := range all {
		if g.trusted == 0 || g.name == anyName {
			continue
		}
		if trusted++; g.wrong() {
			wrong++
		} else if g.sure {
			sure++
		}
	}
	return wrong+sure > 0 && trusted <= 2*(wrong+sure)+fewGuesses || wrong*token.IDsInBlock*wrongShare > requests
}

// mergeRevised adds an hour's stored sums to a draft, as they are by the latest verdicts.
func (t *tallier) mergeRevised(ctx context.Context, hour int64, d *draft) error {
	all, _, err := t.review(hour)
	if err != nil {
		return err
	}
	anew := distrust(all, d.assignments)
	for i := range all {
		switch g := &all[i]; {
		case g.name == anyName && g.fair != g.trusted:
			d.spoilt = true
		case g.name == anyName && g.sure:
			g.held = 0
		case g.name != anyName && anew:
			g.trusted = 0
		}
	}
	u, err := t.unpack(hour)
	if d.guesses.stored = all; err == nil {
		err = u.streamInto(d.sums, !anew)
	}
	for i := 0; i < len(all) && err == nil && !d.spoilt; i++ {
		if all[i].due() != 0 {
			err = cmp.Or(ctx.Err(), t.eachFiled(hour, all[i].first, d.redeem))
			d.spoilt = all[i].due() != 0 // This node lacks some.
		}
	}
	return err
}

// redeem counts a filed outcome as fair if that is due, and reports whether a guess still holds it.
func (d *draft) redeem(r *uplift.Record) (held bool) {
	key, bit := guessOf(r)
	if i, found := slices.BinarySearchFunc(d.guesses.stored, key, guess.compare); found {
		g := &d.guesses.stored[i]
		if g.due()&bit != 0 {
			if d.sums.Redeem(r, g.sure); g.sure {
				g.held, g.fair = g.held&^bit, g.fair&^bit
			} else {
				g.trusted |= bit
			}
		}
		held = g.held&bit != 0
	}
	return held || d.guesses.added[key].held&bit != 0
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
