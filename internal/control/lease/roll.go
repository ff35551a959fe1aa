package lease

import (
	"cmp"
	"hash/fnv"
	"slices"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/base/spelling"
)

const (
	// doubtLife is how long a relay, or a gate that has ended, is remembered if it had extra work in hand.
	doubtLife = 2 * Max
	// A gate that was cut off may run that work still. Up to maxLost of those are remembered, for lostLife: a host that has crashed looks the same.
	lostLife, maxLost = 24 * time.Hour, 4096
	// forgetEvery is how often the roll is searched for gates to forget.
	forgetEvery = time.Second
)

// Roll is one leader's list of the gates and relays that a stop must hear from.
//
// A gate that is delegated is renewed by its relay alone. The roll then takes it to hold
// whatever any relay could have given it, until it claims again and shows otherwise.
type Roll struct {
	epoch   uint64
	settled mono.Time // when every predecessor's lease has run out
	members map[uint64]*member
	gates   []uint64 // in order, or nil after a change
	// delegates is the most that a delegated gate can have been given.
	delegates                   license
	confirmed, listed, searched mono.Time
	called                      uint64 // See Call.
}

// license is the last grant that allowed extra work.
type license struct {
	serial uint64
	ends   mono.Time
}

type member struct {
	relay, delegated bool
	// listed says that a relay is connected to it. Otherwise heard is when one last was, or it last claimed.
	listed bool
	heard  mono.Time
	// From its record: a hash of its address, and for how long it counts once it is silent.
	addr uint64
	life time.Duration

	license   license
	leaseEnds mono.Time
	// From its last claim: the serial that it has applied, whether it has never had a lease, and Claim.Running.
	applied                    uint64
	fresh, running             bool
	runningPlans, runningZones []string
}

// NewRoll opens the roll of a leader elected at or before now.
func NewRoll(now mono.Time, epoch uint64) *Roll {
	return &Roll{epoch: epoch, settled: now.Add(Max), members: map[uint64]*member{}, searched: now}
}

func (r *Roll) member(id uint64) *member {
	if r.members[id] == nil {
		r.members[id], r.gates = &member{life: lostLife}, nil
	}
	return r.members[id]
}

// Expect notes a gate that may hold an earlier leader's lease, and may never claim from this one.
func (r *Roll) Expect(now mono.Time, gate uint64) {
	if now < r.settled && r.members[gate] == nil {
		r.member(gate).heard = now
	}
}

// Grant notes a claim, and its answer: the grant numbered serial, which lasts until
// expires. Serials must not decrease. working says whether the grant allows any extra work.
func (r *Roll) Grant(now mono.Time, serial uint64, expires mono.Time, c Claim, working bool) {
	m, ours := r.member(c.Holder), c.Applied.precedes(Version{r.epoch, serial})
	// A relay repeats a gate's last claim for a while after the gate has left it.
	if m.applied == 0 || ours && c.Applied.Serial >= m.applied {
		m.runningPlans, m.runningZones = c.RunningPlans, c.RunningZones
		if m.relay, m.heard, m.fresh, m.running = c.Relay, now, c.Applied == (Version{}), c.Running; ours {
			m.applied = c.Applied.Serial
		}
	}
	if m.leaseEnds = expires; working {
		m.license = license{serial, expires}
	}
}

// GrantDelegates notes a grant that lets a relay's delegated gates do extra work.
func (r *Roll) GrantDelegates(serial uint64, expires mono.Time) {
	r.delegates = license{serial, expires}
}

// Call has every gate claim from the leader until it has applied a grant after serial.
func (r *Roll) Call(serial uint64) { r.called = max(r.called, serial+1) }

// Called rises whenever a Call asks for more.
func (r *Roll) Called() uint64 { return r.called }

// Scope is the work of one plan, or that for one zone's requests. The zero value is all extra work.
type Scope struct{ Plan, Zone string }

// Ended reports whether a gate has applied a grant after serial, and said that its work in a stopped scope has ended.
func (r *Roll) Ended(gate, serial uint64, in Scope) bool {
	m := r.members[gate]
	return m.applied > serial && !m.runs(in)
}

func (m *member) runs(in Scope) bool {
	return in == Scope{} && m.running || spelling.Among(m.runningPlans, in.Plan) || spelling.Among(m.runningZones, in.Zone)
}

// Delegate leaves a gate that has just claimed to its relay, unless more must be heard from it. It reports whether it did.
func (r *Roll) Delegate(gate uint64, stopped bool) bool {
	m := r.members[gate]
	if !m.listed || m.applied < r.called || m.running || len(m.runningPlans)+len(m.runningZones) > 0 || stopped && m.applied <= max(m.license.serial, r.delegates.serial) {
		return false
	}
	m.delegated = true
	return true
}

// Delegated reports whether a gate has ever been.
func (r *Roll) Delegated(gate uint64) bool {
	return r.members[gate] != nil && r.members[gate].delegated
}

