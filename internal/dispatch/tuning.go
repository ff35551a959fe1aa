package dispatch

import (
	"time"

	"github.com/lanternfeed/ebb/internal/ops/config"
	"github.com/lanternfeed/ebb/internal/wire/lanewire"
)

// Limits. Work that would pass one is refused at once.
const (
	// MaxOrders and MaxClientOrders limit the orders of a cell and of one client, and MaxParts an order's unanswered parts.
	MaxOrders, MaxClientOrders, MaxParts = 1 << 16, 1 << 14, 1024
	// MaxHeld and MaxClientHeld limit the bytes of orders, calls and replies that are kept.
	MaxHeld, MaxClientHeld = 256 << 20, 64 << 20
	// MaxShards is how many shards an order may fan out to.
	MaxShards = lanewire.MaxShards

	maxStores                     = config.MaxListed
	maxStages, maxDraws, maxPlans = 16, 8, 1024
	maxOrderSize, maxBesideCalls  = 32 << 10, 16 << 10
	maxClientPlans, maxCallKinds  = 32, 4096
	maxJob                        = lanewire.MaxEncoded
	// stepOverhead is the memory of a step, beyond its bytes.
	stepOverhead = 256
	// An answer over maxGathered takes long enough to send and decode that it does not wait for others.
	maxGathered = 32 << 10
	// maxUnseen is the bytes that may be on their way to a gate, beyond one job.
	maxUnseen = 2 << 20
	// A job over largeJob travels in pieces.
	largeJob = lanewire.LargeFrame

	// Whatever a peer says is held within these.
	maxWindow, maxNumber    = time.Minute, 1e15
	maxPriority, maxPace    = 1e12, 100.0
	leastSpare, maxVariance = 0.01, 1e3
)

// Watching gates.
const (
	// firstRedial and lastRedial bound the pause before a gate is dialed again.
	firstRedial, lastRedial = 20 * time.Millisecond, 500 * time.Millisecond
	// With less than leastLease left, clients are sent elsewhere. Their own attempts fade from about then.
	leastLease = 700 * time.Millisecond
	// So they are once orders have lacked a listed pool for missedFor, which is longer than a redial or the news of a loss takes.
	missedFor = time.Second
	// A gate is asked for a sign of life after busyQuiet if it has jobs, and otherwise after
	// idleQuiet. It has answerWithin to give one. Each is beyond its round trips.
	busyQuiet, idleQuiet = 25 * time.Millisecond, 250 * time.Millisecond
	answerWithin         = 20 * time.Millisecond
	busyCheck, idleCheck = 5 * time.Millisecond, 100 * time.Millisecond
	// Finished orders are forgotten together, every forgetEvery, so that each does not wake the process.
	forgetEvery = 20 * time.Millisecond
	// A host's pace rests on its last few jobs, and is forgotten over paceMemory.
	paceGain, paceMemory = 0.15, 2 * time.Second
)

// Costs.
const (
	// A cost is fitted again at most every learnEvery.
	learnEvery = 20 * time.Millisecond
	// A call starts if it has the chance worthTrying of ending in time. Each call moves the time for that by under quickStep of itself.
	worthTrying, quickStep = 0.25, 0.05
	// The usual share of a request in one call rests on about 1/shareGain of them.
	shareGain = 1.0 / 64
	// The gap between tests of a cost doubles from firstTestGap to lastTestGap.
	firstTestGap, lastTestGap = 250 * time.Millisecond, 2 * time.Second
)

// Plans that work out of the gates' sight.
const (
	// A plan has until returnWithin after its cutoff to say that it has returned.
	returnWithin = 100 * time.Millisecond
	// A store's window is forgotten when no plan has asked for it for storeMemory.
	storeMemory = 30 * time.Second
)

// Complaints.
const (
	// Each order moves a client's share of complaints by complaintGain. A client is content under
	// contentUnder, once it has had contentAfter orders. For contentFor, one over faultyOver is then not heard.
	complaintGain, contentUnder, faultyOver = 0.1, 0.1, 0.5
	contentAfter, contentFor                = 10, 5 * time.Second
)

