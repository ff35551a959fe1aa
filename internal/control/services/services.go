// Package services runs one policy for each service, and divides among them the pools and caps that they share.
// It does no I/O and reads no clock.
//
// Each service has its own sample, prices, cutoffs and guards. So the limits on plans, pools and endpoints
// are each service's, a client's terms hold only its own, and no two services' values are ever compared.
package services

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/base/spelling"
	"github.com/lanternfeed/ebb/internal/control/advice"
	"github.com/lanternfeed/ebb/internal/control/binning"
	"github.com/lanternfeed/ebb/internal/control/cells"
	"github.com/lanternfeed/ebb/internal/control/governor"
	"github.com/lanternfeed/ebb/internal/control/market"
	"github.com/lanternfeed/ebb/internal/control/meter"
	"github.com/lanternfeed/ebb/internal/control/policy"
	"github.com/lanternfeed/ebb/internal/ops/config"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

const (
	// shareEvery is how often gates' reports are passed to the services, and their portions worked out.
	shareEvery = 125 * time.Millisecond
	// Services take their steps at different times within stagger, so that none waits long for the others.
	stagger = 500 * time.Millisecond
	// servicesPerCore is well under what one core can price.
	servicesPerCore = 48
	// saveGap is the least time between two saves of several services.
	saveGap = time.Second
)

// All is every service's policy. It is not safe for concurrent use.
type All struct {
	seed     uint64 // for the next service that starts
	settings Settings
	list     []*service // the default one first
	byName   map[string]*service
	byPlan   map[string]*service // by spelling.Key
	users    map[policy.Shared][]*service
	divideAt map[policy.Shared]mono.Time // when each is next due

	// What the services were last told, for those that are added.
	gates     []policy.Gate
	reach     map[string][]cells.Reach
	estimates *pb.Estimates

	common            *meter.Merger // reports that are not of one service's clients
	sharedAt, savedAt mono.Time
	unsaved           bool
	// drawn is the last service to have had its turn at drawing demand curves, at drawnAt.
	drawn   int
	drawnAt mono.Time
	// Relays have been heard since inTouchSince, and count as in touch until inTouchUntil.
	inTouchSince, inTouchUntil mono.Time
	// joint is the demand of all services together, for each pool of replicas that they share.
	joint      map[string]*advice.Demand
	across     *governor.Across
	governedAt mono.Time
	// strays are the services that clients state and the configuration lacks, and when they last did.
	strays map[string]mono.Time
}

type service struct {
	*policy.Brain
	name    string
	config  *config.Config
	portion policy.Portion
	out     policy.Output
	saved   *pb.PolicyState        // the latest, or nil
	steps   []governor.ServiceStep // those that governAcross has yet to take
}

// New starts a leader's policies. saved is the last state that a predecessor gave out, or nil.
func New(now mono.Time, s Settings, saved *pb.PolicyState, seed uint64) *All {
	a := &All{seed: seed, common: meter.NewMerger(seed), sharedAt: now, savedAt: now, inTouchUntil: now, governedAt: now, strays: map[string]mono.Time{}}
	a.configure(now, s, statesIn(saved))
	a.Set(now, s)
	return a
}

// Set takes the operators' decisions. It is cheap if they have not changed.
func (a *All) Set(now mono.Time, s Settings) {
	if s.Config != a.settings.Config || !s.sameScopes(a.settings) {
		a.configure(now, s, nil)
	}
	a.settings = s
	for _, each := range a.list {
		each.SetLimit(now, s.Limit)
		each.Stop(now, s.Stopped)
	}
}

// configure starts and ends services. A new one starts from its saved state, if there is one.
func (a *All) configure(now mono.Time, settings Settings, states map[string]*pb.PolicyState) {
	before, held := a.byName, map[string]*pb.Belongings{}
	for name, s := range before {
		held[name] = s.Belongings()
	}
	for name, state := range states {
		held[name] = policy.BelongingsIn(state)
	}
	a.list, a.byName, a.byPlan = nil, map[string]*service{}, map[string]*service{}
	configs, limits := settings.Config.ByService(), settings.limits()
	for i, cfg := range configs {
		name := ""
		if cfg = settings.scoped(cfg); i > 0 {
			name = cfg.Services[0].Name
		}
		s := before[name]
		if s == nil {
			began := now.Add(-stagger * time.Duration(i) / time.Duration(len(configs)))
			s = &service{name: name, saved: states[name], Brain: policy.New(cfg, states[name], began, a.seed)}
			a.seed++
		}
		if s.SetConfig(now, cfg); len(settings.Scoped)+len(a.settings.Scoped) > 0 {
			s.SetLimits(now, limits)
		}
		s.config, a.list, a.byName[name] = cfg, append(a.list, s), s
		for _, p := range cfg.Plans {
			a.byPlan[spelling.Key(p.Name)] = s
		}
	}
	a.handOut(now, held)
	former := a.settings.Config
	a.settings = settings
	a.reconfigureAcross(former)
	a.findShared()
	a.findJoint()
	a.divide(now)
	if a.gates != nil {
		a.Gates(now, a.gates)
	}
	a.Reach(a.reach)
	a.Estimates(now, a.estimates)
}

