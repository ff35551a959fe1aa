package uplift

import (
	"fmt"
	"maps"
	"math"
	"slices"
)

// Intervals come from the jackknife: records fall into random groups, and the estimate is made again
// without each group in turn. That needs only sums, in any order, and no model of the noise.
const (
	groupBits = 6
	groups    = 1 << groupBits
	t95       = 1.9983 // Student's t with groups-1 degrees of freedom.
	// minArm is the fewest requests on each arm for which an interval is given.
	minArm = 20
	// Once a Tally has fullTally cells or segments, at a few kB each, further segments count as "".
	// Only versions can then add cells, up to maxTally.
	fullTally, maxTally = 100_000, 200_000
)

func group(key uint64) uint64 {
	key = (key ^ key>>32) * 0x9e3779b97f4a7c15
	return (key ^ key>>29) * 0xbf58476d1ce4e5b9 >> (64 - groupBits)
}

// An Interval is an estimate with its 95% confidence interval.
type Interval struct {
	Estimate float64 `json:"estimate"`
	Low      float64 `json:"low"`
	High     float64 `json:"high"`
}

// sums are four totals whose meaning is up to their user, kept by group.
type (
	sums    [4]float64
	grouped [groups]sums
)

func (s *sums) add(k float64, t sums) {
	for i := range s {
		s[i] += k * t[i]
	}
}

func (g *grouped) total() (all sums) {
	for _, s := range g {
		all.add(1, s)
	}
	return all
}

// jackknife returns nil if the statistic is undefined without some group.
func (g *grouped) jackknife(statistic func(sums) float64) *Interval {
	all := g.total()
	estimate, squares := statistic(all), 0.0
	for _, s := range g {
		rest := all
		rest.add(-1, s)
		d := statistic(rest) - estimate
		squares += d * d
	}
	margin := t95 * math.Sqrt(squares*(groups-1)/groups)
	if math.IsNaN(margin) || math.IsInf(margin, 0) {
		return nil
	}
	return &Interval{estimate, estimate - margin, estimate + margin}
}

// A Tally sums up a period's records, in any order and in bounded memory. It uses no prior.
type Tally struct {
	// MissingAtRandom is the operator's word that outcomes go missing by chance; see [BiasOf].
	MissingAtRandom bool

	merged        bool
	missingIsZero bool
	segments      map[string]*segmentTally
	cells         map[Cell]*cellTally
}

type segmentTally struct {
	curve curve
	// byUser has requests and outcomes of the sticky holdout, then of everyone else. That holdout
	// is drawn by user, so its groups are too.
	byUser        grouped
	sticky, other uint64
	// turnoutByUser is laid out alike, with requests and how many had an outcome.
	turnoutByUser grouped
	turnout       turnout
}

type cellTally struct {
	// byRequest has Σ z times outcome, 1, level and delivered, where z weighs the untreated up to
	// stand for the treated. Each request has a coin of its own, however hot its user.
	byRequest grouped
	turnout   turnout
	PlanValue
}

// NewTally returns a Tally that counts an assignment with no outcome as zero, or leaves it out.
func NewTally(missingIsZero bool) *Tally {
	return &Tally{missingIsZero: missingIsZero, segments: map[string]*segmentTally{}, cells: map[Cell]*cellTally{}}
}

var errTooManyCells = fmt.Errorf("over %d combinations of segment, plan and version: choose a shorter period", maxTally)

// Merged reports whether some segments were counted as "", for want of room.
func (t *Tally) Merged() bool { return t.merged }

// Add counts a record. It fails only if there are very many versions.
func (t *Tally) Add(record *Record) error {
	segment := record.Segment
	if max(len(t.cells), len(t.segments)) >= fullTally && t.segments[segment] == nil {
		segment, t.merged = "", true
	}
	s := entry(t.segments, segment)
	r := s.curve.admit(record)
	r.Segment = segment
	n, y, w := indicator(r.counts(t.missingIsZero)), r.Outcome*indicator(r.HasOutcome), 1/r.SampleRate
	first, answered := indicator(r.First), indicator(r.HasOutcome)
	if s.turnout.add(&r, r.Sticky, w); r.Sticky {
		s.sticky += uint64(n)
		s.byUser[group(r.User)].add(w, sums{n, y, 0, 0})
		s.turnoutByUser[group(r.User)].add(w, sums{first, answered, 0, 0})
		return nil
	}
	s.other += uint64(n)
	s.byUser[group(r.User)].add(w, sums{0, 0, n, y})
	s.turnoutByUser[group(r.User)].add(w, sums{0, 0, first, answered})
	if !r.Treated {
		s.curve.add(&r, n)
	}
	if refused, ok := r.refused(); ok {
		entry(t.cells, refused.Cell()).add(&refused, n, y)
	}
	if r.Plan != "" {
		entry(t.cells, r.Cell()).add(&r, n, y)
	}
	if len(t.cells) > maxTally {
		return errTooManyCells
	}
	return nil
}

