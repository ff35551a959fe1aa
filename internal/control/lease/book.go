package lease

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
)

const (
	// Often one relay dispatches for all clients, while the others stand by to take over. So holders split evenly
	// all of a cap that leaves each demandRoom times its demand, and at least evenPart. The rest follows demand.
	evenPart, demandRoom = 0.03, 1.5
	// movingPart of what holders could use of a cap may be on its way between them, and so of use to none. Larger shifts go in steps.
	movingPart = 0.25
	// briefPart of a relay's slice lasts only BriefFor, so that a relay which takes over has it within 2 s. The
	// rest lasts as long as the lease, so that it outlasts an election. See journal/one-mechanism-for-caps.md.
	briefPart = 0.25
	// lastingPart of what holders could use outlasts a slow election, even during a shift. So what is moving comes out of the brief parts.
	lastingPart = 0.72
	// BriefFor is counted from the request, and is a little under two of a relay's rounds.
	BriefFor = 450 * time.Millisecond
	// briefGrace is for how long after its end a successor may extend a brief part, which covers a usual election.
	briefGrace = 700 * time.Millisecond
	// claimLife is how long a holder that has stopped claiming keeps its weight.
	claimLife = time.Second
	// horizonLead is how long before it may raise slices a leader moves the horizon, which takes a save and a quorum round.
	horizonLead = time.Second
	// recountGap bounds the work when many relays are late at once.
	recountGap = 50 * time.Millisecond
	// window is the span in which a cap's worth may be drawn.
	window = time.Second
)

// Claim is what a relay or a gate presents when it renews.
type Claim struct {
	Holder uint64
	// Relay marks the claim of a relay, for which Holder is an id that no gate has.
	Relay bool
	// Applied is the newest grant in force at the holder, which will accept no
	// older one.
	Applied Version
	// Held is the slices of that grant, which may have lapsed.
	Held map[string]float64
	// Drawn is what counts against a relay's slices now, and LongestPlan how long a plan that it admits
	// may run. A gate states neither, and is taken to have drawn all that it held.
	Drawn       map[string]float64
	LongestPlan time.Duration
	// Wants is its recent demand per second, with an entry for every cap that
	// it may draw on.
	Wants map[string]float64
	// Draws is the size of draw that most of that demand comes in, and CommonDraws
	// that of most calls. Each is zero if it is not known.
	Draws, CommonDraws map[string]float64
	// Configured stands in for Draws where no holder knows that.
	Configured map[string]float64
	// Running says that extra work from an earlier grant has yet to end.
	Running bool
	// RunningPlans and RunningZones are the stopped ones of which that is so.
	RunningPlans, RunningZones []string
}

// Book is one leader's account of who may be drawing on each cap. The holders are the relays, whose dispatchers
// see every plan and every call. A gate holds a slice only while a dispatcher of 0.3 sends it calls that draw.
//
// It counts each grant until the holder has applied a later one or the grant has run out,
// and each draw for a second more. So no second's draws add up to more than a cap.
//
// Slices that have lapsed are kept for their holder until the group has recorded a
// horizon past their grant. So a successor may revive every grant from the recorded
// horizon on, and an outage of the controllers is not followed by a wait for old leases.
// Their brief parts are not revived after briefGrace, and so need no horizon.
type Book struct {
	epoch     uint64
	settled   mono.Time // when no draw under a predecessor's lease counts any more
	confirmed mono.Time
	recountAt mono.Time // when the next brief part is free
	accounts  map[uint64]*account
	totals    map[string]float64
	caps      []tally // in order of name

	inherited Version // the horizon at the start of the term
	lapsed    uint64  // one more than the last serial whose slices have lapsed
	// horizon is known to every successor. recorded will be, once a quorum round
	// begun after recordedAt shows that none had taken office by then.
	horizon, recorded Version
	recordedAt        mono.Time
}

// tally is one cap. Sums over holders are adjusted as accounts change.
type tally struct {
	name    string
	total   float64
	shared  float64 // all of that but what is kept for holders that have fallen silent
	counted float64 // the most that holders may be using
	assured float64 // the least that they hold
	lasting float64 // that, without brief parts
	wanted  float64
	holders float64 // how many may draw on it
	// largestDraw is that of any holder that has been counted.
	largestDraw float64
	// pooled is the slices of the holders that take turns, and what those that wait keep.
	pooled map[uint64]float64
}

