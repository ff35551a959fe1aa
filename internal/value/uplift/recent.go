package uplift

// running leads from one spelling of a cell to all that an Estimator keeps of it. Finding that by name would take a third of a record's time.
type running struct {
	name, key Cell
	curve     *curve
	// These are nil until a record needs them.
	watch   *watch
	hints   *bound
	history *history
}

const recentCells = 1024

func (e *Estimator) find(name Cell) *running {
	at := name.sketch() % recentCells
	if e.recent != nil && e.recent[at] != nil && e.recent[at].name == name {
		return e.recent[at]
	}
	key := name.key()
	if len(e.curves) >= MaxCells && e.curves[key.Segment] == nil {
		e.dropCurves()
	}
	if e.recent == nil {
		e.recent = new([recentCells]*running)
	}
	if e.recent[at] == nil {
		e.recent[at] = new(running)
	}
	*e.recent[at] = running{name: name, key: key, curve: entry(e.curves, key.Segment)}
	return e.recent[at]
}

// sketch is a quick hash of the segment and the plan.
func (c Cell) sketch() (hash uint32) {
	for _, name := range [...]string{c.Segment, c.Plan} {
		for i := range len(name) {
			hash = 31*hash + uint32(name[i])
		}
	}
	return hash
}
