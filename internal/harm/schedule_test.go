package harm

import (
	"math"
	"testing"
)

var threePlans = []Level{{Plan: "a", Share: 1}, {Plan: "b", Share: 0.5}, {Plan: "c", Share: 1}}

// Every bound rests on the coins having the odds that the trial reckons with.
func TestTossesHaveTheirStatedOddsAndNoMemory(t *testing.T) {
	const turns = 200_000
	p := &Phase{From: 9_000_000_000, Length: 1, Off: 0.3, Apart: 0.36, Plans: threePlans}
	for name, other := range map[string]func(slice int64) arm{
		"the next slice's":  func(slice int64) arm { return p.toss(7, slice+1) },
		"a close seed's":    func(slice int64) arm { return p.toss(6, slice) },
		"that of 5 s later": func(slice int64) arm { return p.toss(7, slice+25) },
	} {
		counts := map[[2]arm]float64{}
		for slice := p.From; slice < p.From+turns; slice++ {
			counts[[2]arm{p.toss(7, slice), other(slice)}]++
		}
		for a := range p.arms() {
			for b := range p.arms() {
				if got, want := counts[[2]arm{a, b}], turns*p.chance(a)*p.chance(b); math.Abs(got-want) > 5*math.Sqrt(want) {
					t.Errorf("arm %d met %s arm %d in %g turns, want %.0f", a, name, b, got, want)
				}
			}
		}
	}
}

func TestATossHoldsForItsWholeTurn(t *testing.T) {
	s := Schedule{3, []Phase{{From: 0, Length: 1, Plans: threePlans}, {From: 103, Length: 4, Off: 0.5, Plans: threePlans}}}
	seen := map[float64]bool{}
	for slice := int64(103); slice < 503; slice++ {
		dose := s.Dose(slice, "b")
		if first := s.Dose(slice-(slice-103)%4, "b"); dose != first {
			t.Fatalf("slice %d has the dose %g, and its turn began with %g", slice, dose, first)
		}
		seen[dose] = true
	}
	if len(seen) != 2 || !seen[0] || !seen[0.5] {
		t.Errorf("the doses were %v, want nothing and the plan's level", seen)
	}
	if got := s.Dose(102, "b"); got != 0.5 {
		t.Errorf("the slice before the phase has the dose %g", got)
	}
}

func TestWhatAScheduleDoesNotList(t *testing.T) {
	if got := new(Schedule).Dose(5, "a"); got != 1 {
		t.Errorf("no schedule gives the dose %g", got)
	}
	s := Schedule{3, []Phase{{From: 10, Length: -1, Plans: threePlans}}}
	if got := s.Dose(5, "new"); got != firstLevel {
		t.Errorf("a new plan gets the dose %g", got)
	}
}
