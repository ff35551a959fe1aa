// Package renew is a peer's side of the lease protocol, without the I/O: when
// to ask, when to give up on a relay, and what a client or gate makes of a grant.
package renew

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cenkalti/backoff/v5"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/wire/peerwire"
)

const (
	// askEvery, its jitter and basePatience add up to under a second, which is
	// how long a hung relay can keep a peer. So do peerwire.RelayBeat and basePatience,
	// for one that it has told to relax.
	askEvery     = 500 * time.Millisecond
	askJitter    = 50 * time.Millisecond
	basePatience = 300 * time.Millisecond
	// Patience doubles from the second timeout on, so that a slow link or an
	// overloaded relay does not set off a storm of reconnections.
	maxPatience  = 4 * time.Second
	strikeMemory = 10 * time.Second
	// A relay that answered for this long and then fell silent has a fault of its own, which adds no patience.
	proven = 4 * time.Second
	// A relay that is slow is not silent: patience is also this many times the
	// recent worst round trip, which fades by slowFade with each answer.
	slowMargin = 3
	slowFade   = 0.7
	// A dial, the first answer after it, and the answers of a relay with many clients get
	// at least herdPatience. Thousands that give up together make a busy moment last.
	herdPatience = time.Second
	// A peer that wakes this late was paused itself, and its answer may be unread.
	overslept = 100 * time.Millisecond

	firstBackoff = 50 * time.Millisecond
	maxBackoff   = time.Second
	// settled is the age at which a connection counts as having worked.
	settled = time.Second

	// A relay that answers but leaves the lease this short may be cut off from
	// the leader. No ordinary failover takes a lease so low.
	starved = 2200 * time.Millisecond
	// When the controllers are down no relay is better, so a peer stays this long at each, or up to three times that.
	// It must keep looking, since a relay that is cut off from a new leader looks the same.
	wanderEvery = 2 * time.Second
	// A peer that has just had a lease makes this many moves without waiting for its records' answers.
	// Most likely it is only its relay that is cut off, and then none will come.
	promptMoves = 2
	// A relay that fails every record for this long, or up to twice that, may be cut off
	// from the ledger. It outlasts an election, and doubles with each such move.
	maxRecordWait   = time.Minute
	firstRecordWait = 5 * time.Second

	// A peer that leaves it passes over up to maxSkips more that say the same. If all do, it is the ledger that is down.
	maxSkips = 2

	// awayFor is the least time before a peer goes back to its first relay,
	// which evens the load out again after a restart.
	awayFor = time.Minute
	// lingerFor is longer than a relay waits for a slow ledger.
	lingerFor = 70 * time.Second
)

// Action is what a peer should do now.
type Action int

// The actions.
const (
	Wait Action = iota
	Ask         // send a renewal
	Move        // close the connection and call Next
)

// Route paces one peer's renewals and picks its relay.
type Route struct {
	// Awaits, if set, reports whether a record of at least that age has had no answer on this connection.
	Awaits func(age time.Duration) bool

	rnd   *rand.Rand
	order []int // the relays in this peer's order; the first is home
	at    int   // -1 while the relay in use is not among them
	far   int   // how many of them, at the end, are known to be in another zone

	started, homing bool
	visiting        bool // It has left the relay at origin, which worked, to try its home.
	origin          int
	greeted         bool // NoLedger has been called on this connection
	connected       mono.Time
	answered        bool
	redials         backoff.ExponentialBackOff

	nextAsk         mono.Time
	waiting         bool
	asked, deadline mono.Time
	slow            time.Duration
	relaxed         bool
	excused         bool
	// The relay has sent a heartbeat on this connection, and owes some frame by beatBy.
	beats  bool
	beatBy mono.Time

	strikes int
	struck  mono.Time

	stayUntil mono.Time // zero while leases are healthy
	leaveAt   mono.Time // when to go home
	unhealthy bool
	restless  mono.Time // since when it has meant to leave, or zero
	prompt    int       // how many of promptMoves are left

	recordWaits backoff.ExponentialBackOff
	recordBy    mono.Time // zero while records get through
	unrecorded  bool
	noLedger    bool // what the last grant said
	skips       int  // how many more relays with no ledger it passes over
}

// NewRoute returns a route over at least one relay.
func NewRoute(relays int, seed uint64) *Route {
	rnd := rand.New(rand.NewPCG(seed, 0x72656c6179))
	return &Route{
		rnd: rnd, order: rnd.Perm(relays),
		redials: doubling(firstBackoff, maxBackoff), recordWaits: doubling(firstRecordWait, maxRecordWait),
	}
}

