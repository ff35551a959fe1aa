package governor

import (
	"fmt"
	"math"
	"slices"
	"time"
)

// kind is what a signal measures. More is worse. The numbers are saved.
type kind uint8

const (
	// latency is the logarithm of baseline's time in seconds. Its mean moves with a shared queue, and not much with one slow host.
	latency kind = iota
	// failures is 1 for a baseline that failed.
	failures
	// starvation is the share of the hosts' CPU that is taken from them.
	starvation
)

// signal follows one measure of baseline's health, and says when it is clearly worse than it is without extra work.
type signal struct {
	kind     kind
	endpoint string

	// blocks has the steps since the last spell, oldest first. Thin steps are put together in open.
	blocks []sample
	open   sample
	recent sample
	// usual falls with recent. It rises only while no plan runs, or it would creep up with their harm.
	usual sample
	// checked says that the first level has been compared with bare, or with a probe.
	checked bool
	bare    sample
	// watched is the time that the blocks have covered.
	watched time.Duration
	// clumping is how many times more a mean varies than that of independent requests.
	clumping float64
	// ahead is how much longer the signal is bound to show trouble, where it lags the readings that it is made from.
	ahead time.Duration
	// unheard says that what it measures is still there, but cannot be read.
	unheard bool
	// least is the slowdown under which a trial is left to judge it.
	least float64
	// leftFor is for how long such a slowdown has been left to it, less the time that there was none.
	leftFor time.Duration

	spell *spell
	probe *probe
	// own is lasting trouble that a probe did not end, and excuse passing trouble that was no plan's doing.
	own    *ownTrouble
	excuse excuse
	// retests counts the probes in a row that found the same lasting trouble.
	retests int
	// blamed is the trouble that last brought a lasting cut.
	blamed sample
	// alibi is for how much longer the trouble is known to come without the plans too.
	alibi time.Duration
	// relapses counts the times in a row that it has come back with plans that were returning.
	relapses int
}

// spell is trouble that is under way.
type spell struct {
	// width is the number of blocks that it takes to show.
	width  int
	peak   sample
	lasted time.Duration
}

type ownTrouble struct {
	spell
	// left is the time until it is tested again, in case plans have come to keep it up.
	left time.Duration
	// narrow says that only the endpoint's own plans have been cleared of it.
	narrow bool
}

// excuse covers spells that are no worse and no longer than some that were probed in vain.
type excuse struct {
	peak        sample
	lasts, left time.Duration
	// doubted is for how much longer it covers nothing, since a spell outlasted it and then went with the work.
	doubted time.Duration
}

func newSignal(k kind, endpoint string) *signal {
	return &signal{kind: k, endpoint: endpoint, clumping: firstClumping}
}

// reference is the level that is known without extra work.
func (s *signal) reference() sample {
	if s.own != nil {
		return s.own.peak
	}
	return s.usual
}

// excess is how far a is above b, beyond what matters and what chance or more requests account for.
func (s *signal) excess(a, b sample, sigmas float64) float64 {
	switch s.kind {
	case latency:
		return a.mean() - b.mean() - slowerBy - jitterOf(b) - swell(a, b) - sigmas*s.noise(a, b)
	case failures:
		// As many failures a second among fewer requests are no worse.
		expected := max(ratio(b.sum+unseenFailures, b.count)*a.count, ratio(b.sum, b.seconds)*a.seconds)
		expected = min(expected, mostUsualFailures*a.count)
		return ratio(a.sum-failuresRatio*expected-sigmas*(1+math.Sqrt(expected)), a.count) - failuresBy
	default:
		return a.mean() - b.mean() - stolenBy
	}
}

// jitterOf is the slowdown of some times that timers and schedulers can account for.
func jitterOf(times sample) float64 { return math.Log1p(jitter.Seconds() / math.Exp(times.mean())) }

