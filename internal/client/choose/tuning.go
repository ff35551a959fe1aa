package choose

import "time"

// The client's constants. The leader's are in package policy.
const (
	// deadlineMargin is left between the cutoff and the deadline: a timer fires
	// about a millisecond late, and the reply still has to leave.
	deadlineMargin = 2 * time.Millisecond

	// TimerSlack is how late a Go timer fires in an idle process. The leader takes it off a cutoff that comes from a p99.
	// That is much of one under shortCutoff, so the client takes it back, all but alarmSlack, and sets an alarm for any under Punctual.
	TimerSlack, alarmSlack = time.Millisecond, 200 * time.Microsecond
	shortCutoff            = 15 * time.Millisecond
	Punctual               = shortCutoff + TimerSlack

	// A request's p99 is at least that of any of its calls, and may rise by a tenth. So calls in
	// a row may be held, all together, for one part in cutoffPerAllowance of a cutoff.
	cutoffPerAllowance = 10

	// MostHeldOut is the most that measuring keeps back, of the requests that would get a plan.
	MostHeldOut = 0.15

	// leastDither is how far each value is scaled up or down at random. Without it,
	// callers with no hints would all cross a price together, and no price could
	// admit just some of them.
	leastDither = 0.04
	// MostDither is for a plan with no hints whose value is not known yet. It leaves the choice
	// to chance even among requests of unequal size, which brings the answer about three times as soon.
	MostDither = 0.8
	// leastLeftOut is the least chance of winning no plan for which a token states the whole chance of treatment.
	leastLeftOut = 0.01

	// Attempts fade out over fadeTime, and end fadeMargin before the lease does,
	// so that the last one's parts also start inside it.
	fadeTime   = 500 * time.Millisecond
	fadeMargin = 100 * time.Millisecond

	// A lease with under staleLeft to run has missed a renewal, even on a large relay.
	// Its client may not have been told that p99 fell, so it takes staleTrim off the cutoff.
	// It goes on doing so for staleAfter, since the leader may not have heard of the fall either.
	staleLeft  = 2800 * time.Millisecond
	staleAfter = 1500 * time.Millisecond
	staleTrim  = 0.25

	// A regained lease is phased in over leaseRamp, after a random wait of up to
	// rampPhase. By then the client's demand is in the prices.
	leaseRamp = 1600 * time.Millisecond
	rampPhase = 500 * time.Millisecond

	// After a loss, requests do not turn to another plan for substituteAfter.
	// They then do so gradually, over substituteRamp.
	substituteAfter = 1500 * time.Millisecond
	substituteRamp  = 1500 * time.Millisecond

	// lossRelief is how much of reserved hosts' extra work is held back meanwhile, if all replicas are lost.
	lossRelief = 0.38

	// lossShare is the smallest drop in a pool's cores that holds substitution back.
	lossShare = 0.05

	// countsPerRenewal is how many requests a client counts between renewals, for
	// each endpoint's tail and each segment's ceilings. Counting all would make a busy
	// process's cores fight over the counters.
	countsPerRenewal = 256
	// ceilingMemory is the share of those counts that survives a renewal.
	ceilingMemory = 0.9
	// A ceiling binds for ceilingHolds, by when the leader's sample is wholly new, and is then lifted over ceilingLifts.
	ceilingHolds, ceilingLifts = 8 * time.Second, 4 * time.Second

	// A group's cutoff is trimmed while its baselines pass it less often than 1 in
	// 100, by tailSigmas. tailMemory is the share of a client's counts that survives
	// a renewal, but a thin client remembers leastRemembered requests, however long they take.
	tailSigmas      = 1.5
	tailMemory      = 0.98
	leastRemembered = 300
	// Until it has that many, it goes by its slowest baseline, which counts until it has faded
	// to slowestWeight. Its p99 may be longer, by unseenSlack over the number of its requests.
	slowestWeight, unseenSlack = 0.4, 10
	// A client whose p99 is under the last of TailMarks takes ownShare of it as its cutoff.
	ownShare = 0.85
	// It forgets an endpoint that the terms have left out for unlistedRenewals.
	unlistedRenewals = 120

	// A client's pace rests on about four baselines. Once their mean logarithm is paceSpreads
	// of one baseline's deviation under the usual, the cutoff falls with them, and faster, as tails do.
	paceGain, paceSpreads, paceSlope = 0.25, 0.3, 1.6
	// One request counts only so far, or a cache hit would pass for a quick system.
	paceLeast, paceMost = -1.5, 0.5
	busyPaceSample      = 61

	// A client's floor is the floorQuantile of its baselines' times for their size, once it has floorSamples.
	// Under farUnderFloor of it, one baseline may be a cache hit. No time counts for over mostRelative medians.
	floorQuantile, floorSamples, farUnderFloor, mostRelative = 0.03, 30, 0.4, 60
	// A baseline that is under the floor, or within floorBand of it, shortens the cutoff by that ratio to floorSlope,
	// and by mostFloorCut at most. The slope is steep because queues shrink too, and because most baselines meet
	// some queue and so show only a part of a fall. Each later baseline gives back floorRelease.
	floorBand, floorSlope, mostFloorCut, floorRelease = 0.93, 3, 0.7, 0.1
	// A dispatcher that watches for falls sees a small one better, so its clients act alone only on a deeper one.
	watchedPaceMargin, watchedFloorBand = 0.25, 1.05

	// All of that is for a client of thinClient requests between renewals, which must act on one or two. A busier one gives each
	// less weight, down to one part in mostBusier. It sees a fall within as short a time, and takes far fewer chance runs for one.
	// That is not for a cut of over sureFloorCut, which takes a baseline about a tenth under the floor.
	thinClient, mostBusier, sureFloorCut = 20, 6, 0.4
	// A request is large at largeSize times the mean, which each moves by sizeGain.
	largeSize, sizeGain = 1.5, 1.0 / 32

	// mostMisses is the longest run of late plans that a client counts. Each renewal
	// forgets one more than are excused, in case no plan fits the shorter cutoff.
	mostMisses = 6
	// A busy client meets a run as soon as a thin one meets one late plan, and meets more by chance.
	// So one is excused for each excuseEach requests between renewals, up to mostExcused.
	excuseEach, mostExcused = 25, 3
	// A late plan counts if it held the reply for missHeld of the cutoff. One that was
	// late beside a slow baseline only met the same queue.
	missHeld = 0.3

	// A cutoff is about 0.8 of p99, so a reply that leaves a third of it late is over the promise. An endpoint goes
	// by the longest class of stall that fits stallsInCutoff times into its cutoff. Timers alone are never leastStall late.
	stallsInCutoff, leastStall, stallClasses = 3, 4 * time.Millisecond, 8
	// Stalls are added up until they make a wholeStall, less harmlessStalls of the time between them: p99 allows for that.
	wholeStall, harmlessStalls = 16 * time.Millisecond, 0.01
	// Two whole ones within stallsApart halve the requests that may have a plan stallHalvings times, and so does each further
	// one in the time that undoing that takes. Those that mostStallHalvings leave cost little, and show whether plans work.
	stallsApart, stallHalvings, mostStallHalvings = time.Second, 2, 4
	// They double every stallDoubles, so that a process with little room nears its limit slowly.
	stallDoubles = 5 * time.Second
	// Recording an outcome costs a front end about as much as a plan does. Requests
	// that are held back get starvedSample of their tokens, which count for as much more.
	starvedSample = 1.0 / 16

	// CellTermsLast is how long a dispatcher's terms hold, unless it repeats them.
	CellTermsLast = 5 * time.Second
	// Under a cut a client may run ahead of its rate by cutBurst, or by one attempt. It waits at
	// most longestTurn for the next, since the cut's share does the work where clients are that thin.
	cutBurst, longestTurn = 100 * time.Millisecond, time.Second

	minSize, maxSize = 1e-6, 1e9
)

// missTrims is what a client takes off the cutoff, by how many plans in a row were late.
var missTrims = [mostMisses + 1]float64{0, 0.2, 0.3, 0.4, 0.4, 0.4, 0.4}
