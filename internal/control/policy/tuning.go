package policy

import (
	"time"

	"github.com/lanternfeed/ebb/internal/client/choose"
)

// Every constant of the leader's policy, with its reason. The client's are in
// package choose. A "memory" is the time in which old evidence fades to 1/e.

// Pace.
const (
	// tick is how often values are decided.
	tick = 30 * time.Second
	// step is how often the policy is restated as prices. Clients renew about once
	// a second, so more often would reach few of them.
	step = 500 * time.Millisecond
	// A gain of more than capacityChange in a pool's cores is priced at once, but
	// no more often than repriceGap, since a fleet returns host by host.
	capacityChange = 0.03
	repriceGap     = 20 * time.Millisecond
	// A loss is priced after lossGrace. Until then clients follow the demand curve,
	// which they can undo the moment that a stall ends; new terms would outlast it.
	lossGrace = time.Second
	// raiseRamp is how long any capacity takes to go from none to all. Clients'
	// renewal phases spread it over another second.
	raiseRamp = 2 * time.Second
	// rolloutRamp is the same for a plan's share of users. It is as long as the
	// sample takes to show who offers a new plan.
	rolloutRamp = 5 * time.Second
	// urgentCut is the fall in a budget or a cutoff that is worth pushing to every
	// client at once. Smaller ones wait for the next renewal.
	urgentCut = 0.1
	saveEvery = 2 * time.Second
	// A successor repeats its predecessor's terms for at least minHandover, while
	// relays reconnect and report, and at most maxHandover if traffic is thin.
	minHandover = 2 * time.Second
	maxHandover = 10 * time.Second
	// Saved terms count as recent if at most this many came after them: four times
	// what is usual between saves.
	maxUnsavedTerms = 16
)

// Budgets. Prices aim attempted cost at overbooking x share x spare capacity.
const (
	// The dispatcher refuses what it has no room for, which burns nothing. So asking for more
	// than there is keeps replicas busy between arrivals, and lets a shard choose. Limits and
	// caps are never overbooked.
	overbookOpportunistic, overbookReserved, overbookSharded = 1.15, 1.0, 1.2

	firstShareOpportunistic = 1.0
	firstShareReserved      = 0.8
	// Harm multiplies what a pool uses by shareCut. While no test finds harm or is in doubt, its share
	// is multiplied by shareRaise every raiseEvery: the time that a raise takes to arrive and be tested.
	// minShare leaves enough extra work to tell when the harm has passed.
	shareCut, shareRaise = 0.5, 1.5
	raiseEvery           = 7 * time.Second
	minShare             = 0.03
	// A plan can harm the front ends with far less of a large pool than that.
	frontEndsLeastShare = 0.001

	// capUse leaves room under a cap for uneven slices and bursts.
	capUse = 0.97
)

// Growth. Excesses are logarithms of ratios.
const (
	// Plans start with firstAttemptShare of requests between them, and gain growthShare a second: harm takes up
	// to 2 s to show, and this is what can be added meanwhile. Thin traffic has the least rates instead, in attempts a second.
	firstAttemptShare, leastFirstAttempts = 0.05, 100
	growthShare, leastGrowth              = 0.05, 50
	// The pace falls to leastEase as the latest steps' excess goes from easeFrom to easeOver more than that.
	easeFrom, easeOver, leastEase = 0.01, 0.05, 0.15
	// Under leastWatchedRate requests a second, not even gross harm shows in that time.
	leastWatchedRate = 200
	// The crest is the most requests a second, over crestSpan, within crestMemory, which outlasts a job that runs each minute.
	// A step with lullRatio times fewer is in a lull.
	crestSpan, crestMemory, lullRatio = 900 * time.Millisecond, 70 * time.Second, 1.5
	// A plan's own requests have kept up through a lull if they fell keptUpRatio times less.
	keptUpRatio = 1.2
	// A burst takes risingSteps to show in the crest. One that outlasts longestBurst is for the limiter to test.
	risingSteps, longestBurst = 2, 10 * time.Second
	// A burst shows nothing if over mostUnknown of it has nothing to be compared with.
	mostUnknown = 0.3
	// Runs that pass leapRatio times what is proven have not grown there: attempts that were in vain have begun to run.
	leapRatio = 2
	// An allowance grows until it is allowanceRoom times the plan's attempts, so that their noise meets no toll.
	// It slows, down to idlePace, while under leastRan of it begins work. Exploration gets exploreAllowance of it at most.
	allowanceRoom, leastRan, idlePace, exploreAllowance = 1.25, 0.1, 0.05, 0.1
	// No plan gets under 1/mostDearer of the cheapest one's attempts, so that prices can resolve them.
	mostDearer = 5
	// reportCovers is the longest that a client goes between reports.
	reportCovers = 3 * step
	// A trial ends after trialCalm with no plan near its allowance. Until then shownShare of one counts as shown.
	trialCalm  = 3 * time.Second
	shownShare = 0.5

	// Baseline is slower if its excess is over slowerExcess at slowerSigmas, and grossly so over grossSlowdown.
	slowerExcess, grossSlowdown, slowerSigmas = 0.03, 0.12, 2
	recentSteps, referenceSteps               = 3, 6
	// More requests lengthen queues by 1/(1-busy) times as much, which is trusted up to mostBusy.
	// The noise of periodBands is for queues that swell by noisySwell, and is less where they are shorter.
	mostBusy, noisySwell = 0.85, 4

	// A pause that lasts longestPause brings a dip. dipTakes is for new terms to act, and then for recentSteps.
	// A plan with nothing settled dips to dipShare of its first attempts. Thin traffic cannot
	// show that so little does harm, so its plans dip less, and under thinRate requests a second not at all.
	longestPause, dipTakes = 3 * time.Second, 2500 * time.Millisecond
	dipShare, thinRate     = 0.25, 400
	// A setback leaves retreatShare of each allowance. Plans stay low for firstRest, and grow no more for
	// that time, which doubles with each setback, up to mostSetbacks. Each forgiveAfter of growth undoes one.
	retreatShare            = 0.33
	forgiveAfter            = 30 * time.Second
	firstRest, mostSetbacks = 20 * time.Second, 4
)

