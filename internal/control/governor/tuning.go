package governor

import "time"

// Every constant of the governor, with its reason. A "memory" is the time in which old evidence fades to 1/e.
// Latencies are compared as logarithms, so 0.05 is about 5%.

// What counts as trouble.
const (
	// Baseline is slower if it takes slowerBy longer, plus the jitter of timers and schedulers. The promise allows 10% in all.
	slowerBy, jitter = 0.04, 500 * time.Microsecond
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
	firstLook, bareSpan, leastBare = 3 * time.Second, time.Second, 50

	recentMemory = 20 * time.Second
	workMemory   = 10 * time.Second
	forgetAfter  = 10 * time.Minute
	// These bound what clients can make a scope hold.
	maxEndpoints, maxWorks, maxDoses = 256, 1024, 32
	maxEndpointsAcross               = 4096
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
	// For alibiLasts after trouble was seen without the plans, it must follow them moreTrials more times to convict them.
	alibiLasts, moreTrials = 5 * time.Minute, 2
	// At clearedRatio times the rate that did harm, the harm has passed.
	clearedRatio = 1.25
	// A growing plan keeps its turn through turnLasts with too few requests. Its cut ends after liftAfter of that, which outlasts a job that runs each minute.
	turnLasts, liftAfter = 10 * time.Second, 75 * time.Second
	// That takes liftBarredAfter if the plan cannot run, or its endpoint has under leastRequests a second.
	liftBarredAfter, leastRequests = 24 * time.Hour, 0.01
)

// Responses.
const (
	// A reading has leastReading requests, and spans readingLags of the scope's lag. Their times are taken to vary by at least leastSpread.
	leastReading, readingLags, leastSpread = 200, 0.6, 0.1
	// A reading's clumping is expected to be leastClumping, plus queueClumping times the square of the hosts' queue.
	queueClumping, readingClumpMemory = 2.7, 30 * time.Second
	// How latency follows the number of requests is first taken from that queue too. It is trusted within nearLoad.
	perLoadVariance, nearLoad = 0.1, 0.3
	// At first latency may be anything, and a plan may well double it if every request has it.
	baseVariance, perWorkVariance = 100, 0.5
	// In a second, latency wanders by baseDrift times the queue, and a plan's effect by perWorkDrift of itself. So shown harm is tried again within a few minutes.
	baseDrift, perWorkDrift = 0.004, 0.045
	// Growth is measured from the share that a plan has had over usualDoseMemory.
	usualDoseMemory = time.Minute
	// No reading counts for over mostSigmas, but one that is contradictsSigmas against a verdict puts that in doubt.
	mostSigmas, contradictsSigmas = 3, 4
	// One that is out by grossFrom and grossSigmas is passed over, for up to longestStall. Nor is a shorter slowdown harm.
	grossFrom, grossSigmas, longestStall = 0.1, 6, 2250 * time.Millisecond
)

// Allowances.
const (
	// Plans start with firstShare of their requests between them, and gain growthShare a second: harm takes up to
	// 2 s to show, and this is what can be added meanwhile. Thin traffic has the least rates instead.
	firstShare, leastFirst   = 0.05, 100
	growthShare, leastGrowth = 0.05, 50
	// For a new fleet's firstMeasure they get only leastShare of that, so that baseline is seen without them.
	firstMeasure = 2750 * time.Millisecond
	// Under leastWatched requests a second, not even gross harm shows in that time.
	leastWatched = 200
	// Growth slows to leastPace while latency over latestMemory is hintFrom and hintSigmas above what it is without
	// the plan, and begins to at half of that. It goes on, since a hint on busy hosts is often chance, and only more work can show that it is not.
	latestMemory, hintFrom, hintSigmas, leastPace = 1250 * time.Millisecond, 0.015, 1.7, 0.3
	// A slowdown of plainHint times that is no chance, and stops growth.
	plainHint = 2.5
	// Under noisyQueue a hint means more, and the least pace is turnsBack lower for each request less in the queue.
	noisyQueue, turnsBack = 1.5, 1.5
	// hintFrom and hintSigmas grow with the queue at the busiest hosts, which is taken to be at least leastQueue, and as at mostBusy at most. Cells assume typicalBusy.
	leastQueue, mostBusy, typicalBusy = 0.5, 0.75, 0.5
	// A plan harms baseline if it adds harmsBy, at harmsSigmas, and until that is under stillHarmsSigmas.
	// It then keeps to what would add harmlessBy, but to no less than leastShare of its first allowance.
	harmsBy, harmsSigmas, stillHarmsSigmas, harmlessBy = 0.05, 2.25, 1, 0.015
	// Cells that see trouble too count for secondedSigmas, since they do so in only one healthy start of 40.
	// Past secondedBusy, latency clumps far more than their firstClumping. They then do so in up to half, and count for nothing.
	// A verdict lasts firstRest at most. Their agreement, and each repeat, doubles that termDoublings times.
	secondedSigmas, secondedBusy, termDoublings = 1, 0.7, 2
	// Giving up the growth tests that verdict, which takes harmStands.
	harmStands = 5 * time.Second
	// An allowance grows until it is allowanceRoom times the plan's attempts, so that their noise meets no toll.
	// It slows, down to idlePace, while under leastRunning of it begins work.
	allowanceRoom, leastRunning, idlePace = 1.25, 0.1, 0.05
	// Runs that pass leapRatio times what is proven have not grown there.
	leapRatio = 2
	// A plan has stopped growing after settleAfter away from its allowance. Until then shownShare of that counts as shown.
	settleAfter, shownShare = 3 * time.Second, 0.5
)
