package token

import (
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
)

// A token is unpadded URL-safe base64. A plain one, from which a sealed one is made, has these little-endian fields:
//
//	format 1, flags 1, source 8, issued 4, user 6, hint 4, level 2, probability 4, shift 2,
//	sample rate 4 (only if under 1), seq varint, three names with a length byte each,
//	only after a refusal: its probability 4, hint 4, shift 2 and two names,
//	only if hosts stated it: the name of the version that served,
//	extensions in the order of their tags, each a tag 1 and a body,
//	only with flagMarked: the mark of the key 4, MAC 12
//
// Every version ignores extensions from the first that it does not know.
const (
	format      = 1
	fixedSize   = 32
	markSize    = 4
	macSize     = 12
	refusedSize = 10
	maxPlain    = fixedSize + 4 + binary.MaxVarintLen64 + 3*(1+MaxName) + macSize
	maxRaw      = maxPlain - macSize + sealingSize

	// MaxLen is the length of the longest token. With short names a token has about 156 characters.
	MaxLen = (maxRaw*8 + 5) / 6
)

const (
	flagTreated = 1 << iota
	flagDelivered
	flagSticky
	flagSampled
	flagUnlisted
	flagRefused
	flagServed
)

const (
	tagFeatures = 1 + iota
	tagShared   // the plans as one name, a count 1, and odds 4 each
)

// flagMarked is absent from the tokens of version 0.3 and earlier, which ignore both it and the mark.
const flagMarked = 0x80

var (
	// ErrMalformed means that a string is not a token.
	ErrMalformed = errors.New("malformed token")
	// ErrForeign means that a token does not name the key that it was checked with. It may be valid in another cluster.
	ErrForeign = errors.New("the token was not signed with a key of this cluster: send it to its own")
	// ErrForged means that a token was altered.
	ErrForged = errors.New("forged token: the signature does not match")
)

var (
	text = base64.RawURLEncoding.Strict()
	le   = binary.LittleEndian
)

func bit(set bool, flag byte) byte {
	if set {
		return flag
	}
	return 0
}

func bits32(f float64) uint32    { return math.Float32bits(float32(f)) }
func float32At(b []byte) float64 { return float64(math.Float32frombits(le.Uint32(b))) }

// Short keeps a number's first three digits, in two bytes.
func Short(f float64) uint16 { return uint16(bits32(f) >> 16) }

// Long is the inverse of Short.
func Long(short uint16) float64 { return float64(math.Float32frombits(uint32(short) << 16)) }

// appendBody appends all but the MAC. The assignment must have passed Check.
func appendBody(b []byte, a *Assignment) []byte {
	sampled := a.SampleRate < 1
	served, features, shared := a.optional()
	b = append(b, format, bit(a.Treated, flagTreated)|bit(a.Delivered, flagDelivered)|
		bit(a.Sticky, flagSticky)|bit(sampled, flagSampled)|bit(a.Unlisted, flagUnlisted)|bit(a.Refused.Plan != "", flagRefused)|
		bit(served != "", flagServed))
	b = le.AppendUint64(b, a.ID.Source)
	b = le.AppendUint32(b, uint32(a.Issued))
	b = le.AppendUint16(le.AppendUint32(b, uint32(a.User)), uint16(a.User>>32))
	b = le.AppendUint32(b, bits32(a.Hint))
	b = le.AppendUint16(b, Short(a.Level))
	b = le.AppendUint32(b, bits32(a.Probability))
	b = le.AppendUint16(b, Short(a.Shift))
	if sampled {
		b = le.AppendUint32(b, bits32(a.SampleRate))
	}
	b = binary.AppendUvarint(b, a.ID.Seq)
	b = appendNames(b, a.Segment, a.Plan, a.Version)
	if r := &a.Refused; r.Plan != "" {
		b = le.AppendUint16(le.AppendUint32(le.AppendUint32(b, bits32(r.Probability)), bits32(r.Hint)), Short(r.Shift))
		b = appendNames(b, r.Plan, r.Version)
	}
	if served != "" {
		b = appendNames(b, served)
	}
	if features {
		b = a.Features.AppendTo(append(b, tagFeatures))
	}
	if shared {
		b = a.Shared.AppendOdds(appendNames(append(b, tagShared), a.Shared.Plans))
	}
	return b
}