// Failed baselines.
const (
	// Too many fail if they are failuresRatio times the usual share, plus failuresSlack, by failuresSigmas.
	failuresRatio, failuresSlack, failuresSigmas = 1.5, 0.002, 4
	failuresMemory                               = time.Minute
	// However many usually fail, there is room to see nearly all do so. A backlog can keep that up long after any cut.
	mostUsualFailures = 0.6
	// Cuts come dipTakes apart, down to leastBound attempts a second. Failures that go on for failuresOutlast after the last are usual.
	mostFailureCuts, leastBound, failuresOutlast = 4, 1.0, 10 * time.Second
	// A rest doubles with each relapse within patientFor, up to mostRelapses of them.
	// What refuses work gives no warning, so a bound that may have helped rises by only boundGrowth a second.
	mostRelapses, boundGrowth = 3, 0.04
	// Once spells have come with next to no extra work, those under briefFailures bring no cut for patientFor.
	briefFailures, patientFor = 5 * time.Second, 10 * time.Minute
)

// Deep queues.
const (
	// Baseline's level is its queueQuantile. It is far slower than usual at queueRatio times the usual p99, and
	// leastQueue more than that, which a quiet period could drain. The usual p99 rises with usualTailMemory.
	queueQuantile, queueRatio, leastQueue = 0.8, 2, 50 * time.Millisecond
	usualTailMemory                       = 15 * time.Minute
	// A hold takes queueBatches in a row, each of queueBatch or more. A stall is over sooner.
	queueBatches, queueBatch = 5, time.Second
	// It goes on while each queueSpan's level is under queueDrains of the least so far, or over queueFills of the most.
	// A span is longer by the queue's depth, up to deepestQueue, in case a caller gives a wrong start.
	queueSpan, deepestQueue = 5 * time.Second, 30 * time.Second
	queueDrains, queueFills = 0.97, 1.1
	// A slowdown that a hold does not cure is tried again after firstExcuse, which doubles up to mostExcuses times.
	firstExcuse, mostExcuses = time.Minute, 4
	// One that comes within waryFor of plans being whole again is a relapse.
	waryFor = time.Minute
)

// jitters are how far timers and schedulers move each of periodBands by themselves.
var jitters = [len(periodBands)]time.Duration{timerSlack / 2, timerSlack}

