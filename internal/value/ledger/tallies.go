package ledger

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/lanternfeed/ebb/internal/value/ledgerclient"
	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// The leader sums up each hour's records, and the log carries those tallies to every node. Each says
// which blocks it covers, so a node that lacks some only has more records to read.

const hourSeconds = 3600

func hourOf(issued int64) int64 { return issued / hourSeconds }

// A tallyHead describes the stored tally of an hour.
type tallyHead struct {
	Hour int64
	// It covers the rows of the blocks before Through that were issued From on. That is the hour's start, unless a prune has split it.
	Through                     uint64
	From                        int64
	Size, Checksum, Assignments uint64
	// Facts counts assignments and outcomes. Every record adds to it, so of two copies of an hour the later one has more.
	Facts uint64
	// Guessed says that later records may show its sums to be wrong; see guesses.go.
	Guessed bool
	// Open says that its last seconds are still kept apart, and TooLarge that it has too many cells to be stored.
	Open, TooLarge bool
	// A Kept tally stands for records that have been pruned. Any other can be made again.
	Kept bool
	// MadeOf is set for the tally of a whole day; see days.go.
	MadeOf uint64
}

// tables returns where the head and the pieces go.
func (h *tallyHead) tables() (heads, pieces table) {
	if h.MadeOf != 0 {
		return tableDayHeads, tableDays
	}
	if h.Kept {
		return tableKeptHeads, tableKept
	}
	return grainOf(h.Hour).heads, grainOf(h.Hour).pieces
}

func (h *tallyHead) pieces() uint64 { return max((h.Size+pieceBytes-1)/pieceBytes, 1) }

type tally struct {
	tallyHead
	data []byte
}

func newTally(h tallyHead, data []byte) tally {
	h.Size, h.Checksum = uint64(len(data)), ledgerclient.UpdateChecksum(ledgerclient.TallyChecksum(h.Hour, h.Facts), data)
	return tally{h, data}
}

func (t *tally) piece(index uint64) []byte {
	return t.data[index*pieceBytes : min((index+1)*pieceBytes, t.Size)]
}

type tallyHeads map[int64]tallyHead

func readHeads(db pebble.Reader, t table) (tallyHeads, error) {
	heads := tallyHeads{}
	return heads, eachHead(db, t, func(h tallyHead) { heads[h.Hour] = h })
}

// readKept returns the heads of each hour's kept tallies.
func readKept(db pebble.Reader) (map[int64][]tallyHead, error) {
	kept := map[int64][]tallyHead{}
	return kept, eachHead(db, tableKeptHeads, func(h tallyHead) { kept[h.Hour] = append(kept[h.Hour], h) })
}

func eachHead(db pebble.Reader, t table, visit func(tallyHead)) error {
	return t.each(db, t.key(), func(_, value []byte) error {
		var h tallyHead
		err := decode(&h)(value)
		visit(h)
		return err
	})
}

// digest tells whether two nodes have the same tallies from an hour on.
func (heads tallyHeads) digest(first int64) (sum uint64) {
	for _, hour := range slices.Sorted(maps.Keys(heads)) {
		if hour >= first {
			sum = ledgerclient.UpdateChecksum(sum, encode(new(heads[hour])))
		}
	}
	return sum
}

func readTally(db pebble.Reader, h tallyHead) (tally, error) {
	t := tally{h, make([]byte, 0, h.Size)}
	_, pieces := h.tables()
	for index := range h.pieces() {
		if err := get(db, pieces.key(uint64(h.Hour), h.Checksum, index), func(piece []byte) error {
			t.data = append(t.data, piece...)
			return nil
		}); err != nil {
			return t, fmt.Errorf("the tally of hour %d: %w", h.Hour, err)
		}
	}
	return t, nil
}

// A tallyStep brings a piece of a tally, or else says that the tallies cover all blocks before Tallied.
// Its head then has only the first hour that they cover, and the time.
type tallyStep struct {
	Head            tallyHead
	Index           uint64
	Tallied, Digest uint64
}

// proposal has the form of a step of a prune that deletes nothing. Version 0.3 passes over that,
// so tallies alone do not keep a group from going back to it.
func (s tallyStep) proposal(piece []byte) []byte {
	return commandPrune.with(0, slices.Concat(grainOf(s.Head.Hour).pieces.key(), encode(&s), piece))
}