// swell is how much slower than b a may be for having more requests. Nothing foretells that for
// a burst, which may also take plans far past what they have ever done, so only a probe excuses it.
func swell(a, b sample) float64 {
	if a.rate() > burstRatio*b.rate() {
		return 0
	}
	chance := math.Sqrt(ratio(1, a.count)) // which is part of the noise
	return min(swellPower*math.Log(max(ratio(a.rate(), b.rate())-chance, 1)), mostSwell)
}

// noise is the deviation of the difference between two latencies.
func (s *signal) noise(a, b sample) float64 {
	return math.Sqrt(s.clumping * b.variance() * (ratio(1, a.count) + ratio(1, b.count)))
}

// atRecentLoad restates an older latency for the present traffic, so that only a fresh rise in requests excuses anything.
func (s *signal) atRecentLoad(level sample) sample {
	if s.kind == latency {
		level.seconds = ratio(level.count, s.recent.rate())
	}
	return level
}

// window sums width blocks, leaving out the latest few.
func (s *signal) window(width, skip int) (all sample) {
	end := max(len(s.blocks)-skip, 0)
	for _, b := range s.blocks[max(end-width, 0):end] {
		all = all.plus(b)
	}
	return all
}

// over returns the fewest blocks that are clearly above a level twice in a row, or 0. Gross
// trouble shows in one block and mild trouble in many. What shows only once is over before anything could be done.
func (s *signal) over(level sample) (width int) {
	level = s.atRecentLoad(level)
	for width = 1; 2*width <= len(s.blocks); width *= 2 {
		latest := s.window(width, 0)
		if min(s.excess(latest, level, alarmSigmas), s.excess(s.window(width, width), level, alarmSigmas)) > 0 && !s.calm((width+3)/4, level) {
			return width
		}
		if s.kind == starvation || s.kind == latency && latest.span() >= widestSpan && latest.count >= widestCount {
			break
		}
	}
	return 0
}

// calm reports whether the latest blocks are about as good as a level.
func (s *signal) calm(width int, level sample) bool {
	return len(s.blocks) >= width && s.excess(s.window(width, 0), s.atRecentLoad(level), 0) <= 0
}

// observe takes a step that is in no probe. working says that some plan of the scope runs.
func (s *signal) observe(elapsed time.Duration, step sample, working bool) {
	s.pass(elapsed)
	if s.open = s.open.plus(step); s.open.count == 0 || s.kind == latency && s.open.count < leastBlock {
		return
	}
	block := s.open
	s.blocks, s.open = append(slices.Delete(s.blocks, 0, max(len(s.blocks)+1-keptBlocks, 0)), block), sample{}
	if s.own != nil && s.calm(s.own.width, s.usual) {
		s.own, s.retests = nil, 0
	}
	switch {
	case s.spell != nil && s.calm(s.spell.width, s.reference()):
		s.spell, s.blocks = nil, nil
	case s.watched >= firstLook:
		s.followSpell(block.span())
	}
	s.learn(block, working)
}

// discard forgets the latest steps, and a spell that only they showed.
func (s *signal) discard(span time.Duration) {
	for left := span - s.open.span(); left > 0 && len(s.blocks) > 0; s.blocks = s.blocks[:len(s.blocks)-1] {
		left -= s.blocks[len(s.blocks)-1].span()
	}
	if s.open = (sample{}); s.probe == nil && s.over(s.reference()) == 0 {
		s.spell = nil
	}
}

func (s *signal) pass(elapsed time.Duration) {
	s.alibi, s.excuse.doubted = max(s.alibi-elapsed, 0), max(s.excuse.doubted-elapsed, 0)
	if s.excuse.left -= elapsed; s.excuse.left <= 0 {
		s.excuse = excuse{}
	}
	if s.spell != nil {
		s.spell.lasted += elapsed
	}
	if o := s.own; o != nil {
		o.lasted += elapsed
		s.cover(o.spell)
		if o.left -= elapsed; o.left <= 0 {
			s.own, s.retests = nil, min(s.retests+1, mostRetests)
		}
	}
}

