package uplift

import (
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/lanternfeed/ebb/internal/value/token"
	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// Once a Tally has fullTally cells or segments, at a few kB each, further segments count as "".
// Only versions can then add cells, up to maxTally.
const fullTally, maxTally = 100_000, 200_000

// A Tally sums up a period's records, in any order and in bounded memory. It uses no prior.
type Tally struct {
	// MissingAtRandom is the operator's word that outcomes go missing by chance; see [BiasOf].
	MissingAtRandom bool
	// Name is the outcome that is summed up. Other outcomes only show that their requests were made.
	Name string
	// Levels may be nil.
	Levels Levels

	merged        bool
	missingIsZero bool
	// Names are in the form of their keys.
	segments map[string]*segmentTally
	cells    map[row]*cellTally
	places   *places
	rollouts Rollouts
	spans    map[Cell][]servingSpan // From an earlier Tally; see Split.
	byUnit   bool                   // Rows are kept apart by time instead, for an Hour.
	answered timeline

	notices             notices
	outcomes, unnoticed int

	issued     period
	moments    int
	momentBits int // A moment lasts for 2 to this power seconds.
}

type segmentTally struct {
	name     string  // as first spelt
	baseline squares // Of the untreated requests.
	levels   *steadyBound
	answers  answers
	sticky   stickyTally
	answered timeline // nil past watchedSegments
}

type cellTally struct {
	// byRequest has Σ z times outcome, 1, level and delivered, where z weighs the untreated up to
	// stand for the treated. Each request has a coin of its own, however hot its user.
	byRequest grouped
	arms      arms // Untreated, then treated.
	turnout   turnout
	plan      string // as first spelt
	units     period // When its requests were made, in units of servingSeconds.
	replies   float64
	served    []ServedBy
}

// A period is [from, to). The zero value is empty.
type period struct{ from, to int64 }

func (p *period) join(q period) {
	if *p == (period{}) {
		*p = q
	} else if q != (period{}) {
		*p = period{min(p.from, q.from), max(p.to, q.to)}
	}
}

// NewTally returns a Tally that counts an assignment with no outcome as zero, or leaves it out.
func NewTally(missingIsZero bool) *Tally {
	return &Tally{
		missingIsZero: missingIsZero, segments: map[string]*segmentTally{}, cells: map[row]*cellTally{},
		rollouts: Rollouts{}, spans: map[Cell][]servingSpan{}, answered: timeline{},
		notices: notices{blocks: map[token.ID]*idBlock{}, whole: map[token.ID]uint64{}},
	}
}

var errTooManyCells = fmt.Errorf("over %d combinations of segment, plan and version: choose a shorter period", maxTally)

// Merged reports whether some segments were counted as "", for want of room.
func (t *Tally) Merged() bool { return t.merged }

// Add counts a record. It fails only if there are very many versions.
func (t *Tally) Add(r *Record) error {
	switch {
	case r.Name != "" && r.Name != t.Name && !r.First:
	case t.missingIsZero:
		t.notices.add(r, t.count)
	default:
		t.count(r, true)
	}
	if len(t.cells) > maxTally {
		return errTooManyCells
	}
	return nil
}

// Witness takes a record from just outside the period. It counts for nothing, but shows that its neighbors' notices were not lost.
func (t *Tally) Witness(r *Record) error { return t.Add(r.asWitness()) }

func (r *Record) asWitness() *Record {
	outside := *r
	outside.witness = true
	return &outside
}

// count takes a record into the estimates only if it is fair.
func (t *Tally) count(record *Record, fair bool) {
	r := *record
	if r.HasOutcome = r.HasOutcome && r.Name == t.Name; r.witness || !r.First && !r.HasOutcome {
		return
	}
	t.outcomes += int(indicator(r.HasOutcome))
	p := t.place(&r)
	s := p.segment
	var own *cellTally
	if r.Plan != "" && !r.Sticky && (fair || r.First && r.Delivered) {
		own = t.enter(p, &r)
	}
	if !fair {
		t.unnoticed += int(indicator(r.HasOutcome))
		return
	}
	t.answered.add(&r)
	s.answered.add(&r)
	s.answers.add(&r)
	s.levels.learn(r.Level)
	r.Level = s.levels.clip(r.Level)
	n, y := indicator(r.counts(t.missingIsZero)), r.Outcome*indicator(r.HasOutcome)
	t.issued.join(period{r.Issued, r.Issued + 1})
	t.moments -= len(s.sticky.moments)
	s.sticky.add(&r, n, y, r.Issued>>t.momentBits)
	for t.moments += len(s.sticky.moments); t.tooFine(); {
		t.coarsen()
	}
	if r.Sticky {
		return
	}
	if !r.Treated {
		s.baseline.add(1, squares{N: n, L: n * r.Level, LL: n * r.Level * r.Level, Y: y, LY: y * r.Level})
	}
	if r.Refused.Plan != "" {
		if refused, ok := r.refused(); ok {
			t.cell(Cell{p.key.Segment, nameKey(refused.Plan), refused.Version}, refused.Plan, period{p.unit, p.unit + 1}).add(&refused, n, y)
		}
	}
	if own == nil {
		return
	}
	for d := range record.Draws() {
		if r.Probability = d.Probability; d.Plan != r.Plan {
			r.Plan, r.Version = d.Plan, d.Version
			own = t.cell(Cell{p.key.Segment, nameKey(r.Plan), r.Version}, r.Plan, period{p.unit, p.unit + 1})
		}
		own.add(&r, n, y)
	}
}

// cell returns the row for a cell's requests of some time. plan is its name as it was spelt.
func (t *Tally) cell(cell Cell, plan string, units period) *cellTally {
	c := entry(t.cells, t.rowOf(cell, units.from))
	if c.units.join(units); c.plan == "" {
		c.plan = plan
	}
	return c
}

func (t *Tally) segment(name string) (key string, s *segmentTally) {
	if key = nameKey(name); max(len(t.cells), len(t.segments)) >= fullTally && t.segments[key] == nil {
		key, name, t.merged = "", "", true
	}
	if s = t.segments[key]; s == nil {
		s = &segmentTally{name: name, levels: t.Levels.of(key), sticky: stickyTally{finely: map[uint64]*sums{}, moments: map[int64]*moment{}}}
		if t.segments[key] = s; len(t.segments) <= watchedSegments {
			s.answered = timeline{}
		}
	}
	return key, s
}

// tooFine depends only on which records t has, so a merged Tally ends with the same moments as one that was given them all.
func (t *Tally) tooFine() bool {
	return t.moments > maxMoments || t.momentBits < usualMomentBits && t.issued.to-t.issued.from > enoughMoments<<t.momentBits
}

func (t *Tally) coarsen() {
	t.moments, t.momentBits = 0, t.momentBits+1
	for _, s := range t.segments {
		s.sticky.coarsen()
		t.moments += len(s.sticky.moments)
	}
}

// add takes a record that counts as n requests, with the outcome y.
func (c *cellTally) add(r *Record, n, y float64) {
	if !r.randomized() {
		return
	}
	w, odds := 1/r.SampleRate, r.Probability/(1-r.Probability)
	z := w
	if !r.Treated {
		z = -w * odds
	}
	c.turnout.add(r, r.Treated, math.Abs(z))
	c.arms[int(indicator(r.Treated))].add(r, n, y, math.Abs(z), w*w*odds*(1-r.thinned))
	c.byRequest.at(group(r.ID.Source+r.ID.Seq)).add(z, sums{y, n, n * r.Level, n * indicator(r.Delivered)})
}

// uplift returns nil if there is too little data.
//
// The curve's slope rests on the few untreated requests, and may be noise that large hints magnify.
// So it is mixed with the controls' weighted mean, in the share that leaves the arms quietest. Choosing one of the two
// would make the estimate jump where they nearly tie.
func (c *cellTally) uplift(baseline squares) *Interval {
	if !c.arms.enough() {
		return nil
	}
	curveAtZero, curveSlope := fitLine(baseline.N, baseline.L, baseline.LL, baseline.Y, baseline.LY)
	under := func(share float64) (i *Interval, noise float64) {
		intercept, slope := (1-share)*c.arms[0].mean()+share*curveAtZero, share*curveSlope
		estimate, variance := c.byRequest.jackknife(func(s sums) float64 { return (s[0] - intercept*s[1] - slope*s[2]) / s[3] })
		residual, delivered := sums{1, -intercept, -slope, -estimate}, c.byRequest.total()[3]
		return interval(estimate, func(s side) (float64, float64) {
			return variance + c.arms.luck(residual, s)/(delivered*delivered), c.arms.unseen(s) * c.arms[1].weight / delivered
		}), c.arms.noise(residual)
	}
	_, flat := under(0)
	_, half := under(0.5)
	_, sloped := under(1)
	share := indicator(sloped < flat)
	if bend := flat - 2*half + sloped; bend > 0 { // The noise is about a parabola in the share.
		share = min(max(0.5+(flat-sloped)/(4*bend), 0), 1)
	}
	quietest, _ := under(share)
	return quietest
}

// withheld says why a segment's outcomes allow no estimate, if they do not.
func (t *Tally) withheld(s *segmentTally, bias ebbv1.Bias) string {
	switch {
	case s.answers.Outcomes == 0:
		return noOutcomes
	case t.missingIsZero:
		return ""
	}
	return Cause(excuse(bias, t.MissingAtRandom))
}

// PlanValue is what one plan did for one segment.
type PlanValue struct {
	Segment string `json:"segment"`
	Plan    string `json:"plan"`
	// Version is the configuration's, and Served what the hosts stated.
	Version string     `json:"version"`
	Served  []ServedBy `json:"served_by"`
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
	t.notices.settleAll(t.count)
	values := []PlanValue{}
	for _, cell := range slices.SortedFunc(maps.Keys(t.cells), row.compare) {
		c, s := t.cells[cell], t.segments[cell.Segment]
		v := PlanValue{
			Segment: s.name, Plan: c.plan, Version: cell.Version, Replies: c.replies, Served: append([]ServedBy{}, c.served...),
			Treated: uint64(c.arms[1].requests), Untreated: uint64(c.arms[0].requests),
		}
		if v.Withheld = t.withheld(s, c.answers(&s.answers).biasAmong(&s.answers, c.turnout.uneven())); v.Withheld == "" {
			v.Uplift = c.uplift(s.baseline)
		}
		values = append(values, v)
	}
	return values
}

// Sticky returns the comparison for each segment that has a sticky holdout, sorted.
func (t *Tally) Sticky() []StickyValue {
	t.notices.settleAll(t.count)
	values := []StickyValue{}
	for _, segment := range slices.Sorted(maps.Keys(t.segments)) {
		s := t.segments[segment]
		v := StickyValue{Segment: s.name, Holdout: uint64(s.sticky.arms[1].requests), Others: uint64(s.sticky.arms[0].requests)}
		if v.Holdout == 0 {
			continue
		}
		if v.Withheld = t.withheld(s, s.answers.bias(s.sticky.uneven())); v.Withheld == "" {
			v.Difference = s.sticky.difference()
		}
		values = append(values, v)
	}
	return values
}

// Unnoticed returns the share of outcomes that no estimate rests on, because the notices of their time were lost.
func (t *Tally) Unnoticed() float64 {
	t.notices.settleAll(t.count)
	return float64(t.unnoticed) / float64(max(t.outcomes, 1))
}

// Total adds up the gain of all enhanced replies in the cells that have an estimate.
// The cells of one plan share no requests, so their errors are independent.
func Total(plans []PlanValue) Interval {
	var sum, down, up float64
	for _, p := range plans {
		if p.Uplift != nil {
			sum += p.Replies * p.Uplift.Estimate
			down = math.Hypot(down, p.Replies*(p.Uplift.Estimate-p.Uplift.Low))
			up = math.Hypot(up, p.Replies*(p.Uplift.High-p.Uplift.Estimate))
		}
	}
	return Interval{sum, sum - down, sum + up}
}
