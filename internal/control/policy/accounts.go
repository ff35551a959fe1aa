package policy

import (
	"slices"

	"github.com/lanternfeed/ebb/internal/base/spelling"
	"github.com/lanternfeed/ebb/internal/ops/config"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// maxAccounts is how many versions' costs are kept.
const maxAccounts = 256

// An account is what one version of a plan has cost. It outlasts the version's place in the
// configuration, as its records in the ledger do.
type account struct {
	name, version string
	total         spending
	money         float64
	poolCosts     []poolCost
	replies       uint64
	// uncounted says that the cost began before replies were counted.
	uncounted bool
	// imported are the parts of all the above that other clusters spent. It is replaced, and never changed.
	imported []*pb.PlanCost
	// level is the fleet's trial's, or nil if the version has not run.
	level   *pb.TrialCut
	inCells keptCuts
	// shelved has the leader's cuts while the version is not configured.
	shelved []*pb.SavedCut
}

func (a *account) is(name, version string) bool {
	return a.version == version && spelling.Same(a.name, name)
}

func (a *account) enhancedReplies() *uint64 {
	if a.uncounted {
		return nil
	}
	return new(a.replies)
}

// accounts has the configured versions' first, and then the others, the latest first.
type accounts []*account

func restoreAccounts(saved []*pb.SavedPlan) (all accounts) {
	for _, s := range saved {
		all = append(all, &account{
			name: s.Name, version: s.Version, total: spending{s.CpuSeconds, s.DeliveredSeconds}, money: s.Cost, poolCosts: restorePoolCosts(s.PoolCosts),
			replies: s.GetEnhancedReplies(), uncounted: s.EnhancedReplies == nil && s.DeliveredSeconds > 0,
			imported: s.Imported, level: s.Level,
			inCells: keptCuts(nil).with(s.CellCuts), shelved: s.Cuts,
		})
	}
	return all
}

func (all accounts) save() (saved []*pb.SavedPlan) {
	for _, a := range all {
		saved = append(saved, &pb.SavedPlan{
			Name: a.name, Version: a.version, CpuSeconds: a.total.used, DeliveredSeconds: a.total.delivered, Cost: a.money, PoolCosts: a.savePoolCosts(),
			EnhancedReplies: a.enhancedReplies(), Imported: a.imported,
			Level: a.level, CellCuts: a.inCells.save(), Cuts: a.shelved,
		})
	}
	return saved
}

// find returns a version's account, or nil.
func (all accounts) find(name, version string) *account {
	if i := slices.IndexFunc(all, func(a *account) bool { return a.is(name, version) }); i >= 0 {
		return all[i]
	}
	return nil
}

// open puts a version's account first. A plan keeps the spelling that it first had, since clients
// deal its users by that.
func (all *accounts) open(c config.Plan) *account {
	a := &account{name: c.Name, version: c.Version}
	if i := slices.IndexFunc(*all, func(a *account) bool { return a.is(c.Name, c.Version) }); i >= 0 {
		a = (*all)[i]
		*all = slices.Delete(*all, i, i+1)
	} else if i := slices.IndexFunc(*all, func(a *account) bool { return spelling.Same(a.name, c.Name) }); i >= 0 {
		a.name = (*all)[i].name
	}
	*all = slices.Insert((*all)[:min(len(*all), maxAccounts-1)], 0, a)
	return a
}
