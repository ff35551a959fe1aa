package uplift

import (
	"maps"
	"slices"
	"time"
)

// KeepProofs prepares e to take the place of old, whose records since a time are newer than all of e's. Where those prove harm,
// e takes the whole cell, and old must not be used again. The clock of e is ahead of old's by shift.
func (e *Estimator) KeepProofs(old *Estimator, since, shift time.Duration) {
	for _, w := range e.watches {
		w.Carried = false
	}
	segments := map[Cell]int{}
	for cell := range old.watches {
		segments[cell.plan()]++
	}
	for _, cell := range slices.SortedFunc(maps.Keys(old.watches), Cell.compare) {
		w, segment := old.watches[cell], old.segmentOf(cell)
		v := w.Cohorts.judge(old.now, 0, w.outcomes(old.curveOf(cell).OutcomeSpan.usual()), segments[cell.plan()], anyHarm)
		if !v.proven || v.from <= since && !w.Carried {
			continue
		}
		if e.forget(cell); len(e.watches) >= MaxCells {
			e.DropCells()
		}
		w.shift(shift)
		e.now, e.issued = max(e.now, old.now+shift), max(e.issued, old.issued)
		e.watches[cell], w.Carried = w, true
		if h := old.cells[cell]; h != nil {
			h.shift(shift)
			e.cells[cell], e.hints[cell] = h, entry(old.hints, cell)
		}
		if e.curves[cell.Segment] == nil {
			e.curves[cell.Segment] = new(*segment)
			e.curves[cell.Segment].shift(shift)
		}
	}
}

// shiftTimes leaves alone those that are not set.
func shiftTimes(by time.Duration, times ...*time.Duration) {
	for _, t := range times {
		if *t != 0 {
			*t += by
		}
	}
}

func (w *watch) shift(by time.Duration) {
	w.Own.shift(by)
	shiftTimes(by, &w.Used, &w.Hints.Opened, &w.Gaps.Began, &w.Gaps.Counted, &w.Retrial.Gaps.Began, &w.Retrial.Gaps.Counted, &w.Retrial.Judged, &w.Cohorts.Usual.At)
	for i := range w.Cohorts.List {
		w.Cohorts.List[i].Opened += by
		w.Cohorts.List[i].Closed += by
	}
}

func (c *curve) shift(by time.Duration) {
	shiftTimes(by, &c.Born, &c.Used, &c.Answers.Faded, &c.OutcomeSpan.Opened, &c.LevelSpan.Opened)
}

func (h history) shift(by time.Duration) {
	for i := range h {
		h[i].From += by
		h[i].To += by
	}
}
