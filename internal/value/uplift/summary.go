package uplift

import "slices"

// A Summary is all that a Tally has to say of one outcome.
type Summary struct {
	Name    string        `json:"name"`
	Plans   []PlanValue   `json:"uplift"`
	Sticky  []StickyValue `json:"sticky_holdout"`
	Pending *Pending      `json:"outcomes_on_their_way,omitempty"`
	// Merged and Unnoticed are as the Tally's methods give them.
	Merged    bool    `json:"merged,omitempty"`
	Unnoticed float64 `json:"unnoticed,omitempty"`
}

// Empty reports whether requests were made, and none has this outcome.
func (s *Summary) Empty() bool {
	return len(s.Plans) > 0 && !slices.ContainsFunc(s.Plans, func(v PlanValue) bool { return v.Withheld != noOutcomes })
}

// Summary leaves out the plans and segments that have never had a named outcome, since it may be another service's.
func (t *Tally) Summary() Summary {
	s := Summary{t.Name, t.Plans(), t.Sticky(), t.Pending(), t.Merged(), t.Unnoticed()}
	if t.Name == "" {
		return s
	}
	has := map[string]bool{}
	for key, c := range t.cells {
		has[key.Plan] = has[key.Plan] || c.turnout[0].outcomes+c.turnout[1].outcomes > 0
	}
	s.Plans = slices.DeleteFunc(s.Plans, func(v PlanValue) bool { return !has[nameKey(v.Plan)] })
	s.Sticky = slices.DeleteFunc(s.Sticky, func(v StickyValue) bool { return v.Withheld == noOutcomes })
	return s
}
