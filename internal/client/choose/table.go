package choose

import (
	"math"
	"math/bits"
	"slices"
)

// A Table keeps what many bids choose while prices move. It gives what Best, Booked and Dark would, but a new
// charge for one plan costs it one look at each bid, and not one for each plan. The leader finds prices with it.
type Table struct {
	c    *Compiled
	bids int
	// offers has a column for each plan, with an entry for each bid.
	offers  []scored
	bars    []float64
	tiers   []uint8
	charges [MaxPlans][Tiers]float64
	// The charges are for these prices.
	prices Prices
	shards ShardPrices
	// races has one for each mode, in order, and then one for the plans that a failed booking turns to.
	races   []race
	choices []Choice
	// doubtful has the bids whose choice may have changed, some of them twice.
	doubtful []int32
	priced   bool
}

// Tiers is how many sets of charges the bids of a Table may be under.
const Tiers = 32

// ShardPrices has what each tier pays for a sharded pool in place of its Prices.Pools, and is nil for any other pool.
// An array must not change once a Table has had it.
type ShardPrices [MaxPools]*[Tiers]float64

// Choice is what one bid comes to. Each is a plan's place in the terms, or -1.
type Choice struct {
	Best, Dark int8
	// Second is what it turns to if Best is Booked, and that fails.
	Second int8
	Booked bool
}

// NoChoice is that of every bid until there are prices.
var NoChoice = Choice{Best: -1, Dark: -1, Second: -1}

// scored is all zero for a plan that the request may not get.
type scored struct{ gain, size, worth float64 }

// net is the same sum as in Best. It is NaN for a closed plan that the request may not get, which loses as 0 does.
func (s *scored) net(charge, bar float64) float64 { return (s.gain - s.size*charge - bar) * s.worth }

// A race finds the best of a set of plans for each bid.
type race struct {
	plans     uint16
	standings []standing
}

// standing has the winner or -1, its net value or 0, and a bound that no other plan's is above.
type standing struct {
	top, rest float64
	winner    int8
}

// Reset lays out bids that were weighed under c, and keeps the table's memory. Bid i is in tier i times stride.
func (t *Table) Reset(c *Compiled, n int, bid func(i int) *Bid, stride int) {
	t.c, t.bids, t.priced, t.doubtful = c, n, false, t.doubtful[:0]
	t.offers, t.bars, t.tiers, t.choices = sized(t.offers, n*len(c.plans)), sized(t.bars, n), sized(t.tiers, n), sized(t.choices, n)
	for i := range n {
		b := bid(i)
		t.tiers[i], t.choices[i], t.bars[i] = uint8(i*stride%Tiers), NoChoice, 0
		for p := range c.plans {
			if t.offers[p*n+i] = (scored{}); b.Plans&(1<<p) != 0 {
				t.offers[p*n+i] = scored{b.Options[p].Gain, b.Charged(p), c.worthTrying(b, p)}
			}
		}
	}
	t.races = sized(t.races, len(c.modes)+1)
	for k := range t.races {
		r := &t.races[k]
		if r.plans = 0; k < len(c.modes) {
			r.plans = c.modes[k]
		} else if slices.ContainsFunc(c.plans, func(p plan) bool { return p.booked }) {
			r.plans = c.elsewhere
		}
		if r.plans != 0 {
			r.standings = sized(r.standings, n)
		}
	}
}

func sized[T any](s []T, n int) []T { return slices.Grow(s[:0], n)[:n] }

// SetBar gives one bid another bar, from the next Price on.
func (t *Table) SetBar(i int, bar float64) {
	if t.priced && bar != t.bars[i] {
		t.doubtful = append(t.doubtful, int32(i))
	}
	t.bars[i] = bar
}

// Choices returns each bid's, as of the last Price. The caller must not change them.
func (t *Table) Choices() []Choice { return t.choices }

