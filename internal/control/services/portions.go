package services

import (
	"maps"
	"slices"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/base/spelling"
	"github.com/lanternfeed/ebb/internal/control/cells"
	"github.com/lanternfeed/ebb/internal/control/lease"
	"github.com/lanternfeed/ebb/internal/control/policy"
)

const (
	// A service asks for headroom times its demand. Inside its share it asks for shareHeadroom times, which
	// also covers overbooking, so that the refusals of a full pool do not fall on it.
	headroom, shareHeadroom = 1.1, 1.35
	// It asks for at least leastAsked of an equal part, so that it can start.
	leastAsked = 0.05
	// A pool is divided again after restPerAsk for each service at each site, which is about 20 times as long as that takes, or after longestRest.
	restPerAsk, longestRest = 10 * time.Microsecond, 2 * time.Second
	// Up to fullSamples services each have a full sample of offers. More share that many, but have at least leastSample of one.
	fullSamples, leastSample = 16, 0.125
)

// findShared notes the pools and caps that several services use.
func (a *All) findShared() {
	a.users, a.divideAt = map[policy.Shared][]*service{}, map[policy.Shared]mono.Time{}
	for _, s := range a.list {
		s.portion.Of, s.portion.Sites = map[policy.Shared]float64{}, map[policy.Shared]map[cells.Site]float64{}
		for _, p := range s.config.Pools {
			if key := (policy.Shared{Pool: p.Name}); !p.Local {
				a.users[key] = append(a.users[key], s)
			}
		}
		for _, c := range s.config.Caps {
			a.users[policy.Shared{Cap: c.Name}] = append(a.users[policy.Shared{Cap: c.Name}], s)
		}
	}
	for key, users := range a.users {
		if len(users) == 1 {
			delete(a.users, key)
		}
	}
}

func sampleOf(services int) float64 { return min(max(fullSamples/float64(services), leastSample), 1) }

// OffersPerSecond is how many each of so many services asks its clients for.
func OffersPerSecond(services int) float64 { return policy.OffersPerSecond * sampleOf(services) }

// divide gives each service its portion of all that it shares.
func (a *All) divide(now mono.Time) {
	tokens := make([]ask, len(a.list))
	for i, s := range a.list {
		s.portion.Sample = sampleOf(len(a.list))
		if !s.busy {
			s.rate = s.Rate()
		}
		tokens[i].wants = s.rate / max(a.settings.Config.Measure.MaxTokensPerSecond, 1e-9)
	}
	for key, users := range a.users {
		if at, divided := a.divideAt[key]; !divided || now >= at {
			a.divideAt[key] = now.Add(min(time.Duration(divideSites(now, key, users))*restPerAsk, longestRest))
		}
	}
	for i, part := range split(tokens) {
		s := a.list[i]
		s.portion.Tokens = part
		p := s.portion
		p.Of, p.Sites = maps.Clone(p.Of), maps.Clone(p.Sites)
		s.tell(ofPortion, func() { s.SetPortion(p) })
	}
}

// divideSites splits each site of a pool apart, among the services that reach it. So what a service
// leaves unused in one zone, shard or cell takes nothing from its part of another. It returns how many asks there were.
func divideSites(now mono.Time, key policy.Shared, users []*service) (asked int) {
	type claims struct {
		users []int
		sizes []float64
		asks  []ask
	}
	least, sites, overall := leastAsked/float64(len(users)), map[cells.Site]*claims{}, make([]ask, len(users))
	parts := make([]map[cells.Site]float64, len(users))
	for i, s := range users {
		share := s.config.Services[0].Shares[spelling.Key(key.Pool+key.Cap)]
		uses := s.out.Uses[key]
		if now.Sub(s.turnAt) > lease.Max { // Its terms have ended.
			uses = nil
		}
		for at, use := range uses {
			c := sites[at]
			if c == nil {
				c = &claims{}
				sites[at] = c
			}
			wants := max(headroom*use.Wants, min(shareHeadroom*use.Wants, share), least)
			c.users, c.sizes, c.asks = append(c.users, i), append(c.sizes, use.Size), append(c.asks, ask{wants, share})
		}
		asked += len(uses)
		parts[i] = make(map[cells.Site]float64, len(uses))
		s.portion.Sites[key], overall[i].guaranteed = parts[i], share
	}
	got := make([][]float64, len(users))
	for at, c := range sites {
		for n, part := range split(c.asks) {
			i := c.users[n]
			parts[i][at], got[i] = part, append(got[i], part*c.sizes[n])
		}
	}
	for i := range overall {
		overall[i].wants = max(total(got[i]), least)
	}
	for i, part := range split(overall) {
		users[i].portion.Of[key] = part
	}
	return asked
}

// total is the same in whatever order the terms come, as simulations need.
func total(terms []float64) (sum float64) {
	slices.Sort(terms)
	for _, term := range terms {
		sum += term
	}
	return sum
}

// partWhereShort is the service's mean part of the sites where it wants more, if there are any.
func (s *service) partWhereShort(key policy.Shared) (part float64, short bool) {
	var parts, sizes []float64
	for at, use := range s.out.Uses[key] {
		if part, ok := s.portion.Sites[key][at]; ok && part < min(use.Wants, 1-leastAsked) {
			parts, sizes = append(parts, part*use.Size), append(sizes, use.Size)
		}
	}
	return total(parts) / total(sizes), total(sizes) > 0
}

// ask is in parts of the whole. The guaranteed parts add up to at most 1.
type ask struct{ wants, guaranteed float64 }

// split divides a whole. Each gets what it wants up to one level, or up to its guaranteed
// part if that is higher. The level is as high as the whole allows. What nobody wants is split equally.
func split(asks []ask) []float64 {
	parts := make([]float64, len(asks))
	fill := func(level float64) (sum float64) {
		for i, a := range asks {
			parts[i] = min(a.wants, max(a.guaranteed, level))
			sum += parts[i]
		}
		return sum
	}
	low, high := 0.0, 1.0
	for range 30 {
		if mid := (low + high) / 2; fill(mid) > 1 {
			high = mid
		} else {
			low = mid
		}
	}
	spare := max(1-fill(low), 0) / float64(len(asks))
	for i := range parts {
		parts[i] += spare
	}
	return parts
}
