package policy

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternfeed/ebb/internal/control/governor"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// This file keeps cuts with the version of the plan that they are for, while no governor holds them.

const (
	// A cell's cut is taken to be lifted once its plan has run for unheardCut past the cut's rest, and no client has told of the cut.
	unheardCut = 30 * time.Second
	// A service keeps the deepest maxKeptCuts.
	maxKeptCuts = 64
)

// keptCut is a cell's lasting cut, as it was last told of. A new dispatcher with new clients has no other way to know of it.
type keptCut struct {
	*pb.CutStatus
	unheard time.Duration
}

type keptCuts []keptCut

func (all keptCuts) index(c *pb.CutStatus) int {
	return slices.IndexFunc(all, func(k keptCut) bool {
		return k.Cell == c.Cell && k.Endpoint == c.Endpoint && (k.Level == nil) == (c.Level == nil)
	})
}

// with adds saved cuts. Of two, it keeps the deeper.
func (all keptCuts) with(saved []*pb.CutStatus) keptCuts {
	for _, c := range saved {
		if i := all.index(c); i < 0 {
			all = append(all, keptCut{CutStatus: c})
		} else if c.Lasting.GetLimit() < all[i].Lasting.GetLimit() || isDeeper(c.Level, all[i].Level) {
			all[i] = keptCut{CutStatus: c}
		}
	}
	return all
}

func (all keptCuts) save() (saved []*pb.CutStatus) {
	for _, k := range all {
		saved = append(saved, k.CutStatus)
	}
	return saved
}

// hearCellCuts takes a step's reports.
func (p *plan) hearCellCuts(elapsed time.Duration, r *pb.ClientReport) {
	if attempts, _ := p.attempted(r); attempts > 0 {
		for i := range p.inCells {
			p.inCells[i].unheard += elapsed
		}
	}
	for _, c := range r.GetCuts() {
		if c.Plan != p.Name || c.Version != "@"+p.Version || c.Lasting == nil && c.Level == nil {
			continue
		}
		if i := p.inCells.index(c); i >= 0 {
			p.inCells[i] = keptCut{CutStatus: c}
		} else if len(p.inCells) < maxKeptCuts {
			p.inCells = append(p.inCells, keptCut{CutStatus: c})
		}
	}
	p.inCells = slices.DeleteFunc(p.inCells, func(k keptCut) bool { return (k.unheard - unheardCut).Seconds() > k.NextTryS })
}

// keptCellCuts returns those for the terms.
func (b *Brain) keptCellCuts() (all []*pb.CutStatus) {
	for _, p := range b.plans {
		all = append(all, p.inCells.save()...)
	}
	slices.SortStableFunc(all, func(x, y *pb.CutStatus) int { return cmp.Compare(x.Share, y.Share) })
	return all[:min(len(all), maxKeptCuts)]
}

// withOthers adds the lasting cuts for harm to other services to the service's own, which have a copy of those that were restored.
func (b *Brain) withOthers(own []*pb.SavedCut) []*pb.SavedCut {
	return append(slices.DeleteFunc(own, func(c *pb.SavedCut) bool {
		return slices.ContainsFunc(b.forOthers.Lasting, func(other *pb.SavedCut) bool { return proto.Equal(c, other) })
	}), b.forOthers.Lasting...)
}

// shelveCuts takes the leader's cuts from a version that leaves the configuration, and keeps them for a rollback.
func (b *Brain) shelveCuts(p *plan) {
	held := &pb.SavedScope{Cuts: b.withOthers(b.scope.Save().Cuts)}
	p.shelved = governor.Only(held, func(name string) bool { return name == p.Name }).Cuts
	b.scope.Forget(p.Name)
}

// unshelveCuts puts those of the configured versions in force.
func (b *Brain) unshelveCuts() {
	for _, p := range b.plans {
		b.scope.Restore(&pb.SavedScope{Cuts: p.shelved})
		p.shelved = nil
	}
}
