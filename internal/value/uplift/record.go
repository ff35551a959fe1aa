// Package uplift measures what extra work is worth, from a running randomized experiment.
//
// Both estimators here contrast the two sides of a coin whose probability is known, and divide by
// how often a treated request was really served enhanced. They never compare by label, because
// which requests get through is not random. A curve fitted to all untreated requests removes most
// of the noise first. It is subtracted from both arms alike, so a wrong curve costs precision and
// never adds bias.
//
// [Estimator] follows the present, for the controller. [Tally] sums up a period, for people.
// Nothing here does I/O or reads a clock, and nothing is safe for concurrent use.
package uplift

import (
	"cmp"
	"unicode/utf8"

	"github.com/lanternfeed/ebb/internal/base/spelling"
	"github.com/lanternfeed/ebb/internal/value/token"
)

// A Record is news of one assignment: that it was made, its outcome, or both. Each assignment is
// given once with First, and at most once with HasOutcome for each Name.
type Record struct {
	token.Assignment
	First      bool
	HasOutcome bool
	Outcome    float64
	// Name is the outcome's. For an [Estimator], a record that has one is never First.
	Name string

	// thinned is the share of such records that a second choice took away.
	thinned float64
	// witness says that the record is from outside the period; see [Tally.Witness].
	witness bool
}

// refused returns what r says of the plan that its request was refused, if it says anything.
//
// That plan's treated arm needs its refused requests as they would have been with baseline. The
// second coin held a random few of them out, and those stand for all.
func (r *Record) refused() (first Record, ok bool) {
	if r.Refused.Plan == "" || r.Treated || r.Probability == 1 {
		return first, false
	}
	first = *r
	first.Plan, first.Version, first.Treated = r.Refused.Plan, r.Refused.Version, true
	first.Probability, first.Hint, first.Shift = r.Refused.Probability, r.Refused.Hint, r.Refused.Shift
	first.thinned, first.SampleRate = r.Probability, r.SampleRate*(1-r.Probability)
	return first, true
}

// Noticed reports whether the record shows that its request's notice reached the ledger, given whether
// the request's first news was a named outcome.
func (r *Record) Noticed(byName bool) bool { return !byName && r.Name == "" && r.First != r.HasOutcome }

// A Cell is what uplift is estimated for.
type Cell struct{ Segment, Plan, Version string }

// Cell is the record's cell.
func (r *Record) Cell() Cell { return Cell{r.Segment, r.Plan, r.Version} }

// key is equal for all spellings of a cell.
func (c Cell) key() Cell { return Cell{nameKey(c.Segment), nameKey(c.Plan), c.Version} }

// plan is equal for all segments of a plan's version.
func (c Cell) plan() Cell { return Cell{Plan: c.Plan, Version: c.Version} }

// nameKey leaves bytes that are not text as they are, since they have no other spelling.
func nameKey(name string) string {
	if !utf8.ValidString(name) {
		return name
	}
	return spelling.Key(name)
}

func (c Cell) compare(d Cell) int {
	return cmp.Or(cmp.Compare(c.Segment, d.Segment), cmp.Compare(c.Plan, d.Plan), cmp.Compare(c.Version, d.Version))
}

// randomized reports whether a coin really decided this assignment.
func (r *Record) randomized() bool {
	return r.Plan != "" && !r.Sticky && r.Probability > 0 && r.Probability < 1
}

// contrast returns z, the coin's result less its chance and scaled up for sampling, and a stand-in for z².
//
// Half of z² is replaced by its expectation. That steadies the noise of a stretch with few
// records on the rare arm, and the other half keeps one outlier from looking like proof.
func (r *Record) contrast() (z, zz float64) {
	p := r.Probability
	z = (indicator(r.Treated) - p) / r.SampleRate
	return z, (z*z*(1+r.thinned) + p*(1-p)*(1-r.thinned)/(r.SampleRate*r.SampleRate)) / 2
}

// counts reports whether r adds one to the number of requests. When a missing outcome is zero,
// requests are counted as they are assigned and outcomes are summed as they come. All statistics
// are sums, so the two never need to be joined.
func (r *Record) counts(missingIsZero bool) bool {
	if missingIsZero {
		return r.First
	}
	return r.HasOutcome
}

func indicator(b bool) float64 {
	if b {
		return 1
	}
	return 0
}
