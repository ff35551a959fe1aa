package token

import (
	"bytes"
	"cmp"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"hash"
	"slices"
	"sync/atomic"

	"github.com/lanternfeed/ebb/internal/base/stripe"
)

// userDomain starts the message behind a user's hash. No token starts with it, so a hash
// can never stand in for a signature.
const userDomain = 0

// IDsInBlock is how many IDs a core takes at a time. It issues them in order, and never throws a block
// away, so IDs stay dense and a gap in a block is a token that was lost.
const IDsInBlock = 64

// Block returns the first ID of id's block, and id's place in it.
func (id ID) Block() (first ID, place uint64) {
	place = (id.Seq - 1) % IDsInBlock
	return ID{id.Source, id.Seq - place}, place
}

// Compare orders IDs.
func (id ID) Compare(other ID) int {
	return cmp.Or(cmp.Compare(id.Source, other.Source), cmp.Compare(id.Seq, other.Seq))
}

// A Signer issues and verifies tokens under one key. It is safe for concurrent use.
//
// Keep one for as long as the key lasts: each new Signer is a new [ID.Source] for the ledger to remember.
type Signer struct {
	key     []byte
	mark    [markSize]byte // tells an altered token from one under another key
	sealer  sealer
	plain   atomic.Bool
	source  uint64
	scratch stripe.Set[scratch]
	seq     atomic.Uint64 // the end of the last block taken
}

// scratch keeps the keyed hash's set-up and all buffers off the request path.
type scratch struct {
	mac   hash.Hash
	users hash.Hash
	mark  [markSize]byte
	seq   uint64 // the last one issued here
	raw   [maxRaw]byte
	body  [maxRaw]byte // before it is sealed, or once it is opened
	nonce nonce
	sum   [sha256.Size]byte
	text  [MaxLen]byte
}

func (w *scratch) sign(message []byte) []byte { return w.hash(w.mac, message) }

func (w *scratch) hash(keyed hash.Hash, message []byte) []byte {
	keyed.Reset()
	keyed.Write(message)
	return keyed.Sum(w.sum[:0])[:macSize]
}

// userKeySize is how much of the start of a key goes into users' hashes.
const userKeySize = 32

func userKey(key []byte) []byte { return key[:min(len(key), userKeySize)] }

// Succeed returns the key of a cluster that had own, and takes over from one that had earlier. It hashes users
// as earlier does, so that estimates do not count one user as two, but the earlier cluster cannot verify its tokens.
func Succeed(earlier, own []byte) []byte {
	return slices.Concat(userKey(earlier), own[max(len(own)-userKeySize, 0):])
}

// NewSigner returns a Signer for a secret key, which should be 32 random bytes.
func NewSigner(key []byte) *Signer {
	var source [8]byte
	_, _ = rand.Read(source[:]) // Never fails.
	source[7] >>= 1             // Exports give it as a signed integer.
	mac := hmac.New(sha256.New, key)
	return &Signer{key: slices.Clone(key), mark: [markSize]byte(mac.Sum(nil)), sealer: newSealer(key), source: le.Uint64(source[:])}
}

// SetSealing says whether tokens are encrypted, as they are at first. A ledger of 0.4 reads only plain ones.
func (s *Signer) SetSealing(on bool) { s.plain.Store(!on) }

// lock returns scratch space, which the caller must unlock.
func (s *Signer) lock() *stripe.Stripe[scratch] {
	held := stripe.Lock(&s.scratch)
	if held.Value.mac == nil {
		held.Value.mac, held.Value.mark = hmac.New(sha256.New, s.key), s.mark
		held.Value.users = hmac.New(sha256.New, userKey(s.key))
	}
	return held
}

// HasKey reports whether s signs with key.
func (s *Signer) HasKey(key []byte) bool { return hmac.Equal(s.key, key) }

// Issue gives a an unused ID and the keyed hash of user, and signs it.
func (s *Signer) Issue(a Assignment, user string) string {
	held := s.lock()
	defer held.Unlock()
	w := &held.Value
	if w.seq%IDsInBlock == 0 {
		w.seq = s.seq.Add(IDsInBlock) - IDsInBlock
	}
	w.seq++
	a.ID = ID{Source: s.source, Seq: w.seq}
	a.User = le.Uint64(w.hash(w.users, append(append(w.raw[:0], userDomain), user...)))
	return s.token(w, &a)
}

// Sign returns the token for a exactly as given, or "" if a fails [Assignment.Check].
func (s *Signer) Sign(a Assignment) string {
	held := s.lock()
	defer held.Unlock()
	return s.token(&held.Value, &a)
}

func (s *Signer) token(w *scratch, a *Assignment) string {
	if a.Check() != nil {
		return ""
	}
	if !s.plain.Load() {
		return string(text.AppendEncode(w.text[:0], s.sealer.seal(w, a)))
	}
	body := appendBody(w.raw[:0], a)
	if len(body)+markSize+macSize <= maxPlain { // Only a Seq that no Signer reaches leaves no room.
		body = append(body, w.mark[:]...)
		body[1] |= flagMarked
	}
	return string(text.AppendEncode(w.text[:0], append(body, w.sign(body)...)))
}

// Verify reads a token. Its error is [ErrMalformed], [ErrForeign] or [ErrForged].
// With ErrForeign it returns only the time of issue that the token claims.
func (s *Signer) Verify(token string) (Assignment, error) {
	held := s.lock()
	defer held.Unlock()
	w := &held.Value
	body, mac, err := split(w.raw[:], token)
	if err != nil {
		return Assignment{}, err
	}
	if a, ok := s.sealer.open(w, w.raw[:len(body)+len(mac)]); ok {
		return a, nil
	}
	if hmac.Equal(mac, w.sign(body)) {
		return parseBody(body)
	}
	a, err := parseBody(body)
	if err != nil || bytes.HasSuffix(body, s.mark[:]) || s.sealer.marks(body) {
		return Assignment{}, ErrForged
	}
	return Assignment{Issued: a.Issued}, ErrForeign
}
