package lease

import (
	"cmp"
	"slices"

	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// Delegated returns what a delegation allows any gate of one pool, shard and zone. A gate of a pool that is not configured gets no share.
func Delegated(d *ebbv1.Delegation, pool, shard, zone string) *ebbv1.GateAllowance {
	p, z := poolIn(d, pool), ZoneIn(d, zone)
	a := &ebbv1.GateAllowance{Stopped: d.GetStopped() || z.GetStopped(), Opportunistic: p.GetOpportunistic(), Misfit: p != nil && !Fits(d, pool, shard)}
	if a.StoppedPlans = d.GetStoppedPlans(); !a.Stopped {
		a.Share = p.GetShare()
	}
	if z != nil {
		a.Share = min(a.Share, z.GetLimit())
	}
	for _, each := range d.GetZones() {
		if each.GetStopped() {
			a.StoppedZones = append(a.StoppedZones, each.GetName())
		}
	}
	return a
}

// Fits reports whether such a gate can be given work. Dispatchers look for an unsharded pool's gates among those that name no shard.
func Fits(d *ebbv1.Delegation, pool, shard string) bool {
	p := poolIn(d, pool)
	return p.GetGated() && (p.GetSharded() || shard == "")
}

func poolIn(d *ebbv1.Delegation, name string) *ebbv1.PoolAllowance {
	if i, found := slices.BinarySearchFunc(d.GetPools(), name, func(p *ebbv1.PoolAllowance, name string) int { return cmp.Compare(p.GetName(), name) }); found {
		return d.GetPools()[i]
	}
	return nil
}

// ZoneIn returns the operator's stop or limit in a zone, or nil.
func ZoneIn(d *ebbv1.Delegation, name string) *ebbv1.ZoneAllowance {
	for _, z := range d.GetZones() {
		if z.GetName() == name {
			return z
		}
	}
	return nil
}
