package lease

import (
	"maps"
	"slices"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
)

const (
	// evenPart of a cap is split equally among the gates that may draw on it, so
	// that one with no recent demand can start. The rest follows demand.
	evenPart = 0.2
	// Often one relay dispatches for all clients, while the others stand by to take over. So relays split evenly
	// all of a cap that leaves each relaysRoom times its demand, and at least relaysEvenPart.
	relaysEvenPart, relaysRoom = 0.03, 1.5
	// movingPart of what gates could use of a cap may be on its way between them, and so of use to none. Larger shifts go in steps.
	movingPart = 0.25
	// claimLife is how long a gate that has stopped claiming keeps its weight.
	claimLife = time.Second
	// doubtLife is how long a gate that fell silent with extra work in hand is remembered.
	doubtLife = 2 * Max
	// horizonLead is how long before it may raise slices a leader moves the horizon, which takes a save and a quorum round.
	horizonLead = time.Second
)

// Claim is what a gate presents when it renews.
type Claim struct {
	Gate uint64
	// Relay marks the claim of a relay, for which Gate is an id that no gate has.
	Relay bool
	// Applied is the newest grant in force at the gate, which will accept no
	// older one.
	Applied Version
	// Held is the slices of that grant, which may have lapsed.
	Held map[string]float64
	// Wants is its recent demand per second, with an entry for every cap that
	// it may draw on.
	Wants map[string]float64
	// Draws is the size of draw that most of that demand comes in, and CommonDraws
	// that of most calls. Each is zero if it is not known.
	Draws, CommonDraws map[string]float64
	// Configured stands in for Draws where no gate knows that.
	Configured map[string]float64
	// Running says that extra work from an earlier grant has yet to end.
	Running bool
}

// Book is one leader's account of what every gate may be using. It counts each
// grant until the gate has applied a later one or the grant has run out, so the
// slices in force never add up to more than a cap. Gates are known by id, not
// by relay, so the death of a relay changes nothing here.
//
// Each cap is sliced twice over. Relays share it for the draws that plans declare, which
// they count at admission. Gates share it for the calls that reach them, which may be repeated.
//
// Slices that have lapsed are kept for their gate until the group has recorded a
// horizon past their grant. So a successor may revive every grant from the recorded
// horizon on, and an outage of the controllers is not followed by a wait for old leases.
type Book struct {
	epoch            uint64
	settled          mono.Time // when every predecessor's lease has run out
	confirmed        mono.Time
	accounts         map[uint64]*account
	caps, relaysCaps map[string]*tally

	inherited Version // the horizon at the start of the term
	lapsed    uint64  // one more than the last serial whose slices have lapsed
	// horizon is known to every successor. recorded will be, once a quorum round
	// begun after recordedAt shows that none had taken office by then.
	horizon, recorded Version
	recordedAt        mono.Time
}

type account struct {
	claim   Claim
	claimed mono.Time
	open    []entry // grants that may be in force, oldest first
	worked  uint64  // the last serial that let it do extra work
	idle    bool    // it has said that it runs no extra work, and has been allowed none since
	// turnAt is when its last turn at each cap began.
	turnAt map[string]mono.Time
}

type entry struct {
	serial  uint64
	expires mono.Time
	working bool
	slices  map[string]float64
}

// tally is one cap. Sums over gates are adjusted as accounts change.
type tally struct {
	total   float64
	relays  bool    // it is sliced among relays, and not gates
	counted float64 // the most that gates may be using
	assured float64 // the least that they hold
	wanted  float64
	gates   float64 // how many may draw on it
	// pooled is the slices of the gates that take turns, and what those that wait keep.
	pooled map[uint64]float64
}

// NewBook opens the book of a leader elected at or before now. It allows no increase until earlier
// leases have run out. Even a group's first leader waits, since the group may have been made anew.
// horizon is the last that its predecessors recorded, or zero.
func NewBook(now mono.Time, epoch uint64, horizon Version) *Book {
	return &Book{epoch: epoch, settled: now.Add(Max), accounts: map[uint64]*account{}, inherited: horizon, horizon: horizon, recorded: horizon}
}

