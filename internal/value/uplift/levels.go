package uplift

// Levels keeps each segment's wild hint levels in bounds. Tallies that will be merged share one, so that each need not learn the bounds anew.
type Levels map[string]*bound

// Learn notes a record's level ahead of its turn.
func (l Levels) Learn(r *Record) error {
	l.of(nameKey(r.Segment)).learn(r.Level)
	return nil
}

func (l Levels) of(segment string) *bound {
	if l[segment] == nil && (l == nil || len(l) >= fullTally) {
		return new(bound)
	}
	return entry(l, segment)
}
