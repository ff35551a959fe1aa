package policy

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/control/governor"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// This file has the one record of what plans have learned and what restrains them. A save holds
// it, and a move to another service and an import pass it on. Nothing else lists such state.

// Belongings returns those of all the plans that the service knows of.
func (b *Brain) Belongings() *pb.Belongings {
	b.noteLevels()
	all := &pb.Belongings{Plans: b.accounts.save(), Withdrawals: b.values.withdrawn.save(b.plans), Governor: b.scope.Save(), Features: b.featureTerms()}
	all.Governor.Cuts = b.withOthers(all.Governor.Cuts)
	for _, p := range b.pools {
		all.Pools = append(all.Pools, &pb.SavedPool{Name: p.Name, Share: p.share, Cut: p.cut, Surplus: p.surplusShare, FullReadNs: int64(p.store.fullRead)})
	}
	return all
}

// BelongingsIn returns those in one service's saved state, which may be nil.
func BelongingsIn(s *pb.PolicyState) *pb.Belongings {
	if s.GetFormat() != stateFormat {
		return &pb.Belongings{Withdrawals: s.GetWithdrawals()}
	}
	return &pb.Belongings{Plans: s.Plans, Withdrawals: withdrawalsIn(s), Governor: s.Governor, Pools: s.Pools, Features: s.Terms.GetFeatures()}
}

// withdrawalsIn adds those that only the terms tell of, as in a save of 0.2, or one that had no room for all.
func withdrawalsIn(s *pb.PolicyState) []*pb.SavedWithdrawal {
	if s.ListsWithdrawals {
		return s.Withdrawals
	}
	all, listed := slices.Clip(s.Withdrawals), map[valueKey]bool{}
	for _, w := range all {
		listed[keyOf(w)] = true
	}
	for _, segment := range s.Terms.GetSegments() {
		for i, p := range s.Terms.Plans[:min(len(s.Terms.Plans), len(segment.Plans))] {
			if w := (&pb.SavedWithdrawal{Segment: segment.Name, Plan: p.Name, Version: p.Version}); segment.Plans[i].Ceiling == 0 && !listed[keyOf(w)] {
				all = append(all, w)
			}
		}
	}
	return all
}

// WithBelongings returns a copy of a state, which may be nil, that holds these in place of its own.
func WithBelongings(s *pb.PolicyState, held *pb.Belongings) *pb.PolicyState {
	if s.GetFormat() != stateFormat {
		s = &pb.PolicyState{Format: stateFormat}
	}
	s = Shallow(s)
	s.Terms = Shallow(s.Terms)
	s.Plans, s.Withdrawals, s.Governor, s.Pools, s.Terms.Features = held.Plans, held.Withdrawals, held.Governor, held.Pools, held.Features
	return s
}

// Shallow returns a copy of m that shares its parts.
func Shallow[M proto.Message](m M) M {
	to := m.ProtoReflect().New()
	m.ProtoReflect().Range(func(field protoreflect.FieldDescriptor, v protoreflect.Value) bool {
		to.Set(field, v)
		return true
	})
	return to.Interface().(M)
}

// Divide sorts belongings by their plans' owners. What several plans have in common goes to each.
func Divide[K comparable](all *pb.Belongings, owner func(plan string) K) map[K]*pb.Belongings {
	parts := map[K]*pb.Belongings{}
	partOf := func(plan string) *pb.Belongings {
		key := owner(plan)
		if parts[key] == nil {
			owns := func(plan string) bool { return owner(plan) == key }
			parts[key] = &pb.Belongings{Governor: governor.Only(all.Governor, owns), Pools: all.Pools, Features: layoutsFor(all.Features, owns)}
		}
		return parts[key]
	}
	for _, p := range all.Plans {
		part := partOf(p.Name)
		part.Plans = append(part.Plans, p)
	}
	for _, w := range all.Withdrawals {
		part := partOf(w.Plan)
		part.Withdrawals = append(part.Withdrawals, w)
	}
	return parts
}

// layoutsFor leaves out those that have weights only for other plans.
func layoutsFor(all []*pb.FeatureTerms, owns func(plan string) bool) []*pb.FeatureTerms {
	return slices.DeleteFunc(slices.Clone(all), func(t *pb.FeatureTerms) bool {
		has := map[bool]bool{}
		for _, w := range t.Model.GetWeights() {
			if w.Plan != "" {
				has[owns(w.Plan)] = true
			}
		}
		return has[false] && !has[true]
	})
}

// Release forgets the accounts and withdrawals of the plans that are another service's.
func (b *Brain) Release(foreign func(plan string) bool) {
	b.accounts = slices.DeleteFunc(b.accounts, func(a *account) bool { return foreign(a.name) })
	maps.DeleteFunc(b.values.withdrawn, func(_ valueKey, w *pb.SavedWithdrawal) bool { return foreign(w.Plan) })
}

// Adopt takes the belongings of plans that come from another service, after SetConfig has given it those plans.
func (b *Brain) Adopt(now mono.Time, more *pb.Belongings) {
	b.noteLevels()
	for _, moved := range restoreAccounts(more.Plans) {
		if own := b.accounts.find(moved.name, moved.version); own != nil {
			*own = *moved
		} else if len(b.accounts) < maxAccounts {
			b.accounts = append(b.accounts, moved)
		}
	}
	for _, p := range b.plans {
		p.Name = p.name
	}
	b.restoreLevels()
	b.Merge(now, more)
}

// Merge is Adopt for plans that may have run here too. It leaves their totals of cost alone, and lifts no restraint. Repeating it changes nothing.
func (b *Brain) Merge(now mono.Time, more *pb.Belongings) {
	b.noteLevels()
	for _, other := range restoreAccounts(more.Plans) {
		if own := b.accounts.find(other.name, other.version); own != nil {
			if own.inCells = own.inCells.with(other.inCells.save()); own.shelved == nil {
				own.shelved = other.shelved
			}
			if own.poolCosts == nil { // All its cost is then the other's, and follows a change of price as it did there.
				own.poolCosts = other.poolCosts
			}
			if isDeeper(other.level, own.level) { // Growth that was harmless elsewhere is no reason to start in full.
				own.level = other.level
			}
		}
	}
	b.unshelveCuts()
	b.restoreLevels()
	b.restrain(now, more)
	b.traffic.features.Adopt(now, more.Features)
	if b.stale = true; len(more.Withdrawals) > 0 {
		b.command(now, true)
	}
}

// restrain adds withdrawals and cuts to those that the service has. A cut holds only for the version that it was made for.
func (b *Brain) restrain(now mono.Time, by *pb.Belongings) {
	for _, w := range by.Withdrawals {
		b.values.withdrawn.merge(w)
	}
	held := governor.Only(by.Governor, func(name string) bool {
		latest := named(by.Plans, name)
		return slices.ContainsFunc(b.plans, func(p *plan) bool { return p.is(name, latest.GetVersion()) })
	})
	b.scope.Restore(held)
	for _, p := range b.pools {
		saved := named(by.Pools, p.Name)
		p.store.fullRead = max(p.store.fullRead, time.Duration(saved.GetFullReadNs()))
		if p.surplusShare = cmp.Or(p.surplusShare, saved.GetSurplus()); saved.GetCut() && saved.Share < p.share {
			p.limiter = limiter{max(saved.Share, minShare), true, now}
		}
	}
}
