// Package advice works out what replicas are worth, and how many to have. It does no I/O and reads no clock.
package advice

import (
	"maps"
	"slices"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/control/market"
)

const (
	// A curve is drawn firstGap after the first, and then ever less often, down to lastGap.
	firstGap, lastGap = time.Second, 10 * time.Second
	// Each counts for at least leastWeight of the mean, which so rests on the last minute or so.
	leastWeight = 0.25
)

// Demand is the mean of a pool's recent demand curves, each for one request a second. The zero value has none.
type Demand struct {
	// Weights is as Market.Weights last gave it.
	Weights map[string]float64

	zones map[string]market.Curve
	all   market.Curve
	draws int
	drawn mono.Time
}

// Due reports whether it is time to Draw.
func (d *Demand) Due(now mono.Time) bool {
	return d.draws == 0 || now.Sub(d.drawn) >= min(time.Duration(d.draws)*firstGap, lastGap)
}

// Draw takes in the curves of a pool, as Market.Curves gives them.
func (d *Demand) Draw(now mono.Time, m *market.Market, pool int, attempts []float64) {
	curves := m.Curves(pool, attempts, d.draws)
	d.draws, d.drawn, d.Weights, d.all = d.draws+1, now, m.Weights(pool), nil
	for n, zone := range slices.Sorted(maps.Keys(curves)) {
		if old := d.zones[zone]; old.Wanted() > 0 {
			curves[zone] = old.Toward(curves[zone], max(2/float64(d.draws+1), leastWeight))
		}
		d.all = d.all.Toward(curves[zone], 1/float64(n+1))
	}
	d.zones = curves
}

// PerRequest is the mean of the zones' curves.
func (d *Demand) PerRequest() market.Curve { return d.all }
