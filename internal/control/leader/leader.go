// Package leader is the controller's leader without the I/O: one term of office.
// It feeds the policy, and turns its decisions into leases for relays and
// allowances for gates. Time is passed in.
package leader

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/control/cells"
	"github.com/lanternfeed/ebb/internal/control/directory"
	"github.com/lanternfeed/ebb/internal/control/lease"
	"github.com/lanternfeed/ebb/internal/control/policy"
	"github.com/lanternfeed/ebb/internal/ops/config"
	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// Settings is what operators have decided.
type Settings struct {
	Config  *config.Config
	Stopped bool
	// Limit is the share of spare capacity allowed. 1 is no limit.
	Limit float64
}

// Office is what a leader starts from.
type Office struct {
	// Epoch is the Raft term.
	Epoch    uint64
	Settings Settings
	// Saved is the last policy that a predecessor saved, or nil.
	Saved *ebbv1.PolicyState
	Key   []byte
	Seed  uint64
}

// Leader is not safe for concurrent use.
type Leader struct {
	epoch     uint64
	key       []byte
	settings  Settings
	brain     *policy.Brain
	book      *lease.Book
	confirmed mono.Time
	leased    bool

	serial       uint64
	cuts         uint64
	out          policy.Output
	termsNumber  uint64
	encoded      []byte
	unsentShards int                // those that the terms have no room for
	drawn        map[string]draws   // by pool
	declared     draws              // by whole plans
	save         *ebbv1.PolicyState // the latest, which is at first the predecessor's
	unsaved      bool
	savedGates   []uint64 // in order: those that the group holds, and will whatever becomes of a save

	gatesVersion uint64
	gates        int
	zones        cells.Zones
	fitting      []*ebbv1.GateRecord // those that fit the configuration, when the cells were last formed
	formed       mono.Time
	relays       map[uint64]relayZones
}

// New takes office at now, which must be no earlier than the election. The
// leader grants nothing before Confirm.
func New(now mono.Time, o Office) *Leader {
	l := &Leader{
		epoch: o.Epoch, key: o.Key, settings: o.Settings, drawn: capsByPool(o.Settings.Config), declared: capsOfPlans(o.Settings.Config),
		brain: policy.New(o.Settings.Config, o.Saved, now, o.Seed), book: lease.NewBook(now, o.Epoch, lease.VersionFrom(o.Saved.GetHorizon())),
		save: o.Saved, savedGates: o.Saved.GetGates(), relays: map[uint64]relayZones{},
	}
	for _, gate := range l.savedGates {
		l.book.Expect(now, gate)
	}
	l.brain.SetLimit(now, o.Settings.Limit)
	l.brain.Stop(now, o.Settings.Stopped)
	return l
}

// draws is the most that any stage is configured to draw, by cap.
type draws = map[string]float64

func capsByPool(cfg *config.Config) map[string]draws {
	drawn := map[string]draws{}
	for _, plan := range cfg.Plans {
		for _, stage := range plan.Stages {
			for _, draw := range stage.Draws {
				for _, pool := range []string{stage.Pool, cmp.Or(stage.Or, stage.Pool)} {
					if drawn[pool] == nil {
						drawn[pool] = draws{}
					}
					drawn[pool][draw.Cap] = max(drawn[pool][draw.Cap], draw.PerSize)
				}
			}
		}
	}
	return drawn
}

// Confirm renews the leader's own lease, after a quorum round begun at started.
func (l *Leader) Confirm(now, started mono.Time) {
	l.advance(now)
	l.confirmed, l.leased = started, true
	l.book.Confirm(started, l.out.Caps)
}

// Set puts an operator's change in force, and counts it as a cut so that it is
// pushed. Pass the same Config pointer if that has not changed.
func (l *Leader) Set(now mono.Time, s Settings) {
	if s.Config != l.settings.Config {
		l.brain.SetConfig(now, s.Config)
		l.drawn, l.declared = capsByPool(s.Config), capsOfPlans(s.Config)
	}
	if s.Limit != l.settings.Limit {
		l.brain.SetLimit(now, s.Limit)
	}
	if s.Stopped != l.settings.Stopped {
		l.brain.Stop(now, s.Stopped)
	}
	l.settings = s
	l.cuts++
	l.advance(now)
	if l.leased {
		l.book.Confirm(l.confirmed, l.out.Caps)
	}
}