// Admission. Harvest is flat around all of these, and journal/dispatcher.md has what each rule gains.
const (
	// An order needs laterTrips times as long left as it took to arrive.
	laterTrips = 1.5
	// whole is a share that counts as all of a stage, and usualShare a part's before the plan has said.
	whole, usualShare = 0.999, 0.25
	// A stage with hosts to choose from takes about beforeStretch times its parts' cost.
	beforeStretch = 2.5
	// Work that an order would go ahead of counts for behindWeight, since it is delayed in turn.
	behindWeight = 0.7
	// A stage's cost is uncertain by leastDoubt of itself.
	leastDoubt = 0.3
	// An order needs leastChance to be admitted, and is dropped under hopeless.
	leastChance, hopeless = 0.3, 0.11
	// A shard looks for hopeless orders after cullShare of an order's time, or after cullEach times their number squared if that is sooner.
	cullShare, cullEach = 0.03, time.Microsecond
	mostCulled          = 16
	// A plan that fails uses only some of what it is charged for: chargeShare from its
	// start, and switchCharge from the last moment for a second choice.
	chargeShare, switchCharge = 0.6, 0.25
	// A second choice made at that moment is had secondOdds as often as a first. It needs
	// switchRoom times its cost, and switchMargin for its wait.
	secondOdds, switchRoom, switchMargin = 0.75, 1.2, 6 * time.Millisecond
	// Where replicas batch, it also needs switchBatches times a batch's fixed time: for its own, and for the one before.
	switchBatches = 2
	// Chances are learned in classes of the score, from oddsMemory of orders and a prior worth oddsPrior.
	scoreClasses, scoreStep = 16, 0.33
	oddsMemory, oddsPrior   = 4 * time.Second, 10
	// An order of e times the usual priority ranks as if its cutoff were sooner by lean of its time.
	lean, usualGain = 0.35, 1.0 / 32
)

// Congestion.
const (
	// Losses are remembered for congestionMemory, as a share of congestionPrior more orders than there were.
	congestionMemory, congestionPrior = 2 * time.Second, 10
	// Their worth rests on the last worthOrders. No logarithm counts as over wildWorth from the mean.
	worthOrders, wildWorth = 32, 2
	// At a site that loses fullLoss of its orders, more work only takes the place of other work.
	fullLoss = 0.33
	// A plan pays for displacedElsewhere of its cost, since it may fail first. A shard loses most orders to baseline's bursts, and not to other plans.
	displacedElsewhere, displacedOnShards = 0.85, 0.25
)

// Binding.
const (
	// A job is sent to arrive feedAhead before its core is free. That covers a late timer.
	feedAhead = time.Millisecond
	// Where the end of a host's work is less sure than that, the next job waits for its word, or for overdueSigmas past the expected end.
	overdueSigmas = 2
	// A job goes to the best of fewHosts that are ready. The supply of more hosts than that is summed once in supplyLasts.
	fewHosts, supplyLasts = 16, time.Millisecond
	// feedDepth is how many parts that no host will take are passed over.
	feedDepth = 4
	// A host counts as nearer by turnWeight of the time since its last job, up to turnAge.
	turnAge, turnWeight = 20 * time.Millisecond, 0.02
	// A site is full while at most fullIdle of its spare cores have been idle, over about idleMemory.
	idleMemory, fullIdle = 500 * time.Millisecond, 0.15
	// A shard leaves more idle, between baseline's calls. Its bookings last for the stages before it and
	// stockReserve reserves, or e to the stockLean times that for an order of e times the usual priority.
	stockedIdle, stockReserve, stockLean = 0.35, 1.25, 0.5
	// A queue over shortQueue is looked through only once in shedEach times its length.
	shortQueue, shedEach = 32, time.Microsecond
	// In a full site, however far off the cutoff is, a plan waits for its first core only leadWait times
	// that stage's usual cost, or for one batch. It is refused at once if shedShare of the work ahead would take longer.
	leadWait, leastLeadWait, shedShare = 1.7, 10 * time.Millisecond, 0.6
	// Those waits are for a site of up to fewCores.
	fewCores = 5
	// startMargin is for the wait on the host, and for the jitter of the trip.
	startMargin = time.Millisecond
	// A rescue takes a replica from another plan, and is needless if baseline leaves the first copy alone.
	// So it comes early only as far as the first pool is busy: by rescueMargin times its share over calmBusy.
	rescueMargin, calmBusy = 3750 * time.Microsecond, 0.27
	// A host with wideSpare cores to spare is about as sure to finish a job as a replica is.
	wideSpare = 2
	// A pool has at most rescuesPerCore at once.
	rescuesPerCore = 2
	// rescueSlack is for the timer that starts a rescue, which is always a little late.
	rescueSlack = 1500 * time.Microsecond
	// A step goes to another host once baseline should keep it waiting for tripPatience round trips and leastPatience.
	tripPatience, leastPatience = 2, 2 * time.Millisecond
	maxSends, maxRefusals       = 3, 3
	// A host's overrun is the one that overdueShare of its jobs pass. It begins at firstOverrun, and each job moves it by under overrunStep.
	overdueShare, firstOverrun, mostOverrun, overrunStep = 0.15, 0.1, 1.0, 0.01
	// However much that is, jobs may join a batch for sureDelay of the time that its server waits for them.
	sureDelay = 0.3
	// A batch is sent early by batchLead of the one before, whose time is only an estimate.
	batchLead = 0.25
	// Clients are told when the fixed time of a pool's batches has changed by the factor batchCostChange.
	batchCostChange = 1.25
	// callersMemory is how long it is remembered who called a stage.
	callersMemory = 10 * time.Second
)
