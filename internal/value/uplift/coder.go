package uplift

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"math"
)

// A coder writes sums, or reads sums and adds them to those that are there. So one method for each
// type defines its stored form and how it merges.
//
// Tallies may outlive their records. Any change to a code method needs a new hourFormat, and a way to read the old one.
type coder struct {
	data    []byte
	reading bool
	// skipCounts leaves out what the sums say of the number of requests; see [Hour].
	skipCounts bool
	// firstFormat says that the timelines do not tell enhanced replies apart.
	firstFormat bool
	// Sums that are too large to hold twice are read from a stream, or written in pieces to spill.
	from  io.Reader
	spill func([]byte)
	// bad is set once a read has run out of data. Reads then give zeros.
	bad bool
}

// merge adds one value to another, given their code methods.
func merge(to, from func(*coder), scratch *coder) {
	scratch.data = scratch.data[:0]
	from(scratch)
	to(&coder{data: scratch.data, reading: true})
}

const pieceBytes = 256 << 10

// has reports whether n more bytes can be read.
func (c *coder) has(n uint64) bool { return n <= uint64(len(c.data)) || c.refill(n) }

func (c *coder) refill(n uint64) bool {
	if c.from == nil {
		return false
	}
	more := bytes.NewBuffer(append(make([]byte, 0, len(c.data)+pieceBytes+bytes.MinRead), c.data...))
	if _, err := io.CopyN(more, c.from, pieceBytes); err != nil {
		c.from, c.bad = nil, c.bad || !errors.Is(err, io.EOF)
	}
	c.data = more.Bytes()
	return c.has(n)
}

func (c *coder) take(n uint64) []byte {
	if !c.has(n) {
		c.data, c.bad = nil, true
		return make([]byte, 8)
	}
	taken := c.data[:n]
	c.data = c.data[n:]
	return taken
}

// word writes x and returns it, or returns what it reads. So do number, integer, flag and text.
func (c *coder) word(x uint64) uint64 {
	if c.reading {
		return binary.LittleEndian.Uint64(c.take(8))
	}
	c.data = binary.LittleEndian.AppendUint64(c.data, x)
	return x
}

func (c *coder) number(x float64) float64 { return math.Float64frombits(c.word(math.Float64bits(x))) }

func (c *coder) integer(x int64) int64 {
	if !c.reading {
		c.data = binary.AppendVarint(c.data, x)
		return x
	}
	c.has(binary.MaxVarintLen64)
	x, n := binary.Varint(c.data)
	if n <= 0 {
		c.data, c.bad = nil, true
		return 0
	}
	c.data = c.data[n:]
	return x
}

func (c *coder) flag(x bool) bool { return c.integer(int64(indicator(x))) != 0 }

func (c *coder) text(x string) string {
	n := c.integer(int64(len(x)))
	if c.reading {
		return string(c.take(uint64(n)))
	}
	c.data = append(c.data, x...)
	return x
}

func (c *coder) cell(x Cell) Cell { return Cell{c.text(x.Segment), c.text(x.Plan), c.text(x.Version)} }

func (c *coder) sum(xs ...*float64) {
	for _, x := range xs {
		if more := c.number(*x); c.reading {
			*x += more
		}
	}
}

// count is sum for what grows with each record that counts as a request.
func (c *coder) count(xs ...*float64) {
	for _, x := range xs {
		if more := c.number(*x); c.reading && !c.skipCounts {
			*x += more
		}
	}
}

// eachKey calls code for each of m's keys, or with a zero key for each that was written. code must write or read the key itself.
func eachKey[K comparable, V any](c *coder, m map[K]V, code func(K)) {
	n := c.integer(int64(len(m)))
	if !c.reading {
		for key := range m {
			if code(key); c.spill != nil && len(c.data) >= pieceBytes {
				c.spill(c.data)
				c.data = c.data[:0]
			}
		}
		return
	}
	for none := *new(K); n > 0 && !c.bad; n-- {
		code(none)
	}
}
