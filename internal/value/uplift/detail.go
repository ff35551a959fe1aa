package uplift

import (
	"math"
	"slices"
	"time"
)

// Memory goes to the stretches and cohorts of cells. The more cells share it, the fewer each keeps: no record is
// forgotten for that, but a change is dated more roughly.
const (
	sharedStretches = 1 << 15
	// fullDetail is reached only if tokens' dates jump about.
	leastDetail, fullDetail = 10, 128
)

// MaxNamedCells bounds the cells of all named outcomes' estimators together. It is more than those of 16 plans with
// a ranking outcome and 8 guardrails each, in 129 segments.
const MaxNamedCells = 20_000

// ShareMemory says how many cells, its own among them, share e's memory.
// If they are very many, an e that is asked only for [Estimator.Guardrails] keeps nothing else.
func (e *Estimator) ShareMemory(cells int, onlyGuards bool) {
	e.crowd, e.bare = cells, onlyGuards && cells > sharedStretches/leastDetail
}

// Cells is how many combinations of segment, plan and version e follows.
func (e *Estimator) Cells() int { return len(e.watches) }

// detail is how many stretches a cell may keep, and how many cohorts.
func (e *Estimator) detail() int {
	return min(max(sharedStretches/max(e.crowd, e.Cells(), 1), leastDetail), fullDetail)
}

// coarseness is the length of a time, as a share of its age.
func coarseness(length, age time.Duration) float64 {
	return float64(length) / float64(age+4*stretch)
}

// makeRoom returns list with room for one more, and for no more than most in all. It joins the neighbors that
// are least coarse together, and drops the oldest if none can be joined.
func makeRoom[T any](list []T, most int, together func(older, newer *T) float64, join func(older, newer *T)) []T {
	for len(list) >= most {
		gone, least := 0, math.Inf(1)
		for i := 1; i < len(list); i++ {
			if cost := together(&list[i-1], &list[i]); cost < least {
				gone, least = i, cost
			}
		}
		if gone > 0 {
			join(&list[gone-1], &list[gone])
		}
		list = slices.Delete(list, gone, gone+1)
	}
	if len(list) == cap(list) || cap(list) > most {
		return append(make([]T, 0, min(2*len(list)+1, most)), list...)
	}
	return list
}
