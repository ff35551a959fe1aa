package block

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/lanternfeed/ebb/internal/value/token"
	"github.com/lanternfeed/ebb/internal/value/uplift"
)

// A block's extras are a byte with these bits, and then each part whose bit is set.
const (
	hasNames    = 1 << iota // For each row: its name's cell plus 1, or 0.
	hasFeatures             // For each row: 0, or 1 and its features.
	hasDropped              // A count, and each time less the one before.
	hasShared               // For each row: 0, or the cell of its shared plans plus 1, and their odds.
)

func (b *Block) extras() byte {
	return flag(slices.ContainsFunc(b.Rows, func(r Row) bool { return r.Named() }), hasNames) |
		flag(len(b.features) > 0, hasFeatures) | flag(len(b.Dropped) > 0, hasDropped) | flag(len(b.shared) > 0, hasShared)
}

// Extended reports whether b needs a format that version 0.3 cannot read.
func (b *Block) Extended() bool { return b.extras() != 0 }

func (b *Block) format(base byte) byte { return base + flag(b.Extended(), formatExtended) }

func (b *Block) appendExtras(out []byte) []byte {
	has := b.extras()
	out = append(out, has)
	for i := 0; has&hasNames != 0 && i < len(b.Rows); i++ {
		out = binary.AppendUvarint(out, uint64(b.Rows[i].name))
	}
	for i := 0; has&hasFeatures != 0 && i < len(b.Rows); i++ {
		place := b.Rows[i].features
		if out = append(out, flag(place != 0, 1)); place != 0 {
			out = b.features[place-1].AppendTo(out)
		}
	}
	if has&hasDropped != 0 {
		out = binary.AppendUvarint(out, uint64(len(b.Dropped)))
		var last uint32
		for _, issued := range b.Dropped {
			out, last = binary.AppendUvarint(out, uint64(issued-last)), issued
		}
	}
	for i := 0; has&hasShared != 0 && i < len(b.Rows); i++ {
		if b.Rows[i].shared == 0 {
			out = append(out, 0)
			continue
		}
		s := &b.shared[b.Rows[i].shared-1]
		out = s.AppendOdds(binary.AppendUvarint(out, uint64(b.index[uplift.Cell{Segment: s.Plans}])+1))
	}
	return out
}

func (b *Block) decodeExtras(r *reader) (ok bool) {
	has := r.uvarint(hasNames | hasFeatures | hasDropped | hasShared)
	for i := 0; has&hasNames != 0 && i < len(b.Rows); i++ {
		b.Rows[i].name = uint32(r.uvarint(uint64(len(b.cells))))
	}
	for i := 0; has&hasFeatures != 0 && i < len(b.Rows); i++ {
		if r.uvarint(1) == 1 {
			b.features = append(b.features, token.ReadFeatures(r.take(token.FeaturesSize)))
			b.Rows[i].features = uint32(len(b.features))
		}
	}
	if has&hasDropped != 0 {
		var issued uint32
		for range r.uvarint(MaxRows) {
			issued += uint32(r.uvarint(math.MaxUint32))
			b.Dropped = append(b.Dropped, issued)
		}
	}
	for i := 0; has&hasShared != 0 && i < len(b.Rows); i++ {
		if cell := r.uvarint(uint64(len(b.cells))); cell != 0 {
			s := token.Shared{Plans: b.cells[cell-1].Segment}
			if r.rest, ok = s.CutOdds(r.rest); !ok {
				return false
			}
			b.shared = append(b.shared, s)
			b.Rows[i].shared = uint32(len(b.shared))
		}
	}
	return !r.bad
}
