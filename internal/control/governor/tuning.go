package governor

import (
	"math"
	"time"
)

// Every constant of the governor, with its reason. A "memory" is the time in which old evidence fades to 1/e.
// Latencies are compared as logarithms, so 0.05 is about 5%.

// What counts as trouble.
const (
	// Baseline is slower if it takes slowerBy longer, plus the jitter of timers and schedulers. The promise allows 10% in all.
	slowerBy, jitter = 0.04, 500 * time.Microsecond
	// Where a trial judges lesser slowdowns, only one of gross is trouble.
	gross = math.Ln2
	// One of lastingFrom is trouble too, once it has outlasted the trial for trialFirst.
	lastingFrom, trialFirst = 0.22, 15 * time.Second
	// It judges them all for shakyFor after hosts have lost over shakyFrom of their time.
	shakyFrom, shakyFor = 0.01, 10 * time.Second
	// Queues grow faster than the requests in them, by about swellPower. That excuses a slowdown of up to mostSwell, short of a burst of burstRatio.
	swellPower, mostSwell, burstRatio = 2, 0.5, 2.5
	// Too many fail if they are failuresRatio times the usual share, plus failuresBy. A sample with none may have just missed
	// unseenFailures. However many usually fail, mostUsualFailures leaves room to see nearly all do so.
	failuresRatio, failuresBy, unseenFailures, mostUsualFailures = 1.5, 0.002, 0.5, 0.6
	// Each 1% of CPU that is stolen adds about 5% to p99, so stolenBy more can break the promise.
	// No greater loss counts as usual without a probe, since half of it may be extra work's doing.
	stolenBy = 0.02
	// One squeezed host would be lost in a mean, so it counts as if the whole cell lost squeezeLoss.
	squeezeLoss = 1.0
	// The loss is the median over stolenSpan. With the gates' own delay, it shows a change after starvationLag.
	stolenSpan, starvationLag = 3500 * time.Millisecond, 3 * time.Second

	// Trouble must be alarmSigmas beyond chance, twice in a row. It has eased if it is verdictSigmas lower.
	alarmSigmas, verdictSigmas = 2.5, 1
	// A plan's holdout is looked at all the time, and convicts by itself, so it needs holdoutSigmas.
	holdoutSigmas = 4.5
	// Requests share their queues, so a mean of them varies more than their number implies. How much more is learned from
	// neighboring runs of clumpBlocks. firstClumping is what one-core hosts show at 60% load.
	firstClumping, leastClumping, clumpBlocks, clumpMemory = 10, 2, 4, time.Minute
)

// What is remembered.
const (
	// A block of latencies has at least leastBlock requests. Rare failures need all of keptBlocks to show.
	leastBlock, keptBlocks = 10, 128
	// A probe takes as long as its trouble took to show, so latency is not followed beyond widestSpan and widestCount.
	widestSpan, widestCount = 1500 * time.Millisecond, 200
	// An endpoint's first partialStart of reports may cover time before its first request, and says nothing of its rate.
	partialStart = 1250 * time.Millisecond
	// A signal's first firstLook counts as usual, once that is checked against bareSpan or leastReading requests without the
	// plans. A probe for that has at least leastBare requests.
	firstLook, bareSpan, leastReading, leastBare = 3 * time.Second, time.Second, 200, 50

	recentMemory = 20 * time.Second
	workMemory   = 10 * time.Second
	forgetAfter  = 10 * time.Minute
	// These bound what clients can make a scope hold.
	maxEndpoints, maxWorks = 256, 1024
	maxEndpointsAcross     = 4096
)

// mostRise is how far one probe moves the usual level, by kind. Worse trouble is tested again from time to time.
var mostRise = [...]float64{latency: 0.4, failures: 0.02, starvation: stolenBy}

// excusedRatio is how many times as long as a spell that was probed in vain a later one may last, by kind.
// Chance blurs the start and end of one that shows in requests. Gates measure their loss directly.
var excusedRatio = [...]float64{latency: 1.5, failures: 1.5, starvation: 1}

