package uplift

import (
	"cmp"
	"maps"
	"slices"
	"time"
)

const (
	// MaxCells bounds how many combinations of segment, plan and version are followed at once. It is
	// more than one set of terms can name: 257 segments by 16 plans.
	MaxCells = 5120
	// dropped is how many entries go at a time from a table that is full.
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
		h.age(e.now)
	}
	for cell, w := range e.watches {
		if e.now-w.Used > memory {
			e.forget(cell)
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

// dropCells makes room. Versions that another has replaced go first, and then the longest idle.
func (e *Estimator) dropCells() {
	replaced := e.replaced()
	for _, c := range slices.SortedFunc(maps.Keys(e.watches), func(a, b Cell) int {
		return cmp.Or(cmp.Compare(replaced(b), replaced(a)), cmp.Compare(e.used(a), e.used(b)), a.compare(b))
	})[:dropped] {
		e.forget(c)
	}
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