func isTallyStep(cursor []byte) bool {
	return len(cursor) > 0 && (hourly.pieces.holds(cursor) || fine.pieces.holds(cursor))
}

var tallyStepBytes = len(encode(&tallyStep{}))

// takeTallyStep reports false for a step that is out of date, or that follows one which this node has not had.
func (s *store) takeTallyStep(db pebble.Reader, batch *pebble.Batch, body []byte) (taken bool, err error) {
	var step tallyStep
	if err := decode(&step)(body[1:]); err != nil {
		return false, err
	}
	if step.Tallied == 0 {
		return s.takePiece(db, batch, step.Head, step.Index, body[1+tallyStepBytes:])
	}
	g := grainOf(step.Head.Hour)
	had := s.reach(g)
	from := max(had.From, step.Head.From)
	heads, err := readHeads(db, g.heads)
	if err != nil || step.Tallied < had.Tallied || heads.digest(g.number(from)) != step.Digest {
		return false, err
	}
	return true, s.setReach(batch, g, reach{step.Tallied, from})
}

// takePiece replaces the hour's tally once the last piece has come.
func (s *store) takePiece(db pebble.Reader, batch *pebble.Batch, h tallyHead, index uint64, piece []byte) (taken bool, err error) {
	heads, pieces := h.tables()
	if g := grainOf(h.Hour); heads == g.heads && (h.Through < s.reach(g).Tallied || h.From < s.reach(g).From) {
		return false, nil
	}
	hour := uint64(h.Hour)
	// A kept tally replaces no other, since none can be made again; see copies.go.
	key := heads.key(hour)
	if h.Kept {
		key = heads.key(hour, h.Checksum)
	}
	if err := batch.Set(pieces.key(hour, h.Checksum, index), piece, nil); err != nil || index+1 < h.pieces() {
		return true, err
	}
	earlier, checksum := uint64(0), ledgerclient.TallyChecksum(h.Hour, h.Facts)
	var replaced [][]byte
	err = eachBetween(db, pieces.key(hour), pieces.key(hour+1), func(key, value []byte) error {
		if own := be.Uint64(key[9:]) == h.Checksum; !own && !h.Kept {
			replaced = append(replaced, slices.Clone(key))
		} else if own && be.Uint64(key[17:]) < index {
			earlier, checksum = earlier+1, ledgerclient.UpdateChecksum(checksum, value)
		}
		return nil
	})
	if err != nil || earlier != index || ledgerclient.UpdateChecksum(checksum, piece) != h.Checksum {
		return false, err
	}
	for _, key := range replaced {
		err = errors.Join(err, batch.Delete(key, nil))
	}
	return true, errors.Join(err, batch.Set(key, encode(&h), nil))
}

// deleteHours deletes the hours before one from tables of heads or pieces.
func deleteHours(batch *pebble.Batch, before int64, tables ...table) (err error) {
	for _, t := range tables {
		err = errors.Join(err, batch.DeleteRange(t.key(), t.key(uint64(max(before, 0))), nil))
	}
	return err
}

// sendKept sends the kept tallies as parts of a scan, and returns how many that took.
func sendKept(db pebble.Reader, send func(*ebbv1.ScanPart) error) (sent uint64, err error) {
	var heads []tallyHead
	if err := eachHead(db, tableKeptHeads, func(h tallyHead) { heads = append(heads, h) }); err != nil {
		return 0, err
	}
	for _, h := range heads {
		pieces, err := sendTally(db, h, send)
		sent += pieces
		if err != nil {
			return sent, err
		}
	}
	return sent, nil
}

func sendTally(db pebble.Reader, h tallyHead, send func(*ebbv1.ScanPart) error) (sent uint64, err error) {
	t, err := readTally(db, h)
	for index := uint64(0); err == nil && index < t.pieces(); index, sent = index+1, sent+1 {
		piece := &ebbv1.TallyPiece{Hour: h.Hour, Index: uint32(index), Data: t.piece(index), Size: t.Size, Checksum: t.Checksum, Facts: t.Facts}
		err = send(&ebbv1.ScanPart{Part: &ebbv1.ScanPart_Tally{Tally: piece}})
	}
	return sent, err
}
