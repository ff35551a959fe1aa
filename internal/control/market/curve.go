package market

import (
	"cmp"
	"math"
	"math/bits"
	"slices"

	"github.com/lanternfeed/ebb/internal/base/spelling"
	"github.com/lanternfeed/ebb/internal/client/choose"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// Curve is the demand for a pool, from a price that next to nobody pays down to one that everybody does.
type Curve []Point

// Point says that at a price for a CPU-millisecond, requests want so many cores.
type Point struct{ Price, Cores float64 }

// Wanted is the cores that all demand would fill.
func (c Curve) Wanted() float64 {
	if len(c) == 0 {
		return 0
	}
	return c[len(c)-1].Cores
}

// Value is what the requests that fill so many cores gain in a second, beyond what they would with none.
func (c Curve) Value(cores float64) (value float64) {
	var from Point
	for i, to := range c {
		if i == 0 {
			from.Price = to.Price
		}
		if width := min(to.Cores, cores) - from.Cores; width > 0 {
			value += 1e3 * width * (from.Price + (to.Price-from.Price)*width/(to.Cores-from.Cores)/2)
		}
		from = to
	}
	return value
}

// CoresAt is how many are wanted at a price.
func (c Curve) CoresAt(price float64) float64 {
	i := slices.IndexFunc(c, func(p Point) bool { return p.Price <= price })
	switch {
	case i < 0:
		return c.Wanted()
	case c[i].Price == price:
		return c[i].Cores
	case i == 0:
		return 0
	}
	return c[i].Cores + (c[i-1].Cores-c[i].Cores)*(price-c[i].Price)/(c[i-1].Price-c[i].Price)
}

// Toward returns a weighted mean of two curves, in which next has the given weight.
func (c Curve) Toward(next Curve, weight float64) Curve {
	mean := slices.Concat(c, next)
	slices.SortFunc(mean, func(a, b Point) int { return cmp.Compare(b.Price, a.Price) })
	for i, p := range mean {
		mean[i].Cores = (1-weight)*c.CoresAt(p.Price) + weight*next.CoresAt(p.Price)
	}
	// The points that bend the curve least are dropped.
	bend := func(i int) float64 {
		a, b, c := mean[i-1], mean[i], mean[i+1]
		return math.Abs((b.Price-a.Price)*(c.Cores-a.Cores) - (c.Price-a.Price)*(b.Cores-a.Cores))
	}
	for mean = slices.Compact(mean); len(mean) > mostPoints; {
		least := 1
		for i := 2; i < len(mean)-1; i++ {
			if bend(i) < bend(least) {
				least = i
			}
		}
		mean = slices.Delete(mean, least, least+1)
	}
	return mean
}

// A curve starts from prices that are these multiples of a typical one. It gets finerPoints more, where it is least certain.
var coarsePrices = [...]float64{32, 8, 2, 1.0 / 2, 1.0 / 8, 1.0 / 64}

const finerPoints, mostPoints = 8, 32

// Curves draws each zone's demand for the pool, for one request a second, whether or not there is any supply. At each
// price the other prices are found again, since more of one pool relieves or crowds the others.
func (f *Forecast) Curves() []Curve {
	trial, pool := f.m, f.pool
	trial.within = curveTolerance
	var all Curve
	own := make([]Curve, len(trial.zones))
	try := func(at int, price float64) {
		for _, z := range trial.zones {
			z.prices[pool] = price
		}
		trial.solve(pool)
		all = slices.Insert(all, at, Point{Price: price})
		for n, z := range trial.zones {
			d := z.demand()
			cores := z.poolLoad(&d.units, pool) / 1e3
			own[n], all[at].Cores = slices.Insert(own[n], at, Point{price, ratio(cores, z.Rate)}), all[at].Cores+cores
		}
	}
	cost := trial.leastCosts[pool]
	if math.IsInf(cost, 1) {
		return own
	}
	for at, multiple := range coarsePrices {
		try(at, multiple*trial.scale(cost))
	}
	doubt := func(i int) float64 { return (all[i-1].Price - all[i].Price) * (all[i].Cores - all[i-1].Cores) }
	for range finerPoints {
		worst := 1
		for i := 2; i < len(all); i++ {
			if doubt(i) > doubt(worst) {
				worst = i
			}
		}
		try(worst, math.Sqrt(all[worst-1].Price*all[worst].Price))
	}
	for _, c := range own {
		for i := 1; i < len(c); i++ {
			c[i].Cores = max(c[i].Cores, c[i-1].Cores)
		}
	}
	return own
}

func (m *Market) leastCost(pool int) float64 {
	least := math.Inf(1)
	for p := range m.terms.Plans {
		uses, _ := m.compiled.Uses(p)
		for _, u := range uses {
			if u.Pool == pool || u.Or == pool {
				least = min(least, u.CostMs)
			}
		}
	}
	return least
}

// Weights returns the most CPU that a request could use on a pool, on average for each endpoint and by its spelling.Key.
func (m *Market) Weights(pool int) map[string]float64 {
	var costs [choose.MaxPlans]float64
	for p := range m.terms.Plans {
		uses, _ := m.compiled.Uses(p)
		for _, u := range uses {
			if u.Pool == pool || u.Or == pool {
				costs[p] += u.CostMs
			}
		}
	}
	sums := map[string][2]float64{}
	for i := range m.bids {
		b, most := &m.bids[i], 0.0
		for set := b.Plans; set != 0; set &= set - 1 {
			p := bits.TrailingZeros16(set)
			most = max(most, costs[p]*m.size(b, p)*m.segments[b.Segment].attempted[p])
		}
		sum := sums[b.offer.Endpoint]
		sums[b.offer.Endpoint] = [2]float64{sum[0] + b.share*most, sum[1] + b.share}
	}
	weights := map[string]float64{}
	for endpoint, sum := range sums {
		key := spelling.Key(endpoint)
		weights[key] = max(weights[key], ratio(sum[0], sum[1]))
	}
	return weights
}

// Endpoints returns those of the terms.
func (m *Market) Endpoints() []*pb.EndpointTerms { return m.terms.Endpoints }