// NewBook opens the book of a leader elected at or before now. It allows no increase until earlier
// leases have run out. Even a group's first leader waits, since the group may have been made anew.
// horizon is the last that its predecessors recorded, or zero.
func NewBook(now mono.Time, epoch uint64, horizon Version) *Book {
	return &Book{epoch: epoch, settled: now.Add(Max + window), accounts: map[uint64]*account{}, inherited: horizon, horizon: horizon, recorded: horizon}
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
	for _, a := range b.accounts {
		for _, e := range a.open {
			if e.ends <= b.confirmed && len(e.slices) > 0 {
				b.lapsed = max(b.lapsed, e.serial+1)
			}
		}
		a.drop(&a.open, func(e entry) bool {
			return e.ends <= b.confirmed && (len(e.slices) == 0 || Version{b.epoch, e.serial}.Before(b.horizon))
		})
	}
	if !maps.Equal(caps, b.totals) {
		b.totals, b.caps = caps, nil
		for _, name := range slices.Sorted(maps.Keys(caps)) {
			b.caps = append(b.caps, tally{name: name, total: caps[name]})
		}
		for _, a := range b.accounts {
			a.stakes = nil
		}
	}
	b.recount(b.confirmed)
}

// recount frees what time alone frees, and sums the accounts afresh.
func (b *Book) recount(now mono.Time) {
	b.recountAt = math.MaxInt64
	for i, t := range b.caps {
		b.caps[i] = tally{name: t.name, total: t.total, shared: t.total}
	}
	var live []*account
	// In order, so that the sums round the same way in every simulated run.
	for _, id := range slices.Sorted(maps.Keys(b.accounts)) {
		a := b.accounts[id]
		b.recountAt = min(b.recountAt, max(a.age(now, b.confirmed), now.Add(recountGap)))
		silent := now.Sub(a.claimed) > claimLife
		if silent && a.claim.Wants != nil {
			a.claim.Wants, a.stakes = nil, nil
		}
		if silent && len(a.open)+len(a.drawn) == 0 {
			delete(b.accounts, id)
		}
		b.count(a, +1)
		for i := 0; silent && i < len(b.caps); i++ {
			b.caps[i].shared = max(b.caps[i].shared-a.stakes[i].most, 0)
		}
		live = append(live, a)
	}
	for i := range b.caps {
		if t := &b.caps[i]; t.wanted > 0 && t.fair(0, t.holders, t.wanted) < fewDraws*t.largestDraw {
			t.pool(now, t.name, live)
		}
	}
}

// Expires is the end of the leader's own lease. Confirm must have been called.
func (b *Book) Expires() mono.Time { return b.confirmed.Add(Max) }

// Grant answers a claim with the holder's slices, and counts them as the grant
// numbered serial, which lasts until Expires at most. Serials must not decrease.
func (b *Book) Grant(now mono.Time, serial uint64, c Claim) (granted Allowance) {
	if now >= b.recountAt {
		b.recount(now)
	}
	a := b.accounts[c.Holder]
	if a == nil {
		a = &account{}
		b.accounts[c.Holder] = a
	}
	b.count(a, -1)
	a.hear(now, c, Version{b.epoch, serial})

	// By the confirmation and not by now: a leader deposed before that point cannot
	// know that its successor has not extended those leases. Nor may it give away
	// what a successor could still revive of its predecessors' grants.
	if b.confirmed < b.settled || b.horizon.Epoch != b.epoch {
		granted.ExtendOnly, granted.Horizon = true, b.inherited
	}
	for i := range b.caps {
		t, name := &b.caps[i], b.caps[i].name
		if _, draws := a.claim.Wants[name]; draws {
			set(&granted.Slices, name, t.sliceFor(a, name, granted.ExtendOnly))
			if brief := t.briefPartOf(a.claim, granted.Slices[name]); brief > 0 && t.holders > 0 && !granted.ExtendOnly {
				set(&granted.Brief, name, brief)
			}
		}
	}
	tail := a.claim.LongestPlan + window
	a.open = append(a.open, entry{serial, granted.Slices, granted.Brief, b.Expires().Add(tail), now.Add(BriefFor + tail), now.Add(BriefFor + briefGrace)})
	a.stakes = nil
	b.count(a, +1)
	return granted
}

