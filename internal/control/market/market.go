// Package market finds the prices at which demand for extra work fits supply, in each zone.
//
// It predicts what clients would do at any prices by running their own scoring over a sample of
// offered requests. Pools have a price in each zone. Caps, tolls and bars hold for the whole fleet.
// It does no I/O and reads no clock.
package market

import (
	"math/bits"
	"slices"

	"github.com/lanternfeed/ebb/internal/client/choose"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// Offer is one sampled request.
type Offer struct {
	choose.Input
	// From is its zone.
	From string
	// Weight is the number of requests that it stands for.
	Weight float64
	Cohort uint16
	// Rand is drawn once, so that the offer bids alike in every market.
	Rand uint64
}

// Market is one sample under one set of terms. Call New, then Clear, and then anything else.
type Market struct {
	terms    *pb.Terms
	compiled *choose.Compiled
	bids     []bid
	options  []choose.Option // the bids' storage

	// weighed counts the changes to the bids' options.
	weighed int
	// The first of tallies are in use, up to tallied. The rest are an earlier market's.
	tallies []*tally
	tallied int
	// work counts the net values that have been worked out, which is about what the time goes by.
	work int

	limits Limits
	within float64 // how close a load must come to its target
	zones  []*zone
	caps   [choose.MaxCaps]float64
	tolls  [choose.MaxPlans]float64
	boosts [choose.MaxPlans]float64 // see group

	contested contested
	// ample is the set of pools that keep their prices, since any amount of them can be had at those.
	ample uint16

	segments []segmentDemand // in the order of the terms
	// meanGain and meanSize are over all options, and give prices their scale.
	meanGain, meanSize float64
	// leastCosts is that of the cheapest stage that can run on each pool, or infinite if none can.
	leastCosts [choose.MaxPools]float64
	// In any sum, one request's value and size count up to these, or it could outweigh all the rest.
	mostValue, mostSize float64
}

type bid struct {
	choose.Bid
	share  float64 // of all requests
	reason choose.Reason
	offer  Offer
}

// segmentDemand is in shares of all requests.
type segmentDemand struct {
	samples int
	bids    []*bid // nil until some segment's are needed
	share   float64
	// eligible is the requests that could get each plan, and offered is their size.
	eligible, offered [choose.MaxPlans]float64
	// attempted is the part of a plan's winners that attempt it.
	attempted [choose.MaxPlans]float64
}

// New weighs the offers under terms that have no prices yet. It reuses old's memory
// and starts from its prices, so old must not be used again. It may be nil.
func New(terms *pb.Terms, offers []Offer, old *Market) *Market {
	m := &Market{terms: terms, within: tolerance, segments: make([]segmentDemand, len(terms.Segments))}
	if old != nil {
		m.bids, m.options, m.zones, m.caps, m.tolls = old.bids[:0], old.options, old.zones, old.caps, old.tolls
		m.boosts, m.tallies = old.boosts, old.tallies
	}
	for p := range terms.Plans {
		ScaleValues(terms, p, 1+m.boosts[p])
	}
	m.compiled = choose.Compile(terms)
	for pool := range terms.Pools {
		m.leastCosts[pool] = m.leastCost(pool)
	}
	plans := len(terms.Plans)
	m.options = slices.Grow(m.options[:0], len(offers)*plans)[:len(offers)*plans]
	var weight float64
	for i := range offers {
		weight += offers[i].Weight
	}
	for i := range offers {
		o := &offers[i]
		m.bids = append(m.bids, bid{Bid: choose.Bid{Options: m.options[i*plans:][:plans]}, share: o.Weight / weight, offer: *o})
		b := &m.bids[i]
		b.reason = m.compiled.Weigh(&o.Input, o.Cohort, o.Rand, &b.Bid)
		m.segments[b.Segment].samples++
		m.segments[b.Segment].share += b.share
	}
	m.findBounds()
	var options float64
	for i := range m.bids {
		b := &m.bids[i]
		for set := b.Plans; set != 0; set &= set - 1 {
			p := bits.TrailingZeros16(set)
			m.segments[b.Segment].offered[p] += b.share * m.size(b, p)
			m.segments[b.Segment].eligible[p] += b.share
			m.meanGain += min(max(b.Options[p].Gain, 0), m.mostValue)
			m.meanSize += m.size(b, p)
			options++
		}
	}
	m.meanGain, m.meanSize = ratio(m.meanGain, options), ratio(m.meanSize, options)
	return m
}

// findBounds sets mostValue and mostSize.
func (m *Market) findBounds() {
	values, sizes := make([]float64, 0, len(m.bids)), make([]float64, 0, len(m.bids))
	for i := range m.bids {
		b, best := &m.bids[i], 0.0
		for set := b.Plans; set != 0; set &= set - 1 {
			best = max(best, b.Options[bits.TrailingZeros16(set)].Value)
		}
		if sizes = append(sizes, b.Size); best > 0 {
			values = append(values, best)
		}
	}
	slices.Sort(values)
	slices.Sort(sizes)
	high := func(sorted []float64) float64 { return wildRatio * sorted[(len(sorted)-1)*99/100] }
	if m.mostSize = high(sizes); len(values) > 0 {
		m.mostValue = min(high(values), wildValue*values[(len(values)-1)/2])
	}
}

func (m *Market) size(b *bid, plan int) float64 {
	return b.Charged(plan) * min(m.mostSize/b.Size, 1)
}

// Offered returns the share of requests that could get a plan.
func (m *Market) Offered(plan int) (share float64) {
	for i := range m.bids {
		if b := &m.bids[i]; b.Plans&(1<<plan) != 0 {
			share += b.share
		}
	}
	return share
}

// rate is the requests a second of all zones.
func (m *Market) rate() (sum float64) {
	for _, z := range m.zones {
		sum += z.Rate
	}
	return sum
}

// boundAttempts is what a plan's limit on attempts applies to.
func (m *Market) boundAttempts(plan int) float64 {
	d := m.demand()
	return d.attempts[plan] + float64(m.limits.Strict>>plan&1)*d.standby[plan]
}

func (m *Market) capLoad(units *[choose.MaxPlans]float64, k int) (load float64) {
	for p := range m.terms.Plans {
		_, draws := m.compiled.Uses(p)
		for _, d := range draws {
			if d.Cap == k {
				load += units[p] * d.PerSize
			}
		}
	}
	return load
}

// scale is the price at which a typical request just affords a given use per unit of size.
func (m *Market) scale(perSize float64) float64 {
	return max(ratio(m.meanGain, m.meanSize*perSize), 1e-100)
}

// ratio is a/b, or 0 where there is nothing to divide by.
func ratio(a, b float64) float64 {
	if b > 1e-12 {
		return a / b
	}
	return 0
}