// Learning from reports.
const (
	// The sample holds about four seconds of surveys. Its noise, about 3% of the
	// load on a resource, is then like that of the arrivals themselves.
	sampleSize       = 4096
	surveysPerSecond = 1000
	// In thin traffic offers leave at sampleAge, down to thinSample of them. Old ones
	// know nothing of a new plan, or of new hints.
	sampleAge  = 8 * time.Second
	thinSample = 400
	// One request counts for at most wildRatio times the sample's 99th percentile, in size and
	// in value, and its value for at most wildValue times the median.
	wildRatio, wildValue = 4, 100
	// minSample is the fewest offers that prices are made from, and minSegmentSample
	// the fewest that a segment's coverage is predicted from.
	minSample        = 100
	minSegmentSample = 50

	rateMemory   = 2 * time.Second
	runMemory    = time.Second
	spareMemory  = 1500 * time.Millisecond
	statusMemory = 3 * time.Second
	// The number of clients is the median over clientMemory, or the last
	// clientWindow's if that is more. Clients that are cut off thus stay in the
	// prices, and do not overshoot when they return.
	clientWindow = 3 * time.Second
	clientMemory = 30 * time.Second
	// idleAfter is how long after the last request status and explain say that there is no traffic.
	idleAfter = 10 * time.Second
	// forgetAfter drops an endpoint or a segment that has had no traffic.
	forgetAfter = 10 * time.Minute
	// endpointIdle is when an endpoint with no traffic may lose its place to another.
	endpointIdle = time.Minute

	// The spare share of a core, until its gate has reported.
	priorSpareReserved      = 0.3
	priorSpareOpportunistic = 0.9

	// A cost rests on the last costMemory of work, or on the last costUnits of it if
	// that goes further back.
	costMemory = time.Second
	costUnits  = 20
	// A stage that has been refused or priced out, and has not run, for costTrusted sees its cost fade, with the memory costDoubt, to the
	// declared one. It fades further while attempts are as tight as refusedTightness, where dispatchers begin to refuse.
	costTrusted, costDoubt = 3 * time.Second, 1500 * time.Millisecond
	// A cut for harm starves plans on purpose, and a lower cost would let more attempts past it.
	costTrustedInCut = 30 * time.Second
	refusedTightness = 0.7
	mostCostDoubt    = 1 - 1e-9
	// A refusal counts for refusalLasts, which bridges a client's reports.
	refusalLasts = 3 * step
	// The usual size is the one that usualSizeShare of requests reach. Work that is smallClasses under it
	// is set apart if it costs wildSmall times as much per unit. Clients tell of a new size within sizeLag.
	usualSizeShare          = 0.05
	smallClasses, wildSmall = 2, 8
	sizeLag                 = 3 * time.Second
	// A surcharge ends once no work has confirmed it for surchargeLasts.
	surchargeLasts = 30 * time.Second
	// Forwarded CPU is forgotten under leastForwarded of the stages' own.
	leastForwarded = 0.001

	// A chance rests on at most chanceAttempts recent attempts, plus its prior with
	// the weight of chancePrior attempts.
	chanceMemory   = 8 * time.Second
	chanceAttempts = 300
	chancePrior    = 5
	// evenTightness is where the prior chance of finishing is a half. It is over 1
	// because stages can be split into parts, which the configuration does not show.
	evenTightness  = 2.5
	minPriorChance = 0.1
	// A class is discounted by the share of its attempts that gates take up, down to minServed.
	minServed = 0.05
	// An attempt counts as load in full, refused or not, unless its class is served
	// less than fullLoadServed and so can hardly ever run. Otherwise refusals would
	// lower prices, and bring more refusals.
	fullLoadServed = 0.25
	// outageShadow is how long after a loss reports still hold attempts that it killed.
	outageShadow = 2 * time.Second
)

// The cutoff.
const (
	// timerSlack is how late a Go timer fires in an idle process.
	timerSlack = time.Millisecond
	// A window is as long as those that the promise is judged in, or has windowSamples if
	// that takes longer. It is made of batches, and remembered for rememberedWindows lengths.
	windowSpan, windowSamples = 5 * time.Second, 200
	batchSpan, batchSamples   = 50 * time.Millisecond, 20
	rememberedWindows         = 12
	// An endpoint's p99 counts for firstTrust at first, and in full after firstWindows lengths.
	firstTrust, firstWindows = 0.6, 4
	// A window's p99 is taken as if it had spareSlow fewer slow requests, which matters in thin traffic.
	spareSlow = 3
	// In heavy traffic all windows are alike, so the least is held to presentShare of the present one.
	presentShare = 0.95
	// A rise is followed once every window that ended within lastingRise has it.
	lastingRise = 2500 * time.Millisecond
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

	// shardTailMemory is for finding shards whose own p99 is under the cutoff.
	shardTailMemory = 10 * time.Second
)

// The test for harm at a pool's gates.
const (
	// Harm is a tail that is longer with extra work than without by more than
	// harmRatio and harmFloor together, at harmSigmas.
	harmRatio  = 1.05
	harmFloor  = 200 * time.Microsecond
	harmSigmas = 3.5
	// Slow calls come in bursts, since they share a queue. harmClumping is the least
	// that this is taken to multiply a count's variance by.
	harmClumping = 4
	// The test looks at the last harmShort and harmLong batches of harmBatch each.
	harmBatch = time.Second
	harmShort = 5
	harmLong  = 30
)

