package oracle

import "iter"

const epsilon = 1e-9

type entry struct {
	row   int
	value float64
}

type column struct {
	value   float64
	entries []entry
}

// simplex maximizes value·x subject to Ax <= 1 and x >= 0. It keeps its basis as
// columns are added, which is the point of it: gonum's solver starts afresh on
// each call and gives no duals. The first columns are the rows' slacks.
type simplex struct {
	columns []column
	// basis holds a column for each row, and levels their values in x.
	basis   []int
	levels  []float64
	inverse [][]float64
	duals   []float64
}

func newSimplex(rows int) *simplex {
	s := &simplex{duals: make([]float64, rows)}
	for row := range rows {
		unit := make([]float64, rows)
		unit[row] = 1
		s.columns = append(s.columns, column{entries: []entry{{row, 1}}})
		s.basis, s.levels, s.inverse = append(s.basis, row), append(s.levels, 1), append(s.inverse, unit)
	}
	return s
}

func (s *simplex) add(value float64, entries []entry) {
	s.columns = append(s.columns, column{value, entries})
}

// optimize returns the optimum. Every basis is feasible, so stopping early, which
// only cycling would cause, gives a lower bound all the same.
func (s *simplex) optimize() float64 {
	for range 50 * len(s.basis) {
		entering, gain := s.mostGainful()
		if entering < 0 || !s.pivot(entering, gain) {
			break
		}
	}
	var value float64
	for row, c := range s.basis {
		value += s.levels[row] * s.columns[c].value
	}
	return value
}

func (s *simplex) mostGainful() (best int, most float64) {
	best = -1
	for i, c := range s.columns {
		gain := c.value
		for _, e := range c.entries {
			gain -= s.duals[e.row] * e.value
		}
		if gain > most && gain > epsilon*(1+c.value) {
			best, most = i, gain
		}
	}
	return best, most
}

func (s *simplex) pivot(entering int, gain float64) bool {
	direction := make([]float64, len(s.basis))
	leaving := -1
	for row := range direction {
		for _, e := range s.columns[entering].entries {
			direction[row] += s.inverse[row][e.row] * e.value
		}
		if direction[row] > epsilon && (leaving < 0 || s.levels[row]*direction[leaving] < s.levels[leaving]*direction[row]) {
			leaving = row
		}
	}
	if leaving < 0 {
		return false
	}
	pivotRow := s.inverse[leaving]
	s.levels[leaving] /= direction[leaving]
	for i := range pivotRow {
		pivotRow[i] /= direction[leaving]
		s.duals[i] += gain * pivotRow[i]
	}
	for row, d := range direction {
		if row != leaving && d != 0 {
			s.levels[row] = max(0, s.levels[row]-d*s.levels[leaving])
			for i, x := range pivotRow {
				s.inverse[row][i] -= d * x
			}
		}
	}
	s.basis[leaving] = entering
	return true
}

// solution ranges over the added columns that are in use, numbered from 0, with
// their levels.
func (s *simplex) solution() iter.Seq2[int, float64] {
	return func(yield func(int, float64) bool) {
		for row, c := range s.basis {
			if c >= len(s.basis) && !yield(c-len(s.basis), s.levels[row]) {
				return
			}
		}
	}
}
