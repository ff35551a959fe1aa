package uplift

import (
	"cmp"
	"maps"
	"slices"
	"time"
)

const (
	// MaxCells bounds how many combinations of segment, plan and version are followed at once. It is
	// more than one service's terms can name, 257 segments by 16 plans, but all services share it.
	MaxCells = 5120
	// dropped is how many curves go at a time when their table is full.
	dropped    = MaxCells / 10
	sweepEvery = time.Hour
	// A version that has been replaced for retiredAfter gets no estimates, which take up to 0.6 ms
	// each. Its evidence stays, and one record brings it back.
	retiredAfter = 10 * time.Minute
)

// sweep forgets the cells whose evidence has all aged out.
func (e *Estimator) sweep() {
	e.swept = e.now
	for _, h := range e.cells {
		h.age(e.now, e.detail())
	}
	for cell, w := range e.watches {
		if e.now-w.Used > memory {
			e.forget(cell)
		} else if len(w.Cohorts.List) > e.detail() {
			w.Cohorts.age(e.now, e.detail())
		}
	}
}

func (e *Estimator) forget(cell Cell) {
	e.recent = nil
	delete(e.cells, cell)
	delete(e.hints, cell)
	delete(e.watches, cell)
}

func (e *Estimator) used(c Cell) time.Duration { return e.watches[c].Used }

// replaced returns a function that says for how long a cell's plan has been used only in other versions.
func (e *Estimator) replaced() func(Cell) time.Duration {
	versions, plans := map[Cell]time.Duration{}, map[string]time.Duration{}
	for c := range e.watches {
		version := Cell{Plan: c.Plan, Version: c.Version}
		versions[version], plans[c.Plan] = max(versions[version], e.used(c)), max(plans[c.Plan], e.used(c))
	}
	return func(c Cell) time.Duration { return plans[c.Plan] - versions[Cell{Plan: c.Plan, Version: c.Version}] }
}

// DropCells makes room, by forgetting a tenth of the cells.
// Versions that another has replaced go first, and cells that show a loss last. Of the rest, each
// plan keeps as many as any other, those that it used last, so that one service's many segments cost no other its evidence.
func (e *Estimator) DropCells() {
	type claim struct {
		cell     Cell
		replaced time.Duration
		losing   float64
		rank     int
	}
	var claims []claim
	replaced, ranks := e.replaced(), map[string]int{}
	for _, c := range slices.SortedFunc(maps.Keys(e.watches), func(a, b Cell) int { return cmp.Or(cmp.Compare(e.used(b), e.used(a)), b.compare(a)) }) {
		ranks[c.Plan]++
		claims = append(claims, claim{c, replaced(c), indicator(e.watches[c].Cohorts.losing()), ranks[c.Plan]})
	}
	slices.SortStableFunc(claims, func(a, b claim) int {
		return cmp.Or(cmp.Compare(a.replaced, b.replaced), cmp.Compare(b.losing, a.losing), cmp.Compare(a.rank, b.rank))
	})
	for _, weak := range claims[len(claims)*9/10:] {
		e.forget(weak.cell)
	}
}

// losing reports whether the requests since some time show a loss, which may yet be proven.
func (c *cohorts) losing() bool {
	var since score
	for i := range slices.Backward(c.List) {
		if since.join(&c.List[i].Score); since.sigmas() < -z95 {
			return true
		}
	}
	return false
}

// dropCurves makes room, by forgetting the longest idle.
func (e *Estimator) dropCurves() {
	e.recent = nil
	for _, segment := range slices.SortedFunc(maps.Keys(e.curves), func(a, b string) int {
		return cmp.Or(cmp.Compare(e.curves[a].Used, e.curves[b].Used), cmp.Compare(a, b))
	})[:dropped] {
		delete(e.curves, segment)
	}
}

// entry returns m's value for key, which it adds if need be.
func entry[K comparable, V any](m map[K]*V, key K) *V {
	v := m[key]
	if v == nil {
		v = new(V)
		m[key] = v
	}
	return v
}
