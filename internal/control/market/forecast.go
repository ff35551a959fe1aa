package market

import (
	"math/bits"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/lanternfeed/ebb/internal/client/choose"
)

// Forecast is a copy of a market, in which one pool can be given any supply, and plans any chances.
type Forecast struct {
	m    *Market
	pool int
	// measured is the bids' options at the chances of the terms.
	measured []choose.Option
	chances  Chances
}

// Chance is that of an attempt being served, and of finishing once it is.
type Chance struct{ Served, Finish float64 }

// Chances are by plan, and then by class of tightness.
type Chances [][choose.Classes]Chance

// Attempt is the work that one sampled request brings to the pool.
type Attempt struct {
	Plan, Class int
	// Rate is how many a second it stands for, and Value what each is worth.
	Rate, Value float64
	// CostMs is its CPU time on the pool, UsualMs the same for one unit of size, and ElsewhereMs its CPU time on other pools.
	CostMs, UsualMs, ElsewhereMs float64
	// AllowedMs is the time that the whole plan has, and BaselineMs what baseline usually takes.
	AllowedMs, BaselineMs float64
	// Booked says that it was admitted before it came to the pool. Rate leaves out those that were not.
	Booked bool
	// Switched says that the request began another plan, and turned to this one at the last moment.
	Switched bool
}

// Forecast starts from the present chances. zones and attempts stand in for the market's own.
// Any amount can be had of the pools in ample, at the prices there. Each turn rests on another part of the sample.
func (m *Market) Forecast(pool int, zones []Zone, attempts []float64, ample map[int]float64, turn int) *Forecast {
	stride := max((len(m.bids)+quickSample/2)/quickSample, 1)
	f := &Forecast{m: m.trial(proto.CloneOf(m.terms), zones, turn%stride, stride, attempts), pool: pool}
	f.m.limits.Fair, f.m.limits.LiveFirst, f.m.limits.Overruns = false, false, [choose.MaxPlans]float64{}
	f.measured, f.chances = slices.Clone(f.m.options), f.Measured()
	for other, price := range ample {
		f.m.ample |= 1 << other
		for _, z := range f.m.zones {
			z.prices[other] = price
		}
	}
	return f
}

// Solve finds the prices at the present supply. It must come first.
func (f *Forecast) Solve() { f.m.solve(noPool) }

// Zones returns those of the forecast, in the order that its other methods go by.
func (f *Forecast) Zones() []Zone { return f.m.Zones() }

// Supplied is the pool's CPU-milliseconds a second, in all zones.
func (f *Forecast) Supplied() (sum float64) {
	for _, z := range f.m.zones {
		sum += z.Pools[f.pool]
	}
	return sum
}

// Measured returns the chances that plans have now.
func (f *Forecast) Measured() Chances {
	chances := make(Chances, len(f.m.terms.Plans))
	for p, plan := range f.m.terms.Plans {
		for class := range chances[p] {
			chances[p][class] = Chance{float64(plan.Served[class]), float64(plan.Finish[class])}
		}
	}
	return chances
}

// Expect has requests choose by other chances, from the next Supply or Curves on.
func (f *Forecast) Expect(chances Chances) {
	f.chances, f.m.weighed = chances, f.m.weighed+1
	for i := range f.m.bids {
		b := &f.m.bids[i]
		for set := b.Plans; set != 0; set &= set - 1 {
			p := bits.TrailingZeros16(set)
			o, was, plan := &b.Options[p], &f.measured[i*len(chances)+p], f.m.terms.Plans[p]
			o.Gain = was.Gain * ratio(chances[p][o.Class].Finish, float64(plan.Finish[o.Class]))
			o.Served = min(was.Served*ratio(chances[p][o.Class].Served, float64(plan.Served[o.Class])), 1)
		}
	}
}

// Supply gives the pool so many CPU-milliseconds a second in each zone, and finds all prices again,
// since more of one pool relieves or crowds the others.
func (f *Forecast) Supply(byZone []float64) {
	for n, z := range f.m.zones {
		z.Pools[f.pool] = byZone[n]
	}
	f.m.within = tolerance
	f.m.solve(noPool)
}

// Attempts appends those that the n'th zone brings to the pool at the latest prices.
// elsewhere is the value that its other attempts deliver in a second.
func (f *Forecast) Attempts(n int, attempts []Attempt) (_ []Attempt, elsewhere float64) {
	z := f.m.zones[n]
	var here, all [choose.MaxPlans]float64
	for p := range z.terms.Plans {
		var one [choose.MaxPlans]float64
		one[p] = 1
		for pool := range z.Pools {
			all[p] += z.poolLoad(&one, pool)
		}
		here[p] = z.poolLoad(&one, f.pool)
	}
	add := func(b *bid, p int, rate float64, booked, switched bool) {
		o, size := &b.Options[p], z.size(b, p)
		rate *= z.segments[b.Segment].attempted[p]
		if value := min(o.Value, z.mostValue); here[p] == 0 {
			chance := f.chances[p][o.Class]
			if !booked {
				rate *= chance.Served
			}
			elsewhere += rate * value * chance.Finish
		} else if rate > 0 {
			attempts = append(attempts, Attempt{
				Plan: p, Class: o.Class, Rate: rate, Value: value, Booked: booked, Switched: switched,
				CostMs: size * here[p], UsualMs: here[p], ElsewhereMs: size * (all[p] - here[p]),
				AllowedMs: 1e3 * b.Allowed.Seconds(), BaselineMs: 1e3 * b.Median().Seconds(),
			})
		}
	}
	choices, perShare := z.choices()
	for i, c := range choices {
		if c.Best < 0 {
			continue
		}
		b := z.own.bids[i]
		p, second, booked, rate := int(c.Best), int(c.Second), c.Booked, b.share*perShare
		if second >= 0 {
			passed := rate * (1 - b.Options[p].Served)
			add(b, second, passed*(1-switchedShare), false, false)
			add(b, second, passed*switchedShare, false, true)
		}
		if booked {
			rate *= b.Options[p].Served
		}
		add(b, p, rate, booked, false)
	}
	return attempts, elsewhere
}
