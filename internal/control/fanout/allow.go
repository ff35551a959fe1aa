package fanout

import (
	"slices"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/control/lease"
	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// claiming reports whether a gate is asking for a lease.
func (p *Peer) claiming(now mono.Time) bool {
	return p.gate.claim != nil && now.Sub(p.received) < claimFor
}

// claims returns those that the leader must see.
func (r *Relay) claims(now mono.Time) (claims []*ebbv1.GateClaim) {
	for _, p := range r.gates {
		if p.claiming(now) && !p.gate.delegated {
			claims = append(claims, p.gate.claim)
		}
	}
	return claims
}

// allowGates renews the gates' allowances from a grant that the relay has just accepted.
// anew says that its leader may know nothing of the gates that were delegated before.
func (r *Relay) allowGates(now mono.Time, grant *ebbv1.RelayGrant, anew, rollCall bool) {
	answers := make(map[uint64]*ebbv1.GateAllowance, len(grant.GetAllowances()))
	for _, a := range grant.GetAllowances() {
		answers[a.GetGate()] = a
	}
	for _, p := range r.gates {
		g := p.gate
		a := answers[g.hello.GetId()]
		switch {
		case a != nil:
			if g.delegated = a.GetDelegated() && !needsLeader(g.claim); len(a.GetCells())+len(a.GetZoneCells()) > 0 {
				g.placed = a
			}
		case g.delegated && !anew && p.claiming(now):
			_, recalled := slices.BinarySearch(r.delegation.GetRecalled(), g.hello.GetId())
			a, g.delegated = lease.Delegated(r.delegation, g.hello.GetPool(), g.hello.GetShard(), p.zone), !rollCall && !recalled
			r.hurry = r.hurry || recalled
		default:
			g.delegated = false
			r.hurry = r.hurry || r.awaited == 0 && p.claiming(now) // The request left it out.
			continue
		}
		if g.allowance == nil {
			g.joinsUntil = now.Add(joinFor)
		}
		g.allowance, g.version, g.expires = a, r.lease.Version(), r.lease.Expires()
		r.announce(p)
		r.hurry = r.hurry || now < g.joinsUntil && g.lacksPlace()
	}
}

// lacksPlace reports whether the leader has yet to store the gate, or to put it in a cell.
func (g *gate) lacksPlace() bool {
	return !g.allowance.GetStopped() && g.allowance.GetShare() == 0 || g.hello.GetCell() == "" && len(g.record.GetCells())+len(g.record.GetZoneCells()) == 0
}

// needsLeader reports whether a claim tells of a handler that outlasts a stop, or asks for a slice of a cap.
func needsLeader(c *ebbv1.GateClaim) bool {
	return c.GetRunning() || len(c.GetRunningPlans())+len(c.GetRunningZones())+len(c.GetWants()) > 0
}