// Gates forms the cells from the gates that fit the configuration, and tells the policy of the usable gates if they have changed.
func (l *Leader) Gates(now mono.Time, d *directory.Directory) {
	if d.Version() != l.gatesVersion || now.Sub(l.formed) >= cells.FormEvery {
		l.formed = now
		l.fitting = slices.DeleteFunc(slices.AppendSeq(l.fitting[:0], d.Records()), func(r *ebbv1.GateRecord) bool { return !gateOf(r).Fits(l.settings.Config) })
		l.zones.Form(now, l.fitting, l.formedLoads(now))
	}
	if d.Version() == l.gatesVersion {
		return
	}
	var gates []policy.Gate
	for r := range d.Records() {
		if l.book.Expect(now, r.GetId()); r.GetUsable() || r.GetMisfit() {
			gates = append(gates, gateOf(r))
		}
	}
	l.gatesVersion, l.gates = d.Version(), len(gates)
	l.brain.Gates(now, gates)
}

func gateOf(r *ebbv1.GateRecord) policy.Gate {
	return policy.Gate{Pool: r.GetPool(), Shard: r.GetShard(), Cores: int(r.GetCores())}
}

// Estimates passes the ledger's estimates to the policy.
func (l *Leader) Estimates(now mono.Time, e *ebbv1.Estimates) { l.brain.Estimates(now, e) }

func (l *Leader) advance(now mono.Time) {
	out := l.brain.Advance(now)
	if out.Terms != l.out.Terms {
		// Names have passed protobuf's or the configuration's check for UTF-8, so this
		// cannot fail. If it did, empty terms would allow nothing.
		var terms *ebbv1.Terms
		terms, l.unsentShards = fit(out.Terms)
		l.encoded, _ = proto.Marshal(terms)
		l.termsNumber++
	}
	if out.Cut {
		l.cuts++
	}
	if out.Save != nil {
		l.save, l.unsaved = out.Save, true
		l.save.Epoch = l.epoch
	}
	l.out = out
}

// Renew answers a relay's request, received at now, or returns nil if the
// leader's own lease has run out. The policy is advanced on the way, so one that
// is stuck renews nothing. unixMs is the wall clock that stamps tokens and times quiet periods.
func (l *Leader) Renew(now mono.Time, req *ebbv1.RelayRequest, unixMs int64) *ebbv1.RelayGrant {
	if req.GetReport() != nil {
		l.brain.Report(now, req.GetReport())
	}
	if req.GetLeased() && req.GetTermsEpoch() == l.save.GetEpoch() {
		l.brain.InForce(now, req.GetTermsNumber())
	}
	if !l.leased || l.book.Expires() <= now {
		return nil
	}
	l.brain.SetClock(now, unixMs)
	l.advance(now)
	l.serial++
	offer := lease.Offer{
		Version: lease.Version{Epoch: l.epoch, Serial: l.serial},
		Request: req.GetRequest(), Life: lease.Life(l.book.Expires(), now),
	}
	grant := &ebbv1.RelayGrant{Offer: offer.Proto(), TermsNumber: l.termsNumber, Cuts: l.cuts, Key: l.key, UnixMs: unixMs}
	grant.CellPlan, grant.ZonePlans = l.zones.Plan(now, req)
	l.noteZones(now, req)
	grant.MeanLoad = l.meanLoad(req.GetZone())
	if req.GetTermsEpoch() != l.epoch || req.GetTermsNumber() != l.termsNumber {
		grant.Terms = append([]byte{}, l.encoded...)
	}
	grant.OwnAllowance = l.allowRelay(now, req)
	for _, claim := range req.GetClaims() {
		grant.Allowances = append(grant.Allowances, l.allow(now, claim))
	}
	return grant
}

// allow gives a gate of a pool that is not configured a lease with no share. So it does
// a gate that the group has yet to store, which a successor's stop would not count.
func (l *Leader) allow(now mono.Time, c *ebbv1.GateClaim) *ebbv1.GateAllowance {
	budget := l.out.Pools[c.GetPool()]
	a := &ebbv1.GateAllowance{Gate: c.GetGate(), Share: budget.Share, Opportunistic: budget.Opportunistic}
	a.Cells, a.ZoneCells = l.zones.Cells(c.GetGate())
	if _, stored := slices.BinarySearch(l.savedGates, c.GetGate()); !stored || l.settings.Stopped {
		a.Share, a.Stopped = 0, l.settings.Stopped
	}
	_, listed := l.out.Pools[c.GetPool()]
	a.Misfit = listed && !policy.Gate{Pool: c.GetPool(), Shard: c.GetShard()}.Fits(l.settings.Config)
	var caps draws
	if !a.Misfit {
		caps = l.drawn[c.GetPool()]
	}
	granted := l.book.Grant(now, l.serial, claimOf(c, caps), !a.Stopped) // A warm-up needs no share.
	a.Slices, a.ExtendOnly, a.Horizon = granted.Slices, granted.ExtendOnly, granted.Horizon.Proto()
	return a
}