// doubling has no jitter, since the library's cannot be seeded.
func doubling(first, most time.Duration) backoff.ExponentialBackOff {
	return backoff.ExponentialBackOff{InitialInterval: first, Multiplier: 2, MaxInterval: most}
}

// Relist replaces the relays with a new list of at least one. current is the place in it of the relay
// in use, or -1. The peer draws a new home and goes there in its own time, so a new relay gets its share.
func (r *Route) Relist(now mono.Time, relays, current int) {
	r.order, r.visiting, r.far = r.rnd.Perm(relays), false, 0
	r.at, r.leaveAt = slices.Index(r.order, current), now.Add(r.upTo(awayFor))
}

// Next is called at the start, and after a dial fails or a connection ends. It
// returns the relay to dial and how long to wait first.
func (r *Route) Next(now mono.Time) (relay int, wait time.Duration) {
	if !r.started {
		r.started, r.at = true, 0
		r.redials.NextBackOff() // The shortest is for after a connection that worked.
		return r.order[0], 0
	}
	if r.answered && now.Sub(r.connected) >= settled {
		r.redials.Reset()
	}
	switch {
	case r.homing:
		r.origin, r.at = r.at, 0
	case r.visiting && r.origin > 0 && (!r.answered || r.unrecorded):
		r.at = r.origin
	default:
		r.at = (r.at + 1) % len(r.order)
	}
	r.answered, r.visiting, r.homing = false, r.homing, false
	return r.order[r.at], r.upTo(r.redials.NextBackOff())
}

// DialTimeout is how long the next dial may take.
func (r *Route) DialTimeout() time.Duration { return max(r.patience(), herdPatience) }

// TimedOut notes that a dial took too long.
func (r *Route) TimedOut(now mono.Time) {
	r.strikes, r.struck = min(r.strikes+1, 8), now
}

// Connected starts a connection. The first renewal is due at once.
func (r *Route) Connected(now mono.Time) {
	r.connected, r.nextAsk, r.waiting, r.unhealthy, r.beats = now, now, false, false, false
	r.recordBy, r.unrecorded, r.restless, r.greeted, r.noLedger = 0, false, 0, false, false
	r.leaveAt = now.Add(awayFor + r.upTo(awayFor))
}

// Heard notes a grant from the relay. left is what remains of the lease after it.
func (r *Route) Heard(now mono.Time, left time.Duration) {
	if r.waiting {
		r.slow = min(max(now.Sub(r.asked), time.Duration(slowFade*float64(r.slow))), maxPatience)
	}
	r.answered, r.waiting = true, false
	if now.Sub(r.struck) > strikeMemory {
		r.strikes = 0
	}
	r.expectBeat(now)
	// A slow answer shortens the lease too, and no other relay would mend that.
	r.unhealthy = left+r.slow < starved && now.Sub(r.connected) >= settled
	if left >= starved {
		if r.stayUntil, r.prompt = 0, promptMoves; r.at == 0 || now < r.leaveAt {
			r.restless = 0
		}
	}
}

// Far takes a grant's word on whether the relay is in another zone. Such a relay goes to the end of the
// order. If it was the peer's home, the peer tries the next at once. With all of them far, it stays where it is.
func (r *Route) Far(now mono.Time, far bool) {
	last := len(r.order) - 1
	if !far || r.at < 0 || r.at > last-r.far || r.far == last {
		return
	}
	if r.at == 0 {
		r.leaveAt = now
	}
	relay := r.order[r.at]
	r.order = append(slices.Delete(r.order, r.at, r.at+1), relay)
	r.at, r.far, r.visiting = last, r.far+1, false
}

// Recorded notes whether the relay got the ledger's answer to some records.
func (r *Route) Recorded(now mono.Time, answered bool) {
	switch {
	case answered:
		r.recordWaits.Reset()
		r.recordBy, r.unrecorded = 0, false
	case r.recordBy == 0:
		wait := r.recordWaits.NextBackOff()
		r.recordBy = now.Add(wait + r.upTo(wait))
	default:
		if r.unrecorded = now >= r.recordBy; r.unrecorded {
			r.skips = min(len(r.order)-2, maxSkips)
		}
	}
}

// NoLedger takes what a grant says of the relay's own calls of the ledger. A peer that has only
// come home turns back at once, and one that came in search of the ledger goes on. Any other counts
// it as it would a record's answer, since notices get none.
func (r *Route) NoLedger(now mono.Time, failing bool) {
	if failing && !r.unrecorded || !failing && r.noLedger {
		r.Recorded(now, !failing)
	}
	r.noLedger = failing
	switch {
	case r.greeted:
	case !failing:
		r.visiting, r.skips = false, 0
	case r.visiting || r.skips > 0:
		r.unrecorded, r.skips = true, r.skips-1
	}
	r.greeted = true
}

