// Package services runs one policy for each service, and divides among them the pools and caps that they share.
// It does no I/O and reads no clock.
//
// Each service has its own sample, prices, cutoffs and guards. So the limits on plans, pools and endpoints
// are each service's, a client's terms hold only its own, and no two services' values are ever compared.
//
// Each also has its own clock. Its work is done in turns, which may run on any goroutine and hold no lock.
// The little that concerns all services is done in Share and Collect, from what each last said.
package services

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/base/spelling"
	"github.com/lanternfeed/ebb/internal/control/advice"
	"github.com/lanternfeed/ebb/internal/control/binning"
	"github.com/lanternfeed/ebb/internal/control/cells"
	"github.com/lanternfeed/ebb/internal/control/governor"
	"github.com/lanternfeed/ebb/internal/control/meter"
	"github.com/lanternfeed/ebb/internal/control/policy"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

const (
	// shareEvery is how often gates' reports are passed to the services, and their portions worked out.
	shareEvery = 125 * time.Millisecond
	// Services take their steps at different times within stagger, so that none waits long for the others.
	stagger = 500 * time.Millisecond
	// saveGap is the least time between two saves of several services.
	saveGap = time.Second
)

// All is every service's policy. Only one goroutine at a time may tell it things, or call Share and Collect.
// Any number may take turns, draw curves and ask for status beside that one.
type All struct {
	// Pause sleeps for about 2 ms, while a service is busy. It may be nil if one goroutine does everything.
	Pause func()

	mu         sync.Mutex // never held during a turn
	now        mono.Time  // of the latest Share
	round      uint64     // counts those
	halted     bool
	changes    []Change // since the last Collect
	restrained bool     // likewise
	seed       uint64   // for the next service that starts
	settings   Settings
	list       []*service // the default one first
	byName     map[string]*service
	byPlan     map[string]*service // by spelling.Key
	users      map[policy.Shared][]*service
	divideAt   map[policy.Shared]mono.Time // when each is next due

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

// New starts a leader's policies. saved is the last state that a predecessor gave out, or nil.
func New(now mono.Time, s Settings, saved *pb.PolicyState, seed uint64) *All {
	a := &All{seed: seed, common: meter.NewMerger(seed), sharedAt: now, savedAt: now, inTouchUntil: now, governedAt: now, strays: map[string]mono.Time{}}
	a.configure(now, s, statesIn(saved))
	return a
}

// Set takes the operators' decisions. It is cheap if they have not changed. A new configuration waits up to half a second for turns to end.
func (a *All) Set(now mono.Time, s Settings) {
	a.mu.Lock()
	defer a.mu.Unlock()
	switch {
	case s.Config != a.settings.Config:
		a.halt(now)
		a.configure(now, s, nil)
	case !s.sameScopes(a.settings):
		limits := s.limits()
		for i, cfg := range s.Config.ByService() {
			each, cfg := a.list[i], s.scoped(cfg)
			each.config = cfg
			each.tell(ofScopes, func() {
				each.SetConfig(now, cfg)
				each.SetLimits(now, limits)
			})
		}
		fallthrough
	case !s.Same(a.settings):
		a.command(now, s)
	}
}

func (a *All) command(now mono.Time, settings Settings) {
	a.settings = settings
	for _, s := range a.list {
		s.hurried, s.tightened = true, Orders{settings, s.config}.Tightens(s.orders)
		s.tell(ofCommands, func() {
			s.SetLimit(now, settings.Limit)
			s.Stop(now, settings.Stopped)
		})
	}
}

// configure starts and ends services, none of which may be busy. A new one starts from its saved state, if there is one.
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
			s = a.start(began, name, cfg, states[name])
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
	a.command(now, settings)
	a.reconfigureAcross(former)
	a.findShared()
	a.findJoint()
	a.divide(now)
	if a.gates != nil {
		a.tellGates(now)
	}
	a.tellReach()
	a.tellEstimates(now)
	for _, s := range a.list {
		s.belongings = s.Belongings()
	}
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

// Share passes on what the services have in common, and makes their turns due. Turns take now as their time.
func (a *All) Share(now mono.Time) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.now, a.round = now, a.round+1
	if now.Sub(a.sharedAt) >= shareEvery && len(a.list) > 1 {
		a.sharedAt = now
		a.findQuick()
		a.shareReports()
		a.shareStoreNeeds()
		a.divide(now)
		a.separateLayouts(now)
	}
}

// Result is what the turns that have ended have come to.
type Result struct {
	// Changes has one for each turn, in order.
	Changes []Change
	// Save, if not nil, is the state to hand to a successor. Restrained says that it has a lasting cut, and so should not wait.
	Save       *pb.PolicyState
	Restrained bool
}

// Collect returns what is new since the last call.
func (a *All) Collect(now mono.Time) Result {
	a.mu.Lock()
	defer a.mu.Unlock()
	r := Result{Changes: a.changes, Restrained: a.restrained}
	a.changes, a.restrained = nil, false
	a.governAcross(now)
	if r.Restrained || a.unsaved && now.Sub(a.savedAt) >= saveGap {
		r.Save, a.savedAt, a.unsaved = a.save(), now, false
	}
	return r
}

// TakeTurns takes all that are due, one after another, and then draws a curve if one is.
func (a *All) TakeTurns() {
	for t := a.Next(); t != nil; t = a.Next() {
		t.Run(nil)
	}
	a.DrawCurves()
}

// separateLayouts leaves a service that is busy for the next time.
func (a *All) separateLayouts(now mono.Time) {
	var all []*binning.Layouts
	for _, s := range a.list {
		if !s.busy {
			all = append(all, s.Layouts())
		}
	}
	binning.Separate(now, all)
}

// Budgets returns what each pool's gates may do. For a shared pool, that is the mean of its services' budgets by their portions.
func (a *All) Budgets() map[string]float64 {
	a.mu.Lock()
	defer a.mu.Unlock()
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
	a.mu.Lock()
	defer a.mu.Unlock()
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
