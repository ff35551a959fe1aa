package services

import (
	"github.com/lanternfeed/ebb/internal/base/spelling"
	"github.com/lanternfeed/ebb/internal/control/policy"
)

const (
	// A service asks for headroom times what it uses, or growth times that if its price holds demand back.
	headroom, growth = 1.1, 2
	// It asks for at least leastAsked of an equal part, so that it can start.
	leastAsked = 0.05
	// Up to fullSamples services each have a full sample of offers. More share that many, but have at least leastSample of one.
	fullSamples, leastSample = 16, 0.125
)

// findShared notes the pools and caps that several services use.
func (a *All) findShared() {
	a.users = map[policy.Shared][]*service{}
	for _, s := range a.list {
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

// divide gives each service its portion of all that it shares.
func (a *All) divide() {
	tokens := make([]ask, len(a.list))
	for i, s := range a.list {
		s.portion = policy.Portion{Of: map[policy.Shared]float64{}, Sample: min(max(fullSamples/float64(len(a.list)), leastSample), 1)}
		tokens[i].wants = s.Rate() / max(a.settings.Config.Measure.MaxTokensPerSecond, 1e-9)
	}
	for key, users := range a.users {
		asks := make([]ask, len(users))
		for i, s := range users {
			use, factor := s.out.Uses[key], headroom
			if use.Priced {
				factor = growth
			}
			asks[i] = ask{wants: max(factor*use.Part, leastAsked/float64(len(users))), guaranteed: s.config.Services[0].Shares[spelling.Key(key.Pool+key.Cap)]}
		}
		for i, part := range split(asks) {
			users[i].portion.Of[key] = part
		}
	}
	for i, part := range split(tokens) {
		a.list[i].portion.Tokens = part
		a.list[i].SetPortion(a.list[i].portion)
	}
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