// sliceFor returns an account's next slice. The tally must leave that account out.
func (t *tally) sliceFor(a *account, name string, extendOnly bool) float64 {
	room := max(t.total-t.counted, 0)
	if extendOnly {
		return min(room, a.claim.Held[name])
	}
	if turn, takesTurns := t.pooled[a.claim.Holder]; takesTurns {
		return min(max(t.total*(1+2*rounding)-t.counted, 0), turn*(1+rounding))
	}
	want := a.claim.Wants[name]
	wanted := max(t.wanted, 0) + want
	least, _, _ := a.holds(name)
	keeps := min(least, max((1-movingPart)*min(t.total, wanted)-t.assured, t.mustLast(wanted)))
	return min(room, max(keeps, t.fair(want, t.holders+1, wanted)))
}

// mustLast is how much of the slice of a holder that the tally leaves out has to outlast an election.
func (t *tally) mustLast(wanted float64) float64 { return lastingPart*min(t.total, wanted) - t.lasting }

// briefPartOf is at least one draw, and leaves at least one. So a slice of under two has none.
// During a shift it is less, by what is on its way and so would be free as soon. The tally must leave the holder out.
func (t *tally) briefPartOf(c Claim, slice float64) float64 {
	draw := cmp.Or(c.Draws[t.name], c.Configured[t.name])
	if !c.Relay || slice < 2*draw {
		return 0
	}
	brief := min(max(briefPart*slice, draw*(1+sameSize)), slice/2)
	if _, takesTurns := t.pooled[c.Holder]; takesTurns {
		return brief
	}
	want := c.Wants[t.name]
	wanted := max(t.wanted, 0) + want
	if spare := slice - t.mustLast(wanted); spare < briefPart*slice {
		return spare
	}
	return brief - max(t.fair(want, t.holders+1, wanted)-slice, 0)
}

// fair is the slice due to one of so many holders, which want so much together.
func (t *tally) fair(want, holders, wanted float64) float64 {
	even := 1 / holders
	if wanted <= t.total*1e-9 || holders <= 1 || t.shared == 0 {
		return t.shared * even
	}
	part := min(max((1-demandRoom*wanted/t.shared)/(1-even), evenPart), 1)
	return t.shared * (part*even + (1-part)*want/wanted)
}

// count adds an account to the tallies, or takes it out.
func (b *Book) count(a *account, sign float64) {
	if a.stakes == nil {
		a.stakes = make([]stake, len(b.caps))
		for i := range a.stakes {
			s, name := &a.stakes[i], b.caps[i].name
			s.least, s.lasting, s.most = a.holds(name)
			s.want, s.draws = a.claim.Wants[name]
			s.draw = max(a.claim.Draws[name], a.claim.Configured[name])
		}
	}
	for i, s := range a.stakes {
		t := &b.caps[i]
		t.lasting += sign * s.lasting
		if t.assured, t.counted = t.assured+sign*s.least, t.counted+sign*s.most; s.draws {
			t.wanted, t.holders, t.largestDraw = t.wanted+sign*s.want, t.holders+sign, max(t.largestDraw, s.draw)
		}
	}
}

// Counted is the most that may be drawn on a cap, per second, under this leader's grants.
func (b *Book) Counted(name string) float64 {
	if i := slices.IndexFunc(b.caps, func(t tally) bool { return t.name == name }); i >= 0 {
		return max(b.caps[i].counted, 0)
	}
	return 0
}

func set(byCap *map[string]float64, name string, amount float64) {
	if *byCap == nil {
		*byCap = map[string]float64{}
	}
	(*byCap)[name] = amount
}

// less returns the slices without their brief parts.
func less(slices, brief map[string]float64) map[string]float64 {
	if len(brief) > 0 {
		slices = maps.Clone(slices)
		for name := range slices {
			slices[name] -= brief[name]
		}
	}
	return slices
}
