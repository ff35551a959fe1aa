package uplift

// A place is where a Tally counts the records of one spelling of a cell, in one unit of time.
// Finding that costs more than the sums do, so a Tally remembers some.
type place struct {
	name    Cell
	unit    int64
	key     Cell
	segment *segmentTally
	// These are nil until a record needs them.
	cell    *cellTally
	rollout rollout
}

type places [61]place

func (t *Tally) place(r *Record) *place {
	if t.places == nil {
		t.places = new(places)
	}
	p := &t.places[r.Cell().sketch()%uint32(len(t.places))]
	if unit := r.Issued / servingSeconds; p.segment == nil || p.unit != unit || p.name != r.Cell() {
		key, s := t.segment(r.Segment)
		*p = place{name: r.Cell(), unit: unit, key: Cell{key, nameKey(r.Plan), r.Version}, segment: s}
	}
	return p
}

// enter returns the row of a record that names a plan, and counts its reply if that was enhanced.
func (t *Tally) enter(p *place, r *Record) *cellTally {
	if p.cell == nil {
		p.cell = t.cell(p.key, r.Plan, period{p.unit, p.unit + 1})
	}
	if r.First && r.Delivered {
		if p.rollout == nil {
			p.rollout = t.rollouts.of(p.key.plan())
		}
		p.rollout.add(servingSpan{serving{version: r.Served}, p.unit, 1})
		p.cell.serve(r.Served, 1/r.SampleRate)
	}
	return p.cell
}
