package gate

import (
	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/host/sched"
)

// beside is how `ebb twin` ties a gate to two other processes. Its methods are called under the gate's lock.
type beside interface {
	Sight() sched.Sight
	// License is told, at each step, whether the lease and the switches allow extra work at all.
	License(allowed bool)
}

func (g *Gate) licenseLocked(now mono.Time) {
	if g.cfg.Beside != nil {
		g.cfg.Beside.License(now < g.expires && !g.off && !g.sched.Stopped())
	}
}
