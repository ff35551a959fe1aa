package leader

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/base/spelling"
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
	inZone := func(r *ebbv1.GateRecord) bool {
		return r.GetZone() != "" && spelling.Same(r.GetZone(), scope.GetZone())
	}
	for gate := range l.roll.Overrunning(now, scope.GetPlan()) {
		if r := l.placements[gate].record; r != nil && (scope.GetZone() == "" || inZone(r)) {
			c.Overrunning = append(c.Overrunning, &ebbv1.OverrunningGate{Pool: r.GetPool(), Addr: r.GetAddr()})
		}
	}
	if scoped { // Nobody acknowledges such a stop, so it waits until every earlier lease has ended.
		stop := l.settings.StopOf(scope.GetPlan(), scope.GetZone())
		from, inTerms := l.binding[stop.GetNumber()]
		c = &ebbv1.Confirmation{Stopped: stop != nil, AwaitsOldLeases: !p.Complete || !inTerms || now < from, Working: uint32(len(c.Overrunning)), Overrunning: c.Overrunning}
		for _, placed := range l.placements {
			if inZone(placed.record) {
				c.Gates++
			}
		}
	}
	c.Confirmed = c.Stopped && c.Working+c.WorkingRelays == 0 && !c.AwaitsOldLeases
	slices.SortFunc(c.Overrunning, func(a, b *ebbv1.OverrunningGate) int { return cmp.Compare(a.GetAddr(), b.GetAddr()) })
	c.Overrunning = c.Overrunning[:min(len(c.Overrunning), mostNamed)]
	return c
}

// noteScopedStops notes when those that have just reached the terms will bind everybody.
func (l *Leader) noteScopedStops() {
	binding := map[uint64]mono.Time{}
	for _, c := range l.decided.settings.Scoped {
		binding[c.Number] = cmp.Or(l.binding[c.Number], l.book.Expires())
	}
	l.binding = binding
}

// Status fills in the parts of the cluster's status that the leader knows, for one service or with "" for all. It waits for the policy.
func (l *Leader) Status(now mono.Time, service string) (s *ebbv1.ClusterStatus, err error) {
	s = &ebbv1.ClusterStatus{Epoch: l.epoch, Granted: map[string]float64{}}
	l.withPolicy(now, func(now mono.Time) { s.Policy, s.Services, err = l.planner.policies.Status(now, service) })
	if err != nil {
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

// Explain says what keeps a plan's coverage from being higher. It waits for the policy.
func (l *Leader) Explain(now mono.Time, plan string) (e *ebbv1.Explanation, err error) {
	l.withPolicy(now, func(now mono.Time) { e, err = l.planner.policies.Explain(now, plan) })
	return e, err
}