// Beat notes a heartbeat. It answers no renewal, which the relay may not be hearing.
func (r *Route) Beat(now mono.Time) {
	r.beats = true
	r.expectBeat(now)
}

// expectBeat is as impatient as a small relay's peer only once: if the next relay is
// late too, it is the whole system that is slow.
func (r *Route) expectBeat(now mono.Time) {
	patience := max(basePatience, slowMargin*r.slow)
	if r.strikes > 0 {
		patience = r.patience()
	}
	r.beatBy, r.excused = now.Add(peerwire.RelayBeat+patience), false
}

// Overdue reports whether Step may now give the relay up as silent.
func (r *Route) Overdue(now mono.Time) bool { return now >= r.overdue() }

// Excuse gives the relay more time, because it is the peer that is behind.
func (r *Route) Excuse(now mono.Time) {
	r.excused, r.deadline, r.beatBy = true, now.Add(r.patience()), now.Add(r.patience())
}

// overdue is when the relay will have been silent for too long.
func (r *Route) overdue() mono.Time {
	at := mono.Time(math.MaxInt64)
	if r.waiting {
		at = r.deadline
	}
	if r.beats && r.relaxed {
		at = min(at, r.beatBy)
	}
	return at
}

// Relax halves the rate of renewals and adds patience, as a relay with many
// clients asks, or undoes that.
func (r *Route) Relax(relaxed bool) { r.relaxed = relaxed }

// Hurry makes the next renewal due at once.
func (r *Route) Hurry(now mono.Time) { r.nextAsk = now }

// Step says what to do now, and takes it as done. Call it again at Wake, and
// after Heard. Only one renewal is outstanding at a time, so peers slow down with
// a relay that is overloaded.
func (r *Route) Step(now mono.Time) Action {
	switch overdue := r.overdue(); {
	case now >= overdue && now.Sub(overdue) > overslept && !r.excused:
		r.Excuse(now)
		return r.Step(now)
	case now >= overdue:
		if r.answered && r.asked.Sub(r.connected) >= proven {
			r.strikes = max(r.strikes-1, 0)
		}
		r.TimedOut(now)
		return Move
	case r.waiting:
		return Wait
	case r.unhealthy && r.hasAnother() && now >= r.stayUntil && (r.prompt > 0 || r.mayLeave(now)):
		if r.prompt = max(r.prompt-1, 0); r.stayUntil == 0 && len(r.order) > 2 {
			r.stayUntil = now // The lease lasts long enough to try two more relays, if the first is no better.
		} else {
			r.stayUntil = now.Add(wanderEvery + r.upTo(2*wanderEvery))
		}
		return Move
	case r.unrecorded && r.hasAnother():
		return Move
	case now < r.nextAsk:
		return Wait
	case r.at != 0 && now >= r.leaveAt && r.mayLeave(now):
		r.homing = true
		return Move
	}
	patience, interval := r.patience(), askEvery-askJitter+r.upTo(2*askJitter)
	if !r.answered {
		patience = r.DialTimeout()
	}
	if r.relaxed {
		interval += 2*peerwire.RelayBeat - askEvery - askJitter // Just short of a second heartbeat.
	}
	r.waiting, r.excused, r.asked, r.deadline, r.nextAsk = true, false, now, now.Add(patience), now.Add(interval)
	return Ask
}

// mayLeave keeps a peer at a relay that works until the records of the moment when it first meant
// to go have their answers. Those come only on this connection, and a slow ledger's would never be heard.
func (r *Route) mayLeave(now mono.Time) bool {
	r.restless = cmp.Or(r.restless, now)
	waited := now.Sub(r.restless)
	return r.Awaits == nil || waited >= lingerFor || !r.Awaits(waited)
}

func (r *Route) hasAnother() bool { return len(r.order) > 1 || r.at < 0 }

// Wake is when Step next has something to do.
func (r *Route) Wake() mono.Time {
	if r.waiting {
		return r.overdue()
	}
	return min(r.nextAsk, r.overdue())
}

func (r *Route) patience() time.Duration {
	base := basePatience
	if r.relaxed {
		base = herdPatience
	}
	return max(min(base<<max(r.strikes-1, 0), maxPatience), slowMargin*r.slow)
}

func (r *Route) upTo(d time.Duration) time.Duration { return time.Duration(r.rnd.Int64N(int64(d))) }
