// Package block is the ledger's columnar format for rows, on the wire, on disk and in backups.
package block

import (
	"cmp"
	"slices"

	"github.com/lanternfeed/ebb/internal/value/token"
	"github.com/lanternfeed/ebb/internal/value/uplift"
)

// MaxRows is the most that one block may hold.
const MaxRows = 1 << 17

const (
	flagTreated = 1 << iota
	flagDelivered
	flagSticky
	flagFirst
	flagOutcome
	flagUnlisted
	flagRefused
	// flagServed says that the version that served stands in place of the segment in the refused draw's cell,
	// which may then name no plan. Version 0.3 stores such a row unchanged, so a group of mixed versions loses nothing.
	flagServed
)

// A Row is an [uplift.Record] with no pointers, at the precision that a token has.
type Row struct {
	ID     token.ID
	Issued uint32

	cell                          uint32
	user                          uint64
	outcome                       float64
	hint, probability, sampleRate float32
	level, shift                  uint16
	flags                         uint8
	refused                       refusedDraw // Zero without flagRefused.
	name, features, shared        uint32      // Places in the block's lists, from 1. Zero is none.
}

// refusedDraw is a [token.Refused].
type refusedDraw struct {
	cell              uint32
	probability, hint float32
	shift             uint16
}

// First reports whether this row was the ledger's first news of its assignment.
func (r *Row) First() bool { return r.flags&flagFirst != 0 }

// HasOutcome reports whether the row is an outcome, as opposed to a notice of an assignment.
func (r *Row) HasOutcome() bool { return r.flags&flagOutcome != 0 }

// Named reports whether the row is an outcome with a name.
func (r *Row) Named() bool { return r.name != 0 }

// Notice returns the notice of r's assignment.
func (r *Row) Notice() Row {
	notice := *r
	notice.flags, notice.outcome, notice.name = r.flags&^flagOutcome|flagFirst, 0, 0
	return notice
}

// SetFirst sets what First reports.
func (r *Row) SetFirst(first bool) { r.flags = r.flags&^flagFirst | flag(first, flagFirst) }

func flag(set bool, bit uint8) uint8 {
	if set {
		return bit
	}
	return 0
}

// A Block is a list of rows and the names that they use. The zero value is empty.
type Block struct {
	Rows []Row
	// Dropped has the times of issue of notices that were taken out, because their outcomes say all that they did.
	Dropped []uint32

	features []token.Features
	shared   []token.Shared
	cells    []uplift.Cell // An outcome's name, or a list of plans that share controls, is kept as a cell's segment.
	index    map[uplift.Cell]uint32
	spare    []Row // Memory for the next Sort.
}

// Reset empties b and keeps its memory.
func (b *Block) Reset() {
	b.Rows, b.Dropped, b.features, b.cells = b.Rows[:0], b.Dropped[:0], b.features[:0], b.cells[:0]
	b.shared = b.shared[:0]
	clear(b.index)
}

// Cells is how many combinations of segment, plan and version b names.
func (b *Block) Cells() int { return len(b.cells) }

func (b *Block) intern(cell uplift.Cell) uint32 {
	i, ok := b.index[cell]
	if !ok {
		if b.index == nil {
			b.index = map[uplift.Cell]uint32{}
		}
		i = uint32(len(b.cells))
		b.index[cell], b.cells = i, append(b.cells, cell)
	}
	return i
}

// Add appends a record.
func (b *Block) Add(r *uplift.Record) {
	b.Rows = append(b.Rows, Row{
		ID: r.ID, Issued: uint32(r.Issued), cell: b.intern(r.Cell()), user: r.User, outcome: r.Outcome,
		hint: float32(r.Hint), probability: float32(r.Probability), sampleRate: float32(r.SampleRate),
		level: token.Short(r.Level), shift: token.Short(r.Shift),
		flags: flag(r.Treated, flagTreated) | flag(r.Delivered, flagDelivered) | flag(r.Sticky, flagSticky) |
			flag(r.First, flagFirst) | flag(r.HasOutcome, flagOutcome) | flag(r.Unlisted, flagUnlisted),
	})
	row := &b.Rows[len(b.Rows)-1]
	if r.Name != "" {
		row.name = 1 + b.intern(uplift.Cell{Segment: r.Name})
	}
	if r.Features.Layout != 0 {
		b.features = append(b.features, r.Features)
		row.features = uint32(len(b.features))
	}
	if r.Shared != (token.Shared{}) {
		row.shared = b.addShared(r.Shared)
	}
	if first := &r.Refused; first.Plan != "" || r.Served != "" {
		cell := b.intern(uplift.Cell{Segment: cmp.Or(r.Served, r.Segment), Plan: first.Plan, Version: first.Version})
		row.refused = refusedDraw{cell, float32(first.Probability), float32(first.Hint), token.Short(first.Shift)}
		row.flags |= flagRefused | flag(r.Served != "", flagServed)
	}
}