// cover widens the excuse to spells like one that was probed.
func (s *signal) cover(like spell) {
	e, lasts := &s.excuse, inSeconds(excusedRatio[s.kind]*like.lasted.Seconds())
	e.peak, e.lasts = higher(e.peak, like.peak), max(e.lasts, min(lasts, longestSpell))
}

func (s *signal) followSpell(elapsed time.Duration) {
	width := s.over(s.reference())
	if width == 0 {
		s.leftFor = max(s.leftFor-elapsed/2, 0)
		return
	}
	if s.spell == nil && s.isForTrial(width) {
		// A trial misses harm that comes long after its work, and a probe's long pause does not.
		if s.window(width, 0).mean()-s.reference().mean() > lastingFrom {
			s.leftFor += elapsed
		}
		if s.leftFor < trialFirst || math.IsInf(s.least, 1) {
			return
		}
	}
	s.leftFor = 0
	if s.spell == nil {
		s.spell = &spell{width: width, lasted: s.window(2*width, 0).span()}
	}
	s.spell.width = min(s.spell.width, width)
	s.spell.peak = higher(s.spell.peak, s.window(s.spell.width, 0))
}

// isForTrial reports whether a slowdown is left to a trial. One in a burst is over too soon for that.
func (s *signal) isForTrial(width int) bool {
	burst := s.window(2*width, 0).rate() > lullRatio*s.recent.rate()
	return math.IsInf(s.least, 1) || s.least > 0 && !burst && s.window(width, 0).mean()-s.reference().mean() < s.least
}

func (s *signal) learn(block sample, working bool) {
	if s.watched < partialStart {
		s.recent = sample{}
	}
	s.recent = s.recent.then(block, recentMemory)
	first := s.watched < firstLook
	s.watched += block.span()
	switch {
	case first || !working && s.spell == nil && s.own == nil:
		s.setUsual(s.usual.then(block, recentMemory))
	case s.recent.mean() < s.usual.mean() && s.kind != failures || s.excess(s.usual, s.recent, 0) > 0 || s.recent.sum == 0 && s.recent.count > s.usual.count:
		s.usual = s.recent
	}
	if s.kind == latency && s.spell == nil && len(s.blocks) >= 2*clumpBlocks {
		a, b := s.window(clumpBlocks, 0), s.window(clumpBlocks, clumpBlocks)
		z := min(math.Abs(ratio(a.mean()-b.mean(), s.noise(a, b))), alarmSigmas)
		s.clumping = max(s.clumping*(1+(z*z-1)*(1-fade(block.span(), clumpMemory))), leastClumping)
	}
}

func (s *signal) setUsual(level sample) {
	if s.usual = level; s.kind == starvation {
		s.usual = level.withMean(min(level.mean(), stolenBy))
	}
}

// excused reports whether the present spell is like some that were no plan's doing.
func (s *signal) excused() bool {
	return s.excuse.left > 0 && s.excuse.doubted == 0 && !s.outlastsExcuse() && s.over(s.excuse.peak) == 0
}

func (s *signal) outlastsExcuse() bool {
	return s.excuse.left > 0 && s.spell != nil && s.spell.lasted+s.ahead > s.excuse.lasts
}

// describe says in a sentence how bad some trouble is.
func (s *signal) describe(trouble sample) string {
	now, was := trouble.mean(), s.usual.mean()
	switch {
	case s.kind == latency:
		return fmt.Sprintf("A typical baseline of endpoint %q took %.1f ms, up from %.1f ms.", s.endpoint, 1e3*math.Exp(now), 1e3*math.Exp(was))
	case s.kind == failures:
		return fmt.Sprintf("%.1f%% of the baselines of endpoint %q failed, up from %.1f%%.", 100*now, s.endpoint, 100*was)
	case now > squeezeLoss/2:
		return "A nearly full host lost the last of its CPU to other processes, interrupts or a hypervisor."
	}
	return fmt.Sprintf("Hypervisors took %.1f%% of reserved hosts' CPU.", 100*now)
}
