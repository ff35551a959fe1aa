package policy

import (
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// previewSample is how many offers a preview rests on. It is made for each question, so it is kept quick.
const previewSample = 1024

// marketFor returns the market that speaks for a plan, or nil. For a shadow plan that is the market
// there would be if it alone went live, once every plan had grown: it then competes with the live plans, and pays for capacity.
func (b *Brain) marketFor(plan int) *market {
	if b.market == nil || b.plans[plan].Mode != pb.PlanMode_PLAN_MODE_SHADOW {
		return b.market
	}
	terms := proto.CloneOf(b.market.terms)
	terms.Plans[plan].Mode = pb.PlanMode_PLAN_MODE_LIVE
	latest := b.traffic
	latest.sample = latest.sample[max(len(latest.sample)-previewSample, 0):]
	s := *b.market.supply
	s.shards, s.attempts = slices.Clone(s.shards), slices.Repeat([]float64{math.Inf(1)}, len(s.attempts))
	for i := range s.shards {
		s.shards[i] = slices.Clone(s.shards[i])
	}
	m := newMarket(terms, &latest, &market{prices: b.market.prices, levels: b.market.levels})
	m.open()
	m.solve(&s)
	m.demand(1)
	return m
}