func (b *Block) addShared(s token.Shared) (place uint32) {
	b.intern(uplift.Cell{Segment: s.Plans})
	b.shared = append(b.shared, s)
	return uint32(len(b.shared))
}

// Name returns the name of a row's outcome.
func (b *Block) Name(row *Row) string {
	if !row.Named() {
		return ""
	}
	return b.cells[row.name-1].Segment
}

// Extend appends all of other's rows without their features, which only the running estimates use.
func (b *Block) Extend(other *Block) {
	cells := make([]uint32, len(other.cells))
	for i, cell := range other.cells {
		cells[i] = b.intern(cell)
	}
	for _, row := range other.Rows {
		if row.cell = cells[row.cell]; row.flags&flagRefused != 0 {
			row.refused.cell = cells[row.refused.cell]
		}
		if row.features = 0; row.Named() {
			row.name = 1 + cells[row.name-1]
		}
		if row.shared != 0 {
			row.shared = b.addShared(other.shared[row.shared-1])
		}
		b.Rows = append(b.Rows, row)
	}
}

// Slice returns a read-only view of some of b's rows.
func (b *Block) Slice(from, to int) *Block {
	return &Block{Rows: b.Rows[from:to], cells: b.cells, index: b.index, features: b.features, shared: b.shared}
}

// Each calls visit with every row in order, until it fails. The record is reused between calls.
func (b *Block) Each(visit func(*uplift.Record) error) error {
	var r uplift.Record
	for i := range b.Rows {
		row := &b.Rows[i]
		cell := &b.cells[row.cell]
		r.ID, r.Issued, r.User = row.ID, int64(row.Issued), row.user
		r.Segment, r.Plan, r.Version = cell.Segment, cell.Plan, cell.Version
		r.Treated, r.Delivered, r.Sticky = row.flags&flagTreated != 0, row.flags&flagDelivered != 0, row.flags&flagSticky != 0
		r.Probability, r.SampleRate = float64(row.probability), float64(row.sampleRate)
		r.Hint, r.Level, r.Shift = float64(row.hint), token.Long(row.level), token.Long(row.shift)
		r.First, r.HasOutcome, r.Outcome = row.First(), row.HasOutcome(), row.outcome
		r.Unlisted, r.Refused = row.flags&flagUnlisted != 0, token.Refused{}
		if first := &row.refused; row.flags&flagRefused != 0 {
			r.Refused = token.Refused{
				Plan: b.cells[first.cell].Plan, Version: b.cells[first.cell].Version,
				Probability: float64(first.probability), Hint: float64(first.hint), Shift: token.Long(first.shift),
			}
		}
		if r.Served = ""; row.flags&flagServed != 0 {
			r.Served = b.cells[row.refused.cell].Segment
		}
		if r.Name, r.Features = b.Name(row), (token.Features{}); row.features != 0 {
			r.Features = b.features[row.features-1]
		}
		if r.Shared = (token.Shared{}); row.shared != 0 {
			r.Shared = b.shared[row.shared-1]
		}
		if err := visit(&r); err != nil {
			return err
		}
	}
	return nil
}

// Sort orders rows by ID, which is what makes a block small. An assignment's first row stays before its others.
//
// A comparison sort of whole rows would hold up the ledger's log for tens of milliseconds, so rows
// are first dealt into piles by the top bits of their source, which are random.
func (b *Block) Sort() {
	const pileBits = 14
	pile := func(r *Row) uint64 { return r.ID.Source >> (64 - pileBits) }
	next := make([]int32, 1<<pileBits+1)
	for i := range b.Rows {
		next[pile(&b.Rows[i])+1]++
	}
	for i := 1; i < len(next); i++ {
		next[i] += next[i-1]
	}
	sorted := slices.Grow(b.spare[:0], len(b.Rows))[:len(b.Rows)]
	for i := range b.Rows {
		p := pile(&b.Rows[i])
		sorted[next[p]] = b.Rows[i]
		next[p]++
	}
	from := int32(0)
	for _, to := range next[:1<<pileBits] {
		slices.SortFunc(sorted[from:to], func(x, y Row) int {
			return cmp.Or(cmp.Compare(x.ID.Source, y.ID.Source), cmp.Compare(x.ID.Seq, y.ID.Seq),
				cmp.Compare(x.flags&flagOutcome, y.flags&flagOutcome), cmp.Compare(y.flags&flagFirst, x.flags&flagFirst), cmp.Compare(x.name, y.name))
		})
		from = to
	}
	b.Rows, b.spare = sorted, b.Rows
}
