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
	if d.known() && now.Sub(d.drawn) < joinEvery || !d.known() && !readyToJoin(parts) {
		return
	}
	sums, p := map[string]*zone{}, Pool{}
	var latest mono.Time
	var unvalued, held bool
	for _, part := range parts {
		if part.draws > 0 && (p.Spare == 0 || part.drawn > latest) {
			p, latest = part.pool, part.drawn
		}
		held = held || part.pool.Held
		for name, z := range part.zones {
			if z.rate*z.curves[0].Wanted() == 0 {
				continue
			}
			if sums[name] == nil {
				sums[name] = &zone{}
			}
			sums[name].add(z)
			unvalued = unvalued || part.pool.CostPerHour == 0
		}
	}
	if p.Held = held; unvalued {
		p.CostPerHour = 0
	}
	d.pool, d.drawn, d.trusted = p, now, leastDraws
	rates := map[string]float64{}
	for name, sum := range sums {
		z := d.zone(now, name)
		z.curves, z.cells, rates[name] = sum.curves, sum.cells, sum.rate
	}
	d.advise(now, rates)
}

func readyToJoin(parts []*Demand) bool {
	patient := !slices.ContainsFunc(parts, func(d *Demand) bool { return d.trusted >= patientDraws })
	return !slices.ContainsFunc(parts, func(d *Demand) bool { return !d.known() && (patient || d.pool.Held) })
}

// add takes in another service's requests. Where one has curves for fewer widths, its narrowest stands for the rest.
func (z *zone) add(other *zone) {
	before := z.curves
	if len(other.curves) > len(before) {
		z.curves = other.curves
	}
	z.curves, z.rate, z.cells = slices.Clone(z.curves), z.rate+other.rate, max(z.cells, other.cells)
	if z.turns += (other.turns - z.turns) * other.rate / z.rate; len(before) == 0 {
		return
	}
	for i := range z.curves {
		z.curves[i].Curve = before[min(i, len(before)-1)].Toward(other.curves[min(i, len(other.curves)-1)].Curve, other.rate/z.rate)
	}
}