// Horizon returns the horizon that the group should hold, and whether it has yet to
// be told. Call Recorded once it does.
func (b *Book) Horizon() (horizon Version, unrecorded bool) {
	if horizon = b.inherited; b.confirmed.Add(horizonLead) >= b.settled {
		horizon = Version{b.epoch, b.lapsed}
	}
	return horizon, b.recorded != horizon
}

// Recorded notes that the group holds a horizon that Horizon returned.
func (b *Book) Recorded(now mono.Time, horizon Version) {
	if b.recorded.Before(horizon) {
		b.recorded, b.recordedAt = horizon, now
	}
}

// Confirm records that a quorum confirmed this leader in a round begun at
// started, sets the caps (per second), and frees the grants that had run out by
// then. One that ran out later stays counted: a successor may have extended it.
func (b *Book) Confirm(started mono.Time, caps map[string]float64) {
	if b.confirmed = max(b.confirmed, started); started >= b.recordedAt {
		b.horizon = b.recorded
	}
	b.caps, b.relaysCaps = make(map[string]*tally, len(caps)), make(map[string]*tally, len(caps))
	for name, total := range caps {
		b.caps[name], b.relaysCaps[name] = &tally{total: total}, &tally{total: total, relays: true}
	}
	// In order, so that the sums round the same way in every simulated run.
	live := map[bool][]*account{} // by Claim.Relay
	for _, id := range slices.Sorted(maps.Keys(b.accounts)) {
		a := b.accounts[id]
		for _, e := range a.open {
			if e.expires <= b.confirmed && len(e.slices) > 0 {
				b.lapsed = max(b.lapsed, e.serial+1)
			}
		}
		a.open = slices.DeleteFunc(a.open, func(e entry) bool {
			return e.expires <= b.confirmed && (len(e.slices) == 0 || Version{b.epoch, e.serial}.Before(b.horizon))
		})
		if b.confirmed.Sub(a.claimed) > claimLife {
			a.claim.Wants = nil
			if len(a.open) == 0 && (a.idle || b.confirmed.Sub(a.claimed) > doubtLife) {
				delete(b.accounts, id)
				continue
			}
		}
		b.count(a, +1)
		live[a.claim.Relay] = append(live[a.claim.Relay], a)
	}
	for _, accounts := range live {
		for name, t := range b.capsOf(accounts[0]) {
			t.pool(b.confirmed, name, accounts)
		}
	}
}

func (b *Book) capsOf(a *account) map[string]*tally {
	if a.claim.Relay {
		return b.relaysCaps
	}
	return b.caps
}

// Expires is the end of the leader's own lease. Confirm must have been called.
func (b *Book) Expires() mono.Time { return b.confirmed.Add(Max) }

// Grant answers a claim with the gate's slices, and counts them as the grant
// numbered serial, which lasts until Expires. Serials must not decrease. working
// says whether the grant lets the gate do any extra work, which is for the caller
// to fill in.
func (b *Book) Grant(now mono.Time, serial uint64, c Claim, working bool) (granted Allowance) {
	a := b.accounts[c.Gate]
	if a == nil {
		a = &account{}
		b.accounts[c.Gate] = a
	}
	b.count(a, -1)
	// A relay repeats a gate's last claim for a while after the gate has left it.
	if ours := (Version{b.epoch, serial}); a.claim.Applied.precedes(ours) && (c.Applied.Epoch != b.epoch || c.Applied.Before(a.claim.Applied)) {
		c = a.claim
	} else {
		a.claim, a.claimed = c, now
		a.idle = !c.Running && (c.Applied == Version{} || c.Applied.precedes(ours) && c.Applied.Serial > a.worked)
		a.open = slices.DeleteFunc(a.open, func(e entry) bool { return c.Applied.precedes(ours) && e.serial < c.Applied.Serial })
	}
	if working {
		a.worked = serial
	}
	a.idle = a.idle && !working && (a.worked == 0 || c.Applied != Version{})

	// By the confirmation and not by now: a leader deposed before that point cannot
	// know that its successor has not extended those leases. Nor may it give away
	// what a successor could still revive of its predecessors' grants.
	if b.confirmed < b.settled || b.horizon.Epoch != b.epoch {
		granted.ExtendOnly, granted.Horizon = true, b.inherited
	}
	for name, t := range b.capsOf(a) {
		want, draws := c.Wants[name]
		if !draws {
			continue
		}
		// The tally leaves this gate out at present, so room is all that it may have.
		slice := max(t.total-t.counted, 0)
		if granted.ExtendOnly {
			slice = min(slice, c.Held[name])
		} else if turn, takesTurns := t.pooled[c.Gate]; takesTurns {
			slice = min(max(t.total*(1+2*rounding)-t.counted, 0), turn*(1+rounding))
		} else {
			wanted := max(t.wanted, 0) + want
			least, _ := a.holds(name)
			keeps := min(least, (1-movingPart)*min(t.total, wanted)-t.assured)
			slice = min(slice, max(keeps, t.fair(want, t.gates+1, wanted)))
		}
		if granted.Slices == nil {
			granted.Slices = map[string]float64{}
		}
		granted.Slices[name] = slice
	}
	a.open = append(a.open, entry{serial: serial, expires: b.Expires(), working: working, slices: granted.Slices})
	b.count(a, +1)
	return granted
}

