package harm

import "math"

// Effects are logarithms of ratios, so 0.1 is about 10%. Times are in slices. journal/only-a-coin-convicts.md has what was tried.
const (
	second = 5

	// An effect over harmful is cut to what would have the effect harmless, within these factors.
	harmful, harmless      = 0.075, 0.04
	mildestCut, deepestCut = 1.0 / 2, 1.0 / 32

	// The tail is the slowest tailShare of a slice's requests. It is watched where a slice has leastForTail.
	tailShare, leastForTail = 0.05, 10
	// An endpoint has a whole say if a slice has fullSay of its requests, or as many as of any other.
	fullSay = 10
	// A failure counts as a request that took e to the failedBy times as long as usual.
	failedBy = 4
	// Losing the share lossUnit of a machine's time is an effect of 1: each 1% adds about 5% to p99.
	lossUnit = 0.2

	// A trial watches at most so many of each.
	maxPlans, maxEndpoints, maxLosses = 16, 32, 4
	// All signals together tell about mostSets sets of plans apart. One that does so goes on until another has keepsFocus times its odds.
	mostSets, keepsFocus = 96, 10
	// Hypotheses with less chance than this are left out of a suspicion.
	negligible = 1e-6
	// A plan that has won no request for idleAfter may be explored before it has its whole level.
	// That outlasts a failover or a short cut, after which work should come back gradually.
	idleAfter = 10 * second
	// What has not been heard of for forgetAfter is dropped, unless it is a plan under a cut.
	forgetAfter = 300 * second
)

// A hypothesis is that a whole dose of some plans has one of these effects, in one of these shapes.
var sizes = func() (s [10]float64) {
	for i := range s {
		s[i] = 0.035 * math.Pow(1.6, float64(i))
	}
	return s
}()

// shape is how an effect comes and goes.
type shape struct {
	// Each slice closes all but lag/(1+lag) of the gap to its dose, but lowers the exposure by at most drain.
	lag, drain float64
	// trust discounts what latency says of it, since the forecast underrates slow drifts.
	trust float64
	// late says that the effect is that of the slice before. Only longer turns can show it.
	late bool
	// Work under the share knee of the present level does nothing.
	knee float64
	// cliff says that any work at all has the whole effect. No size could otherwise explain gross harm at a low level.
	cliff bool
}

var shapes = [...]shape{
	{lag: 0, drain: 10, trust: 1},
	{lag: 0.4, drain: 0.2, trust: 1},            // a queue
	{lag: 0.4, drain: 0.2, trust: 1, knee: 0.5}, // one with room for some of the work
	{lag: 0.4 * second, drain: 10, trust: 0.8},
	{lag: 3 * second, drain: 10, trust: 0.3},
	{late: true, trust: 1},
	{lag: 0.4, drain: 0.2, trust: 1, cliff: true},
}

type byShape = [len(shapes)]float64

// priors set the odds of each kind of signal before there is evidence.
var priors = [...]struct {
	// The chance of harm is raised by these at a start, when the work has grown by grewBy, and at a symptom.
	start, growth, symptom float64
	shapes, symptomShapes  byShape
	// A symptom is a rise of so many standard deviations.
	sigmas float64
	// Effects are lognormal.
	size, sizeSigma float64
}{
	body: {0.22, 0.05, 0.38, byShape{0.73, 0.05, 0.05, 0.1, 0.05, 0.02}, byShape{0.68, 0.1, 0.1, 0.08, 0.02, 0.02}, 3.5, 0.06, 1.5},
	tail: {0.11, 0.03, 0.3, byShape{0.73, 0.05, 0.05, 0.1, 0.05, 0.02}, byShape{0.68, 0.1, 0.1, 0.08, 0.02, 0.02}, 4.8, 0.08, 1.5},
	loss: {0.71, 0.15, 0.05, byShape{0.09, 0, 0, 0.61, 0.3}, byShape{0.2, 0, 0, 0.75, 0.05}, 3.5, 0.32, 0.55},
}