// List notes which gates the relays are connected to at now.
func (r *Roll) List(now mono.Time, connected func(gate uint64) bool) {
	r.listed = now
	for id, m := range r.members {
		if m.listed {
			m.heard = max(m.heard, now)
		}
		m.listed = connected(id)
	}
}

// Locate notes a gate's address, and whether it is known to have ended.
func (r *Roll) Locate(gate uint64, addr string, ended bool) {
	if m := r.members[gate]; m != nil {
		hash := fnv.New64a()
		hash.Write([]byte(addr))
		if m.addr, m.life = hash.Sum64(), lostLife; ended {
			m.life = doubtLife
		}
	}
}

// Describe returns what a successor needs to know when to forget each of [Roll.Gates].
func (r *Roll) Describe() (addrs []uint64, livesS []uint32) {
	for _, id := range r.Gates() {
		m := r.members[id]
		addrs, livesS = append(addrs, m.addr), append(livesS, uint32(max(m.life-max(r.confirmed.Sub(m.heard), 0), doubtLife).Seconds()))
	}
	return addrs, livesS
}

// Inherit expects a predecessor's gates, as it described them. One of 0.4 did not, and had not learned which had ended.
func (r *Roll) Inherit(now mono.Time, gates, addrs []uint64, livesS []uint32) {
	for i, gate := range gates {
		m := r.member(gate)
		if m.heard, m.life = now, doubtLife; i < min(len(addrs), len(livesS)) {
			m.addr, m.life = addrs[i], time.Duration(livesS[i])*time.Second
		}
	}
}

// Confirm records that a quorum confirmed this leader in a round begun at started.
func (r *Roll) Confirm(started mono.Time) {
	if r.confirmed = max(r.confirmed, started); r.confirmed.Sub(r.searched) < forgetEvery {
		return
	}
	r.searched = r.confirmed
	r.forget()
}

// forget drops the members that are gone, but for the gates that may still be running extra work.
func (r *Roll) forget() {
	drop := func(id uint64) {
		delete(r.members, id)
		r.gates = nil
	}
	var lost []uint64
	taken := map[uint64]bool{}
	for id, m := range r.members {
		switch silent := r.confirmed.Sub(m.heard); {
		case m.listed:
			taken[m.addr] = m.addr != 0
		case silent > Max && r.idle(m), silent > doubtLife && m.relay, silent > m.life:
			drop(id)
		case silent > doubtLife:
			lost = append(lost, id)
		}
	}
	slices.SortFunc(lost, func(a, b uint64) int {
		return cmp.Or(cmp.Compare(r.members[b].heard, r.members[a].heard), cmp.Compare(a, b))
	})
	for i, id := range lost {
		if i >= maxLost || taken[r.members[id].addr] { // Another process has its port.
			drop(id)
		}
	}
}

// idle reports whether a member has said that it runs no extra work, and has been allowed none since.
func (r *Roll) idle(m *member) bool {
	allowed := m.license.serial
	if m.delegated {
		allowed = max(allowed, r.delegates.serial)
	}
	return !m.running && (m.applied > allowed || m.fresh && allowed == 0)
}

func (r *Roll) working(now mono.Time, m *member) bool {
	byDelegation := m.delegated && now < r.delegates.ends && (m.listed || r.listed.Sub(m.heard) < Max)
	return !r.idle(m) && (byDelegation || now < m.license.ends || m.overruns(now))
}

func (m *member) overruns(now mono.Time) bool { return m.running && now < m.leaseEnds }

// Gates lists those on the roll, in order. The caller must not change the list.
func (r *Roll) Gates() []uint64 {
	if r.gates == nil {
		for id, m := range r.members {
			if !m.relay {
				r.gates = append(r.gates, id)
			}
		}
		slices.Sort(r.gates)
	}
	return r.gates
}

// Overruns reports whether a gate that is still heard says that its work in a stopped scope has yet to end.
func (r *Roll) Overruns(now mono.Time, gate uint64, in Scope) bool {
	m := r.members[gate]
	return m.runs(in) && now < m.leaseEnds
}

// Progress is how far the gates are from doing no extra work.
type Progress struct {
	Gates int
	// Working may still hold a grant to do extra work, or say that they still run some.
	// Unheard hold none, but have not said that their work has ended.
	Working, Unheard int
	// WorkingRelays is as Working, for the relays.
	WorkingRelays int
	// Complete is false while earlier leases, which this roll never saw, may still run.
	Complete bool
}

// Progress counts the gates.
func (r *Roll) Progress(now mono.Time) Progress {
	p := Progress{Complete: r.confirmed >= r.settled}
	for _, m := range r.members {
		if !m.relay {
			p.Gates++
		}
		switch working := r.working(now, m); {
		case working && m.relay:
			p.WorkingRelays++
		case working:
			p.Working++
		case !r.idle(m) && !m.relay:
			p.Unheard++
		}
	}
	return p
}