// fair is the slice due to one of so many gates, which want so much together.
func (t *tally) fair(want, gates, wanted float64) float64 {
	even := 1 / gates
	if wanted <= t.total*1e-9 {
		return t.total * even
	}
	part := evenPart
	if t.relays && gates > 1 {
		part = min(max((1-relaysRoom*wanted/t.total)/(1-even), relaysEvenPart), 1)
	}
	return t.total * (part*even + (1-part)*want/wanted)
}

// holds bounds the gate's slice of a cap, whichever of its open grants is in force.
func (a *account) holds(name string) (least, most float64) {
	for i, e := range a.open {
		if slice := e.slices[name]; i == 0 {
			least, most = slice, slice
		} else {
			least, most = min(least, slice), max(most, slice)
		}
	}
	return least, most
}

// count adds an account to the tallies, or takes it out.
func (b *Book) count(a *account, sign float64) {
	for name, t := range b.capsOf(a) {
		least, most := a.holds(name)
		t.assured, t.counted = t.assured+sign*least, t.counted+sign*most
		if want, draws := a.claim.Wants[name]; draws {
			t.wanted += sign * want
			t.gates += sign
		}
	}
}

// Counted is the most that the gates may be drawing on a cap, per second, under
// this leader's grants.
func (b *Book) Counted(name string) float64 {
	if t := b.caps[name]; t != nil {
		return max(t.counted, 0)
	}
	return 0
}

// Expect notes a gate that may hold an earlier leader's lease, and may never claim from this one.
func (b *Book) Expect(now mono.Time, gate uint64) {
	if b.accounts[gate] == nil && now < b.settled {
		b.accounts[gate] = &account{claimed: now}
	}
}

// Gates lists those that have an account, in order.
func (b *Book) Gates() []uint64 {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(b.accounts)), func(id uint64) bool { return b.accounts[id].claim.Relay })
}

// Progress is how far the gates are from doing no extra work.
type Progress struct {
	Gates int
	// Working may still hold a grant to do extra work, or say that they still run some.
	// Unheard hold none, but have not said that their work has ended.
	Working, Unheard int
	// WorkingRelays is as Working, for the relays.
	WorkingRelays int
	// Complete is false while earlier leases, which this book never saw, may still run.
	Complete bool
}

// Overrunning reports whether a gate says that extra work from an earlier grant has yet to end.
func (b *Book) Overrunning(now mono.Time, gate uint64) bool {
	a := b.accounts[gate]
	return a != nil && a.claim.Running && slices.ContainsFunc(a.open, func(e entry) bool { return e.expires > now })
}

// Progress counts the gates.
func (b *Book) Progress(now mono.Time) Progress {
	p := Progress{Complete: b.confirmed >= b.settled}
	for _, a := range b.accounts {
		if !a.claim.Relay {
			p.Gates++
		}
		switch working := slices.ContainsFunc(a.open, func(e entry) bool { return (e.working || a.claim.Running) && e.expires > now }); {
		case working && a.claim.Relay:
			p.WorkingRelays++
		case working:
			p.Working++
		case !a.idle && !a.claim.Relay:
			p.Unheard++
		}
	}
	return p
}
