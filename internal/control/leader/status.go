package leader

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/lanternfeed/ebb/internal/base/mono"
	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// mostNamed is how many overrunning gates a confirmation names.
const mostNamed = 5

// Confirmation says how far a stop has reached.
func (l *Leader) Confirmation(now mono.Time) *ebbv1.Confirmation {
	l.mu.Lock()
	defer l.mu.Unlock()
	p := l.roll.Progress(now)
	c := &ebbv1.Confirmation{
		Confirmed: l.settings.Stopped && p.Working+p.WorkingRelays == 0 && p.Complete, Stopped: l.settings.Stopped, WorkingRelays: uint32(p.WorkingRelays),
		Gates: uint32(p.Gates), Working: uint32(p.Working), Unheard: uint32(p.Unheard), AwaitsOldLeases: !p.Complete,
	}
	for gate := range l.roll.Overrunning(now) {
		if r := l.placements[gate].record; r != nil {
			c.Overrunning = append(c.Overrunning, &ebbv1.OverrunningGate{Pool: r.GetPool(), Addr: r.GetAddr()})
		}
	}
	slices.SortFunc(c.Overrunning, func(a, b *ebbv1.OverrunningGate) int { return cmp.Compare(a.GetAddr(), b.GetAddr()) })
	c.Overrunning = c.Overrunning[:min(len(c.Overrunning), mostNamed)]
	return c
}

// Status fills in the parts of the cluster's status that the leader knows. It waits for the policy.
func (l *Leader) Status(now mono.Time) *ebbv1.ClusterStatus {
	s := &ebbv1.ClusterStatus{Epoch: l.epoch, Granted: map[string]float64{}}
	l.withPolicy(now, func(now mono.Time) { s.Policy = l.planner.brain.Status(now) })
	l.placer.mu.Lock()
	s.Gates, s.Zones = uint32(l.placer.gates), l.zoneStatus(now)
	l.placer.mu.Unlock()

	l.mu.Lock()
	defer l.mu.Unlock()
	if l.settings.Stopped {
		s.UnstoppedGates = uint32(l.roll.Progress(now).Working)
	}
	if n := l.decided.unsentShards; n > 0 {
		s.Policy.Notes = append(s.Policy.Notes, fmt.Sprintf("%d shards get no extra work, because a lease has no room for their names. Shorten the names.", n))
	}
	for name := range l.caps.totals {
		s.Granted[name] = l.book.Counted(name)
	}
	return s
}

// Explain says what keeps a plan's coverage from being higher. It waits for the policy.
func (l *Leader) Explain(now mono.Time, plan string) (e *ebbv1.Explanation, err error) {
	l.withPolicy(now, func(now mono.Time) { e, err = l.planner.brain.Explain(now, plan) })
	return e, err
}
