package market

import (
	"math"

	"github.com/lanternfeed/ebb/internal/client/choose"
)

// A tally is the demand of some bids, in shares of all requests. It is kept up to date as prices move, by taking
// out and putting in the bids that choose otherwise. So it costs little to ask at prices that are near the last ones.
type tally struct {
	bids   []*bid
	stride int
	share  float64 // of all its bids, and of those that the stride skips

	table choose.Table
	// weighed is the Market's count at which the table was laid out.
	weighed int
	// bars has that of each segment that it has bids of, as the table knows it.
	bars []segmentBar
	sum  demand
	// takers counts each plan's, so that rounding leaves nothing behind when the last has gone.
	takers [choose.MaxPlans]int
}

type segmentBar struct {
	segment int
	bar     float64
}

// newTally returns one of every stride'th bid, with the memory of an earlier market's if there is any.
func (m *Market) newTally(bids []*bid, stride int) *tally {
	if m.tallied == len(m.tallies) {
		m.tallies = append(m.tallies, &tally{})
	}
	t := m.tallies[m.tallied]
	m.tallied++
	t.bids, t.stride, t.share, t.weighed = t.bids[:0], stride, 0, -1
	for i, b := range bids {
		if t.share += b.share; i%stride == 0 {
			t.bids = append(t.bids, b)
		}
	}
	return t
}

func (m *Market) layOut(t *tally) {
	t.table.Reset(m.compiled, len(t.bids), func(i int) *choose.Bid { return &t.bids[i].Bid }, t.stride)
	t.weighed, t.sum, t.takers, t.bars = m.weighed, demand{}, [choose.MaxPlans]int{}, t.bars[:0]
	listed := make([]bool, len(m.segments))
	for _, b := range t.bids {
		if segment := m.terms.Segments[b.Segment]; !listed[b.Segment] && (segment.Bar != 0 || m.hasBar(b.Segment)) {
			listed[b.Segment], t.bars = true, append(t.bars, segmentBar{segment: b.Segment})
		}
	}
	m.work += len(t.bids) * len(m.terms.Plans)
}

// update brings a tally to the present bars and prices.
func (z *zone) update(t *tally) {
	m, prices := z.Market, z.meanPrices()
	if t.weighed != m.weighed {
		m.layOut(t)
	}
	moved := false
	for i := range t.bars {
		known := &t.bars[i]
		bar := m.terms.Segments[known.segment].Bar
		moved, known.bar = moved || bar != known.bar, bar
	}
	for i := 0; moved && i < len(t.bids); i++ {
		t.table.SetBar(i, m.terms.Segments[t.bids[i].Segment].Bar)
	}
	m.work += t.table.Price(&prices, &z.tiers, func(i int, was, is choose.Choice) {
		m.count(t, t.bids[i], was, -1)
		m.count(t, t.bids[i], is, 1)
	})
}

// count puts a bid's choice in a tally, or with a sign of -1 takes it out.
func (m *Market) count(t *tally, b *bid, c choose.Choice, sign int) {
	if c.Best < 0 {
		return
	}
	d, attempted, rate := &t.sum, &m.segments[b.Segment].attempted, float64(sign*t.stride)*b.share
	add := func(p int8, wins, runs float64) {
		d.attempts[p] += wins * attempted[p]
		d.units[p] += runs * attempted[p] * m.size(b, int(p))
		d.gain[p] += runs * attempted[p] * min(b.Options[p].Value, m.mostValue)
		if t.takers[p] += sign; t.takers[p] == 0 {
			d.attempts[p], d.units[p], d.gain[p], d.asked[p], d.standby[p] = 0, 0, 0, 0, 0
		}
	}
	p, served := c.Best, b.Options[c.Best].Served
	load := rate * min(served/fullLoadServed, 1)
	d.asked[p] += load * attempted[p] * m.size(b, int(p))
	if c.Booked {
		if load = rate * served; c.Second >= 0 {
			d.standby[c.Second] += load * attempted[c.Second]
			add(c.Second, rate-load, rate-load)
		}
	}
	add(p, rate, load)
	if c.Dark >= 0 && c.Dark != p {
		held := rate * m.terms.Segments[b.Segment].Plans[p].Holdout
		add(c.Dark, held, held)
	}
}

