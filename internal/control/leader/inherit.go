package leader

import (
	"google.golang.org/protobuf/proto"

	"github.com/lanternfeed/ebb/internal/base/mono"
	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// Inherit puts another cluster's withdrawals in force, and reports whether the next save holds them.
// It does not in a cluster's first moments, before the policy has a state to save.
func (l *Leader) Inherit(now mono.Time, withdrawn []*ebbv1.SavedWithdrawal) bool {
	all := l.brain.Inherit(withdrawn)
	if l.advance(now); l.save.GetTerms() == nil {
		return false
	}
	l.save, l.unsaved = proto.CloneOf(l.save), true
	l.save.Withdrawals = all
	return true
}

// SetKey replaces the key that tokens are signed with, as an import does.
func (l *Leader) SetKey(key []byte) { l.key = key }
