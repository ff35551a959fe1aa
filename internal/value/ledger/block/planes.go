package block

import "math"

const (
	planes = 39
	// tileRows are transposed at a time, so that each plane is touched a cache line at a time.
	tileRows = 64
)

// A tile holds the fields of some rows, as five words for each row. Transposed, it holds 64 bytes of each plane.
type tile [(planes + 7) / 8][tileRows]uint64

// put lays a row out as: user 6, outcome 8, hint 4, level 2, probability 4, sample rate 4, issued 4, cell 4, flags 1, shift 2.
func (t *tile) put(i int, r *Row) {
	outcome, hint := math.Float64bits(r.outcome), uint64(math.Float32bits(r.hint))
	t[0][i] = r.user&(1<<48-1) | outcome<<48
	t[1][i] = outcome>>16 | hint<<48
	t[2][i] = hint>>16 | uint64(r.level)<<16 | uint64(math.Float32bits(r.probability))<<32
	t[3][i] = uint64(math.Float32bits(r.sampleRate)) | uint64(r.Issued)<<32
	t[4][i] = uint64(r.cell) | uint64(r.flags)<<32 | uint64(r.shift)<<40
}

func (t *tile) get(i int, r *Row) {
	r.user, r.outcome = t[0][i]&(1<<48-1), math.Float64frombits(t[0][i]>>48|t[1][i]<<16)
	r.hint, r.level = math.Float32frombits(uint32(t[1][i]>>48|t[2][i]<<16)), uint16(t[2][i]>>16)
	r.probability = math.Float32frombits(uint32(t[2][i] >> 32))
	r.sampleRate, r.Issued = math.Float32frombits(uint32(t[3][i])), uint32(t[3][i]>>32)
	r.cell, r.flags, r.shift = uint32(t[4][i]), uint8(t[4][i]>>32), uint16(t[4][i]>>40)
}

// transpose mirrors each square of eight words by eight bytes. It is its own inverse.
func (t *tile) transpose() {
	swap := func(a, b, mask uint64, bits uint) (uint64, uint64) {
		differ := (a>>bits ^ b) & mask
		return a ^ differ<<bits, b ^ differ
	}
	const bytes, pairs, halves = 0x00ff00ff00ff00ff, 0x0000ffff0000ffff, 0x00000000ffffffff
	for word := range t {
		for from := 0; from < tileRows; from += 8 {
			w := (*[8]uint64)(t[word][from:])
			for i := 0; i < 8; i += 4 {
				a, b := swap(w[i], w[i+1], bytes, 8)
				c, d := swap(w[i+2], w[i+3], bytes, 8)
				w[i], w[i+2] = swap(a, c, pairs, 16)
				w[i+1], w[i+3] = swap(b, d, pairs, 16)
			}
			for i := range 4 {
				w[i], w[i+4] = swap(w[i], w[i+4], halves, 32)
			}
		}
	}
}

// writePlanes fills fields, which has room for exactly these rows.
func writePlanes(fields []byte, rows []Row) {
	var t tile
	for from := 0; from < len(rows); from += tileRows {
		count := min(tileRows, len(rows)-from)
		for i := range count {
			t.put(i, &rows[from+i])
		}
		t.transpose()
		var line [tileRows]byte
		for p := range planes {
			for i := 0; i < tileRows; i += 8 {
				le.PutUint64(line[i:], t[p/8][i+p%8])
			}
			copy(fields[p*len(rows)+from:], line[:count])
		}
	}
}

// readPlanes is the inverse of writePlanes.
func readPlanes(fields []byte, rows []Row) {
	var t tile
	for from := 0; from < len(rows); from += tileRows {
		count := min(tileRows, len(rows)-from)
		var line [tileRows]byte
		for p := range planes {
			copy(line[:count], fields[p*len(rows)+from:])
			for i := 0; i < tileRows; i += 8 {
				t[p/8][i+p%8] = le.Uint64(line[i:])
			}
		}
		t.transpose()
		for i := range count {
			t.get(i, &rows[from+i])
		}
	}
}
