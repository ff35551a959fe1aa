package tail

import "time"

const (
	// Samples is the fewest requests that a cutoff is made from.
	Samples = 200
	// Span is as long as the windows that the promise is judged in.
	Span = 5 * time.Second
	// ForgetAfter is the age at which requests count for nothing.
	ForgetAfter = 10 * time.Minute
)

const (
	// A window lasts Span, or has Samples if that takes longer. It is made of batches.
	// One is kept every pastEvery, and remembered for rememberedWindows lengths.
	pastEvery               = 500 * time.Millisecond
	batchSpan, batchSamples = 50 * time.Millisecond, 20
	rememberedWindows       = 12
	// An endpoint's p99 counts for firstTrust at first, and in full after firstWindows lengths.
	firstTrust, firstWindows = 0.6, 4
	// A window's p99 is taken as if it had spareSlow fewer slow requests, which matters in thin traffic.
	spareSlow = 3
	// The least of many small windows is far under their usual p99. So it is raised by chanceBack, to at most usualShare of the
	// median window's. That fades out as a window grows from half of fullWindow requests to all. See journal/a-short-cutoff.md.
	chanceBack, usualShare, fullWindow = 0.1, 0.95, 2000
	// In heavy traffic all windows are alike, so the least is held to presentShare of the present one.
	presentShare = 0.95
	// A cell's windows differ more than the fleet's, so it is held to cellShare.
	cellShare = 0.9
	// A rise is followed once every window that ended within lastingRise has it.
	lastingRise = 2500 * time.Millisecond
	// Where hosts have got busier, p99 rises with the median to risePower, which is how clients follow it down again.
	// It rises by no more than their idle time has fallen beyond idleBand, which is chance. That time counts as at least leastIdle.
	risePower, idleBand, leastIdle = 1.6, 1.1, 0.1
	// The floor is the floorQuantile of baseline's times for their size. A fall in it shows after floorHolds, once the cutoff has followed.
	floorQuantile, floorHolds = 0.01, 1500 * time.Millisecond
	// The latest requests are those of latestSpan, and at least latestSamples. Their body
	// counts at bodySigmas and fallBand over its estimate, since chance alone moves it that far.
	// The cutoff falls with it to fallPower: the news is half a second old, and the fall goes on.
	latestSpan, latestSamples       = 240 * time.Millisecond, 100
	bodySigmas, fallBand, fallPower = 1, 1.02, 2
	// Any run of recent requests also bounds p99, at p99Sigmas over its own.
	p99Sigmas = 2
	// unseenFall is how far load can fall before any of that shows. A queue then shrinks by
	// busy/(1-busy) times as much, and the cutoff leaves room for that, up to mostUnseen.
	// It trades harvest for how steep a fall the promise survives: see journal/falling-tail.md.
	unseenFall, mostUnseen = 0.015, 0.25
	// Where all but quickestShare of baselines take over floorShare of the cutoff, a reply waits
	// no longer than the median one would.
	quickestShare, floorShare = 0.02, 0.4
)
