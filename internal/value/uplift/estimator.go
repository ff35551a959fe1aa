package uplift

import (
	"maps"
	"math"
	"slices"
	"time"
	"unicode/utf8"

	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
)

const (
	// curveMemory is about how many untreated requests a segment's baseline curve rests on.
	curveMemory = 5000
	// curveWarmup is how many it needs first. Until then the whole outcome would count as noise,
	// and a few such records would drown the hundreds after them.
	curveWarmup = 10
	z95         = 1.959964
)

// An Estimator follows the uplift per delivered reply, a x hint + c x peer hint + b, in each cell.
// The same records in the same order always give the same estimates.
type Estimator struct {
	missingIsZero bool
	now, swept    time.Duration
	issued        int64 // When the latest assignment was issued, to tell how late an outcome is.
	curves        map[string]*curve
	cells         map[Cell]*history
	hints         map[Cell]*bound
}

// New returns an Estimator that counts an assignment with no outcome as zero, or leaves it out.
func New(missingIsZero bool) *Estimator {
	return &Estimator{missingIsZero: missingIsZero, curves: map[string]*curve{}, cells: map[Cell]*history{}, hints: map[Cell]*bound{}}
}

// Observe adds a record that arrived at now, on any steady clock. It is as old as its arrival,
// not its assignment, so that outcomes which always come late still count.
func (e *Estimator) Observe(now time.Duration, record *Record) {
	if record.Sticky {
		return
	}
	if e.now = max(e.now, now); e.now-e.swept > sweepEvery {
		e.sweep()
	}
	if record.First {
		e.issued = record.Issued
	}
	// Segments that are decided together are measured together.
	segment := record.Segment
	if record.Unlisted {
		segment = ""
	}
	if len(e.curves) >= MaxCells && e.curves[segment] == nil {
		e.dropCurves()
	}
	c := entry(e.curves, segment)
	if c.Used = e.now; c.N == 0 {
		c.Born = e.now
	}
	r := c.admit(record)
	r.Segment = segment
	counts := r.counts(e.missingIsZero)
	if !counts && !r.HasOutcome {
		return
	}
	if c.N >= curveWarmup {
		// The prediction is made before the curve sees r, so it is independent of r's coin.
		intercept, slope := c.line()
		predicted, delay := intercept+slope*r.Level, float64(max(e.issued-r.Issued, 0))
		if !counts {
			// Here it stands for the prediction made at the assignment. A young curve was lower
			// then, for want of the outcomes still on their way.
			predicted *= max(1-delay/(e.now-c.Born+time.Second).Seconds(), 0)
		}
		if first, ok := r.refused(); ok {
			e.observeDraw(&first, counts, predicted, delay)
		}
		e.observeDraw(&r, counts, predicted, delay)
	}
	if !r.Treated {
		c.add(&r, indicator(counts))
		if c.N > curveMemory {
			c.scale(0.95)
		}
	}
}

// observeDraw adds r to its cell, once it has brought r's hints within bounds.
func (e *Estimator) observeDraw(r *Record, counts bool, predicted, delaySeconds float64) {
	if !r.randomized() {
		return
	}
	cell := r.Cell()
	if len(e.cells) >= MaxCells && e.cells[cell] == nil {
		e.dropCells()
	}
	hints := entry(e.hints, cell)
	hints.learn(r.Hint)
	r.Hint, r.Shift = hints.clip(r.Hint), hints.clip(r.Hint+r.Shift)-hints.clip(r.Hint)
	entry(e.cells, cell).at(e.now).observe(r, counts, predicted, delaySeconds)
}

// Estimates returns the present estimate for each cell that has had records, except for retired versions.
func (e *Estimator) Estimates() *ebbv1.Estimates {
	replaced := e.replaced()
	cells := slices.DeleteFunc(slices.SortedFunc(maps.Keys(e.cells), Cell.compare), func(c Cell) bool { return replaced(c) > retiredAfter })
	var largestHint float64
	for _, cell := range cells {
		largestHint = max(largestHint, e.cells[cell].suffixes()[0].meanSquaredHint())
	}
	readings := make([]reading, len(cells))
	for i, cell := range cells {
		readings[i] = e.cells[cell].read(largestHint)
	}
	shareLean(readings)
	out := &ebbv1.Estimates{}
	for i, cell := range cells {
		// A caller's segment may be any bytes. Protobuf would refuse the whole message for one that is not text.
		if !utf8.ValidString(cell.Segment) {
			continue
		}
		reading := readings[i]
		if estimate := estimate(cell, reading); estimate != nil {
			if c := e.curves[cell.Segment]; c != nil && !e.missingIsZero {
				estimate.Bias = c.Answers.bias(reading.uneven)
			}
			out.Estimates = append(out.Estimates, estimate)
		}
	}
	return out
}

// estimate returns nil, which means the prior, rather than a number that is not finite.
func estimate(cell Cell, r reading) *ebbv1.Estimate {
	used, mean, cov := r.since, r.mean, r.cov
	typical := vector{used.Hint / used.Weight, 1, 0}
	uplift := mean.dot(typical)
	margin := z95 * math.Sqrt(max(typical.dot(cov.apply(typical)), 0))
	if sum := uplift + margin + mean[2]; math.IsNaN(sum) || math.IsInf(sum, 0) {
		return nil
	}
	return &ebbv1.Estimate{
		Segment: cell.Segment, Plan: cell.Plan, Version: cell.Version,
		A: (mean[0] + mean[2]) / 2, B: mean[1], C: (mean[0] - mean[2]) / 2,
		Uplift: uplift, Low: uplift - margin, High: uplift + margin, MeanHint: typical[0],
		HintsHold: r.hintsHold, WindowSeconds: (used.To - used.From).Seconds(),
		Treated: used.Treated, Delivered: used.Delivered, Untreated: used.Untreated,
	}
}