// cliffShapes is for a rise that no size could explain otherwise.
var cliffShapes = byShape{len(shapes) - 1: 1}

// These are the shapes of a lasting rise, and of trouble that the breaker has cleared.
var lastingShapes, clearedShapes = byShape{0.2, 0.05, 0.05, 0.3, 0.4}, byShape{0.3, 0.3, 0.3, 0.1, 0}

const (
	grewBy = 1.5
	// The blame is that of all plans with the chance allPrior, and of those that use baseline's hosts with nearPrior.
	allPrior, nearPrior = 0.35, 0.35
	// Gross trouble with under the share cliffUnder of the work is put down to a cliff.
	cliffUnder = 0.1
	// A rise of lastingFrom that came on slowly points to harm that lags.
	lastingFrom = 0.5
	// Gross trouble that ends while the breaker is open raises the chance by clearedStake.
	clearedStake = 0.6
	// A rise has passed once it is under the share passedAt of itself, and the odds are then multiplied by passedOdds.
	passedAt, passedOdds = 0.3, 0.1
	// Harm is expected to begin unannounced once in onset, and to pass in passes.
	onset, passes = 2500.0 * second, 100.0 * second
	// Symptoms count in full while there is no more than one in each symptomEvery, after the first mostSymptoms.
	symptomEvery, mostSymptoms = 50.0 * second, 3.0
)

// The forecasts.
const (
	// After a sudden rise, as from a step in load, the noise is taken to be rebasedScale times what it was.
	latencyGain, rebasedScale = 0.08, 1.5
	// Losses are compared by their ratios, with lossFloor added so that small ones are alike. Their readings overlap, so each counts as lossTrust of one.
	lossGain, lossScale, lossTrust, lossFloor = 0.2, 0.43, 0.66, 0.042
	// What a test could see goes by a slower mean, so that one long pause does not end it.
	calmGain = 0.04
	// A slice is paused if a reading is over pausedBy times the usual loss, and pausedOver more.
	pausedBy, pausedOver = 2, 0.03 / lossUnit
)

// A test is a way to toss.
type test struct {
	length, off float64
	// It runs while the doubt that it could settle is over from.
	from, tiredFrom float64
}

var tests = [...]test{
	{length: 1, off: 0.5, from: 0.23, tiredFrom: 0.64},
	{length: 4, off: 0.5, from: 0.44, tiredFrom: 0.47},
	{length: 23, off: 0.5, from: 0.55, tiredFrom: 0.45},
}

// How hard a trial tests.
const (
	// The shortest test is taken that could settle settlesMost of what the best could.
	settlesMost = 0.66
	// Once the doubt is over apartFrom, the share apartShare of the turns that are not off tell plans apart.
	// An effect of over half of gross is tested with the chance grossOff.
	apartFrom, apartShare, grossOff = 0.6, 0.6, 0.6
	// A scope with no breaker learns late that a test was needless, so it tests half as hard until the doubt is gentleUnder.
	gentleUnder = 0.7
	// Levels move in steps, since each change is a message to every client.
	stepsInOctave = 6.0
	// A test goes on until the doubt is under the share goesOn of what began it.
	goesOn = 0.47
	// As tests come to lose the share mostTired of the last tiredFor, the doubt that they need rises to tiredFrom.
	mostTired, tiredFor = 0.26, 25.0 * second
	// Tests of what has not been convicted take at most mostCredit slices of work, and then the share creditRate.
	mostCredit, creditRate = 90.0 * second, 0.06
)

// How far a test lowers levels.
const (
	// Latency is tested at a level that makes its effect leastVisible, or visibleNoises of the noise.
	leastVisible, visibleNoises = 0.4, 2.0
	// A dose that shows nothing is followed by farRung times as much, or by nearRung times once one has shown.
	farRung, nearRung = 2.5, 1.6
	// After idleFor with no work, a hold begins at idleHold.
	idleFor, idleHold = 2.0 * second, 1.0 / 16
	// With a doubt over lossHoldFrom, a loss is tested at a level that would make it lossNoises of the noise. That doubles in lossHoldDoubles at most.
	lossHoldFrom, lossNoises, lossHoldDoubles = 0.7, 3.0, 2.0 * second
)

