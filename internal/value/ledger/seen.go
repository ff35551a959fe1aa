package ledger

import (
	"cmp"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/lanternfeed/ebb/internal/value/ledger/block"
	"github.com/lanternfeed/ebb/internal/value/token"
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

// add reports whether the row is news, and marks it if it is the first news of its assignment.
func (s seenSet) add(db pebble.Reader, row *block.Row) (news bool, err error) {
	p, at, bit, err := s.locate(db, row.ID)
	if err != nil {
		return false, err
	}
	first := p.known[at]&bit == 0
	if !first && (!row.HasOutcome() || p.answered[at]&bit != 0) {
		return false, nil
	}
	row.SetFirst(first)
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
