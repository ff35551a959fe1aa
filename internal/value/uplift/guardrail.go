package uplift

import (
	"math"
	"slices"
	"sync"
	"time"
	"unicode/utf8"

	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// Guardrails judges the cells of some plans, given the loss per delivered reply that each is allowed, by its name's key.
// It returns only the verdicts that say something, and leaves their Outcome empty.
func (e *Estimator) Guardrails(tolerated map[string]float64) []*ebbv1.GuardrailVerdict {
	return e.GuardrailsUnder(new(sync.Mutex), tolerated)
}

// GuardrailsUnder is Guardrails for an e that goes on learning under a lock. It holds that only to copy a few cells at a time.
func (e *Estimator) GuardrailsUnder(lock sync.Locker, tolerated map[string]float64) (verdicts []*ebbv1.GuardrailVerdict) {
	var cells []Cell
	segments := map[Cell]int{}
	lock.Lock()
	for cell := range e.watches {
		if _, guarded := tolerated[cell.Plan]; guarded && utf8.ValidString(cell.Segment) {
			cells = append(cells, cell)
			segments[cell.plan()]++
		}
	}
	lock.Unlock()
	slices.SortFunc(cells, Cell.compare)
	const atOnce = 128
	copies := make([]struct {
		watch
		usual extremes
	}, min(len(cells), atOnce))
	var mirrored cohorts
	for some := range slices.Chunk(cells, atOnce) {
		lock.Lock()
		now, g := e.now, guardrail{missingIsZero: e.missingIsZero, restored: e.restored, mirrored: &mirrored}
		some = slices.DeleteFunc(some, func(cell Cell) bool { return e.watches[cell] == nil })
		for i, cell := range some {
			copies[i].copyFrom(e.watches[cell])
			copies[i].usual = e.curveOf(cell).OutcomeSpan.usual()
		}
		lock.Unlock()
		for i, cell := range some {
			w := &copies[i].watch
			g.tolerated = tolerated[cell.Plan]
			if v := g.judge(now, w, w.outcomes(copies[i].usual), segments[cell.plan()]); v.Broken || v.Kept || v.Uneven {
				verdicts = append(verdicts, v)
			}
		}
	}
	return verdicts
}

const (
	// Older requests have no say once the later ones contradict them by endedSigmas. That is well short of
	// a proof, so a verdict cannot swing back when a narrow proof lapses.
	endedSigmas = 3
	// windowUnevenSigmas is how clearly the arms must differ in a single window, of which many are tried.
	windowUnevenSigmas = 6
)

// A guardrail applies the test for harm to the loss beyond a limit, and its mirror image to the room within it.
// In both, whatever is not known counts against the proof.
type guardrail struct {
	tolerated     float64
	missingIsZero bool
	outcomes      extremes      // The range of those that have not been seen.
	restored      time.Duration // See [Estimator.Restored].
	shortfall     float64       // See [cohorts.selection].
	mirrored      *cohorts      // Scratch.
}

func (g guardrail) judge(now time.Duration, w *watch, usual extremes, segments int) *ebbv1.GuardrailVerdict {
	c := &w.Cohorts
	g.outcomes = extremes{max(usual.Low, c.Seen.Low), min(usual.High, c.Seen.High)}
	v := &ebbv1.GuardrailVerdict{
		Segment: w.Name.Segment, Plan: w.Name.Plan, Version: w.Name.Version, ToleratedLoss: g.tolerated,
		Uneven: !g.missingIsZero && c.uneven(), ToSeconds: now.Seconds(),
	}
	proves := func(c *cohorts, by measure) bool {
		found := c.judge(now, 0, usual, segments, by)
		v.FromSeconds = found.from.Seconds()
		return found.proven
	}
	if v.Broken = proves(c, g.beyond(g.possible)); !v.Broken && !g.missingIsZero && !v.Uneven && !w.Gaps.beyond(runningUnevenSigmas) {
		v.Provisional = proves(c, g.beyond(g.likely))
		v.Broken = v.Provisional
	}
	if !v.Broken {
		doubt := g.likely
		if v.Uneven || w.Gaps.beyond(suspectSigmas) {
			doubt = g.possible
		}
		g.shortfall = c.selection()
		v.Kept = proves(g.mirror(now, c), g.within(doubt, c.Usual))
	}
	return v
}

// beyond measures the loss past the limit.
func (g guardrail) beyond(doubt bias) measure {
	return func(s score) (sigmas float64, ended bool) {
		effect, variance := s.effect()
		room := effect + g.tolerated*s.Reach
		return (room + doubt(s).High) / math.Sqrt(variance), g.sigmasOfRoom(&s, room, variance) > endedSigmas
	}
}

// within measures the room that is left, in cohorts that were mirrored.
func (g guardrail) within(doubt bias, usual outcomeRate) measure {
	return func(s score) (sigmas float64, ended bool) {
		loss, variance := s.effect()
		allowed := g.tolerated * s.Reach
		ended = loss-allowed > endedSigmas*math.Sqrt(variance)
		if g.missingIsZero {
			allowed *= usual.recorded(s.Controls)
		}
		return -g.sigmasOfRoom(&s, allowed-loss+doubt(s).Low, variance), ended
	}
}

// sigmasOfRoom takes the variance that the outcomes would have if the loss were at the limit: the room
// may be only a few large losses that have not happened yet. This is Bernstein's bound.
func (g guardrail) sigmasOfRoom(s *score, room, variance float64) float64 {
	return room / math.Sqrt(variance+max(room, 0)*g.outcomes.width()*s.heaviest())
}

// A bias says how far a window's effect could move if the arms had equal shares of their outcomes.
type bias func(score) extremes

// possible allows for any outcomes, and for a difference between the arms that chance still hides.
func (g guardrail) possible(s score) extremes {
	if g.missingIsZero {
		return extremes{}
	}
	return s.sway(g.outcomes, unevenSigmas)
}

// likely takes the outcomes in that hidden difference to be at most twice the mean. On skewed outcomes, it needs a tenth of the requests.
func (g guardrail) likely(s score) extremes {
	if g.missingIsZero {
		return extremes{}
	}
	hidden := s.sway(extremes{}.with(2*s.mean()), z95)
	return s.sway(g.outcomes, 0).with(hidden.Low).with(hidden.High)
}

// mirror turns gains into losses. A cohort's replies count only as far as their outcomes are due.
func (g guardrail) mirror(now time.Duration, c *cohorts) *cohorts {
	mirrored, arrivals, heard := g.mirrored, c.arrivals(now), !g.missingIsZero
	later := c.after(now, g.restored)
	mirrored.copyFrom(c)
	for i, own := range slices.Backward(c.List) {
		s, due := &mirrored.List[i].Score, arrivals.due(now, &own)
		if s.Effect = s.Effect.times(-1); !own.Everyone.chosen() {
			s.Effect[0] += g.shortfall * s.Reach
		}
		s.Reach *= arrivals.overall(due)
		// Recording may have stopped, if no later control shows that it went on.
		if !heard || !later(i) {
			*s = score{Weight: s.Weight, Assigned: s.Assigned}
		}
		heard = heard || own.Score.Controls.Outcomes > 0
		for class, a := range own.Arrived {
			mirrored.List[i].Arrived[class] = amounts{a[untreatedLoss], a[treatedLoss], a[untreatedGain], a[treatedGain]}
		}
	}
	return mirrored
}
