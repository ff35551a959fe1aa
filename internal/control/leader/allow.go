package leader

import (
	"cmp"
	"math"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/control/lease"
	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// delegate restates what relays may allow their gates. Call it after any change to what it is made of.
func (l *Leader) delegate() {
	old := l.delegation
	d := &ebbv1.Delegation{
		Number: old.GetNumber(), RollCall: old.GetRollCall(), Stopped: l.settings.Stopped, StoppedPlans: l.settings.StoppedPlans(),
		Zones: l.settings.Zones(), Recalled: l.recalled, Services: l.decided.services, LocatesGuests: true, Caps: l.caps.totals,
	}
	if d.Stopped && !old.GetStopped() || l.called != l.roll.Called() {
		d.RollCall, l.called = d.RollCall+1, l.roll.Called()
	}
	for _, p := range l.decided.settings.Config.Pools {
		d.Pools = append(d.Pools, &ebbv1.PoolAllowance{Name: p.Name, Share: min(l.decided.budgets[p.Name], l.settings.Limit), Opportunistic: p.Opportunistic, Sharded: p.Sharded, Gated: p.Gated()})
	}
	slices.SortFunc(d.Pools, func(a, b *ebbv1.PoolAllowance) int { return cmp.Compare(a.Name, b.Name) })
	if !proto.Equal(d, old) {
		d.Number++
		l.delegation = d
	}
}

// allowGate answers a gate's claim, and leaves the gate to its relay if nothing more must be said either way.
// A gate that the group has yet to store gets no share, since a successor's stop would not count it.
func (l *Leader) allowGate(now, expires mono.Time, c *ebbv1.GateClaim) *ebbv1.GateAllowance {
	at := l.placements[c.GetGate()]
	a := lease.Delegated(l.delegation, c.GetPool(), c.GetShard(), at.record.GetZone())
	a.Gate, a.Cells, a.ZoneCells = c.GetGate(), at.cells, at.zoneCells
	_, stored := slices.BinarySearch(l.savedGates, a.Gate)
	if !stored {
		l.saveNow.Store(true)
	}
	if !stored || at.record == nil && len(l.delegation.Zones) > 0 { // It may be in one of those.
		a.Share = 0
	}
	var wanted draws // Only a dispatcher of 0.3 leaves draws to a gate.
	for name, size := range l.caps.byPool[c.GetPool()] {
		if c.GetWants()[name] > 0 && !a.Misfit {
			wanted = with(wanted, name, size)
		}
	}
	claim := claimOf(c, wanted)
	if len(wanted)+len(c.GetHeld()) > 0 {
		writeSlices(a, l.book.Grant(now, l.serial, claim))
	}
	l.roll.Grant(now, l.serial, expires, claim, !a.Stopped) // A warm-up needs no share.
	a.Delegated = stored && !at.untold && len(wanted) == 0 && l.roll.Delegate(a.Gate, a.Stopped)
	return a
}

// allowRelay answers a relay's own claim. A share of 1 lets its dispatcher start the plans that work out
// of the gates' sight, and so makes a stop wait for it. It gets none while no such plan can exist.
func (l *Leader) allowRelay(now, expires mono.Time, req *ebbv1.RelayRequest) *ebbv1.GateAllowance {
	if req.GetOwnClaim() == nil {
		return nil
	}
	a := &ebbv1.GateAllowance{Stopped: l.settings.Stopped}
	if !a.Stopped && (l.caps.gateless || len(l.caps.byPlans) > 0) {
		a.Share = 1
	}
	claim := claimOf(req.GetOwnClaim(), l.caps.byPlans)
	claim.Holder, claim.Relay = ^req.GetRelay(), true // Inverted, so that small ids differ from gates' too.
	claim.Drawn = only(l.caps.byPlans, req.GetOwnClaim().GetDrawn())
	writeSlices(a, l.book.Grant(now, l.serial, claim))
	l.roll.Grant(now, l.serial, expires, claim, a.Share > 0)
	return a
}

func writeSlices(a *ebbv1.GateAllowance, granted lease.Allowance) {
	a.Slices, a.Brief, a.ExtendOnly, a.Horizon = granted.Slices, granted.Brief, granted.ExtendOnly, granted.Horizon.Proto()
}

// claimOf reads a claim, whose holder may draw on the given caps.
func claimOf(c *ebbv1.GateClaim, caps draws) lease.Claim {
	read := func(stated draws) draws { return only(caps, stated) }
	return lease.Claim{
		Holder: c.GetGate(), Applied: lease.Version{Epoch: c.GetAppliedEpoch(), Serial: c.GetAppliedSerial()}, Running: c.GetRunning(),
		RunningPlans: c.GetRunningPlans(), RunningZones: c.GetRunningZones(),
		Held: read(c.GetHeld()), LongestPlan: min(max(time.Duration(c.GetLongestPlanNs()), 0), time.Minute),
		Wants: read(c.GetWants()), Draws: read(c.GetDraws()), CommonDraws: read(c.GetCommonDraws()), Configured: caps,
	}
}

// only returns a sound figure for each of the caps, and for no other.
func only(caps, stated draws) (sound draws) {
	for name := range caps {
		sound = with(sound, name, rate(stated[name]))
	}
	return sound
}

// maxRate keeps sums of peers' figures finite.
const maxRate = 1e18

func rate(x float64) float64 {
	if math.IsNaN(x) {
		return 0
	}
	return min(max(x, 0), maxRate)
}
