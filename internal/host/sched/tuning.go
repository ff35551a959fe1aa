package sched

import "time"

// MaxHeld limits the jobs that a gate holds for each core. Past it, the one of least value goes.
const MaxHeld = 256

// More than shortQueue waiting jobs are looked through only for those that are stuck behind baseline, once in sweepEvery.
const shortQueue, sweepEvery = 16, time.Millisecond

// maxPlans is how many plans' health is remembered.
const maxPlans = 1024

// mostAwaited is how many overtaken jobs are remembered for one dispatcher.
const mostAwaited = 64

// HeapEvery is how often Heap is due. A quiet period holds one whole interval.
const HeapEvery = quietPeriod / 2

// maxWindow bounds every time that a client states, so that none can pin memory.
const maxWindow = time.Minute

const (
	// usageMemory spans many of baseline's busy periods, and still follows a shift in load.
	usageMemory = time.Second

	// A job with no result counts for at most mostOverrun times its cost, or twice the time that it had. A frame tells of at most mostUnfinished.
	mostOverrun, mostUnfinished = 10, 32

	// budgetBurst is how much unused budget may be saved up.
	budgetBurst = 250 * time.Millisecond
	// closedPoll is how often a host that is turning work away looks whether it need not.
	closedPoll = 10 * time.Millisecond

	// While a job runs, Advance is due within pulse. A busy process may be up to mostLate with it.
	pulse, mostLate = 100 * time.Millisecond, 100 * time.Millisecond

	// Stalls behind paused jobs may meet one baseline call in callsPerStall, which keeps them beyond p99.
	callsPerStall, stallsSaved = 200, 4
	// The kernel counts the time of each running thread but the one that asks up to cpuLag late.
	// A pause that ends with its job is judged from leastStall beyond that.
	cpuLag, leastStall, stallCheck = 4 * time.Millisecond, time.Millisecond, 2 * time.Millisecond
	// Baseline that is idle by itself must be so for stallSpread times as long as usual, going by about idleMemory calls.
	stallSpread, idleMemory = 6, 200.0
	idleEvery               = 100 * time.Millisecond
	// A call is late if it takes lateBy times baseline's own p99, going by tailMemory calls, and over shortCall.
	lateBy, tailMemory, shortCall = 1.05, 1000, time.Millisecond
	// A pause in which no call ends for stuckAfter times as long is a stall, whatever the CPU does.
	stuckAfter = 2
	// mostUntold is how many long calls may wait for the next Advance.
	mostUntold = 512

	// Frames that only say how the host is may take newsShare of its idle time, at about newsCost each.
	newsShare = 0.01
	newsCost  = 15 * time.Microsecond
	newsBurst = 8
	// Dispatchers are told of free cores up to mostOpen, and only within interestFor of a job.
	mostOpen    = 3
	interestFor = time.Second
	// spread is the mean square of baseline's call times, over their mean squared.
	spread = 1.3

	// A queue of n calls is usual on a host whose idle share is about 1/n. It counts
	// as queueIdle times that, so that a host with room to spare rides out its bursts.
	queueIdle = 2.0

	// Under fullHeadroom a host takes no extra work, until it has roomyHeadroom.
	fullHeadroom, roomyHeadroom = 0.2, 0.25

	// A host with baseline on it is quiet for quietShare of the time, in periods
	// long enough for baseline's queue to forget the extra work before them.
	quietShare  = 0.025
	quietPeriod = 200 * time.Millisecond

	// A gate rests when more than about a quarter of its answers are of no use.
	// Otherwise a gate that fails fast is always the first to be free.
	blameGain  = 0.15
	blameDecay = 0.9
	blameLimit = 0.4
	blameRest  = 400 * time.Millisecond
	// A plan that was served within soundFor, and has not complained lately, shows that the gate is sound.
	soundFor = 10 * time.Second

	// A slice longer than longSlice may have held baseline up: the work does not
	// yield, helps the garbage collector, or was throttled by a CPU quota. If such
	// slices take over stallShare of a guardWindow, the gate halves its own share.
	longSlice   = 2 * time.Millisecond
	stallShare  = 0.03
	guardWindow = 500 * time.Millisecond
	guardRaise  = 0.05
	guardFloor  = 1.0 / 256

	// A gate that gives way to neighbors keeps enough work to see when they have gone, and is then back in about 6 s.
	courtesyFloor, courtesyRaise = 1.0 / 16, 1.25

	// Each 1% of a machine's time that is stolen adds about 5% to p99, and extra work can double
	// the loss. So the gate's share falls from all at starvedFrom to starvedShare near starvedFully.
	// One reading counts as starvedPause at most, since a single pause is over already.
	starvedFrom, starvedFully, starvedPause = 0.02, 0.04, 0.1
	starvedShare                            = 0.125
	starvedMemory                           = 2 * time.Second

	// Extra work may keep the garbage collector busy for collectingShare of the
	// host's time, which is too little to reach the p99, plus collectingRaise of
	// what baseline causes itself. A byte's cost is taken over many collections.
	collectingShare  = 0.005
	collectingRaise  = 0.2
	collectingMemory = time.Minute
	garbageMemory    = 500 * time.Millisecond
	// idleGarbageMemory spans a few jobs at a low share.
	idleGarbageMemory = 2 * time.Second
)
