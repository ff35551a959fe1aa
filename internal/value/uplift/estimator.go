package uplift

import (
	"maps"
	"math"
	"slices"
	"time"
	"unicode/utf8"

	"github.com/lanternfeed/ebb/internal/value/learner"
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
	restored      time.Duration // See Restored.
	issued        int64         // When the latest assignment was issued, to tell how late an outcome is.
	// Names are in the form of their keys.
	curves  map[string]*curve
	cells   map[Cell]*history
	hints   map[Cell]*bound
	watches map[Cell]*watch
	learner learner.Learner
	// recent must be cleared whenever an entry leaves one of those maps.
	recent *[recentCells]*running
	// These are not saved; see ShareMemory.
	crowd int
	bare  bool
}

// New returns an Estimator that counts an assignment with no outcome as zero, or leaves it out.
func New(missingIsZero bool) *Estimator {
	return &Estimator{
		missingIsZero: missingIsZero, curves: map[string]*curve{},
		cells: map[Cell]*history{}, hints: map[Cell]*bound{}, watches: map[Cell]*watch{},
	}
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
	r := *record
	if r.Unlisted {
		r.Segment = ""
	}
	own := e.find(r.Cell())
	c, counts := own.curve, r.counts(e.missingIsZero)
	bySegment := e.predict(c, &r)
	observe := func(cell *running, r Record) {
		if !r.randomized() {
			return
		}
		w := e.watch(cell, &r)
		in, alone := bySegment, r
		alone.Outcome, alone.Level = record.Outcome, record.Level
		if byOwn := e.predict(&w.Own, &alone); w.Own.apartFrom(c) {
			in, r = byOwn, alone
		}
		if w.Own.learn(&alone, counts); c.N < curveWarmup {
			return
		}
		if counts || r.HasOutcome {
			if cell.history == nil {
				cell.history, cell.hints = entry(e.cells, cell.key), entry(e.hints, cell.key)
			}
			w.tameHints(e.now, cell.hints, &r)
			if r.HasOutcome {
				r.Outcome = w.tameOutcome(&r, record.Outcome, in.predicted, in.usual)
			}
			if e.bare {
				*cell.history = nil
			} else {
				cell.history.at(e.now, r.HasOutcome, e.detail()).observe(&r, counts, in.predicted, in.delay)
			}
			e.learnUplift(cell.key, &r, in)
		}
		w.Cohorts.add(e.now, &r, in.predicted, e.missingIsZero, e.detail())
	}
	if r.Refused.Plan != "" {
		if first, ok := r.refused(); ok {
			observe(e.find(first.Cell()), first)
			own = e.find(r.Cell()) // The other cell may have taken its room.
		}
	}
	observe(own, r)
	if c.N >= curveWarmup && (counts || r.HasOutcome) {
		e.learnOutcome(own.key.Segment, &r, setting{c.Y / c.N, bySegment.usual, bySegment.delay})
	}
	c.learn(&r, counts)
}

// predict brings r within a curve's bounds. The curve has not learned from r yet, so its prediction is independent of r's coin.
func (e *Estimator) predict(c *curve, r *Record) setting {
	if c.Used = e.now; c.N == 0 {
		c.Born = e.now
	}
	c.Answers.follow(e.now, r)
	c.admit(r)
	c.tame(e.now, r, e.missingIsZero)
	intercept, slope := c.line()
	usual := c.OutcomeSpan.usual()
	predicted, delay := min(max(intercept+slope*r.Level, usual.Low), usual.High), float64(max(e.issued-r.Issued, 0))
	if !r.counts(e.missingIsZero) {
		// Here it stands for the prediction made at the assignment. A young curve was lower
		// then, for want of the outcomes still on their way.
		predicted *= max(1-delay/(e.now-c.Born+time.Second).Seconds(), 0)
	}
	return setting{predicted, usual, delay}
}

// watch notes a randomized record of a cell, whether or not it is evidence.
func (e *Estimator) watch(cell *running, r *Record) *watch {
	if cell.watch == nil {
		cell.watch = e.watches[cell.key]
	}
	if cell.watch == nil {
		if len(e.watches) >= MaxCells {
			e.DropCells()
		}
		cell.watch = &watch{Gaps: gaps{Since: e.issued}}
		e.watches[cell.key] = cell.watch
	}
	w := cell.watch
	w.Name, w.Used = r.Cell(), e.now
	if !e.missingIsZero {
		if w.Gaps.add(e.now, r, e.issued); w.Retrial.acquits(e.now, r, &w.Gaps, e.issued) {
			w.Gaps, w.Retrial, w.Cohorts, *entry(e.cells, cell.key) = w.Retrial.Gaps, retrial{}, cohorts{}, history{}
		}
	}
	return w
}

