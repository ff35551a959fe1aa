package cost

import "time"

const (
	// A stage's sizes may span maxBands. Beyond that the rarest are left out.
	maxBands  = 24
	maxPoints = maxBands + 2
	// Counts, sizes and seconds must be within the factor mostNumber of 1. rounding is more than a number loses on the wire.
	mostNumber, rounding = 1e12, 1e-6

	// The shape rests on the last shapeMemory, or on the nearest to that from leastRemembered to mostRemembered samples.
	// A band is forgotten once it has under that share of one sample.
	shapeMemory                     = 30 * time.Second
	leastRemembered, mostRemembered = 50, 2000
	forgotten                       = 0.01
	// The level rests on the last levelMemory, or on enough samples that chance moves it by about levelNoise.
	// Only bands that had knownBand samples count for it.
	levelMemory           = time.Second
	levelNoise, knownBand = 0.15, 1.0
	// Samples stray if they are off by the factor strayBy. A run of fewestStrays that is off by shiftSigmas
	// of its standard errors is a new level. Otherwise none counts for over mostOff times its cost.
	strayBy, fewestStrays, shiftSigmas, mostOff = 1.5, 3, 4, 5
	// The spread begins at firstSpread, which counts for spreadPrior samples.
	firstSpread, spreadPrior = 0.3, 2.0
	leastSpread, mostSpread  = 0.05, 2.0
	// Before any evidence, the fixed part is thought to be within about fixedShare of a cost.
	fixedShare = 0.5
	// A band keeps to the line unless it is bendSigmas of its standard errors away.
	bendSigmas = 2
	// The shape holds up to extrapolated times the largest band's mean size.
	extrapolated = 2

	// A call that was cut short tells something from telling deviations under the mean. Past farOut over it, the tail is too thin to integrate.
	telling, farOut = 2, 5
	// One that had passed its expected time casts doubt on that, so its spread is taken to be at least overrunSpread.
	overrunSpread = 0.4
)
