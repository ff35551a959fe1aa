package block

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"sync"

	"github.com/klauspost/compress/zstd"

	"github.com/lanternfeed/ebb/internal/value/token"
	"github.com/lanternfeed/ebb/internal/value/uplift"
)

// An encoded block is one of these bytes and then its body, which is:
//
//	cell count, and for each cell three names with a length byte each
//	row count
//	runs of rows with one source: source (8 bytes), length, and each seq less the one before
//	the other fields as byte planes: byte 0 of every row, then byte 1 of every row, and so on
//	for each row that is a second choice, its refused draw: cell, probability 4, hint 4, shift 2
//	only in the extended formats: the extras
//
// Counts are varints. Planes put bytes that hardly vary side by side, where they compress to nothing.
const (
	formatPlain      = 1
	formatCompressed = 2 // zstd, with its checksum
	// formatExtended is added to either if the block has extras, which version 0.3 cannot read.
	formatExtended = 2

	maxBodySize = 256 << 20
)

// ErrCorrupt means that some bytes are not a block.
var ErrCorrupt = errors.New("corrupt block of records")

var le = binary.LittleEndian

// Neither constructor can fail with these constant options.
var (
	compressor = sync.OnceValue(func() *zstd.Encoder {
		e, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(2),
			zstd.WithAllLitEntropyCompression(true), zstd.WithWindowSize(64<<10))
		return e
	})
	decompressor = sync.OnceValue(func() *zstd.Decoder {
		d, _ := zstd.NewReader(nil, zstd.WithDecoderMaxMemory(maxBodySize), zstd.WithDecoderConcurrency(2))
		return d
	})
)

// Compress compresses any data as a block's body is.
func Compress(data []byte) []byte { return compressor().EncodeAll(data, nil) }

// Decompress is the inverse of Compress.
func Decompress(data []byte) ([]byte, error) { return decompressor().DecodeAll(data, nil) }

// ReadCompressed is Decompress as a stream. Both also take several results of Compress in a row.
func ReadCompressed(data []byte, read func(io.Reader) error) error {
	stream, err := zstd.NewReader(bytes.NewReader(data), zstd.WithDecoderMaxMemory(maxBodySize), zstd.WithDecoderConcurrency(1))
	if err != nil {
		return err
	}
	defer stream.Close()
	return read(stream)
}

// AppendTo appends b's quick encoding to out.
func (b *Block) AppendTo(out []byte) []byte { return b.appendBody(append(out, b.format(formatPlain))) }

var bodies = sync.Pool{New: func() any { return new([]byte) }}

// Compressed returns b's small encoding. Sort first.
func (b *Block) Compressed() []byte {
	body := bodies.Get().(*[]byte)
	defer bodies.Put(body)
	*body = b.appendBody((*body)[:0])
	return compressor().EncodeAll(*body, append(make([]byte, 0, 26*len(b.Rows)+64), b.format(formatCompressed)))
}

func (b *Block) appendBody(out []byte) []byte {
	n := len(b.Rows)
	out = binary.AppendUvarint(slices.Grow(out, n*(planes+12)+32*len(b.cells)), uint64(len(b.cells)))
	for _, c := range b.cells {
		for _, name := range [...]string{c.Segment, c.Plan, c.Version} {
			out = append(append(out, byte(len(name))), name...)
		}
	}
	out = binary.AppendUvarint(out, uint64(n))
	for rest := b.Rows; len(rest) > 0; {
		source, length, seq := rest[0].ID.Source, 1, uint64(0)
		for length < len(rest) && rest[length].ID.Source == source {
			length++
		}
		out = binary.AppendUvarint(le.AppendUint64(out, source), uint64(length))
		for i := range rest[:length] {
			out, seq = binary.AppendUvarint(out, rest[i].ID.Seq-seq), rest[i].ID.Seq
		}
		rest = rest[length:]
	}
	start := len(out)
	out = slices.Grow(out, n*planes)[:start+n*planes]
	writePlanes(out[start:], b.Rows)
	for i := range b.Rows {
		if first := &b.Rows[i].refused; b.Rows[i].flags&flagRefused != 0 {
			out = le.AppendUint32(binary.AppendUvarint(out, uint64(first.cell)), math.Float32bits(first.probability))
			out = le.AppendUint16(le.AppendUint32(out, math.Float32bits(first.hint)), first.shift)
		}
	}
	if b.Extended() {
		out = b.appendExtras(out)
	}
	return out
}

// reader yields zeros once it has run out, and remembers that it did.
type reader struct {
	rest []byte
	bad  bool
}

func (r *reader) take(n int) []byte {
	if n > len(r.rest) {
		r.rest, r.bad = nil, true
		return make([]byte, n)
	}
	taken := r.rest[:n]
	r.rest = r.rest[n:]
	return taken
}

func (r *reader) uvarint(limit uint64) uint64 {
	v, n := binary.Uvarint(r.rest)
	if n <= 0 || v > limit {
		r.rest, r.bad = nil, true
		return 0
	}
	r.rest = r.rest[n:]
	return v
}

func (r *reader) name() string {
	n := int(r.take(1)[0])
	r.bad = r.bad || n > token.MaxName
	return string(r.take(n))
}

// Decode replaces b's contents with either encoding of a block. It keeps no part of data.
func (b *Block) Decode(data []byte) error {
	b.Reset()
	if len(data) == 0 {
		return ErrCorrupt
	}
	body := data[1:]
	switch data[0] {
	case formatPlain, formatPlain + formatExtended:
	case formatCompressed, formatCompressed + formatExtended:
		var err error
		if body, err = Decompress(body); err != nil {
			return fmt.Errorf("%w: %w", ErrCorrupt, err)
		}
	default:
		return fmt.Errorf("%w, or from a newer Ebb: format %d", ErrCorrupt, data[0])
	}
	if r := (&reader{rest: body}); !b.decodeBody(r) || data[0] > formatExtended && !b.decodeExtras(r) || len(r.rest) > 0 {
		b.Reset()
		return ErrCorrupt
	}
	return nil
}

func (b *Block) decodeBody(r *reader) (ok bool) {
	for i := range uint32(r.uvarint(MaxRows)) {
		if b.intern(uplift.Cell{Segment: r.name(), Plan: r.name(), Version: r.name()}) != i || r.bad {
			return false
		}
	}
	n := int(r.uvarint(min(MaxRows, uint64(len(r.rest)/planes))))
	b.Rows = slices.Grow(b.Rows, n)
	for len(b.Rows) < n && !r.bad {
		id := token.ID{Source: le.Uint64(r.take(8))}
		for range r.uvarint(uint64(n - len(b.Rows))) {
			id.Seq += r.uvarint(math.MaxUint64)
			b.Rows = append(b.Rows, Row{ID: id})
		}
	}
	if r.bad || len(r.rest) < n*planes {
		return false
	}
	readPlanes(r.take(n*planes), b.Rows)
	for i := range b.Rows {
		row := &b.Rows[i]
		if int(row.cell) >= len(b.cells) {
			return false
		}
		if first := &row.refused; row.flags&flagRefused != 0 {
			first.cell = uint32(r.uvarint(uint64(len(b.cells) - 1)))
			first.probability, first.hint = math.Float32frombits(le.Uint32(r.take(4))), math.Float32frombits(le.Uint32(r.take(4)))
			first.shift = le.Uint16(r.take(2))
		}
	}
	return !r.bad
}