// What a verdict takes.
const (
	// The purse starts with mostPurse, holds no more, and gains falseVerdicts each slice.
	mostPurse, falseVerdicts = 0.3, 1.0 / (3600 * second)
	// A signal's bet is kept at betShare of the purse or more, for harm that is sure, and gross or slow to test. Other harm can wait for more tosses.
	betShare = 0.45
	// The harm must also be over harmful with the chance sure.
	sure = 0.9
)

// How levels rise.
const firstLevel, leastLevel = 1.0 / 8, 1.0 / 512

const (
	// A new plan's level rises from nothing to all in startTakes, while the doubt is under growUnder. It is new for settleTakes more.
	startTakes, settleTakes, growUnder = 4.0 * second, 2.0 * second, 0.38
	// It slows once the work seems to add slowFrom to latency, and shrinks once that is over stopAt.
	slowFrom, stopAt = 0.025, 0.06
	// Once it has shrunk at full pace, the effect counts waryBy times for waryFor. It would otherwise hover at stopAt, which can break p99 and never be proved.
	waryBy, waryFor = 4, 30.0 * second
	// The share startOff of a start's slices is off.
	startOff = 0.4
	// The effect goes by the last trendMemory. Effects are expected to be about trendPrior.
	trendMemory, trendPrior = 10.0 * second, 0.07
	// A scope with no breaker has fleetPace times the pace, or alonePace times where no cell paces the start.
	fleetPace, alonePace = 4, 3
	// A convicted plan rests for firstRest, and then takes firstClimb to regain the harmful level. Each repeat doubles both, up to mostDoublings times.
	firstRest, firstClimb, mostDoublings = 20.0 * second, 60.0 * second, 4
	longestWait                          = firstClimb * (1 << mostDoublings)
	// A verdict that leaves mildShare of the level doubles nothing. Past the harmful level, a plan doubles pastDoublings times in as long as its climb.
	mildShare, pastDoublings = 0.25, 8
	// One whose guilt is under leastGuilt is spared, and one whose guilt is not sure waits for less.
	leastGuilt = 0.15
	// One that is growing back retreats when the doubt of it passes retreatFrom.
	retreatFrom = 0.55
	// It grows only while the chance that it does harm is under regrowUnder, even if no test could show that.
	regrowUnder = 0.3
)

// The breaker trips when an endpoint's time has risen by gross, and by grossSigmas.
const (
	gross, grossSigmas = math.Ln2, 6.5
	// It stays open for at least leastOpen unless the trouble ends, and for longer while a queue drains. It takes takesHold to be seen to act.
	leastOpen, takesHold = 10.0, 3.0
	// A rise of dire trips it at once and keeps it open. The trial then yields to no rival for direFor.
	dire, direFor = 2.7, 30.0 * second
	// After a rise of nearlyFailed, the hold is as low as after the slowest drain.
	nearlyFailed = dire + 1
	// Its scope is left out of the fleet's trial for unsettledFor after it has closed.
	unsettledFor = 10.0 * second
	// A rival that is ready may go first for waitsFor in gross trouble, or for half of that after a rise of steepFrom, at most once in waitsEvery.
	steepFrom, waitsFor, waitsEvery = 0.25, 2.0 * second, 10.0 * second
	// It is open for at most mostOpen, and then for the share openRate of the time.
	mostOpen, openRate = 12.0 * second, 0.03
)

func clip(x, bound float64) float64 { return min(max(x, -bound), bound) }

// ratio is a/b, or 0 where there is nothing to divide by.
func ratio(a, b float64) float64 {
	if b > 1e-12 {
		return a / b
	}
	return 0
}
