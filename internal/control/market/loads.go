package market

// Loads returns what the present prices sell of each pool and cap, in the units of their supplies.
func (m *Market) Loads() (pools, caps []float64) {
	pools, caps = make([]float64, len(m.terms.Pools)), make([]float64, len(m.terms.Caps))
	for _, z := range m.zones {
		d := z.demand(1)
		for i := range pools {
			pools[i] += z.pricedLoad(&d, i)
		}
		for k := range caps {
			caps[k] += m.capLoad(&d.units, k)
		}
	}
	return pools, caps
}

// MeanSize is that of the requests that could get a plan.
func (m *Market) MeanSize() float64 { return m.meanSize }
