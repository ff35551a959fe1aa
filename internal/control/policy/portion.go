package policy

import (
	"math"
	"slices"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/control/cells"
	"github.com/lanternfeed/ebb/internal/control/market"
)

// Portion is what one service may have of the things that it shares with others, each from 0 to 1.
type Portion struct {
	// Of has the pools and caps that are shared. The service has all of any other.
	Of map[Shared]float64
	// Sites has its parts of the sites that it has asked for. Those are what it goes by, and Of sums them up.
	Sites map[Shared]map[cells.Site]float64
	// Tokens is its part of max_tokens, and Sample the size of its sample of offers, where 1 is a lone service's.
	Tokens, Sample float64
}

// OffersPerSecond is how many a lone service asks its clients for.
const OffersPerSecond = surveysPerSecond

// Shared names a pool, or else a cap.
type Shared struct{ Pool, Cap string }

// Use is a service's demand at one site of a pool. A cap has only one site.
type Use struct {
	// Wants is what it would take if that were free, where 1 is the whole site. It does not depend on the service's part.
	Wants float64
	// Size is the site's share of the pool.
	Size float64
}

// SetPortion takes effect at the next prices. It keeps the map.
func (b *Brain) SetPortion(p Portion) {
	b.portion, b.traffic.room = p, int(sampleSize*p.Sample)
}

// Rate is the requests a second for which the service may want extra work.
func (b *Brain) Rate() float64 {
	if b.traffic.wantsNothing() {
		return 0
	}
	return b.traffic.rate()
}

func orWhole[K comparable](parts map[K]float64, key K) float64 {
	if part, ok := parts[key]; ok {
		return part
	}
	return 1
}

// clear finds the prices for the service's portion of the whole supply, and notes how much of the whole it wants.
func (b *Brain) clear(now mono.Time, whole []float64, limits market.Limits) {
	wholeCaps := slices.Clone(limits.Caps)
	for k, c := range b.caps {
		limits.Caps[k] *= orWhole(b.portion.Of, Shared{Cap: c.Name})
	}
	if len(b.limits.Plans) > 0 {
		b.learnSkews(whole)
	}
	bound := len(b.portion.Of) > 0 || b.limited() // Otherwise it takes nothing that is another's, and dispatchers sort it out.
	limits.OwnMix = bound
	for i, p := range b.plans {
		if most := b.limitedTo(p); !math.IsInf(most, 1) {
			limits.Attempts[i], limits.Strict = min(limits.Attempts[i], most), limits.Strict|1<<i
		}
		if bound {
			limits.Overruns[i] = p.overrun()
		}
	}
	for i, p := range b.pools {
		if _, shared := b.portion.Of[Shared{Pool: p.Name}]; shared {
			limits.Shared |= 1 << i
		}
	}
	zones, lots := b.rationed(whole, b.zoneAllows)
	for n := range zones {
		zones[n].Limited = b.limitIn(zones[n].Name) < 1
	}
	b.market.Clear(now, zones, limits)
	if b.unlimited = b.market.Zones(); b.limited() {
		b.unlimited, _ = b.rationed(whole, b.liftsLimit)
	}
	if b.out.Uses = nil; len(b.portion.Of) == 0 || b.traffic.wantsNothing() {
		return
	}
	b.out.Uses = map[Shared]map[cells.Site]Use{}
	for i, p := range b.pools {
		if _, shared := b.portion.Of[Shared{Pool: p.Name}]; shared {
			b.out.Uses[Shared{Pool: p.Name}] = b.wantsOf(i, whole[i], lots[i])
		}
	}
	for k, c := range b.caps {
		b.out.Uses[Shared{Cap: c.Name}] = map[cells.Site]Use{{}: {Wants: ratio(b.market.WantedOfCap(k), wholeCaps[k]), Size: 1}}
	}
}
