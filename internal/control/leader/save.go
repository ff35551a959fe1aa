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
	addrs, lives := l.roll.Describe()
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
	save.Horizon, save.Gates, save.GateAddrs, save.GateLivesS = horizon.Proto(), gates, addrs, lives
	fitSave(save)
	return save
}

// SaveIsUrgent reports, once, that there is a new cut to save, or a gate that waits to be stored.
func (l *Leader) SaveIsUrgent() bool { return l.saveNow.Swap(false) }

// Saved notes that the group holds a state from TakeSave.
func (l *Leader) Saved(now mono.Time, s *ebbv1.PolicyState) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.book.Recorded(now, lease.VersionFrom(s.GetHorizon()))
	l.savedGates = s.GetGates()
}

// Inherit takes on what the plans of another cluster have learned and cost, and puts it in the next save. The origin own is this cluster's.
func (l *Leader) Inherit(now mono.Time, from *ebbv1.InheritRequest, own uint64) {
	p := l.planner
	p.mu.Lock()
	defer p.mu.Unlock()
	p.decided.at = max(p.decided.at, now)
	p.read(p.decided.at)
	save := p.policies.Inherit(p.decided.at, from, own)
	l.mu.Lock()
	defer l.mu.Unlock()
	save.Epoch = l.save.GetEpoch() // Its terms may still be a predecessor's.
	l.save, l.unsaved = save, true
}
