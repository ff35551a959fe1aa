package capacity

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
)

// sample is a call that the server has answered. A history is in the order of the answers.
type sample struct {
	stage          Stage
	units          float64
	sent, answered mono.Time
}

// group is some calls that were answered together, and so may have been one batch.
type group struct {
	calls            []sample
	first, last, end mono.Time // the first and last sent, and the last answered
	// terms are what its time is linear in: 1, its number of calls, and the units of each stage.
	terms []float64
	// Under the layout that was tried last, a worker was free for it at free, and it began at began.
	free, began mono.Time
}

const fixedTerm, callsTerm, firstStageTerm = 0, 1, 2

// grouping is a history cut into batches in one way.
type grouping struct {
	spread  float64
	stages  []Stage
	pooled  bool          // the stages share one term
	quick   time.Duration // a quick call's time
	longest time.Duration // no batch counts as longer, since it met a stall
	groups  []group       // in the order of their first calls
	ends    []mono.Time   // sorted
	// judged leaves out the groups that may have waited behind calls older than the history.
	judged []group
	normal normalEquations
}

// fit returns the shape that explains a history best, keeping to the present layout unless another is clearly better. It may return nil.
func fit(history []sample, slots int, present *shape) *shape {
	var best, kept *shape
	var bestOf, keptOf *grouping
	for _, g := range groupings(history) {
		var most *shape // the one with the most workers that is as good as any
		least := math.Inf(1)
		for workers := 1; workers <= slots; workers = nextCount(workers, present.workers, slots) {
			s := g.try(workers, 0)
			if least = min(least, s.misfit); s.misfit <= least+asGood {
				most = s
			}
			if s.layout == present.layout {
				kept, keptOf = g.withDelay(s, present.delay), g
			}
		}
		if most = g.withDelay(most, present.delay); best == nil || most.misfit < best.misfit-asGood {
			best, bestOf = most, g
		}
	}
	if kept == nil {
		return nil
	}
	if !best.beats(kept) {
		best, bestOf = kept, keptOf
	}
	bestOf.findSize(best)
	return bestOf.withinSlots(best, slots)
}

// withinSlots counts no more workers than the slots have whole batches for, unless the history shows them. No load could show that they are too many.
func (g *grouping) withinSlots(s *shape, slots int) *shape {
	for workers := max(slots/s.size, 1); workers < s.workers; workers = nextCount(workers, s.workers, slots) {
		if fewer := g.try(workers, s.delay); !s.beats(fewer) {
			g.findSize(fewer)
			return fewer
		}
	}
	return s
}

// nextCount steps through every count of workers near the present one, and the others more and more coarsely.
func nextCount(workers, present, slots int) int {
	const near = 3
	next := workers + 1 + workers/8
	for _, stop := range [...]int{present - near, slots} {
		if workers < stop {
			next = min(next, stop)
		}
	}
	if workers >= present-near && workers < present+near {
		return workers + 1
	}
	return next
}

func groupings(history []sample) (all []*grouping) {
	var stages []Stage
	times := make([]time.Duration, len(history))
	for i, c := range history {
		if times[i] = c.answered.Sub(c.sent); !slices.Contains(stages, c.stage) {
			stages = append(stages, c.stage)
		}
	}
	slices.Sort(times)
	for _, spread := range spreads {
		g := &grouping{spread: spread, stages: stages, pooled: len(stages) > mostStages, quick: times[len(times)/20], longest: 3 * times[len(times)*3/4]}
		if g.cut(history); len(g.judged) > 2*g.terms() {
			all = append(all, g)
		}
	}
	return all
}

func (g *grouping) terms() int { return g.termOf(g.stages[len(g.stages)-1]) + 1 }

func (g *grouping) termOf(stage Stage) int {
	if g.pooled {
		return firstStageTerm
	}
	return firstStageTerm + slices.Index(g.stages, stage)
}

func (g *grouping) gap() time.Duration { return time.Duration(g.spread * float64(g.quick)) }

func (g *grouping) cut(history []sample) {
	for len(history) > 0 {
		n := 1
		for n < len(history) && history[n].answered.Sub(history[n-1].answered) < g.gap() {
			n++
		}
		b := group{calls: history[:n], first: history[0].sent, end: history[n-1].answered, terms: make([]float64, g.terms())}
		if b.terms[callsTerm] = float64(n); g.spread > 0 {
			b.terms[fixedTerm] = 1
		}
		for _, c := range b.calls {
			b.first, b.last = min(b.first, c.sent), max(b.last, c.sent)
			b.terms[g.termOf(c.stage)] += c.units
		}
		g.groups, g.ends, history = append(g.groups, b), append(g.ends, b.end), history[n:]
	}
	slices.SortStableFunc(g.groups, func(a, b group) int { return cmp.Compare(a.first, b.first) })
	for g.judged = g.groups; len(g.judged) > 0 && g.judged[0].first < g.ends[0]; {
		g.judged = g.judged[1:]
	}
	g.normal = newNormalEquations(g.terms())
	for _, b := range g.judged {
		g.normal.add(b.terms)
	}
}

