package market

import "cmp"

// Wanted returns the load that the n'th zone would put on a pool if that alone were free, in all and on each shard that has supply.
func (m *Market) Wanted(n, pool int) (all float64, shards map[string]float64) {
	free := *m.zones[n]
	free.prices[pool], free.tiers[pool] = 0, nil
	d := free.demand()
	var even float64 // This goes to other shards than the request's own.
	for p := range m.terms.Plans {
		uses, _ := m.compiled.Uses(p)
		for _, u := range uses {
			if u.Pool == pool && (u.AllShards || u.AnyShard) {
				even += d.asked[p] * u.CostMs
			}
		}
	}
	all, shards = free.loadOf(allPlans, &d, pool), map[string]float64{}
	for _, s := range free.Shards[pool] {
		shards[s.Name] = max(all-even, 0)*s.Traffic + even/float64(len(free.Shards[pool]))
	}
	return all, shards
}

// WantedOfCap returns the draws a second on a cap if that alone were free.
func (m *Market) WantedOfCap(k int) float64 {
	price := m.caps[k]
	m.caps[k] = 0
	d := m.demand()
	m.caps[k] = price
	return m.capLoad(&d.units, k)
}

// MeanSize is that of the requests that could get a plan.
func (m *Market) MeanSize(plan int) float64 {
	var size, share float64
	for i := range m.bids {
		if b := &m.bids[i]; b.Plans&(1<<plan) != 0 {
			size, share = size+b.share*b.Charged(plan), share+b.share
		}
	}
	return cmp.Or(ratio(size, share), 1)
}
