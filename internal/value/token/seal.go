package token

import (
	"bytes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/binary"

	"golang.org/x/crypto/chacha20poly1305"
)

// A sealed token begins with a shell: a plain token's body that has only the ID, the time of issue
// and, in the user's place, a mark of the key. So whatever reads those from a plain token reads them
// here too, and a ledger of 0.4 takes the token for another cluster's, which its sender tries again.
//
// Then come a zero, which ends the shell's extensions, and the secret under XChaCha20-Poly1305.
// The secret is a plain body's flags and all from its user on, with a Seq of 0, padded with zeros.
// The nonce is the ID, and all before the secret is authenticated with it.
const (
	userAt   = 14
	userSize = 6
	// shellEnd is the length of a shell after its Seq: three empty names and the zero.
	shellEnd = 4
	// sealingSize is the most that sealing adds to a body.
	sealingSize = fixedSize + 1 + shellEnd + 1 - userAt + chacha20poly1305.Overhead
	// segmentStep is the step in which a token's length follows that of its segment's name.
	segmentStep = 32
)

type nonce [chacha20poly1305.NonceSizeX]byte

func (n *nonce) of(id ID) []byte {
	le.PutUint64(n[:], id.Source)
	le.PutUint64(n[8:], id.Seq)
	return n[:]
}

// A sealer encrypts tokens under a key derived from the signing key.
type sealer struct {
	aead cipher.AEAD
	mark [userSize]byte
}

func newSealer(key []byte) sealer {
	derived, _ := hkdf.Key(sha256.New, key, nil, "ebb sealed token", chacha20poly1305.KeySize+userSize) // Never fails at this length.
	aead, _ := chacha20poly1305.NewX(derived[:chacha20poly1305.KeySize])
	return sealer{aead, [userSize]byte(derived[chacha20poly1305.KeySize:])}
}

// marks reports whether a token claims to be sealed by s.
func (s *sealer) marks(raw []byte) bool { return bytes.HasPrefix(raw[userAt:], s.mark[:]) }

// seal takes an assignment that has passed Check.
func (s *sealer) seal(w *scratch, a *Assignment) []byte {
	shell := append(appendBody(w.raw[:0], &Assignment{ID: a.ID, Issued: a.Issued, SampleRate: 1}), 0)
	copy(shell[userAt:], s.mark[:])

	inner := *a
	inner.ID.Seq = 0
	body := appendBody(w.body[:0], &inner)
	body[userAt-1] = body[1]
	secret := body[userAt-1:]

	// Padding never takes a token past the length that clients of 0.4 accept.
	room := maxPlain - len(shell) - len(secret) - s.aead.Overhead()
	padding := max(0, min(room, segmentStep-1-(len(a.Segment)-1)%segmentStep))
	secret = append(secret, make([]byte, padding)...)
	return s.aead.Seal(shell, w.nonce.of(a.ID), secret, shell)
}

// open reads a token that s has sealed. Raw has at least a plain token's fixed part.
func (s *sealer) open(w *scratch, raw []byte) (a Assignment, ok bool) {
	if !s.marks(raw) {
		return a, false
	}
	seq, n := binary.Uvarint(raw[fixedSize:])
	end := fixedSize + n + shellEnd
	if n <= 0 || end > len(raw) {
		return a, false
	}
	id := ID{le.Uint64(raw[2:]), seq}
	body, err := s.aead.Open(w.body[:userAt-1], w.nonce.of(id), raw[end:], raw[:end])
	if err != nil || len(body) < fixedSize {
		return a, false
	}
	flags := body[userAt-1]
	copy(body, raw[:userAt])
	body[1] = flags
	a, err = parseBody(body)
	a.ID = id
	return a, err == nil
}
