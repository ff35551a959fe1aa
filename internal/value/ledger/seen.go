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

type pageBits [pageIDs / 8]byte

// A page says, for a run of one source's IDs, which are known and which have an outcome.
type page struct {
	id              pageID
	touched, dirty  bool   // Since the last checkpoint.
	newest          uint32 // The latest issue time among them: the page must outlive that token.
	known, answered pageBits
	// byName are those whose first news was a named outcome, and noticed those whose first news with no name was a notice.
	// Only the extended format stores them.
	noticed, byName pageBits
}

func (p *page) decode(data []byte) error {
	if len(data) != pageBytes && len(data) != pageBytes+2*len(pageBits{}) {
		return errors.New("corrupt page of assignment ids")
	}
	p.newest = be.Uint32(data)
	copy(p.answered[:], data[4+copy(p.known[:], data[4:]):])
	copy(p.byName[:], data[pageBytes+copy(p.noticed[:], data[pageBytes:]):])
	return nil
}

func (p *page) encode() []byte {
	data := append(append(be.AppendUint32(make([]byte, 0, pageBytes), p.newest), p.known[:]...), p.answered[:]...)
	if p.noticed != (pageBits{}) || p.byName != (pageBits{}) {
		data = slices.Concat(data, p.noticed[:], p.byName[:])
	}
	return data
}

// withoutName gives the IDs that have a notice or the outcome with no name.
func (p *page) withoutName(at uint64) byte {
	return p.known[at]&^p.byName[at] | p.noticed[at] | p.answered[at]
}

type pageID struct{ source, number uint64 }

func (id pageID) key() []byte { return tableSeen.key(id.source, id.number) }

// A seenSet is the exact set of assignments in the ledger, which is what counts each one once.
// It is the pages in use; the rest are on disk. A client's IDs are consecutive, so one read from
// disk serves up to 256 records.
type seenSet struct {
	pages map[pageID]*page
	// recent has some of them again, where they are found sooner.
	recent [1 << 16]*page
}

func newSeenSet() *seenSet { return &seenSet{pages: map[pageID]*page{}} }

func pageOf(id token.ID) pageID { return pageID{id.Source, id.Seq / pageIDs} }

// slot needs no hash, since sources are random.
func (s *seenSet) slot(id pageID) **page {
	return &s.recent[(id.source+id.number)%uint64(len(s.recent))]
}

// locate returns the page for id, and id's byte and bit in it.
func (s *seenSet) locate(db pebble.Reader, id token.ID) (p *page, at uint64, bit byte, err error) {
	where := pageOf(id)
	recent := s.slot(where)
	if p = *recent; p == nil || p.id != where {
		if p = s.pages[where]; p == nil {
			p = &page{id: where}
			if err := getIfPresent(db, where.key(), p.decode); err != nil {
				return nil, 0, 0, err
			}
			s.pages[where] = p
		}
		*recent = p
	}
	p.touched = true
	return p, id.Seq % pageIDs / 8, 1 << (id.Seq % 8), nil
}

