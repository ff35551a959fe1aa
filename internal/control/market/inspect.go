package market

import (
	"iter"
	"math"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternfeed/ebb/internal/client/choose"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// For returns the market that speaks for a plan. For a shadow plan that is the market there would be if it alone
// went live, once every plan had grown: it then competes with the live plans, and pays for capacity. m may be nil.
func (m *Market) For(plan int) *Market {
	if m == nil || m.terms.Plans[plan].Mode != pb.PlanMode_PLAN_MODE_SHADOW {
		return m
	}
	terms := proto.CloneOf(m.terms)
	terms.Plans[plan].Mode = pb.PlanMode_PLAN_MODE_LIVE
	preview := m.trial(terms, m.Zones(), max(len(m.bids)-quickSample, 0), 1, slices.Repeat([]float64{math.Inf(1)}, len(terms.Plans)))
	preview.solve(noPool)
	preview.countWins()
	return preview
}

// trial returns an unsolved market for some supply, under other terms and from every stride'th offer.
func (m *Market) trial(terms *pb.Terms, zones []Zone, first, stride int, attempts []float64) *Market {
	var offers []Offer
	for i := first; i < len(m.bids); i += stride {
		offers = append(offers, m.bids[i].offer)
	}
	trial := New(terms, offers, &Market{zones: m.zones, caps: m.caps})
	trial.limits = m.limits
	trial.limits.Attempts = attempts
	trial.enter(zones)
	trial.open()
	return trial
}

// Targets returns the share of all requests that prices give a plan, and the same for each segment that has requests.
func (m *Market) Targets(plan int) (all float64, segments []*pb.SegmentStatus) {
	for i, segment := range m.terms.Segments {
		if d := &m.segments[i]; d.samples > 0 {
			var wins float64
			for _, z := range m.zones {
				wins += ratio(z.wins[i][plan], m.rate()) * (1 - segment.Skip)
			}
			all, segments = all+wins, append(segments, &pb.SegmentStatus{Name: segment.Name, Target: ratio(wins, d.share), Value: Unscaled(m.terms.Plans[plan], segment.Plans[plan])})
		}
	}
	return min(all, 1), segments
}

// PricesOut reports whether no request gets a plan, though some would if it cost less. m may be nil.
func (m *Market) PricesOut(plan int) (wanted bool) {
	if m == nil {
		return false
	}
	for _, z := range m.zones {
		var charges choose.Charges
		prices := z.meanPrices()
		if m.compiled.Charge(&prices, &charges); math.IsInf(charges[plan], 1) {
			continue
		}
		free := charges
		free[plan] = 0
		for _, b := range z.own.bids {
			gets := func(at *choose.Charges) bool {
				bar := m.terms.Segments[b.Segment].Bar
				return m.compiled.Best(&b.Bid, at, bar) == plan || m.compiled.Dark(&b.Bid, at, bar) == plan
			}
			if !gets(&free) {
				continue
			}
			if gets(&charges) {
				return false
			}
			wanted = true
		}
	}
	return wanted
}

// Verdict is what the prices make of one sampled request, as far as one plan goes.
type Verdict struct {
	*Offer
	Zone string
	// Share is the part of all requests that it stands for.
	Share   float64
	Terms   *pb.SegmentTerms
	Weighed choose.Reason
	// Eligible says that the request may get the plan. If not, the rest means nothing.
	Eligible bool
	choose.Option
	// Allowed is the time that a plan has.
	Allowed time.Duration
	// Cost is what the plan would be charged.
	Cost float64
	// Best is the plan that wins the request, and Dark the best dark plan. Either may be -1.
	Best, Dark int

	in         *zone
	plan, tier int
}

// Verdicts yields one for each request of each zone's sample.
func (m *Market) Verdicts(plan int) iter.Seq[*Verdict] {
	return func(yield func(*Verdict) bool) {
		for _, z := range m.zones {
			perShare := ratio(ratio(z.Rate, z.own.share), m.rate())
			for i, b := range z.own.bids {
				var charges choose.Charges
				prices, segment := z.pricesAt(i%shardTiers), m.terms.Segments[b.Segment]
				m.compiled.Charge(&prices, &charges)
				if !yield(&Verdict{
					Offer: &b.offer, Zone: z.Name, Share: b.share * perShare, Terms: segment, Weighed: b.reason,
					Eligible: b.Plans&(1<<plan) != 0, Option: b.Options[plan], Cost: b.Charged(plan) * charges[plan],
					Best: m.compiled.Best(&b.Bid, &charges, segment.Bar), Dark: m.compiled.Dark(&b.Bid, &charges, segment.Bar),
					Allowed: b.Allowed, in: z, plan: plan, tier: i % shardTiers,
				}) {
					return
				}
			}
		}
	}
}

// Item is one part of a plan's price: its toll, a cap, or else a pool.
type Item struct {
	Toll bool
	Cap  string
	// Pool is a place in the terms.
	Pool   int
	Closed bool
	// ByShard says that the pool has shards with supply. DearShard names the request's, if it is fuller than most.
	ByShard   bool
	DearShard *string
}

// Dearest returns what makes up most of the plan's price.
func (v *Verdict) Dearest() Item {
	z, prices := v.in, v.in.pricesAt(v.tier)
	var byPool [choose.MaxPools]float64
	uses, draws := z.compiled.Uses(v.plan)
	worst := uses[0].Pool
	for _, u := range uses {
		on, price := u.Pool, prices.Pools[u.Pool]
		if u.AnyShard {
			price = prices.Means[on]
		} else if prices.Pools[u.Or] < price {
			on, price = u.Or, prices.Pools[u.Or]
		}
		if byPool[on] += u.CostMs * price; byPool[on] > byPool[worst] {
			worst = on
		}
	}
	if prices.Tolls[v.plan] > byPool[worst] {
		return Item{Toll: true}
	}
	for _, d := range draws {
		if d.PerSize*prices.Caps[d.Cap] > byPool[worst] {
			return Item{Cap: z.terms.Caps[d.Cap].Name}
		}
	}
	tiers := z.tiers[worst]
	item := Item{Pool: worst, Closed: math.IsInf(byPool[worst], 1), ByShard: tiers != nil}
	if item.ByShard && prices.Pools[worst] > 1.25*lowPrice(tiers) {
		item.DearShard = &z.tierShards[worst][v.tier]
	}
	return item
}

// lowPrice is the one that a quarter of a sharded pool's traffic pays at most.
func lowPrice(tiers *[shardTiers]float64) float64 {
	return slices.Sorted(slices.Values(tiers[:]))[shardTiers/4]
}
