package ledger

import (
	"cmp"
	"encoding/binary"
	"errors"
	"hash/fnv"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/lanternfeed/ebb/internal/value/ledger/block"
	"github.com/lanternfeed/ebb/internal/value/token"
	"github.com/lanternfeed/ebb/internal/value/uplift"
)

const (
	pageIDs   = 256
	pageBytes = 4 + 2*pageIDs/8
)

// A page says, for a run of one source's IDs, which are known and which have an outcome.
type page struct {
	newest          uint32 // The latest issue time among them: the page must outlive that token.
	known, answered [pageIDs / 8]byte
	touched, dirty  bool // Since the last checkpoint.
}

func (p *page) decode(data []byte) error {
	if len(data) != pageBytes {
		return errors.New("corrupt page of assignment ids")
	}
	p.newest = be.Uint32(data)
	copy(p.answered[:], data[4+copy(p.known[:], data[4:]):])
	return nil
}

func (p *page) encode() []byte {
	return append(append(be.AppendUint32(make([]byte, 0, pageBytes), p.newest), p.known[:]...), p.answered[:]...)
}

type pageID struct{ source, number uint64 }

func (id pageID) key() []byte { return tableSeen.key(id.source, id.number) }

// A seenSet is the exact set of assignments in the ledger, which is what counts each one once.
// It is the pages in use; the rest are on disk. A client's IDs are consecutive, so one read from
// disk serves up to 256 records.
type seenSet map[pageID]*page

// locate returns the page for id, and id's byte and bit in it.
func (s seenSet) locate(db pebble.Reader, id token.ID) (p *page, at uint64, bit byte, err error) {
	where := pageID{id.Source, id.Seq / pageIDs}
	if p = s[where]; p == nil {
		p = new(page)
		if err := getIfPresent(db, where.key(), p.decode); err != nil {
			return nil, 0, 0, err
		}
		s[where] = p
	}
	p.touched = true
	return p, id.Seq % pageIDs / 8, 1 << (id.Seq % 8), nil
}

// namedID is where the set keeps an assignment's named outcome: under a source of its own, which is as random as any other.
func namedID(id token.ID, name string) token.ID {
	if name != "" {
		hash := fnv.New64a()
		hash.Write([]byte(name))
		id.Source ^= hash.Sum64()
	}
	return id
}

// add reports whether the row is news, and marks it if it is the first news of its assignment.
func (s seenSet) add(db pebble.Reader, row *block.Row, name string) (news bool, err error) {
	p, at, bit, err := s.locate(db, namedID(row.ID, name))
	if err != nil {
		return false, err
	}
	first := p.known[at]&bit == 0
	if !first && (!row.HasOutcome() || p.answered[at]&bit != 0) {
		return false, nil
	}
	row.SetFirst(first && name == "")
	p.known[at] |= bit
	if row.HasOutcome() {
		p.answered[at] |= bit
	}
	p.newest, p.dirty = max(p.newest, row.Issued), true
	return true, nil
}

func (s seenSet) known(db pebble.Reader, id token.ID) (bool, error) {
	p, at, bit, err := s.locate(db, id)
	return err == nil && p.known[at]&bit != 0, err
}

func (s seenSet) answered(db pebble.Reader, id token.ID) (bool, error) {
	p, at, bit, err := s.locate(db, id)
	return err == nil && p.answered[at]&bit != 0, err
}

// judge says whether an ID is from a time whose notices arrived, and whether no later record can change that.
func (s seenSet) judge(db pebble.Reader, id token.ID) (fair, sure bool, err error) {
	// A block of IDs starts one past a multiple of 64, so its last is in the next word of the bits, and may be in the next page.
	first, place := id.Block()
	var known, answered [2]uint64
	for i := range known {
		p, at, _, err := s.locate(db, token.ID{Source: id.Source, Seq: first.Seq - 1 + uint64(i)*token.IDsInBlock})
		if err != nil {
			return false, false, err
		}
		known[i], answered[i] = binary.LittleEndian.Uint64(p.known[at:]), binary.LittleEndian.Uint64(p.answered[at:])
	}
	all := known[0]>>1 | known[1]<<63
	return uplift.FairIDs(all, answered[0]>>1|answered[1]<<63)>>place&1 != 0, all == math.MaxUint64, nil
}

// save writes the pages that have changed, and then evicts.
func (s seenSet) save(batch *pebble.Batch) error {
	var dirty []pageID
	for id, p := range s {
		if p.dirty {
			dirty = append(dirty, id)
		}
	}
	// Pebble inserts keys faster in order.
	slices.SortFunc(dirty, func(a, b pageID) int {
		return cmp.Or(cmp.Compare(a.source, b.source), cmp.Compare(a.number, b.number))
	})
	s.evict()
	for _, id := range dirty {
		if err := batch.Set(id.key(), s[id].encode(), nil); err != nil {
			return err
		}
		s[id].dirty = false
	}
	return nil
}

// evict drops the saved pages that have not been used since it last ran.
func (s seenSet) evict() {
	for id, p := range s {
		if !p.touched && !p.dirty {
			delete(s, id)
		}
		p.touched = false
	}
}
