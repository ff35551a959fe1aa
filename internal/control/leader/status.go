package leader

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/base/spelling"
	"github.com/lanternfeed/ebb/internal/control/lease"
	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// mostNamed is how many overrunning gates a confirmation names.
const mostNamed = 5

// Confirmation says how far the stop of all extra work has reached, or that of the plan or zone in scope, which may be nil.
func (l *Leader) Confirmation(now mono.Time, scope *ebbv1.ConfirmRequest) *ebbv1.Confirmation {
	l.mu.Lock()
	defer l.mu.Unlock()
	p, scoped := l.roll.Progress(now), scope.GetPlan()+scope.GetZone() != ""
	c := &ebbv1.Confirmation{
		Stopped: l.settings.Stopped, AwaitsOldLeases: !p.Complete, WorkingRelays: uint32(p.WorkingRelays),
		Gates: uint32(p.Gates), Working: uint32(p.Working), Unheard: uint32(p.Unheard),
	}
	stop := l.settings.StopOf(scope.GetPlan(), scope.GetZone())
	b, inTerms := l.binding[stop.GetNumber()]
	var unheard uint32
	for _, gate := range l.roll.Gates() {
		r := l.placements[gate].record
		in, canSay := askedOf(r, scope)
		if r != nil && l.roll.Overruns(now, gate, in) {
			c.Overrunning = append(c.Overrunning, &ebbv1.OverrunningGate{Pool: r.GetPool(), Addr: r.GetAddr()})
		}
		if !canSay || !l.roll.Ended(gate, b.serial, in) {
			unheard++
		}
	}
	if scoped { // No client acknowledges such a stop, so it waits until every earlier lease has ended.
		c.Stopped, c.AwaitsOldLeases = stop != nil, !p.Complete || !inTerms || now < b.from
		c.Working, c.WorkingRelays, c.Unheard = uint32(len(c.Overrunning)), 0, unheard
	}
	c.Confirmed = c.Stopped && c.Working+c.WorkingRelays == 0 && !c.AwaitsOldLeases
	slices.SortFunc(c.Overrunning, func(a, b *ebbv1.OverrunningGate) int { return cmp.Compare(a.GetAddr(), b.GetAddr()) })
	c.Overrunning = c.Overrunning[:min(len(c.Overrunning), mostNamed)]
	return c
}

// askedOf returns the work that a stop ends at one gate, whose record may be nil, and whether the gate can tell that from the rest.
func askedOf(r *ebbv1.GateRecord, stop *ebbv1.ConfirmRequest) (in lease.Scope, canSay bool) {
	switch {
	case stop.GetPlan() != "":
		return lease.Scope{Plan: stop.GetPlan()}, r.GetNamesRunningPlans()
	case stop.GetZone() != "" && !spelling.Same(r.GetZone(), stop.GetZone()):
		return lease.Scope{Zone: stop.GetZone()}, r.GetNamesRunningZones()
	}
	return lease.Scope{}, true
}

// A binding says that a change is in every grant after serial, and from when no earlier lease can be left.
type binding struct {
	serial uint64
	from   mono.Time
}

// noteScopedStops notes when the new ones will bind everybody, and calls the roll for them. Terms that lack a stop are never extended.
func (l *Leader) noteScopedStops() {
	from := l.book.Expires()
	for _, t := range l.terms {
		from = max(from, t.expires)
	}
	all := map[uint64]binding{}
	for _, c := range l.settings.Scoped {
		if c.Kind == ebbv1.ChangeKind_CHANGE_KIND_SCOPED_STOP {
			all[c.Number] = cmp.Or(l.binding[c.Number], binding{l.serial, from})
			l.roll.Call(all[c.Number].serial)
		}
	}
	l.binding = all
}

// Status fills in the parts of the cluster's status that the leader knows, for one service or with "" for all.
func (l *Leader) Status(now mono.Time, service string) (s *ebbv1.ClusterStatus, err error) {
	s = &ebbv1.ClusterStatus{Epoch: l.epoch, Granted: map[string]float64{}}
	if s.Policy, s.Services, err = l.planner.policies.Status(now, service); err != nil {
		return nil, err
	}
	l.placer.mu.Lock()
	s.Gates, s.Zones = uint32(l.placer.gates), l.zoneStatus(now)
	l.placer.mu.Unlock()

	l.mu.Lock()
	defer l.mu.Unlock()
	if l.settings.Stopped {
		s.UnstoppedGates = uint32(l.roll.Progress(now).Working)
	}
	n := 0
	for _, t := range l.terms {
		n = max(n, t.unsentShards)
	}
	if n > 0 {
		s.Policy.Notes = append(s.Policy.Notes, fmt.Sprintf("%d shards get no extra work, because a lease has no room for their names. Shorten the names.", n))
	}
	for name := range l.caps.totals {
		s.Granted[name] = l.book.Counted(name)
	}
	return s, nil
}

// Explain says what keeps a plan's coverage from being higher.
func (l *Leader) Explain(now mono.Time, plan string) (*ebbv1.Explanation, error) {
	return l.planner.policies.Explain(now, plan)
}
