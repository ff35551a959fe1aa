package token

import (
	"iter"
	"math"
)

const (
	// MaxSharing is the most plans that share their controls.
	MaxSharing = 4
	// maxSharedNames leaves room in any control's token, whichever of the plans it names.
	maxSharedNames = 100
)

// Shared restates an assignment as a draw between several plans and baseline, so that a request that got
// baseline is a control for them all. The assignment's own plan and probability stay right without it.
type Shared struct {
	// Plans is made by [AddSharing]. It is empty for a treated request, which has only its own plan's odds.
	Plans string
	// Odds has each plan's chance over that of being such a control.
	Odds [MaxSharing]float32
}

// AddSharing adds a plan to the list for [Shared.Plans], and reports whether that still fits.
func AddSharing(plans, plan, version string) (_ string, fits bool) {
	plans = string(appendNames([]byte(plans), plan, version))
	return plans, len(plans) <= maxSharedNames
}

// A Draw is a candidate plan, and the chance that it was attempted rather than baseline.
type Draw struct {
	Plan, Version string
	Probability   float64
}

// Draws visits each plan that a speaks of, apart from a refused one.
func (a *Assignment) Draws() iter.Seq[Draw] {
	return func(visit func(Draw) bool) {
		if a.Shared.Odds == [MaxSharing]float32{} {
			visit(Draw{a.Plan, a.Version, a.Probability})
			return
		}
		names := a.Shared.Plans
		for _, odds := range a.Shared.Odds {
			d := Draw{a.Plan, a.Version, float64(odds) / (1 + float64(odds))}
			if !a.Treated {
				names, _ = cutStrings(names, &d.Plan, &d.Version)
			}
			if odds > 0 && !visit(d) || names == "" {
				return
			}
		}
	}
}

func (s *Shared) sound() bool {
	for _, odds := range s.Odds {
		if !(odds >= 0 && odds <= math.MaxFloat32) {
			return false
		}
	}
	return len(s.Plans) <= maxSharedNames
}

// used leaves out the zeros at the end of Odds.
func (s *Shared) used() []float32 {
	odds := s.Odds[:]
	for len(odds) > 0 && odds[len(odds)-1] == 0 {
		odds = odds[:len(odds)-1]
	}
	return odds
}

// AppendOdds appends a count, and so many odds.
func (s *Shared) AppendOdds(b []byte) []byte {
	b = append(b, byte(len(s.used())))
	for _, odds := range s.used() {
		b = le.AppendUint32(b, math.Float32bits(odds))
	}
	return b
}

// CutOdds is the inverse of AppendOdds. It returns the rest of b.
func (s *Shared) CutOdds(b []byte) (rest []byte, ok bool) {
	if len(b) == 0 || b[0] > MaxSharing || len(b) <= 4*int(b[0]) {
		return nil, false
	}
	for i := range b[0] {
		s.Odds[i] = float32(float32At(b[1+4*i:]))
	}
	return b[1+4*b[0]:], true
}