// owner returns a plan's service. The default one keeps what is known of plans that are no longer configured.
func (a *All) owner(plan string) *service {
	if s := a.byPlan[spelling.Key(plan)]; s != nil {
		return s
	}
	return a.list[0]
}

// handOut passes what each service held, by its name, to the services that have those plans now.
func (a *All) handOut(now mono.Time, held map[string]*pb.Belongings) {
	for _, s := range a.list {
		s.Release(func(plan string) bool { return a.owner(plan) != s })
	}
	for _, from := range slices.Sorted(maps.Keys(held)) {
		parts := policy.Divide(held[from], a.owner)
		for to, part := range parts {
			if to.name != from {
				to.Adopt(now, part)
			} else if len(parts) > 1 || len(a.list) == 1 && len(held) > 1 {
				// A plan that leaves has ended the verdicts that it shared with those that stay.
				// A service that is left alone must itself keep the cuts that were made for others.
				to.Merge(now, &pb.Belongings{Plans: part.Plans, Governor: part.Governor})
			}
		}
	}
}

func byOwner[T any](a *All, list []T, plan func(T) string) map[*service][]T {
	sorted := map[*service][]T{}
	for _, each := range list {
		s := a.owner(plan(each))
		sorted[s] = append(sorted[s], each)
	}
	return sorted
}

// Change is one service's new terms.
type Change struct {
	Service string
	Terms   *pb.Terms
	// Cut says that they should reach clients without waiting for their renewals.
	Cut bool
}

// Advance does whatever is due. save, if not nil, is the state to hand to a successor.
func (a *All) Advance(now mono.Time) (changes []Change, save *pb.PolicyState) {
	if now.Sub(a.sharedAt) >= shareEvery && len(a.list) > 1 {
		a.sharedAt = now
		a.shareReports(now)
		a.shareStoreNeeds()
		a.divide(now)
		a.separateLayouts(now)
	}
	for i, out := range a.advanceEach(now) {
		s := a.list[i]
		if out.Terms != s.out.Terms {
			change := Change{s.name, out.Terms, out.Cut}
			if len(a.list) > 1 {
				change.Terms = market.Normalized(out.Terms)
			}
			changes = append(changes, change)
		}
		if s.out = out; out.Save != nil {
			s.saved, a.unsaved = out.Save, true
		}
	}
	a.governAcross(now)
	a.drawCurves(now)
	if a.Restrained() || a.unsaved && now.Sub(a.savedAt) >= saveGap {
		save, a.savedAt, a.unsaved = a.save(), now, false
	}
	return changes, save
}

// Restrained reports whether the latest Advance gave some plan a lasting cut. Its save should then not wait.
func (a *All) Restrained() bool {
	return slices.ContainsFunc(a.list, func(s *service) bool { return s.out.Restrained })
}

func (a *All) separateLayouts(now mono.Time) {
	all := make([]*binning.Layouts, len(a.list))
	for i, s := range a.list {
		all[i] = s.Layouts()
	}
	binning.Separate(now, all)
}

// advanceEach uses several cores if there are many services. They share nothing that changes, so the result is the same.
func (a *All) advanceEach(now mono.Time) []policy.Output {
	outs := make([]policy.Output, len(a.list))
	var next atomic.Int64
	work := func() {
		for i := next.Add(1) - 1; i < int64(len(outs)); i = next.Add(1) - 1 {
			outs[i] = a.list[i].Advance(now)
		}
	}
	var others sync.WaitGroup
	for range len(a.list) / servicesPerCore {
		others.Go(work)
	}
	work()
	others.Wait()
	return outs
}

// Budgets returns what each pool's gates may do. For a shared pool, that is the mean of its services' budgets by their portions.
func (a *All) Budgets() map[string]float64 {
	shares := map[string]float64{}
	for _, s := range a.list {
		for name, budget := range s.out.Pools {
			part, shared := s.portion.Of[policy.Shared{Pool: name}]
			if !shared {
				part = 1
			}
			shares[name] += part * budget.Share
		}
	}
	for key := range a.users {
		shares[key.Pool] = min(float64(float32(shares[key.Pool])), a.settings.Limit) // Or the sum's last digit would be news.
	}
	return shares
}

// Pools lists each service's, or nothing if there is only the default service.
func (a *All) Pools() (all []*pb.ServicePools) {
	if len(a.list) == 1 {
		return nil
	}
	for _, s := range a.list {
		own := &pb.ServicePools{Name: s.name}
		for _, p := range s.config.Pools {
			own.Pools = append(own.Pools, p.Name)
		}
		all = append(all, own)
	}
	return all
}
