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
}

type cellTally struct {
	// byRequest has Σ z times outcome, 1, level and delivered, where z weighs the untreated up to
	// stand for the treated. Each request has a coin of its own, however hot its user.
	byRequest grouped
	PlanValue
}

// NewTally returns a Tally that counts an assignment with no outcome as zero, or leaves it out.
func NewTally(missingIsZero bool) *Tally {
	return &Tally{missingIsZero, map[string]*segmentTally{}, map[Cell]*cellTally{}}
}

var errTooManyCells = fmt.Errorf("over %d combinations of segment, plan and version: choose a shorter period", MaxCells)

// Add counts a record. It fails only past MaxCells.
func (t *Tally) Add(r *Record) error {
	s := entry(t.segments, r.Segment)
	if s == nil {
		return errTooManyCells
	}
	counts := r.counts(t.missingIsZero)
	n, y, w := indicator(counts), r.Outcome*indicator(r.HasOutcome), 1/r.SampleRate
	if r.Sticky {
		s.sticky += uint64(n)
		s.byUser[group(r.User)].add(w, sums{n, y, 0, 0})
		return nil
	}
	s.other += uint64(n)
	s.byUser[group(r.User)].add(w, sums{0, 0, n, y})
	if !r.Treated {
		s.curve.add(r, n)
	}
	if r.Plan == "" {
		return nil
	}
	c := entry(t.cells, r.Cell())
	if c == nil {
		return errTooManyCells
	}
	if r.First && r.Delivered {
		c.Replies += w
	}
	if !r.randomized() {
		return nil
	}
	if r.Treated {
		c.Treated += uint64(n)
	} else {
		c.Untreated += uint64(n)
		w *= -r.Probability / (1 - r.Probability)
	}
	c.byRequest[group(r.ID.Source+r.ID.Seq)].add(w, sums{y, n, n * r.Level, n * indicator(r.Delivered)})
	return nil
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
	// Uplift is the mean gain in outcome per enhanced reply. It is nil if there is too little data.
	Uplift *Interval `json:"uplift"`
}

// StickyValue compares one segment's sticky holdout with its other users.
type StickyValue struct {
	Segment string `json:"segment"`
	Holdout uint64 `json:"holdout"`
	Others  uint64 `json:"others"`
	// Difference is the others' mean outcome per request less the holdout's, or nil if there is too little data.
	Difference *Interval `json:"difference"`
}

// Plans returns the value of each cell, sorted.
func (t *Tally) Plans() []PlanValue {
	values := []PlanValue{}
	for _, cell := range slices.SortedFunc(maps.Keys(t.cells), Cell.compare) {
		c := t.cells[cell]
		v := c.PlanValue
		v.Segment, v.Plan, v.Version = cell.Segment, cell.Plan, cell.Version
		if min(v.Treated, v.Untreated) >= minArm {
			intercept, slope := t.segments[cell.Segment].curve.line()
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
		if min(s.sticky, s.other) >= minArm {
			v.Difference = s.byUser.jackknife(func(s sums) float64 { return s[3]/s[2] - s[1]/s[0] })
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