// add takes a record that counts as n requests, with the outcome y.
func (c *cellTally) add(r *Record, n, y float64) {
	w := 1 / r.SampleRate
	if r.First && r.Delivered {
		c.Replies += w
	}
	if !r.randomized() {
		return
	}
	if r.Treated {
		c.Treated += uint64(n)
	} else {
		c.Untreated += uint64(n)
		w *= -r.Probability / (1 - r.Probability)
	}
	c.turnout.add(r, r.Treated, math.Abs(w))
	c.byRequest[group(r.ID.Source+r.ID.Seq)].add(w, sums{y, n, n * r.Level, n * indicator(r.Delivered)})
}

// withheld says why a segment's outcomes allow no estimate, if they do not.
func (t *Tally) withheld(s *segmentTally, uneven bool) string {
	switch {
	case s.curve.Answers.Outcomes == 0:
		return noOutcomes
	case t.missingIsZero:
		return ""
	}
	return Cause(excuse(s.curve.Answers.bias(uneven), t.MissingAtRandom))
}

// PlanValue is what one plan did for one segment.
type PlanValue struct {
	Segment string `json:"segment"`
	Plan    string `json:"plan"`
	Version string `json:"version"`
	// Treated and Untreated count the records that the estimate rests on.
	Treated   uint64 `json:"treated"`
	Untreated uint64 `json:"untreated"`
	// Replies is how many enhanced replies were served, scaled up for sampling.
	Replies float64 `json:"enhanced_replies"`
	// Uplift is the mean gain in outcome per enhanced reply. It is nil if there is too little
	// data, or for the reason in Withheld.
	Uplift   *Interval `json:"uplift"`
	Withheld string    `json:"withheld,omitempty"`
}

// StickyValue compares one segment's sticky holdout with its other users.
type StickyValue struct {
	Segment string `json:"segment"`
	Holdout uint64 `json:"holdout"`
	Others  uint64 `json:"others"`
	// Difference is the others' mean outcome per request less the holdout's, or nil as a PlanValue's Uplift is.
	Difference *Interval `json:"difference"`
	Withheld   string    `json:"withheld,omitempty"`
}

// Plans returns the value of each cell, sorted.
func (t *Tally) Plans() []PlanValue {
	values := []PlanValue{}
	for _, cell := range slices.SortedFunc(maps.Keys(t.cells), Cell.compare) {
		c := t.cells[cell]
		v := c.PlanValue
		v.Segment, v.Plan, v.Version = cell.Segment, cell.Plan, cell.Version
		s := t.segments[cell.Segment]
		if v.Withheld = t.withheld(s, c.turnout.uneven()); v.Withheld == "" && min(v.Treated, v.Untreated) >= minArm {
			intercept, slope := s.curve.line()
			v.Uplift = c.byRequest.jackknife(func(s sums) float64 { return (s[0] - intercept*s[1] - slope*s[2]) / s[3] })
		}
		values = append(values, v)
	}
	return values
}

// Sticky returns the comparison for each segment that has a sticky holdout, sorted.
func (t *Tally) Sticky() []StickyValue {
	values := []StickyValue{}
	for _, segment := range slices.Sorted(maps.Keys(t.segments)) {
		s := t.segments[segment]
		if s.sticky == 0 {
			continue
		}
		v := StickyValue{Segment: segment, Holdout: s.sticky, Others: s.other}
		difference := func(s sums) float64 { return s[3]/s[2] - s[1]/s[0] }
		// A hot user who seldom answers can tilt an arm alone, so the gap must also stand out among users.
		gap := s.turnoutByUser.jackknife(difference)
		uneven := s.turnout.uneven() && gap != nil && math.Abs(gap.Estimate) > (gap.High-gap.Estimate)*unevenSigmas/t95
		if v.Withheld = t.withheld(s, uneven); v.Withheld == "" && min(s.sticky, s.other) >= minArm {
			v.Difference = s.byUser.jackknife(difference)
		}
		values = append(values, v)
	}
	return values
}

// Total adds up the gain of all enhanced replies in the cells that have an estimate.
// Cells share no coins, so their errors are independent.
func Total(plans []PlanValue) Interval {
	var sum, squares float64
	for _, p := range plans {
		if p.Uplift != nil {
			margin := p.Replies * (p.Uplift.High - p.Uplift.Estimate)
			sum += p.Replies * p.Uplift.Estimate
			squares += margin * margin
		}
	}
	return Interval{sum, sum - math.Sqrt(squares), sum + math.Sqrt(squares)}
}
