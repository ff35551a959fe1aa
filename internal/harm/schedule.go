package harm

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"
)

const (
	// Slice is the unit of a trial's time. Slices are numbered by a clock that all who take part share.
	Slice = 200 * time.Millisecond
	// Washout is the start of a slice, whose requests still meet the work of the slice before. They are not counted.
	Washout = 40 * time.Millisecond

	rampSlices = 5
)

// SliceAt returns the slice that a clock reads, and whether its washout is over.
func SliceAt(unixMs int64) (slice int64, counts bool) {
	return unixMs / Slice.Milliseconds(), unixMs%Slice.Milliseconds() >= Washout.Milliseconds()
}

// Schedule tells whoever starts extra work how much may start in each slice. The coins follow from Seed, so
// nothing is sent while the odds stay as they are. The zero value allows everything.
type Schedule struct {
	Seed uint64
	// Phases are in order of time. The first also holds before its From.
	Phases []Phase
}

// Phase is a run of turns, each with its own toss.
type Phase struct {
	// From is the first slice, and Length the slices in a turn.
	From, Length int64
	// Off is the chance that a turn stops every plan. Apart is the chance that it stops only one, or all but one.
	Off, Apart float64
	// Plans have their levels for the turns in which they run. One that is not listed has yet to be seen, and gets firstLevel.
	Plans []Level
}

// Level is the share of the requests that win a plan and may attempt it.
type Level struct {
	Plan  string
	Share float64
	// Idle says that its share cannot grow, since it wins no requests, and that it is under no verdict.
	Idle bool
}

// An arm is one result of a toss. After the first two, even arms stop one plan, and odd arms run only that one.
type arm int

const (
	allOn arm = iota
	allOff
	firstApart
)

func (a arm) runs(plan int) bool {
	if a < firstApart {
		return a == allOn
	}
	return (int(a-firstApart)/2 == plan) == (a%2 == 1)
}

func (p *Phase) arms() arm { return firstApart + arm(2*len(p.Plans)) }

func (p *Phase) chance(a arm) float64 {
	switch a {
	case allOn:
		return 1 - p.Off - p.Apart
	case allOff:
		return p.Off
	}
	return p.Apart / float64(2*len(p.Plans))
}

// turn returns the first slice of the turn that a slice is in.
func (p *Phase) turn(slice int64) int64 {
	if slice < p.From || p.Length <= 1 {
		return slice
	}
	return slice - (slice-p.From)%p.Length
}

func (p *Phase) toss(seed uint64, slice int64) arm {
	// The slice is spread over both words, since streams whose seeds are close begin alike.
	const golden = 0x9e3779b97f4a7c15
	turn := uint64(p.turn(slice)) * golden
	var dice rand.PCG
	dice.Seed(seed^turn>>29, turn)
	switch u := float64(dice.Uint64()>>11) / (1 << 53); {
	case u < p.Off:
		return allOff
	case u < p.Off+p.Apart && len(p.Plans) > 0:
		return firstApart + arm(dice.Uint64()%uint64(2*len(p.Plans)))
	}
	return allOn
}

func (p *Phase) dose(a arm, plan string) float64 {
	i := slices.IndexFunc(p.Plans, func(l Level) bool { return l.Plan == plan })
	switch {
	case !a.runs(i):
		return 0
	case i < 0:
		return firstLevel
	}
	return p.Plans[i].Share
}

// opening is the share of the levels that a slice has. A long turn begins low, since the work may have become far more
// harmful during a turn without it, and it takes about rampSlices to stop it.
func (p *Phase) opening(slice int64) float64 {
	if p.Length <= rampSlices {
		return 1
	}
	return math.Exp2(float64(min(slice-p.turn(slice)-rampSlices, 0)))
}

// At returns the phase that holds in a slice, or nil if there are none.
func (s *Schedule) At(slice int64) *Phase {
	for i := len(s.Phases) - 1; i >= 0; i-- {
		if s.Phases[i].From <= slice || i == 0 {
			return &s.Phases[i]
		}
	}
	return nil
}

// Dose is the share of a plan's requests that may attempt it in a slice. Where several trials have a say, the least holds.
func (s *Schedule) Dose(slice int64, plan string) float64 {
	p := s.At(slice)
	if p == nil {
		return 1
	}
	return p.opening(slice) * p.dose(p.toss(s.Seed, slice), plan)
}
