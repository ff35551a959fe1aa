package leader

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/control/lease"
	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// TakeSave returns the state to replicate for a successor, or nil if there is
// nothing new. Call Saved once it has been.
func (l *Leader) TakeSave() *ebbv1.PolicyState {
	l.mu.Lock()
	horizon, unrecorded := l.book.Horizon()
	latest, gates := l.save, l.roll.Gates()
	same := slices.Equal(gates, l.savedGates)
	needed := l.unsaved || unrecorded || !same
	if l.unsaved = false; !same {
		l.savedGates = slices.DeleteFunc(slices.Clone(l.savedGates), func(gate uint64) bool {
			_, stays := slices.BinarySearch(gates, gate)
			return !stays
		})
	}
	l.mu.Unlock()
	if !needed {
		return nil
	}
	save := proto.CloneOf(cmp.Or(latest, &ebbv1.PolicyState{}))
	save.Horizon, save.Gates = horizon.Proto(), gates
	fitSave(save)
	return save
}

// Saved notes that the group holds a state from TakeSave.
func (l *Leader) Saved(now mono.Time, s *ebbv1.PolicyState) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.book.Recorded(now, lease.VersionFrom(s.GetHorizon()))
	l.savedGates = s.GetGates()
}

// Inherit takes on another cluster's withdrawals and costs, and reports whether the next save holds them.
// It does not in a cluster's first moments, before the policy has a state to save. The origin own is this cluster's.
func (l *Leader) Inherit(now mono.Time, from *ebbv1.InheritRequest, own uint64) (held bool) {
	l.withPolicy(now, func(mono.Time) {
		withdrawn, costed := l.planner.policies.Inherit(from.Withdrawals), l.planner.policies.InheritCosts(from.Costs, own)
		l.mu.Lock()
		defer l.mu.Unlock()
		if held = l.save.GetTerms() != nil && costed != nil; held {
			l.save, l.unsaved = proto.CloneOf(l.save), true
			l.save.Withdrawals, l.save.Plans, l.save.Services = withdrawn, costed.Plans, costed.Services
		}
	})
	return held
}
