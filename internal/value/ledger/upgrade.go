package ledger

import (
	"context"
	"sync"
	"time"

	"github.com/lanternfeed/ebb/internal/value/ledgerclient"
	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// Version 0.3 can read neither named outcomes, features, thinned blocks nor kept tallies. So a group takes on
// extendedFormat only when it first needs one of them, and only while every member says that it can read it.

// rollbackWindow is how long thinning, which nobody has asked for, waits after an upgrade.
const rollbackWindow = 24 * time.Hour

// versions is what a leader last heard from its members.
type versions struct {
	mu       sync.Mutex
	asked    bool
	old      bool
	newSince time.Time // Since when none has been seen to be old, if all have been seen to be new.
	allNew   bool
	plain    bool // Some member cannot read encrypted tokens.
}

// hear takes the members' answers, or none if this node does not lead.
func (v *versions) hear(members []*ebbv1.LedgerNode) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.asked, v.old, v.allNew = len(members) > 0, false, len(members) > 0
	v.plain = ledgerclient.SomePlainOnly(members)
	for _, m := range members {
		if m.Info.GetLastCommand() < uint32(commandForget) {
			v.allNew, v.old = false, v.old || m.Info != nil
		}
	}
	if v.old {
		v.newSince = time.Time{}
	} else if v.allNew && v.newSince.IsZero() {
		v.newSince = time.Now()
	}
}

// someOld also holds until the members have been asked.
func (v *versions) someOld() bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.old || !v.asked
}

// openSealed takes a silent member for a new one, so that a dead node does not expose tokens.
func (v *versions) openSealed() bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	return !v.plain
}

// allNewFor is negative unless every member has just said that it is new.
func (v *versions) allNewFor() time.Duration {
	v.mu.Lock()
	defer v.mu.Unlock()
	if !v.allNew {
		return -1
	}
	return time.Since(v.newSince)
}

func (n *Node) upgraded() bool { return n.machine.meta.Load().Format == extendedFormat }

// upgrade reports whether the group has the extended format, or could take it on now.
func (s service) upgrade(ctx context.Context) (ok bool, err error) {
	if s.upgraded() {
		return true, nil
	}
	if s.versions.allNewFor() < 0 && len(s.group.Claim().Present) != 1 {
		return false, nil
	}
	_, err = s.propose(ctx, commandUpgrade.with(0, nil))
	return err == nil, err
}