func appendNames(b []byte, names ...string) []byte {
	for _, name := range names {
		b = append(append(b, byte(len(name))), name...)
	}
	return b
}

// cutNames fills names from the front of b, and returns the rest.
func cutNames(b []byte, names ...*string) (rest []byte, ok bool) {
	left, ok := cutStrings(string(b), names...) // One allocation serves them all.
	return b[len(b)-len(left):], ok
}

func cutStrings(all string, names ...*string) (rest string, ok bool) {
	for _, name := range names {
		if len(all) == 0 || len(all) <= int(all[0]) {
			return "", false
		}
		end := 1 + int(all[0])
		*name, all = all[1:end], all[end:]
	}
	return all, true
}

// split decodes s into buf, which holds maxRaw bytes.
func split(buf []byte, s string) (body, mac []byte, err error) {
	if len(s) > MaxLen {
		return nil, nil, fmt.Errorf("%w: over %d characters", ErrMalformed, MaxLen)
	}
	n, err := text.Decode(buf, []byte(s))
	if err != nil || n < fixedSize+macSize || buf[0] != format {
		return nil, nil, ErrMalformed
	}
	return buf[:n-macSize], buf[n-macSize : n], nil
}

func parseBody(b []byte) (Assignment, error) {
	flags := b[1]
	a := Assignment{
		ID:          ID{Source: le.Uint64(b[2:])},
		Issued:      int64(le.Uint32(b[10:])),
		User:        uint64(le.Uint32(b[14:])) | uint64(le.Uint16(b[18:]))<<32,
		Hint:        float32At(b[20:]),
		Level:       Long(le.Uint16(b[24:])),
		Shift:       Long(le.Uint16(b[30:])),
		Probability: float32At(b[26:]),
		SampleRate:  1,
		Treated:     flags&flagTreated != 0,
		Delivered:   flags&flagDelivered != 0,
		Sticky:      flags&flagSticky != 0,
		Unlisted:    flags&flagUnlisted != 0,
	}
	if b = b[fixedSize:]; flags&flagMarked != 0 {
		b = b[:max(len(b)-markSize, 0)]
	}
	if flags&flagSampled != 0 {
		if len(b) < 4 {
			return Assignment{}, ErrMalformed
		}
		a.SampleRate, b = float32At(b), b[4:]
	}
	seq, n := binary.Uvarint(b)
	if n <= 0 {
		return Assignment{}, ErrMalformed
	}
	a.ID.Seq, b = seq, b[n:]
	b, ok := cutNames(b, &a.Segment, &a.Plan, &a.Version)
	if r := &a.Refused; ok && flags&flagRefused != 0 {
		if ok = len(b) >= refusedSize; ok {
			r.Probability, r.Hint, r.Shift = float32At(b), float32At(b[4:]), Long(le.Uint16(b[8:]))
			b, ok = cutNames(b[refusedSize:], &r.Plan, &r.Version)
		}
	}
	if ok && flags&flagServed != 0 {
		b, ok = cutNames(b, &a.Served)
	}
	if ok && len(b) > FeaturesSize && b[0] == tagFeatures {
		a.Features, b = ReadFeatures(b[1:]), b[1+FeaturesSize:]
	}
	if ok && len(b) > 0 && b[0] == tagShared {
		if b, ok = cutNames(b[1:], &a.Shared.Plans); ok {
			_, ok = a.Shared.CutOdds(b)
		}
	}
	if !ok {
		return Assignment{}, ErrMalformed
	}
	if err := a.Check(); err != nil {
		return Assignment{}, fmt.Errorf("%w: %w", ErrMalformed, err)
	}
	return a, nil
}

// Outside is what a token shows to those who hold no key.
type Outside struct {
	ID     ID
	Issued int64
}

// Parse reads the outside of a token, and does not check that it is genuine.
func Parse(s string) (Outside, error) {
	var buf [maxRaw]byte
	body, _, err := split(buf[:], s)
	if err != nil {
		return Outside{}, err
	}
	a, err := parseBody(body)
	return Outside{a.ID, a.Issued}, err
}
