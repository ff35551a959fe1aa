package ranking

import (
	"encoding/binary"
	"slices"
)

// Width is the number of bytes that one candidate takes in Candidates and in Features.
const Width = 4

// Candidates is a packed list of item ids, little-endian. It travels as it is.
type Candidates []byte

// Len returns the number of candidates.
func (c Candidates) Len() int { return len(c) / Width }

// Features is a packed list of four one-byte features per candidate, in the candidates' order.
type Features []byte

// Model is a way to score a candidate from its features.
type Model uint8

// The models.
const (
	LightModel Model = iota // linear in the features
	HeavyModel              // adds their products
)

// AppendCandidates appends the items at the span's positions in the request's list.
// No item occurs twice in a list.
func AppendCandidates(dst Candidates, request uint64, s Span) Candidates {
	seed := Mix(request)
	first, stride := uint32(seed), uint32(seed>>32)|1
	dst, out := extend(dst, s.Len()*Width)
	for item := first + stride*uint32(s.From); len(out) >= Width; item, out = item+stride, out[Width:] {
		binary.LittleEndian.PutUint32(out, item)
	}
	return dst
}

// AppendFeatures appends the user's features for each candidate.
func AppendFeatures(dst Features, user uint64, c Candidates) Features {
	taste := Mix(user)
	dst, out := extend(dst, c.Len()*Width)
	for ; len(c) >= Width && len(out) >= Width; c, out = c[Width:], out[Width:] {
		h := (taste ^ uint64(binary.LittleEndian.Uint32(c))) * golden
		binary.LittleEndian.PutUint32(out, uint32((h^h>>32)*golden>>32))
	}
	return dst
}

// Score scores the candidates for the user and adds them to the ranking.
// Candidates without features are left out, which shows in Scored.
func (r *Ranking) Score(m Model, user uint64, c Candidates, f Features) {
	w := Mix(^user)
	w0, w1, w2, w3 := uint32(w&0xff)+1, uint32(w>>8&0xff)+1, uint32(w>>16&0xff)+1, uint32(w>>24&0xff)+1
	sum, scored := r.Sum, min(len(c), len(f))/Width
	for ; len(c) >= Width && len(f) >= Width; c, f = c[Width:], f[Width:] {
		a, b, x, y := uint32(f[0]), uint32(f[1]), uint32(f[2]), uint32(f[3])
		score := 1 + w0*a + w1*b + w2*x + w3*y
		if m == HeavyModel {
			score += 1 + 3*a*(255-b) + 3*x*(255-y)
		}
		item := Item(score)<<32 | Item(binary.LittleEndian.Uint32(c))
		h := uint64(item) * golden
		sum += h ^ h>>29
		if item > r.Top[TopK-1] {
			r.insert(item)
		}
	}
	r.Sum = sum
	r.Scored += scored
}

// extend grows b by n bytes, and returns the whole and the new part.
func extend(b []byte, n int) (whole, added []byte) {
	whole = slices.Grow(b, n)[:len(b)+n]
	return whole, whole[len(b):]
}

const golden = 0x9e3779b97f4a7c15

// Mix is a bijective hash (SplitMix64's step), for deriving choices from ids.
func Mix(x uint64) uint64 {
	x += golden
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}
