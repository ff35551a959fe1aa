package advice

import (
	"slices"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
)

const (
	joinEvery = 2 * time.Second
	// The first joint advice waits for every service's, or until one has drawn patientDraws curves. A service with next to no requests never draws any.
	patientDraws = 7
)

// Join makes d the sum of several services' demands for one pool, if that is due.
// Services share cores, so it is their demands that add up, and not the whole cores that each would need alone.
func (d *Demand) Join(now mono.Time, parts []*Demand) {
	if d.known() && now.Sub(d.drawn) < joinEvery {
		return
	}
	wanted := shareSlots(parts)
	if !d.known() && !readyToJoin(parts) {
		return
	}
	gains, rates, p := map[string][]Gains{}, map[string]float64{}, Pool{}
	var latest mono.Time
	var unvalued, held bool
	for _, part := range parts {
		if part.draws > 0 && (p.Spare == 0 || part.drawn > latest) {
			p, latest = part.pool, part.drawn
		}
		held = held || part.pool.Held
		for name, z := range part.zones {
			if z.rate*z.wanted > 0 {
				gains[name], rates[name] = append(gains[name], z.gains.times(z.rate)), rates[name]+z.rate
				unvalued = unvalued || part.pool.CostPerHour == 0
			}
		}
	}
	if p.Held = held; unvalued {
		p.CostPerHour = 0
	}
	d.pool, d.trusted = p, leastDraws
	for name, rate := range rates {
		z := d.zone(name)
		z.gains, z.wanted = merge(gains[name]).times(1/rate), wanted[name]/rate
	}
	d.advise(now, rates)
}

// shareSlots tells each service what the others want, since all wait in one queue. It returns the sum for each zone.
func shareSlots(parts []*Demand) map[string]float64 {
	wanted := map[string]float64{}
	for _, part := range parts {
		for name, z := range part.zones {
			wanted[name] += z.rate * z.wanted
		}
	}
	for _, part := range parts {
		for name, z := range part.zones {
			z.others = max(wanted[name]-z.rate*z.wanted, 0)
		}
	}
	return wanted
}

func readyToJoin(parts []*Demand) bool {
	patient := !slices.ContainsFunc(parts, func(d *Demand) bool { return d.trusted >= patientDraws })
	return !slices.ContainsFunc(parts, func(d *Demand) bool { return !d.known() && (patient || d.pool.Held) })
}
