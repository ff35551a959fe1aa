// Package advice works out what replicas are worth, and how many to have. It does no I/O and reads no clock.
package advice

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/control/market"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

const (
	// A curve is due firstGap after the first, and then ever less often, down to lastGap.
	firstGap, lastGap = time.Second, 10 * time.Second
	// One speaks for at most longestGap, which is more than all services take to have their turns. Demand was not watched for the rest, as in a stop.
	longestGap = 40 * time.Second
	// Each counts for at least leastWeight of the mean, which so rests on the last minute or so.
	leastWeight = 0.25
	// leastSpare keeps the advice finite for gates that offer next to nothing.
	leastSpare = 0.1
)

// Sample is one zone's demand at one time.
type Sample struct {
	Zone string
	// Demand and Gains are for one request a second. Rate is how many there are.
	Demand market.Curve
	Gains  Gains
	Rate   float64
}

// Demand is the mean of a pool's recent demand curves. The zero value has none.
type Demand struct {
	pool  Pool
	zones map[string]*zone
	all   market.Curve
	// trusted counts the draws that were not Held.
	draws, trusted int
	drawn          mono.Time
}

// Due reports whether it is time to Learn, and how often that has been done.
func (d *Demand) Due(now mono.Time) (due bool, turn int) {
	return d.draws == 0 || now.Sub(d.drawn) >= min(time.Duration(d.draws)*firstGap, lastGap), d.draws
}

// Learn takes a sample of each zone that has requests.
func (d *Demand) Learn(now mono.Time, p Pool, samples []Sample) {
	if d.draws++; !p.Held {
		d.trusted++
	}
	p.Spare = max(p.Spare, leastSpare)
	weight := max(2/float64(d.draws+1), leastWeight)
	keepRate := min(math.Exp(-now.Sub(d.drawn).Seconds()/rateMemory.Seconds()), 1-weight)
	d.pool, d.all = p, nil
	rates := map[string]float64{}
	for n, s := range samples {
		z := d.zone(s.Zone)
		wanted := s.Demand.Wanted()
		if z.rate > 0 && z.wanted > 0 && wanted > 0 {
			wanted = z.wanted + (wanted-z.wanted)*weight
			if d.draws > 2 { // The first was drawn before other services' demands were known.
				s.Gains = z.gains.toward(s.Gains, weight)
			}
		}
		z.gains, z.wanted, z.rate = s.Gains, wanted, cmp.Or(z.rate, s.Rate)
		rates[s.Zone] = s.Rate + (z.rate-s.Rate)*keepRate
		d.all = d.all.Toward(s.Demand, 1/float64(n+1))
	}
	d.advise(now, rates)
}

func (d *Demand) zone(name string) *zone {
	if d.zones == nil {
		d.zones = map[string]*zone{}
	}
	if d.zones[name] == nil {
		d.zones[name] = &zone{}
	}
	return d.zones[name]
}

func (d *Demand) known() bool { return d.trusted >= leastDraws }

// advise gives each zone its rate of requests, and moves its advice.
func (d *Demand) advise(now mono.Time, rates map[string]float64) {
	watched := min(now.Sub(d.drawn), longestGap)
	d.drawn = now
	maps.DeleteFunc(d.zones, func(name string, z *zone) bool {
		if z.rate = rates[name]; d.known() {
			best := z.best(d.pool)
			if d.pool.Held {
				best = max(best, z.advised)
			}
			z.follow(watched, best)
		}
		return z.rate == 0 && z.advised == 0
	})
}

// PerRequest is the mean of the zones' curves.
func (d *Demand) PerRequest() market.Curve { return d.all }

// Advice returns that for each zone, without its pool or its present cores. It reports false while it is too early to say.
func (d *Demand) Advice() (all []*pb.Advice, known bool) {
	if !d.known() {
		return nil, false
	}
	for _, name := range slices.Sorted(maps.Keys(d.zones)) {
		a := d.zones[name].describe(d.pool)
		a.Zone, all = name, append(all, a)
	}
	return all, true
}
