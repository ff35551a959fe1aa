package learner

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"gonum.org/v1/gonum/floats"
)

const (
	// leastAnswers is the fewest outcomes by which a cell can know its own noise.
	leastAnswers = 40
	// A version is replaced once the plan's latest token is replacedSeconds newer than its own.
	replacedSeconds = 30
	// inherited is the most precision that replaced versions pass on: a weight to within 0.07.
	inherited = 200
)

// evidence is what some cells say of a plan's weights w. With C the covariance of the columns, score is about
// Normal(precision x C w, precision x C).
type evidence struct {
	score     []float64
	precision float64
}

// windows returns the evidence of each window, in n columns. Replaced versions count only in the longest.
func (p *plan) windows(now time.Duration, n int) (windows [len(halfLives)]evidence) {
	var newest int64
	latest := map[string]int64{}
	for key, c := range p.Cells {
		newest, latest[key.Version] = max(newest, c.Issued), max(latest[key.Version], c.Issued)
	}
	var present, replaced []*cell
	for _, key := range slices.SortedFunc(maps.Keys(p.Cells), func(a, b cellKey) int {
		return cmp.Or(cmp.Compare(a.Segment, b.Segment), cmp.Compare(a.Version, b.Version))
	}) {
		if newest-latest[key.Version] > replacedSeconds {
			replaced = append(replaced, p.Cells[key])
		} else {
			present = append(present, p.Cells[key])
		}
	}
	for i := range windows {
		windows[i] = gather(now, present, i, n)
	}
	if old := gather(now, replaced, longest, n); old.precision > 0 {
		share := min(inherited/old.precision, 1)
		floats.AddScaled(windows[longest].score, share, old.score)
		windows[longest].precision += share * old.precision
	}
	return windows
}

// gather compares requests only within a cell, and counts a cell for more the further its level stands above its noise.
func gather(now time.Duration, cells []*cell, window, n int) evidence {
	type reading struct {
		*sums
		noise, level, variance float64
	}
	var readings []reading
	var mean, precision float64
	for _, c := range cells {
		s, keep := &c.Windows[window], fade(now-c.Used, window)
		noise := s.noise(min(halfLives[window], c.Folded-c.Born)) / keep
		if s.Answers*keep >= leastAnswers && s.Predicted > 1e-9 && noise > 0 {
			r := reading{s, noise, s.All.Effect / s.Predicted, noise / (s.Predicted * s.Predicted)}
			readings, mean, precision = append(readings, r), mean+r.level/r.variance, precision+1/r.variance
		}
	}
	e := evidence{score: make([]float64, n)}
	for _, r := range readings {
		reach := likelySize(r.level, r.variance, mean/precision, 1/precision) * r.All.Reach
		for i, m := range r.Bins[:min(n, len(r.Bins))] {
			e.score[i] += reach / r.noise * (m.Effect - m.Reach*r.All.Effect/r.All.Reach)
		}
		e.precision += reach * reach / r.noise
	}
	fillAbsent(e.score, 0)
	return e
}

// noise is the variance of the effect, in sums that span so long. A notice cancels noise only if it is in them too.
func (s *sums) noise(span time.Duration) float64 {
	if !(s.Overlap > 0) {
		return s.Noise - s.Overlap
	}
	together := min(max(1-2*s.OverlapDelay/s.Overlap/span.Seconds(), 0), 1)
	return max(s.Noise-together*s.Overlap, s.Noise/50)
}

// likelySize is the root mean square of what a cell's level may be, given its own estimate and that of all cells.
func likelySize(own, ownVariance, all, allVariance float64) float64 {
	apart := (all*all + allVariance) / 2
	trust := apart / (apart + ownVariance)
	level := all + trust*(own-all)
	return math.Sqrt(level*level + trust*ownVariance + (1-trust)*(1-trust)*allVariance)
}
