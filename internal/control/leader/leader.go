// Package leader is the controller's leader without the I/O: one term of office. Time is passed in.
//
// It has three parts, each with a lock of its own, so that no renewal waits for the other two.
// The planner runs the policy, the placer puts gates in cells, and the Leader turns
// their latest results into leases. Relays renew their gates by themselves, so
// the work of renewing grows with the relays and not with the gates.
package leader

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/control/lease"
	"github.com/lanternfeed/ebb/internal/control/services"
	"github.com/lanternfeed/ebb/internal/ops/config"
	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// reportBytesPerSecond is the most of clients' reports, from all relays, if there are several services. It takes about a core to read.
// Past that relays merge them for longer.
const reportBytesPerSecond = 48 << 20

// Settings is what operators have decided.
type Settings = services.Settings

// Office is what a leader starts from.
type Office struct {
	// Epoch is the Raft term.
	Epoch    uint64
	Settings Settings
	// Saved is the last policy that a predecessor saved, or nil.
	Saved *ebbv1.PolicyState
	Key   []byte
	Seed  uint64
	// Pause sleeps for about 2 ms, while another goroutine takes a turn. It may be nil if Think takes them all.
	Pause func()
}

// Leader is safe for concurrent use.
type Leader struct {
	epoch   uint64
	planner *planner
	placer  placer
	saveNow atomic.Bool

	mu        sync.Mutex // taken after the planner's and the placer's
	key       []byte
	settings  Settings
	parts     map[string]*config.Config // of settings.Config, by service
	caps      capSizes
	book      *lease.Book
	roll      *lease.Roll
	confirmed mono.Time
	leased    bool
	serial    uint64
	cuts      uint64

	decided decision
	terms   map[string]*terms // by service
	// binding is by the number of each stop of one plan or zone.
	binding    map[uint64]binding
	called     uint64 // roll.Called, as the delegation has it
	placements map[uint64]placement
	recalled   []uint64
	delegation *ebbv1.Delegation
	relays     map[uint64]relayZones

	save       *ebbv1.PolicyState // the latest, which is at first the predecessor's
	unsaved    bool
	savedGates []uint64 // in order: those that the group holds, and will whatever becomes of a save
}

// New takes office at now, which must be no earlier than the election. The
// leader grants nothing before Confirm.
func New(now mono.Time, o Office) *Leader {
	l := &Leader{
		epoch: o.Epoch, key: o.Key, settings: o.Settings, parts: services.Parts(o.Settings.Config), caps: capsOf(o.Settings.Config), planner: newPlanner(now, o),
		book: lease.NewBook(now, o.Epoch, lease.VersionFrom(o.Saved.GetHorizon())), roll: lease.NewRoll(now, o.Epoch),
		save: o.Saved, savedGates: o.Saved.GetGates(), terms: map[string]*terms{}, relays: map[uint64]relayZones{},
	}
	l.roll.Inherit(now, l.savedGates, o.Saved.GetGateAddrs(), o.Saved.GetGateLivesS())
	l.noteScopedStops()
	l.Think(now)
	return l
}

// Confirm renews the leader's own lease, after a quorum round begun at started.
func (l *Leader) Confirm(started mono.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.confirmed, l.leased = started, true
	l.book.Confirm(started, l.caps.totals)
	l.roll.Confirm(started)
	l.stopDisobedient(started)
	l.forgetAskers(started)
}

// Set puts an operator's change in force, and counts it as a cut so that it is pushed. Stops, limits and caps bind
// gates and relays at once, and clients at each service's next turn or within obeyWithin. Pass the same Config pointer if that has not changed.
func (l *Leader) Set(s Settings) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if s.Config != l.settings.Config {
		l.parts, l.caps = services.Parts(s.Config), capsOf(s.Config)
	}
	l.settings = s
	l.planner.set(s)
	l.noteScopedStops()
	l.delegate()
	if l.cuts++; l.leased {
		l.book.Confirm(l.confirmed, l.caps.totals)
	}
}

// SetKey replaces the key that tokens are signed with, as an import does.
func (l *Leader) SetKey(key []byte) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.key = key
}

// Hear queues the reports in a relay's request for the policy. The caller must not change the request afterwards.
// thinkFirst marks a relay that comes straight from the predecessor. That shows the saved cutoffs to be recent, so
// its answer should wait a moment for Think or Settled, or its clients would go without cutoffs until their next terms.
func (l *Leader) Hear(req *ebbv1.RelayRequest) (thinkFirst bool) {
	thinkFirst = req.GetLeased() && req.GetTermsEpoch() == l.planner.savedEpoch
	l.planner.hear(req, thinkFirst)
	return thinkFirst
}

// Renew answers a relay's request, received at or before now. Only a relay's latest request needs an answer.
// It returns nil if the leader's own lease has run out. That runs from the last Confirm or the last Plan, neither of which waits for pricing.
// Each service's terms run from its own last turn, so one that is stuck ends only its own clients' leases.
// unixMs is the wall clock that stamps tokens and numbers the trials' slices.
func (l *Leader) Renew(now mono.Time, req *ebbv1.RelayRequest, unixMs int64) *ebbv1.RelayGrant {
	l.mu.Lock()
	defer l.mu.Unlock()
	expires := min(l.book.Expires(), l.decided.at.Add(lease.Max))
	if !req.GetEndsTerms() {
		expires = min(expires, l.termsExpire(req))
	}
	if !l.leased || expires <= now {
		return nil
	}
	l.planner.setClock(now, unixMs)
	l.serial++
	offer := lease.Offer{Version: lease.Version{Epoch: l.epoch, Serial: l.serial}, Request: req.GetRequest(), Life: lease.Life(expires, now)}
	grant := &ebbv1.RelayGrant{Offer: offer.Proto(), Key: l.key, UnixMs: unixMs}
	grant.CellPlan, grant.ZonePlans = l.placer.plan(now, req)
	l.noteZones(now, req)
	grant.MeanLoad = l.meanLoad(req.GetZone())
	if l.writeTerms(now, grant, req); len(l.decided.services) > 0 {
		grant.ReportBytesPerS = uint32(reportBytesPerSecond / len(l.relays))
	}
	if req.GetTermsEpoch() != l.epoch || req.GetDelegation() != l.delegation.Number {
		grant.Delegation = l.delegation
	}
	if !l.settings.Stopped {
		l.roll.GrantDelegates(l.serial, expires)
	}
	grant.OwnAllowance = l.allowRelay(now, expires, req)
	grant.Allowances = slices.Grow(grant.Allowances, len(req.GetClaims()))
	for _, claim := range req.GetClaims() {
		grant.Allowances = append(grant.Allowances, l.allowGate(now, expires, claim))
	}
	return grant
}

// Standing is what relays should hear. A rise in its cuts must reach them at once.
func (l *Leader) Standing() *ebbv1.Standing {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.leased {
		return &ebbv1.Standing{}
	}
	return &ebbv1.Standing{Epoch: l.epoch, Cuts: l.cuts}
}
