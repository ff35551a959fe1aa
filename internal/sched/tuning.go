package sched

import "time"

// MaxHeld limits the tickets, bookings and jobs that a gate holds for each
// core. Past it, the ticket of least value goes.
const MaxHeld = 256

// HeapEvery is how often Heap is due. A quiet spell holds one whole interval.
const HeapEvery = quietSpell / 2

// maxWindow bounds every time that a client states, so that none can pin memory.
const maxWindow = time.Minute

const (
	// usageMemory spans many of baseline's busy periods, and still follows a shift in load.
	usageMemory = time.Second

	// offerGrace is added to twice the usual answer time before an unanswered
	// offer's core is offered to someone else.
	offerGrace = 500 * time.Microsecond
	// maxAnswerTime keeps one far or frozen client from making the gate wait for all.
	maxAnswerTime = 15 * time.Millisecond
	// offerTrips is how many round trips of work a gate tries to have on the way. An offer that is declined costs one.
	offerTrips = 3
	// leastAccepted bounds how far a gate overbooks its offers.
	leastAccepted = 0.25

	// costMemory is how long a learned cost is trusted with no new sample. A gate
	// that has learned to refuse everything must find out when that is over.
	costMemory = 500 * time.Millisecond
	costGain   = 0.2
	maxCosts   = 1024

	// bookRoom is how much of the spare time expected in its window a booking of the
	// usual priority may count on. The rest is for baseline's bad luck. The room goes
	// with the root of the priority, up to boldestBooking times as much.
	bookRoom       = 0.8
	boldestBooking = 2
	// The usual priority rests on some tens of bookings, each counted as at most highestBid times it.
	bidGain, highestBid, otherScale = 1.0 / 32, 3, 100
	// bookAhead is how many bookings of the usual size may be ahead of one, for each core.
	bookAhead = 1.5

	// budgetBurst is how much unused budget may be saved up.
	budgetBurst = 250 * time.Millisecond
	// budgetPoll is how often tickets that wait only for budget are looked at.
	budgetPoll = 2 * time.Millisecond

	// Tickets may take chatterShare of the idle CPU, at about ticketCost each with
	// their offers and cancellations. Past freshChatter of that allowance no plan
	// may begin, and past all of it clients are told to stay away.
	chatterShare    = 0.035
	ticketCost      = 20 * time.Microsecond
	chatterBurst    = 200 * time.Millisecond
	leastChatter    = 8
	freshChatter    = 0.6
	stayAwayUnit    = 25 * time.Millisecond
	longestStayAway = 3 * time.Second

	// A queue of n calls is usual on a host whose idle share is about 1/n. It counts
	// as queueIdle times that, so that a host with room to spare rides out its bursts.
	queueIdle = 2.0

	// Under fullHeadroom, clients are dismissed. They come back at roomyHeadroom, or after the dismissal.
	fullHeadroom, roomyHeadroom = 0.2, 0.25
	dismissal                   = 15 * time.Second

	// A host with baseline on it is quiet for quietShare of the time, in spells
	// long enough for baseline's queue to forget the extra work before them.
	quietShare = 0.025
	quietSpell = 200 * time.Millisecond

	// A gate rests when more than about a quarter of its answers are of no use.
	// Otherwise a gate that fails fast is always the first to be free.
	blameGain  = 0.15
	blameDecay = 0.9
	blameLimit = 0.4
	blameRest  = 400 * time.Millisecond

	// A slice longer than longSlice may have held baseline up: the work does not
	// yield, helps the garbage collector, or was throttled by a CPU quota. If such
	// slices take over stallShare of a guardWindow, the gate halves its own share.
	longSlice   = 2 * time.Millisecond
	stallShare  = 0.03
	guardWindow = 500 * time.Millisecond
	guardRaise  = 0.05
	guardFloor  = 1.0 / 256

	// Extra work may keep the garbage collector busy for collectingShare of the
	// host's time, which is too little to reach the p99, plus collectingRaise of
	// what baseline causes itself. A byte's cost is taken over many collections.
	collectingShare  = 0.005
	collectingRaise  = 0.2
	collectingMemory = time.Minute
	garbageMemory    = 500 * time.Millisecond
)
