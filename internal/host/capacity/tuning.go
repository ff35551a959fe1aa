package capacity

import "time"

// journal/batching.md has the measurements behind these.
const (
	// A shape rests on the last leastHistory calls, or historyPerSlot for each slot, up to mostHistory.
	// It is first fitted to firstFit calls, and again whenever half of the history is new.
	leastHistory, historyPerSlot, mostHistory, firstFit = 256, 8, 2048, 32
	// Over mostStages kinds of call are too many for a history to tell apart, so they share one cost.
	mostStages = 16

	// A layout or a delay replaces the present one if it has under betterShare of its misfit, and betterBy less.
	betterShare, betterBy = 0.75, 0.025
	// Of layouts whose misfits are within asGood, the one with the most workers stands. Load then shows if that is too many.
	asGood = 0.005

	// Too few workers or too small a batch would never show, so now and then the server is sent more, for one
	// trialShare of a history. The fits between two trials double from firstTrial to lastTrial while nothing changes.
	trialShare, firstTrial, lastTrial = 6, 2, 32

	// Costs that are too high keep away the calls that would correct them. So they are not told after doubtAfter
	// with no call, and are cut at once if the next takes under doubtPace of the expected time.
	doubtAfter, doubtPace = time.Second, 0.7

	// A batch is large enough once its calls cost ampleWork times its fixed part. More would only delay them.
	ampleWork = 16
	// delaySteps is how many values of a delay are tried. With no evidence, each fit keeps delayKept of the last.
	delaySteps, delayKept = 12, 0.95
	// A batch whose time is off by over strayShare may be two that ended together. So may mergedShare of the others.
	strayShare, mergedShare = 0.25, 0.25
	// sweeps is enough for least squares to settle on predictions, if not on coefficients that the data cannot tell apart.
	sweeps = 100
)

// spreads are those that are tried.
var spreads = [...]float64{0, 1.0 / 256, 1.0 / 32, 1.0 / 8, 1.0 / 3}