// tameHints brings r's hints within bounds. The first stops rare wild hints, and the second a burst of them.
func (w *watch) tameHints(now time.Duration, b *bound, r *Record) {
	b.learn(r.Hint)
	hint, peer := b.clip(r.Hint), b.clip(r.Hint+r.Shift)
	w.Hints.learn(now, 0)
	w.Hints.learn(now, hint)
	r.Hint, r.Shift = w.Hints.clip(hint), w.Hints.clip(peer)-w.Hints.clip(hint)
}

// Estimates returns the present estimate for each cell that has evidence, except for retired versions.
func (e *Estimator) Estimates() *ebbv1.Estimates {
	replaced := e.replaced()
	var cells []Cell
	var histories []history
	var largestHint float64
	provenInSegment, provenOfPlan := map[string]float64{}, map[string]float64{}
	for _, cell := range slices.SortedFunc(maps.Keys(e.cells), Cell.compare) {
		if replaced(cell) > retiredAfter {
			continue
		}
		w := e.watches[cell]
		if h := e.cells[cell].usable(w.outcomes(e.curveOf(cell).OutcomeSpan.usual()), w.Hints.usual()); len(h) > 0 {
			cells, histories = append(cells, cell), append(histories, h)
			all := h.suffixes()[0]
			largestHint = max(largestHint, all.meanSquaredHint())
			provenInSegment[cell.Segment], provenOfPlan[cell.Plan] = max(provenInSegment[cell.Segment], all.proven()), max(provenOfPlan[cell.Plan], all.proven())
		}
	}
	readings := make([]reading, len(cells))
	for i, h := range histories {
		readings[i] = h.read(largestHint, max(provenInSegment[cells[i].Segment], provenOfPlan[cells[i].Plan]), e.restored)
	}
	shareLean(readings)
	segments := map[Cell]int{}
	for _, cell := range cells {
		segments[cell.plan()]++
	}
	out := &ebbv1.Estimates{Models: e.learner.Models(e.now)}
	for i, cell := range cells {
		w := e.watches[cell]
		// A caller's segment may be any bytes. Protobuf would refuse the whole message for one that is not text.
		if estimate := estimate(w.Name, readings[i]); estimate != nil && utf8.ValidString(cell.Segment) {
			c := e.curveOf(cell)
			v := w.Cohorts.judge(e.now, readings[i].since.From, w.outcomes(c.OutcomeSpan.usual()), segments[cell.plan()], anyHarm)
			estimate.HarmUnproven, estimate.HarmsServed = !v.proven, v.proven && v.hurts
			shortfall := w.Cohorts.selection()
			stale := readings[i].stale || !w.Cohorts.helpsLately(e.now, e.restored)
			estimate.Unproven = estimate.Unproven || stale || estimate.HarmsServed || shortfall > 0 && estimate.Low <= shortfall
			estimate.Premature = !v.loses && (estimate.Uplift < 0 && !v.settled || estimate.High < 0)
			if !e.missingIsZero {
				estimate.Bias = w.Own.Answers.biasAmong(&e.segmentOf(cell).Answers, readings[i].uneven || w.Gaps.beyond(runningUnevenSigmas))
				estimate.Suspect = w.Gaps.beyond(suspectSigmas)
				if estimate.Bias == ebbv1.Bias_BIAS_UNEVEN {
					sure := readings[i].despite(w.outcomes(c.OutcomeSpan.usual()), c.Y/c.N)
					estimate.HelpsAnyway, estimate.HarmsAnyway = sure.Low > shortfall && !stale, sure.High < 0 && v.proven
				}
			}
			out.Estimates = append(out.Estimates, estimate)
		}
	}
	return out
}

func (e *Estimator) curveOf(cell Cell) *curve { return e.watches[cell].curveAmong(e.segmentOf(cell)) }

// segmentOf returns a blank curve for a segment whose own has been dropped.
func (e *Estimator) segmentOf(cell Cell) *curve {
	if c := e.curves[cell.Segment]; c != nil {
		return c
	}
	return new(curve)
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
		Treated: used.Treated, Delivered: used.Delivered, Untreated: used.Untreated, Unproven: !(r.gain > gainSigmas), GainSigmas: float32(r.gain),
	}
}