// The test for harm at the front ends. Excesses are logarithms of ratios.
const (
	// A period lasts periodP99s times the longest p99, within periodShortest and periodLongest.
	periodP99s     = 4
	periodShortest = 200 * time.Millisecond
	periodLongest  = 2 * time.Second
	// An endpoint counts in a period from periodLeastSamples. A fleet that could not
	// expect as many has no periods.
	periodLeastSamples = 25
	// periodNotice is how long terms take to reach every client, and periodReports
	// how long their reports take to come back.
	periodNotice  = 2 * time.Second
	periodReports = 1500 * time.Millisecond
	// A period with lullShare fewer requests than the time beside it shows nothing.
	lullShare = 0.05
	// One period counts for at most excessMost, so that gross harm is not read as noise.
	excessMost = 0.6
	// However many requests a period has, load that wanders leaves it this uncertain.
	leastError = 0.04

	// With no sign of harm, periods take routineDuty of the time. A median that has risen
	// by signRatio since the last one asks for another, up to signDuty in all. If extra work
	// has just grown too, by growthRatio over its mean of signMemory, it gets a whole round.
	// So does a plan that runs retestRatio times as often as it has been tested at.
	retestRatio = 2
	growthRatio = 1.2
	signMemory  = 10 * time.Second
	routineDuty = 0.002
	signDuty    = 0.004
	signBurst   = 2
	signRatio   = 1.1

	// Harm is an excess over harmExcess, at cutSigmas, in the latest roundPeriods findings
	// or more, or over grossExcess in just two. At doubtSigmas it only asks for more periods.
	grossExcess  = 0.2
	harmExcess   = 0.07
	cutSigmas    = 2.5
	doubtSigmas  = 1.5
	roundPeriods = 4
	keptFindings = 32
	// New work gets up to newWorkPeriods, while their plain mean is over harmExcess.
	newWorkPeriods = 16
	// After a cut, a round of findings under calmExcess allows a raise. If harm is
	// proportional to use, it is then still under harmExcess.
	calmExcess = 0.04
)

// periodBands are the parts of baseline's distribution that are compared: its body and
// its tail. Their noise is large because a few more arrivals slow every request that shares their queues.
var periodBands = [...]band{
	{[]float64{0.3, 0.4, 0.5, 0.6, 0.7}, 12},
	{[]float64{0.85, 0.9, 0.95}, 18},
}

// Time that hypervisors steal, as a share of reserved cores' time.
const (
	// The level is the median of stolenSteps steps. One pause is over before anything
	// could be done, and reaches the leader in at most three.
	stolenSteps = 7
	// After a neighbor's heavy burst it is of patientStolenSteps, until the next cut. A cut would reach only the last second of a burst that this hides.
	patientStolenSteps = 17
	// A level is high if it is over stolenRatio times the usual one, plus stolenSlack. Only a
	// running core can be stolen from, and extra work can double the time that cores run.
	// Each 1% adds about 5% to p99, so less than stolenSlack cannot break the promise.
	stolenRatio, stolenSlack = 2, 0.02
	// Over stolenMost, the part that extra work adds can break it, whoever began the loss.
	stolenMost = stolenRatio * stolenSlack
	// Cuts stop at stolenLeastShare, which adds under stolenSlack to a loss of 16%.
	stolenLeastShare = 0.125
	// A loss is a neighbor's if a cut leaves over stolenEased of it, or if it is not back within
	// stolenTrial, by when the cut is undone. It then counts as usual, fading with usualStolenMemory.
	stolenEased       = 0.7
	stolenTrial       = 30 * time.Second
	usualStolenMemory = 5 * time.Minute
)

// Measuring value.
const (
	// The holdout grows from sure to unsure with the doubt about a plan's value.
	holdoutSure   = 0.02
	holdoutUnsure = choose.MostHeldOut
	// So does exploration, of each plan, as a share of requests. Explored work is
	// worth little, so all of it may take at most exploreBudget of any resource.
	exploreSure   = 0.01
	exploreUnsure = 0.05
	exploreBudget = 0.03
	// exploreBid is explored work's value in the dispatcher's queue, as a multiple of the
	// mean of the work that the plan normally gets.
	exploreBid = 1.5
	// priorUnhinted is what a request with no hint is worth until it is measured.
	priorUnhinted = 1

	// A client's ceiling is ceilingRatio times the planned coverage, plus
	// ceilingSlack, because one client's users are not the fleet's.
	ceilingRatio = 1.5
	ceilingSlack = 0.05
)

// The solver.
const (
	// tolerance is how close a load must come to its target. It is under the sample's noise.
	tolerance = 0.015
	maxSweeps = 8
	// A stage with two pools is split between them while their prices are within
	// tieBand of each other, as gates would split it.
	tieBand = 0.15
	// Shards are priced exactly at shardLevels levels of headroom, and interpolated
	// between. The sample is spread over shardTiers quantiles of their prices.
	shardLevels = 5
	shardTiers  = 32
	// A demand curve has curvePoints points, is drawn from every curveStride'th
	// offer, and is redrawn every curveEvery.
	curvePoints = 8
	curveStride = 3
	curveEvery  = 2 * time.Second
)
