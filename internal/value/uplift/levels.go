package uplift

// Levels keeps each segment's wild hint levels in bounds. Tallies that will be merged share one, so that each need not learn the bounds anew.
type Levels map[string]*steadyBound

// A steadyBound averages a bound, which swings by a third from one hundred numbers to the next. So it
// is nearly the same in whatever order the records are read.
type steadyBound struct {
	bound
	quick bound
	span  float64
}

const (
	// The average is over this share of the numbers so far, and at most steadySpan of them.
	steadyShare, steadySpan = 0.25, 1 << 16
	// It stays within this factor of the quick bound, so a change of units is followed at once.
	steadySlack = 3
)

func (b *steadyBound) learn(x float64) {
	b.quick.learn(x)
	b.Seen, b.High = b.quick.Seen, b.High+(b.quick.High-b.High)/(1+b.span)
	b.High = min(max(b.High, b.quick.High/steadySlack), b.quick.High*steadySlack)
	b.span = min(b.span+steadyShare*indicator(x != 0), steadySpan)
}

// Learn notes a record's level ahead of its turn.
func (l Levels) Learn(r *Record) error {
	l.of(nameKey(r.Segment)).learn(r.Level)
	return nil
}

func (l Levels) of(segment string) *steadyBound {
	if l[segment] == nil && (l == nil || len(l) >= fullTally) {
		return new(steadyBound)
	}
	return entry(l, segment)
}
