package uplift

// A Survey sums up a period's records for several outcomes at once. Unlike a Tally for each, it counts a request only once.
type Survey struct {
	sums  *Hour
	names map[string]bool
	// notices is nil unless some outcome's silence is zero.
	notices *notices
}

// NewSurvey returns a Survey that can fill the given tallies.
func NewSurvey(levels Levels, tallies []*Tally) *Survey {
	s := &Survey{sums: NewSum(levels, nil), names: map[string]bool{}}
	for _, t := range tallies {
		if s.names[t.Name] = true; t.missingIsZero && s.notices == nil {
			s.notices = &NewTally(true).notices
		}
	}
	return s
}

// Add is as [Tally.Add].
func (s *Survey) Add(r *Record) error {
	switch {
	case r.Name != "" && !s.names[r.Name] && !r.First:
	case s.notices != nil:
		s.notices.add(r, s.count)
	default:
		s.count(r, true)
	}
	if len(s.sums.part(part{}).cells) > maxTally {
		return errTooManyCells
	}
	return nil
}

// Witness is as [Tally.Witness].
func (s *Survey) Witness(r *Record) error { return s.Add(r.asWitness()) }

func (s *Survey) count(record *Record, fair bool) {
	r := *record
	r.HasOutcome = r.HasOutcome && s.names[r.Name]
	s.sums.Add(&r, fair)
}

func (s *Survey) settle() {
	if s.notices != nil {
		s.notices.settleAll(s.count)
	}
}

// Again reports whether s must be given the same records once more, as with [Tally.Split]. It has then forgotten its sums.
func (s *Survey) Again() bool {
	s.settle()
	next := NewSum(s.sums.levels, s.sums.rollouts)
	if len(next.spans) == 0 && (s.notices == nil || !s.notices.hasty) {
		return false
	}
	s.sums = next
	return true
}

// Fill is as [Hour.Fill].
func (s *Survey) Fill(t *Tally) {
	s.settle()
	s.sums.Fill(t)
}