// try works out when each batch would have begun with so many workers, and fits costs to the times that follow from that.
func (g *grouping) try(workers int, delay time.Duration) *shape {
	largest := len(slices.MaxFunc(g.groups, func(a, b group) int { return len(a.calls) - len(b.calls) }).calls)
	for i := range g.groups {
		b := &g.groups[i]
		if b.free = 0; i >= workers {
			b.free = g.ends[i-workers]
		}
		if b.began = max(b.last, b.free); len(b.calls) < largest {
			b.began = max(b.began, b.first.Add(delay))
		}
	}
	moments := make([]float64, len(g.normal))
	for i := range g.judged {
		b := &g.judged[i]
		addScaled(moments, b.terms, float64(min(b.end.Sub(b.began), g.longest)))
	}
	costs := g.normal.solve(moments)
	s := &shape{
		layout: layout{workers, g.spread}, gap: g.gap(), size: 1, limited: true, delay: delay,
		fixed: time.Duration(costs[fixedTerm]), perCall: time.Duration(costs[callsTerm]), perUnit: map[Stage]float64{},
	}
	for _, stage := range g.stages {
		s.perUnit[stage] = costs[g.termOf(stage)]
	}
	var calls, work float64
	for i := range g.judged {
		b := &g.judged[i]
		takes := dot(costs, b.terms)
		calls, work = calls+float64(len(b.calls)), work+takes-costs[fixedTerm]
		for _, c := range b.calls {
			s.misfit += min(math.Abs(float64(c.answered.Sub(b.began))-takes)/float64(max(c.answered.Sub(c.sent), 1)), 1)
		}
	}
	s.misfit, s.usual = s.misfit/calls, time.Duration(work/calls)
	return s
}

// withDelay finds how long the server waits for a batch to fill. That is at least as long as calls have been seen to join one on
// an idle worker. Batches are sent early by the delay, which hides it. So the last one found stands, but shrinks until it shows again.
func (g *grouping) withDelay(s *shape, last time.Duration) *shape {
	if g.spread == 0 {
		return s
	}
	g.try(s.workers, 0)
	joined := []time.Duration{0}
	for _, b := range g.judged {
		if len(b.calls) > 1 && b.first > b.free {
			joined = append(joined, b.last.Sub(b.first))
		}
	}
	slices.Sort(joined)
	kept := g.try(s.workers, min(max(joined[(len(joined)-1)*3/4], time.Duration(delayKept*float64(last))), g.quick))
	best := kept
	for step := range time.Duration(delaySteps) {
		if other := g.try(s.workers, (step+1)*g.quick/delaySteps); other.misfit < best.misfit {
			best = other
		}
	}
	if best.beats(kept) {
		return best
	}
	return kept
}

// findSize goes by the largest batch that has been seen twice. But two batches look like one if the answers of the first
// were held up. So a smaller size stands if it is seldom passed, and has more often left a call behind.
func (g *grouping) findSize(s *shape) {
	if g.spread == 0 {
		return
	}
	g.try(s.workers, s.delay)
	sizes, leftBehind := []int{1, 1}, map[int]int{}
	for i, b := range g.judged {
		takes := s.fixed
		for _, c := range b.calls {
			takes += s.work(&Call{Stage: c.stage, Units: c.units})
		}
		if float64(takes-b.end.Sub(b.began)) > strayShare*float64(takes) {
			continue
		}
		if sizes = append(sizes, len(b.calls)); i+1 < len(g.judged) && g.judged[i+1].first < b.began {
			leftBehind[len(b.calls)]++
		}
	}
	slices.Sort(sizes)
	s.size = sizes[len(sizes)-2]
	for size := s.size - 1; size > 0; size-- {
		upTo, _ := slices.BinarySearch(sizes, size+1)
		if larger := len(sizes) - upTo; larger < leftBehind[size] && float64(larger) < mergedShare*float64(len(sizes)) {
			s.size = size
			break
		}
	}
	s.limited = leftBehind[s.size] >= 2
}