// demand is what a sample takes at some prices, per second and by plan.
type demand struct {
	units          [choose.MaxPlans]float64 // the size that gates are asked to run
	asked          [choose.MaxPlans]float64 // and to book, which is what a shard's price holds down
	gain, attempts [choose.MaxPlans]float64
	standby        [choose.MaxPlans]float64 // the further attempts that there would be if every booking failed
}

// demandOf has a tally's bids stand for so many requests a second, at the zone's present prices.
func (z *zone) demandOf(t *tally, rate float64) (d demand) {
	z.update(t)
	d.add(&t.sum, ratio(rate, t.share), len(z.terms.Plans))
	return d
}

func (d *demand) add(other *demand, times float64, plans int) {
	for p := range min(plans, choose.MaxPlans) {
		d.units[p] += times * other.units[p]
		d.asked[p] += times * other.asked[p]
		d.gain[p] += times * other.gain[p]
		d.attempts[p] += times * other.attempts[p]
		d.standby[p] += times * other.standby[p]
	}
}

// demand is the zone's at the present prices.
func (z *zone) demand() demand { return z.demandIn(z.own) }

// demandIn is the same, going by some part of the zone's bids.
func (z *zone) demandIn(t *tally) demand {
	d := z.demandOf(t, z.Rate)
	if z.few != nil && z.Limited {
		its := z.demandOf(z.few, z.Rate)
		for p := range z.terms.Plans {
			d.units[p], d.asked[p] = max(d.units[p], its.units[p]), max(d.asked[p], its.asked[p])
		}
	}
	return d
}

// demand is that of all zones, at the present prices. A zone that is priced for the fleet's mix hides most of what only it asks for,
// and its own offers may be too few to trust. So the sum is taken both ways, and the larger one counts.
func (m *Market) demand() demand {
	if len(m.zones) == 1 {
		return m.zones[0].demand()
	}
	var priced, own demand
	for _, z := range m.zones {
		d := z.demand()
		if priced.add(&d, 1, len(m.terms.Plans)); z.few != nil {
			d = z.demandOf(z.few, z.Rate)
		}
		own.add(&d, 1, len(m.terms.Plans))
	}
	for p := range m.terms.Plans {
		priced.units[p], priced.asked[p] = math.Max(priced.units[p], own.units[p]), math.Max(priced.asked[p], own.asked[p])
		priced.gain[p], priced.attempts[p] = math.Max(priced.gain[p], own.gain[p]), math.Max(priced.attempts[p], own.attempts[p])
		priced.standby[p] = math.Max(priced.standby[p], own.standby[p])
	}
	return priced
}

// choices returns those of the zone's bids at the present prices, and how many requests a second each stands for, for each of its share.
func (z *zone) choices() (choices []choose.Choice, perShare float64) {
	z.update(z.own)
	return z.own.table.Choices(), ratio(z.Rate, z.own.share)
}

// countWins sets each zone's wins.
func (m *Market) countWins() {
	for _, z := range m.zones {
		z.wins = make([][choose.MaxPlans]float64, len(m.segments))
		choices, perShare := z.choices()
		for i, c := range choices {
			if b := z.own.bids[i]; c.Best >= 0 {
				wins, rate := &z.wins[b.Segment], b.share*perShare
				if wins[c.Best] += rate; c.Second >= 0 {
					wins[c.Second] += rate * (1 - b.Options[c.Best].Served)
				}
				if c.Dark >= 0 && c.Dark != c.Best {
					wins[c.Dark] += rate * m.terms.Segments[b.Segment].Plans[c.Best].Holdout
				}
			}
		}
	}
}
