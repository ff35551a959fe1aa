// Package patch sends terms as the changes to earlier ones. Most of a large service's terms are its segments' values,
// which seldom change, while its prices change twice a second. It works on the encoded message's fields, and knows nothing of their meaning.
package patch

import (
	"bytes"
	"errors"
	"hash/crc32"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// leastBytes is the size under which terms are always sent whole.
const leastBytes = 4 << 10

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Text is an encoded message, cut into its fields. Versions share those that they have in common. It is not safe for concurrent use.
type Text struct {
	fields []Field
	size   int
	sum    uint64
	whole  []byte // nil until it is asked for
}

// Field is one of a message's, with its tag.
type Field struct {
	bytes []byte
	sum   uint32
}

// Number is the field's in its message.
func (f Field) Number() protowire.Number {
	n, _, _ := protowire.ConsumeTag(f.bytes)
	return n
}

// Bytes returns the field as it is encoded. The caller must not change it.
func (f Field) Bytes() []byte { return f.bytes }

// Split cuts a message into its fields, and keeps it. If it is malformed, the rest of it is one field.
func Split(message []byte) (fields []Field) {
	for len(message) > 0 {
		_, _, n := protowire.ConsumeField(message)
		if n < 0 {
			n = len(message)
		}
		fields, message = append(fields, Field{message[:n:n], crc32.Checksum(message[:n], castagnoli)}), message[n:]
	}
	return fields
}

// FieldsOf encodes terms. Their names have passed protobuf's or the configuration's check for UTF-8, so that cannot fail.
func FieldsOf(t *pb.Terms) []Field {
	encoded, _ := proto.Marshal(t)
	return Split(encoded)
}

// Of returns the text of a whole message, which it keeps.
func Of(message []byte) *Text {
	t := Join(Split(message))
	t.whole = message
	return t
}

// Join returns the text of some fields, and keeps the slice.
func Join(fields []Field) *Text {
	const prime = 1<<40 + 0x1b3 // FNV's
	t := &Text{fields: fields, sum: 1}
	for _, f := range fields {
		t.size, t.sum = t.size+len(f.bytes), (t.sum^uint64(f.sum))*prime
	}
	return t
}

// Fields returns them in order. The caller must not change them.
func (t *Text) Fields() []Field { return t.fields }

// Sum is the checksum that patches know it by.
func (t *Text) Sum() uint64 { return t.sum }

// Bytes returns the whole message, which the caller must not change. That of a nil Text is nil.
func (t *Text) Bytes() []byte {
	if t == nil {
		return nil
	}
	if t.whole == nil {
		t.whole = make([]byte, 0, t.size)
		for _, f := range t.fields {
			t.whole = append(t.whole, f.bytes...)
		}
	}
	return t.whole
}

// Diff returns what makes to of base, or nil if it is as well to send that whole. base may be nil.
func Diff(base, to *Text) *pb.TermsPatch {
	if base == nil || to.size < leastBytes {
		return nil
	}
	places, next, added := make([]int, len(to.fields)), 0, 0
	for i, f := range to.fields {
		if places[i] = base.find(f, next); places[i] < 0 {
			added += len(f.bytes)
		} else {
			next = places[i] + 1
		}
	}
	if added > to.size*3/4 {
		return nil
	}
	p, room := &pb.TermsPatch{Base: base.sum, Sum: to.sum}, make([]byte, 0, added)
	for i := 0; i < len(places); {
		piece := &pb.TermsPiece{}
		for room = room[len(room):]; i < len(places) && places[i] < 0; i++ {
			room = append(room, to.fields[i].bytes...)
		}
		if piece.Fields = slices.Clip(room); i < len(places) {
			piece.From = uint32(places[i])
		}
		for ; i < len(places) && places[i] == int(piece.From+piece.Count); i++ {
			piece.Count++
		}
		p.Pieces = append(p.Pieces, piece)
	}
	return p
}

// find returns the place of an equal field, from one place on, or -1.
func (t *Text) find(f Field, from int) int {
	for i := from; i < len(t.fields); i++ {
		if own := t.fields[i]; own.sum == f.sum && bytes.Equal(own.bytes, f.bytes) {
			return i
		}
	}
	return -1
}

// ErrMisfit says that a patch is for other terms, or is damaged.
var ErrMisfit = errors.New("the patch does not fit the terms")

// Apply returns what a patch makes of whichever base it is for. Any of them may be nil.
func Apply(p *pb.TermsPatch, bases ...*Text) (*Text, error) {
	i := slices.IndexFunc(bases, func(t *Text) bool { return t != nil && t.sum == p.GetBase() })
	if i < 0 {
		return nil, ErrMisfit
	}
	old, next := bases[i].fields, uint64(0)
	fields := make([]Field, 0, len(old)+8)
	for _, piece := range p.GetPieces() {
		from, to := uint64(piece.GetFrom()), uint64(piece.GetFrom())+uint64(piece.GetCount())
		for _, f := range Split(piece.GetFields()) {
			fields = append(fields, Field{bytes.Clone(f.bytes), f.sum}) // Or one that lasts would keep its whole piece in memory.
		}
		if from == to {
			continue
		}
		if from < next || to > uint64(len(old)) { // In order, no patch makes more than itself and its base.
			return nil, ErrMisfit
		}
		fields, next = append(fields, old[from:to]...), to
	}
	if t := Join(fields); t.sum == p.GetSum() {
		return t, nil
	}
	return nil, ErrMisfit
}