// warm brings the rows' pages into the processor's cache. In so short a loop, the waits for memory overlap.
func (s *seenSet) warm(rows []block.Row) {
	for i := range rows {
		if p := *s.slot(pageOf(rows[i].ID)); p != nil {
			p.touched = true
		}
	}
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

// add reports whether the row is news, and marks it if it is its assignment's first with no name.
// A named outcome keeps a mark that it comes with if it is the first of all. Live ones come marked. In a backup, the notice may follow.
func (s *seenSet) add(db pebble.Reader, row *block.Row, name string) (news bool, err error) {
	p, at, bit, err := s.locate(db, namedID(row.ID, name))
	if err != nil {
		return false, err
	}
	first := p.withoutName(at)&bit == 0
	if !first && (!row.HasOutcome() || p.answered[at]&bit != 0) {
		return false, nil
	}
	p.known[at] |= bit
	if row.HasOutcome() {
		p.answered[at] |= bit
	} else {
		p.noticed[at] |= bit
	}
	p.newest, p.dirty = max(p.newest, row.Issued), true
	if name == "" {
		row.SetFirst(first)
	} else if row.First() {
		err = s.addByName(db, row)
	}
	return true, err
}

// addByName makes a named outcome's assignment known, or else unmarks the row.
func (s *seenSet) addByName(db pebble.Reader, row *block.Row) error {
	p, at, bit, err := s.locate(db, row.ID)
	if row.SetFirst(err == nil && p.known[at]&bit == 0); row.First() {
		p.known[at] |= bit
		p.byName[at] |= bit
		p.newest, p.dirty = max(p.newest, row.Issued), true
	}
	return err
}

// countOnce takes rows that have been added. Where a named outcome stands for the assignment, it drops the notice or unmarks the outcome.
func (s *seenSet) countOnce(db pebble.Reader, rows *block.Block) error {
	kept := rows.Rows[:0]
	for _, row := range rows.Rows {
		if row.First() && !row.Named() {
			byName, err := s.knownByName(db, row.ID)
			if err != nil {
				return err
			}
			row.SetFirst(!byName)
		}
		if row.First() || row.HasOutcome() {
			kept = append(kept, row)
		}
	}
	rows.Rows = kept
	return nil
}

func (s *seenSet) knownByName(db pebble.Reader, id token.ID) (bool, error) {
	p, at, bit, err := s.locate(db, id)
	return err == nil && p.byName[at]&bit != 0, err
}

func (s *seenSet) known(db pebble.Reader, id token.ID) (bool, error) {
	p, at, bit, err := s.locate(db, id)
	return err == nil && p.known[at]&bit != 0, err
}

func (s *seenSet) answered(db pebble.Reader, id token.ID) (bool, error) {
	p, at, bit, err := s.locate(db, id)
	return err == nil && p.answered[at]&bit != 0, err
}

// judge says whether a record is from a time whose notices arrived, and whether no later record can change that.
func (s *seenSet) judge(db pebble.Reader, r *uplift.Record) (fair, sure bool, err error) {
	if !r.HasOutcome {
		return true, true, nil
	}
	if p, at, bit, err := s.locate(db, r.ID); err != nil || p.noticed[at]&^p.byName[at]&bit != 0 || r.Noticed(p.byName[at]&bit != 0) {
		return true, true, err
	}
	first, place := r.ID.Block()
	all, sure, err := s.judgeBlock(db, first)
	return all>>place&1 != 0, sure, err
}

// judgeBlock is judge with a bit for each ID of a block.
func (s *seenSet) judgeBlock(db pebble.Reader, first token.ID) (fair uint64, sure bool, err error) {
	// A block of IDs starts one past a multiple of 64, so its last is in the next word of the bits, and may be in the next page.
	var known, answered, noticed [2]uint64
	for i := range known {
		p, at, _, err := s.locate(db, token.ID{Source: first.Source, Seq: first.Seq - 1 + uint64(i)*token.IDsInBlock})
		if err != nil {
			return 0, false, err
		}
		word := binary.LittleEndian.Uint64
		byName := word(p.byName[at:]) // The notices of these are in no backup, so they must not count.
		known[i], answered[i], noticed[i] = word(p.known[at:]), word(p.answered[at:])|byName, word(p.noticed[at:])&^byName
	}
	own := func(words [2]uint64) uint64 { return words[0]>>1 | words[1]<<63 }
	return own(noticed) | uplift.FairIDs(own(known), own(answered)), own(known) == math.MaxUint64, nil
}

// save writes the pages that have changed, and then evicts.
func (s *seenSet) save(batch *pebble.Batch, format uint32) error {
	var dirty []pageID
	for id, p := range s.pages {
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
		if format != extendedFormat { // Cleared in memory too, so that a node which restarts agrees with the others.
			s.pages[id].noticed = pageBits{}
		}
		if err := batch.Set(id.key(), s.pages[id].encode(), nil); err != nil {
			return err
		}
		s.pages[id].dirty = false
	}
	return nil
}

func (s *seenSet) evictOver(pages int) {
	if len(s.pages) > pages {
		s.evict()
	}
}

// evict drops the saved pages that have not been used since it last ran.
func (s *seenSet) evict() {
	clear(s.recent[:])
	for id, p := range s.pages {
		if !p.touched && !p.dirty {
			delete(s.pages, id)
		}
		p.touched = false
	}
}
