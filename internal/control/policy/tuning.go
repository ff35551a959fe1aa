package policy

import (
	"time"

	"github.com/lanternfeed/ebb/internal/client/choose"
	"github.com/lanternfeed/ebb/internal/control/census"
	"github.com/lanternfeed/ebb/internal/control/tail"
)

// Every constant of the leader's policy, with its reason. The client's are in
// package choose. A "memory" is the time in which old evidence fades to 1/e.

// Pace.
const (
	// tick is how often values are decided.
	tick = 30 * time.Second
	// step is how often the policy is restated as prices. Clients renew about once
	// a second, so more often would reach few of them.
	step = census.Step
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
	// Harm multiplies a pool's share by shareCut. While its test is in no doubt, it
	// is multiplied by shareRaise every raiseEvery: the time that a raise takes to arrive and be tested.
	// minShare leaves enough extra work to tell when the harm has passed.
	shareCut, shareRaise = 0.5, 1.5
	raiseEvery           = 7 * time.Second
	minShare             = 0.03

	// capUse leaves room under a cap for uneven slices and bursts.
	capUse = 0.97
)

// Cuts. Packages harm and governor have the rest.
const (
	// No toll aims under leastTolled attempts a second, so that prices can resolve them.
	// Exploration gets exploreAllowance of a limited plan's attempts at most.
	leastTolled, exploreAllowance = 1, 0.1
	// A plan is idle once idleAttempts in a row have done no work.
	idleAttempts = 10
	// Cells raise a new plan for about cellsStart after the fleet's trial has.
	cellsStart = 10 * time.Second
	// reportCovers is the longest that a client goes between reports.
	reportCovers = 3 * step
)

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
	// minSample is the fewest offers that prices are made from.
	minSample = 100

	rateMemory   = 2 * time.Second
	spareMemory  = 1500 * time.Millisecond
	statusMemory = 3 * time.Second
	// clientWindow is how long clients or gates may be silent before they count as absent.
	// Absent clients stay in the prices for up to clientMemory.
	clientWindow, clientMemory = census.ClientWindow, census.ClientMemory
	// idleAfter is how long after the last request status and explain say that there is no traffic.
	idleAfter = 10 * time.Second
	// forgetAfter drops an endpoint or a segment that has had no traffic.
	forgetAfter = tail.ForgetAfter
	// endpointIdle is when an endpoint with no traffic may lose its place to another.
	endpointIdle = time.Minute

	// The spare share of a core, until its gate has reported.
	priorSpareReserved      = 0.3
	priorSpareOpportunistic = 0.9

	// Sums of work rest on the last costMemory.
	costMemory = time.Second
	// A plan's use rests on the last useMemory, or on useAttempts if that goes further back. Gates and clients report at different times.
	useMemory   = 2 * time.Second
	useAttempts = 20
	// Nothing counts for longer than this, or one hung call would keep a limited plan from ever being measured again.
	longestUseMemory = time.Minute
	// Use past a limit is paid back over payBackIn, which is long enough for reports to show the effect.
	payBackIn = 4 * time.Second
	// A plan's limit is priced for its most requests of crestMemory, which outlasts a job that runs each minute.
	// Steady traffic has a crest too, of about crestChance times the root of its rate.
	crestMemory, crestChance = 70 * time.Second, 1.25
	// Even traffic, too, gives some zone or shard evenSkew times its part.
	evenSkew = 1.2
	// A stage that has been priced out for costTrusted sees its cost fade to the declared one, with the memory costDoubt.
	costTrusted, costDoubt = 3 * time.Second, 1500 * time.Millisecond
	// One that has never been measured may be declared mostOverstated times too high.
	mostOverstated = 1000
	// A cut for harm starves plans on purpose, and a lower cost would let more attempts past it.
	costTrustedInCut = 30 * time.Second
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
	// outageShadow is how long after a loss reports still hold attempts that it killed.
	outageShadow = 2 * time.Second
)

// shardTailMemory is for finding shards whose own p99 is under the cutoff. Package tail has the cutoff's other constants.
const shardTailMemory = 10 * time.Second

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

// Measuring value.
const (
	// The holdout grows from sure to unsure with the doubt about a plan's value.
	holdoutSure   = 0.02
	holdoutUnsure = choose.MostHeldOut
	// So does exploration, of each plan, as a share of requests.
	exploreSure   = 0.01
	exploreUnsure = 0.05
	// priorUnhinted is what a request with no hint is worth until it is measured.
	priorUnhinted = 1
)