// Price sets the prices, and tells of each bid that now chooses otherwise. It returns how many net values it has worked out.
func (t *Table) Price(prices *Prices, shards *ShardPrices, changed func(i int, was, is Choice)) (work int) {
	for p := range t.c.plans {
		if t.priced && !t.concerns(p, prices, shards) || !t.charge(p, prices, shards) {
			continue
		}
		for k := 0; k < len(t.races) && t.priced; k++ {
			if t.races[k].plans&(1<<p) != 0 {
				t.scan(t.races[k].standings, p)
				work += t.bids
			}
		}
	}
	t.prices, t.shards = *prices, *shards
	for i := 0; i < t.bids && !t.priced; i++ {
		t.doubtful = append(t.doubtful, int32(i))
	}
	for _, i := range t.doubtful {
		if was, is := t.choices[i], t.decide(int(i)); is != was {
			t.choices[i] = is
			changed(int(i), was, is)
		}
	}
	work += len(t.doubtful) * len(t.c.plans)
	t.doubtful, t.priced = t.doubtful[:0], true
	return work
}

// concerns reports whether any price that a plan pays is new.
func (t *Table) concerns(p int, prices *Prices, shards *ShardPrices) bool {
	isNew := func(pool int) bool {
		return prices.Pools[pool] != t.prices.Pools[pool] || prices.Means[pool] != t.prices.Means[pool] || shards[pool] != t.shards[pool]
	}
	for _, u := range t.c.plans[p].uses {
		if isNew(u.Pool) || u.Or != u.Pool && isNew(u.Or) {
			return true
		}
	}
	for _, d := range t.c.plans[p].draws {
		if prices.Caps[d.Cap] != t.prices.Caps[d.Cap] {
			return true
		}
	}
	return prices.Tolls[p] != t.prices.Tolls[p]
}

// charge works out one plan's charges as Charge does, in all tiers at once, and reports whether they have moved.
func (t *Table) charge(p int, prices *Prices, shards *ShardPrices) (moved bool) {
	var sums [Tiers]float64
	add := func(amount float64) {
		for tier := range sums {
			sums[tier] += amount
		}
	}
	add(prices.Tolls[p])
	for _, u := range t.c.plans[p].uses {
		switch own, other := shards[u.Pool], shards[u.Or]; {
		case u.AnyShard:
			add(u.CostMs * prices.Means[u.Pool])
		case own == nil && other == nil:
			add(u.CostMs * min(prices.Pools[u.Pool], prices.Pools[u.Or]))
		default:
			first, second := prices.Pools[u.Pool], prices.Pools[u.Or]
			for tier := range sums {
				if own != nil {
					first = own[tier]
				}
				if other != nil {
					second = other[tier]
				}
				sums[tier] += u.CostMs * min(first, second)
			}
		}
	}
	for _, d := range t.c.plans[p].draws {
		add(d.PerSize * prices.Caps[d.Cap])
	}
	moved, t.charges[p] = sums != t.charges[p], sums
	return moved
}

// scan notes one plan's new net values, and the bids whose winner they put in doubt.
func (t *Table) scan(standings []standing, p int) {
	offers := t.offers[p*t.bids:][:t.bids]
	standings, bars, tiers, charges := standings[:len(offers)], t.bars[:len(offers)], t.tiers[:len(offers)], &t.charges[p]
	for i := range offers {
		s, net := &standings[i], offers[i].net(charges[tiers[i]%Tiers], bars[i])
		if int(s.winner) == p {
			if s.top = net; net > s.rest {
				continue
			}
		} else if !(net > s.rest) {
			continue
		} else if s.rest = net; net < s.top {
			continue
		}
		s.winner, s.rest = -1, math.Inf(1) // Other plans need not add it again.
		t.doubtful = append(t.doubtful, int32(i))
	}
}

// decide runs one bid's races afresh.
func (t *Table) decide(i int) Choice {
	choice, tier, bar := NoChoice, t.tiers[i]%Tiers, t.bars[i]
	for k := range t.races {
		r, s := &t.races[k], standing{winner: -1}
		if r.plans == 0 {
			continue
		}
		for set := r.plans; set != 0; set &= set - 1 {
			p := bits.TrailingZeros16(set) % MaxPlans
			if net := t.offers[p*t.bids+i].net(t.charges[p][tier], bar); net > s.top {
				s = standing{net, s.top, int8(p)}
			} else if net > s.rest {
				s.rest = net
			}
		}
		r.standings[i] = s
		switch {
		case k == len(t.races)-1:
			if choice.Booked {
				choice.Second = s.winner
			}
			continue
		case r.plans == t.c.dark:
			choice.Dark = s.winner
		}
		if choice.Best < 0 && s.winner >= 0 {
			choice.Best, choice.Booked = s.winner, t.c.plans[s.winner].booked
		}
	}
	return choice
}
