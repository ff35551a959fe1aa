package policy

import (
	"math"
	"slices"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/base/spelling"
	"github.com/lanternfeed/ebb/internal/control/market"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// Portion is what one service may have of the things that it shares with others, each from 0 to 1.
type Portion struct {
	// Of has the pools and caps that are shared. The service has all of any other.
	Of map[Shared]float64
	// Tokens is its part of max_tokens, and Sample the size of its sample of offers, where 1 is a lone service's.
	Tokens, Sample float64
}

// Shared names a pool, or else a cap.
type Shared struct{ Pool, Cap string }

// Use is how much of a pool or cap a service's prices sell, where 1 is all that it could have alone.
type Use struct {
	Part float64
	// Priced says that the service would take more.
	Priced bool
}

// SetPortion takes effect at the next prices. It keeps the map.
func (b *Brain) SetPortion(p Portion) {
	b.portion, b.traffic.room = p, int(sampleSize*p.Sample)
}

// Rate is the requests a second that the service is offered.
func (b *Brain) Rate() float64 { return b.traffic.rate() }

// Limits are an operator's, as shares of spare capacity, by the spelling.Key of a plan or a zone.
type Limits struct{ Plans, Zones map[string]float64 }

// SetLimits replaces the limits on single plans and zones. It keeps the maps.
func (b *Brain) SetLimits(now mono.Time, l Limits) {
	b.limits = l
	b.command(now, true)
}

func orWhole[K comparable](parts map[K]float64, key K) float64 {
	if part, ok := parts[key]; ok {
		return part
	}
	return 1
}

// clear finds the prices for the service's portion of the whole supply, and notes how much of the whole they sell.
func (b *Brain) clear(now mono.Time, t *pb.Terms, whole []float64, limits market.Limits) {
	wholeCaps := slices.Clone(limits.Caps)
	for k, c := range b.caps {
		limits.Caps[k] *= orWhole(b.portion.Of, Shared{Cap: c.Name})
	}
	for i, p := range b.plans {
		limits.Attempts[i] = min(limits.Attempts[i], b.limitedTo(p))
	}
	zones, rationed := b.zones(whole), make([]bool, len(whole))
	for i, p := range b.pools {
		var reached float64 // A service whose cells have little of a pool is held back by that alone.
		for _, z := range zones {
			reached += z.Pools[i]
		}
		part, shared := b.portion.Of[Shared{Pool: p.Name}]
		rationed[i] = shared && part*whole[i] < reached
		for _, z := range zones {
			if rationed[i] {
				z.Pools[i] *= part * whole[i] / reached
			}
			z.Pools[i] *= ratio(p.booking(min(orWhole(b.limits.Zones, z.Name), b.limit)), p.booking(b.limit))
		}
	}
	b.market.Clear(now, zones, limits)
	if len(b.portion.Of) == 0 {
		return
	}
	poolLoads, capLoads := b.market.Loads()
	b.out.Uses = map[Shared]Use{}
	for i, p := range t.Pools {
		b.out.Uses[Shared{Pool: p.Name}] = Use{ratio(poolLoads[i], whole[i]), p.Price > 0 && rationed[i]}
	}
	for k, c := range t.Caps {
		b.out.Uses[Shared{Cap: c.Name}] = Use{ratio(capLoads[k], wholeCaps[k]), c.Price > 0}
	}
}

// limitedTo is the most attempts a second that keep a plan within the operator's limit on it, in each of its pools.
func (b *Brain) limitedTo(p *plan) float64 {
	most := math.Inf(1)
	limit, limited := b.limits.Plans[spelling.Key(p.Name)]
	if !limited {
		return most
	}
	for _, stage := range p.Stages {
		var spareMs, costMs float64
		for _, on := range b.pools {
			if on.Name == stage.Pool || on.Name == stage.Or {
				spareMs += on.cores * on.spare(&on.resource) * 1e3
			}
		}
		for j, other := range p.Stages {
			if other.Pool == stage.Pool {
				costMs += p.costMs(j) * b.market.MeanSize()
			}
		}
		most = min(most, max(limit*ratio(spareMs, costMs), 1e-9))
	}
	return most
}

// Belongings are what must follow a plan from one service to another: what it has cost, and where it was withdrawn.
type Belongings struct {
	Accounts    []*pb.SavedPlan
	Withdrawals []*pb.SavedWithdrawal
}

// Release gives up the belongings of the plans that are another service's.
func (b *Brain) Release(foreign func(plan string) bool) (gone Belongings) {
	b.accounts = slices.DeleteFunc(b.accounts, func(a *account) bool {
		if foreign(a.name) {
			gone.Accounts = append(gone.Accounts, accounts{a}.save()...)
		}
		return foreign(a.name)
	})
	for _, w := range b.values.withdrawn.save(b.plans) {
		if foreign(w.Plan) {
			gone.Withdrawals = append(gone.Withdrawals, w)
			delete(b.values.withdrawn, keyOf(w))
		}
	}
	return gone
}

// Adopt takes what another service has released, after SetConfig has given it those plans.
func (b *Brain) Adopt(more Belongings) {
	for _, moved := range restoreAccounts(more.Accounts) {
		if i := slices.IndexFunc(b.accounts, func(a *account) bool { return a.is(moved.name, moved.version) }); i >= 0 {
			*b.accounts[i] = *moved
		} else if len(b.accounts) < maxAccounts {
			b.accounts = append(b.accounts, moved)
		}
	}
	for _, p := range b.plans {
		p.Name = p.name
	}
	b.Inherit(more.Withdrawals)
}
