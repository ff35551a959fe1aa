package leader

import (
	"slices"
	"sync"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/control/cells"
	"github.com/lanternfeed/ebb/internal/control/directory"
	"github.com/lanternfeed/ebb/internal/control/lease"
	"github.com/lanternfeed/ebb/internal/control/policy"
	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// placer puts the gates in cells. It is the one part of the leader whose work grows with them.
type placer struct {
	mu      sync.Mutex
	zones   cells.Zones
	listing *directory.Listing  // as the cells were last formed from
	fitting []*ebbv1.GateRecord // those of it that fit the configuration
	gates   int                 // that are usable, or would be if they fitted
	formed  mono.Time
}

// placement is a gate's cells, and its record.
type placement struct {
	record    *ebbv1.GateRecord
	cells     []uint32
	zoneCells []string
	// untold says that the record has other cells.
	untold bool
}

// plan tells a relay nothing while cells are being formed. It then keeps its last plan.
func (p *placer) plan(now mono.Time, req *ebbv1.RelayRequest) (unzoned *ebbv1.CellPlan, zoned []*ebbv1.CellPlan) {
	if !p.mu.TryLock() {
		return nil, nil
	}
	defer p.mu.Unlock()
	return p.zones.Plan(now, req)
}

// Gates forms the cells from the gates that fit the configuration, and tells the policy of the usable gates if they have changed.
func (l *Leader) Gates(now mono.Time, listing *directory.Listing) {
	p := &l.placer
	p.mu.Lock()
	defer p.mu.Unlock()
	if listing == p.listing && now.Sub(p.formed) < cells.FormEvery {
		return
	}
	if p.listing == nil || listing.Version != p.listing.Version {
		var gates []policy.Gate
		gates, p.gates = usableGates(listing.Records)
		l.planner.post(func(in *inbox) { in.gates = gates })
	}
	l.mu.Lock()
	loads, pools := l.formedLoads(now), l.delegation
	p.zones.Needs = l.decided.needs
	l.mu.Unlock()
	p.listing, p.formed = listing, now
	p.fitting = slices.DeleteFunc(append(p.fitting[:0], listing.Records...), func(r *ebbv1.GateRecord) bool { return !lease.Fits(pools, r.GetPool(), r.GetShard()) })
	p.zones.Form(now, p.fitting, loads)
	l.adopt(now, p.placements())
	reach := cells.ReachOf(p.fitting)
	l.planner.post(func(in *inbox) { in.reach = reach })
}

// usableGates sums them up by pool and shard, and counts them.
func usableGates(records []*ebbv1.GateRecord) (groups []policy.Gate, gates int) {
	groups, index := []policy.Gate{}, map[[2]string]int{}
	for _, r := range records {
		if !r.GetUsable() && !r.GetMisfit() {
			continue
		}
		gates++
		if i, known := index[[2]string{r.GetPool(), r.GetShard()}]; known {
			groups[i].Cores += int(r.GetCores())
			groups[i].Others++
		} else {
			index[[2]string{r.GetPool(), r.GetShard()}] = len(groups)
			groups = append(groups, policy.Gate{Pool: r.GetPool(), Shard: r.GetShard(), Cores: int(r.GetCores())})
		}
	}
	return groups, gates
}

func (p *placer) placements() map[uint64]placement {
	all := make(map[uint64]placement, len(p.listing.Records))
	for _, r := range p.listing.Records {
		at := placement{record: r}
		at.cells, at.zoneCells = p.zones.Cells(r.GetId())
		at.untold = len(at.cells)+len(at.zoneCells) > 0 && (!slices.Equal(at.cells, r.GetCells()) || !slices.Equal(at.zoneCells, r.GetZoneCells()))
		all[r.GetId()] = at
	}
	return all
}

// adopt puts new placements in force, and recalls the delegated gates that have yet to hear of theirs.
func (l *Leader) adopt(now mono.Time, placements map[uint64]placement) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.placements, l.recalled = placements, nil
	for _, r := range l.placer.listing.Records {
		l.roll.Expect(now, r.GetId())
		l.roll.Locate(r.GetId(), r.GetAddr(), !r.GetKept() && !r.GetUsable() && !r.GetCutOff())
		if r.GetKept() && placements[r.GetId()].untold && l.roll.Delegated(r.GetId()) {
			l.recalled = append(l.recalled, r.GetId())
		}
	}
	l.roll.List(now, func(gate uint64) bool { return placements[gate].record.GetKept() })
	l.delegate()
}