// Probes.
const (
	// probeDuty is the share of the time that probes may take for trouble that turns out to be no plan's doing.
	probeDuty = 0.015
	// A spell of over longestSpell is probed, whatever came before it, and so is any after longestExcuse.
	longestSpell, longestExcuse = 30 * time.Second, 30 * time.Minute
	// Trouble that outlasts its excuse and then goes in the probe has followed the work. If it is back within doubtLasts, it is probed at once.
	doubtLasts = 30 * time.Second
	// A probe gathers probeShare of the requests, or of the time, that its trouble took to show.
	probeShare = 0.75
	// Lasting trouble is tested again after firstRetest, which doubles up to mostRetests times. Each of those probes is longer, as a spent quota needs.
	firstRetest, mostRetests = time.Minute, 4
	// A queue of over leastBacklog is watched for drainSpan and its own depth at a time, up to deepestBacklog, while it falls by drainsBy.
	leastBacklog, drainSpan, deepestBacklog, drainsBy = 50 * time.Millisecond, 750 * time.Millisecond, 30 * time.Second, 0.01

	// Where over manyCells of an endpoint's requests are in cells that see trouble, the leader counts them, and gives them cellsFirst to end it.
	// That holds for cellsVerdictLasts after they last saw any.
	manyCells, cellsFirst, cellsVerdictLasts = 0.6, 4 * time.Second, time.Minute
	// Word of a cell's trouble comes with its later requests, which may be slow. The leader waits cellsTell for that.
	cellsTell = 2500 * time.Millisecond
	// Their probes stand in for the leader's if, in one step, allCells of the requests are in such cells and mostWork is stopped. Reports
	// span about as long as a cell's probe, so none shows all of it stopped. Otherwise the leader waits for them to end, for up to cellsLongest.
	allCells, mostWork, cellsLongest = 0.95, 1 - retreatShare, 15 * time.Second
	// A slow bystander starts a probe at once for plans that grew by grewRatio, or whose late and failed attempts rose by
	// suffersBy. Nothing links it to the others, so for them it must last bystanderWaits. So must failures that cells have already probed.
	grewRatio, suffersBy, bystanderWaits = 1.25, 0.15, 15 * time.Second
	// A first probe for a bystander waits for only bystanderLag of the lag. Most of what is reported by then is from without the plans.
	bystanderLag = 0.6
	// Failures are steady if they took steadyLags to show.
	steadyLags = 4
	// A time with lullRatio times fewer requests says nothing of a busier one.
	lullRatio = 1.5
)

// Cuts.
const (
	// A plan returns over returnLags, so that a relapse is caught on the way.
	returnLags = 2
	// A cut leaves retreatShare of the rate that did harm. Under leastShare of the whole it leaves nothing, so that the next spell can clear the plan.
	retreatShare, leastShare = 0.25, 0.125
	// A plan rests for firstRest, and then takes firstClimb to add the harmful rate. For trouble that is slow to
	// show, these are restShows and climbShows times as long as that took. Each strike doubles both, up to mostDoublings times.
	firstRest, firstClimb, restShows, climbShows, mostDoublings = 20 * time.Second, 20 * time.Second, 3, 6, 4
	// A cut for stolen time lasts only shortRest, and leaves shortShare, which adds under stolenBy to a loss of 13%.
	shortRest, shortShare = 15 * time.Second, 0.15
	// Growth after a cut is compared with the last restedMemory before it. That is done at every step, so it takes relapseSigmas to end it.
	restedMemory, relapseSigmas = 3 * time.Second, 3
	// Latency over latestMemory that is hintFrom and hintSigmas above that hints at a relapse.
	latestMemory, hintFrom, hintSigmas = 1250 * time.Millisecond, 0.03, 1.7
	// For alibiLasts after trouble was seen without the plans, it must follow them moreTrials more times to convict them.
	alibiLasts, moreTrials = 5 * time.Minute, 2
	// At clearedRatio times the rate that did harm, the harm has passed.
	clearedRatio = 1.25
	// A growing plan keeps its turn through turnLasts with too few requests. Its cut ends after liftAfter of that, which outlasts a job that runs each minute.
	turnLasts, liftAfter = 10 * time.Second, 75 * time.Second
	// That takes liftBarredAfter if the plan cannot run, or its endpoint has under leastRequests a second.
	liftBarredAfter, leastRequests = 24 * time.Hour, 0.01
)