// maxRate keeps sums of gates' figures finite.
const maxRate = 1e18

func rate(x float64) float64 {
	if math.IsNaN(x) {
		return 0
	}
	return min(max(x, 0), maxRate)
}

// Standing is what relays should hear. A rise in its cuts must reach them at once.
func (l *Leader) Standing() *ebbv1.Standing {
	if !l.leased {
		return &ebbv1.Standing{}
	}
	return &ebbv1.Standing{Epoch: l.epoch, Cuts: l.cuts}
}

// TakeSave returns the state to replicate for a successor, or nil if there is
// nothing new. Call Saved once it has been.
func (l *Leader) TakeSave() *ebbv1.PolicyState {
	horizon, unrecorded := l.book.Horizon()
	gates := l.book.Gates()
	if !l.unsaved && !unrecorded && slices.Equal(gates, l.savedGates) {
		return nil
	}
	save := proto.CloneOf(cmp.Or(l.save, &ebbv1.PolicyState{}))
	save.Horizon, save.Gates, l.unsaved = horizon.Proto(), gates, false
	fitSave(save)
	l.savedGates = slices.DeleteFunc(slices.Clone(l.savedGates), func(gate uint64) bool {
		_, stays := slices.BinarySearch(gates, gate)
		return !stays
	})
	return save
}

// Saved notes that the group holds a state from TakeSave.
func (l *Leader) Saved(now mono.Time, s *ebbv1.PolicyState) {
	l.book.Recorded(now, lease.VersionFrom(s.GetHorizon()))
	l.savedGates = s.GetGates()
}

// Confirmation says how far a stop has reached.
func (l *Leader) Confirmation(now mono.Time) *ebbv1.Confirmation {
	p := l.book.Progress(now)
	return &ebbv1.Confirmation{
		Confirmed: l.settings.Stopped && p.Working+p.WorkingRelays == 0 && p.Complete, Stopped: l.settings.Stopped, WorkingRelays: uint32(p.WorkingRelays),
		Gates: uint32(p.Gates), Working: uint32(p.Working), Unheard: uint32(p.Unheard), AwaitsOldLeases: !p.Complete,
	}
}

// mostNamed is how many gates Overrunning names.
const mostNamed = 5

// Overrunning names the first gates, by address, whose handlers keep a stop from being confirmed.
func (l *Leader) Overrunning(now mono.Time, d *directory.Directory) (gates []*ebbv1.OverrunningGate) {
	for r := range d.Records() {
		if l.book.Overrunning(now, r.GetId()) {
			gates = append(gates, &ebbv1.OverrunningGate{Pool: r.GetPool(), Addr: r.GetAddr()})
		}
	}
	slices.SortFunc(gates, func(a, b *ebbv1.OverrunningGate) int { return cmp.Compare(a.GetAddr(), b.GetAddr()) })
	return gates[:min(len(gates), mostNamed)]
}

// Status fills in the parts of the cluster's status that the leader knows.
func (l *Leader) Status(now mono.Time) *ebbv1.ClusterStatus {
	s := &ebbv1.ClusterStatus{Epoch: l.epoch, Policy: l.brain.Status(now), Gates: uint32(l.gates), Granted: map[string]float64{}, Zones: l.zoneStatus(now)}
	if l.settings.Stopped {
		s.UnstoppedGates = uint32(l.book.Progress(now).Working)
	}
	if l.unsentShards > 0 {
		s.Policy.Notes = append(s.Policy.Notes, fmt.Sprintf("%d shards get no extra work, because a lease has no room for their names. Shorten the names.", l.unsentShards))
	}
	for name := range l.out.Caps {
		s.Granted[name] = l.book.Counted(name)
	}
	return s
}

// Explain says what keeps a plan's coverage from being higher.
func (l *Leader) Explain(now mono.Time, plan string) (*ebbv1.Explanation, error) {
	return l.brain.Explain(now, plan)
}
