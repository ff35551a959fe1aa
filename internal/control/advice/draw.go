package advice

import (
	"math"
	"slices"

	"github.com/lanternfeed/ebb/internal/control/market"
)

const (
	// Gains have at most so many points. At each, prices and chances answer each other for some rounds.
	points, rounds = 12, 2
	// A plan's lead is sought in leadSteps, of which the first is by the factor firstLeadStep.
	leadSteps, firstLeadStep = 6, 4.0
)

// Layout is how a pool's slots are used now.
type Layout struct {
	Slots float64
	// Cells is how many share the slots of each zone.
	Cells map[string]int
	// CallMs is what a call has taken on average, or 0.
	CallMs float64
	// Moved is the slots that are busy with steps that would have been late on their own pool.
	Moved float64
}

// drawing works out what a pool would deliver at other sizes. The market says what requests would attempt, given
// their chances, and the queue what their chances would be, given those attempts. See journal/replica-advice.md.
type drawing struct {
	*market.Forecast
	*queue
	// beyond is the measured chances over those that the queue accounts for. It is taken to hold at any size.
	beyond   market.Chances
	attempts []market.Attempt
}

// ladder is the sizes that are tried for one zone, in slots for each cell.
type ladder struct {
	width, top float64
	// own is the service's part of the zone's slots at a width of 1.
	own float64
}

// climb goes to the k'th size. The steps are shortest where the curve bends most.
func (l *ladder) climb(k int) (moved bool) {
	if l.width >= l.top {
		return false
	}
	along := float64(k) / points
	l.width = max(l.width+1, math.Round(l.top*along*along*along))
	return true
}

// Draw samples each zone's demand. It uses up the forecast.
func (d *Demand) Draw(f *market.Forecast, p Pool, now Layout, turn int) []Sample {
	f.Solve()
	w, spare := newDrawing(f, p, now, turn), max(p.Spare, leastSpare)
	zones, demands := f.Zones(), f.Curves()
	samples, ladders := make([]Sample, len(zones)), make([]ladder, len(zones))
	supplies, without := make([]float64, len(zones)), make([]float64, len(zones))
	f.Supply(supplies)
	for n, z := range zones {
		samples[n] = Sample{Zone: z.Name, Rate: z.Rate, Demand: demands[n]}
		w.attempts, without[n] = f.Attempts(n, w.attempts[:0])
		if own := z.Rate * demands[n].Wanted(); own > 0 {
			all, cells := own, float64(max(now.Cells[z.Name], 1))
			if known := d.zones[z.Name]; known != nil {
				all += known.others
			}
			filled := all / spare / cells
			ladders[n] = ladder{top: max(filled+3*math.Sqrt(filled), usualParts), own: cells * own / all}
		}
	}
	for k := 1; k <= points; k++ {
		var climbed []int
		for n := range ladders {
			if l := &ladders[n]; l.climb(k) {
				climbed, supplies[n] = append(climbed, n), 1e3*l.width*l.own*spare*p.Booking
			}
		}
		if climbed == nil {
			break
		}
		var values []float64
		for range rounds {
			f.Supply(supplies)
			values = w.deliver(ladders, spare, now.Moved)
		}
		for _, n := range climbed {
			s := &samples[n]
			s.Gains = append(s.Gains, Point{ladders[n].width * ladders[n].own / s.Rate, max((values[n]-without[n])/s.Rate, s.Gains.end().Value)})
		}
	}
	return samples
}

// newDrawing sets the queue so that it explains what is measured now.
func newDrawing(f *market.Forecast, p Pool, now Layout, turn int) *drawing {
	measured := f.Measured()
	w := &drawing{Forecast: f, queue: newQueue(len(measured), turn)}
	var cells, rate, loadMs float64
	for n, z := range f.Zones() {
		w.attempts, _ = f.Attempts(n, w.attempts)
		cells += float64(now.Cells[z.Name])
	}
	for _, a := range w.attempts {
		rate, loadMs = rate+a.Rate, loadMs+a.Rate*a.CostMs
	}
	if now.CallMs > 0 && rate > 0 {
		calls := loadMs / now.CallMs
		w.splitMs, w.mostParts = loadMs/max(calls-rate, 0), max(math.Round(min(calls/rate, mostSlots)), usualParts)
	}
	present := cell{slots: now.Slots / max(cells, 1), cores: f.Supplied() / 1e3 / p.Booking, moved: now.Moved}
	out := w.replay(w.attempts, present)
	for i, step := 0, firstLeadStep; i < leadSteps; i, step = i+1, math.Sqrt(step) {
		for plan := range out {
			if excess := out.excess(plan, measured); excess > 0 {
				w.lead[plan] *= step
			} else if excess < 0 {
				w.lead[plan] /= step
			}
		}
		out = w.replay(w.attempts, present)
	}
	w.beyond = combine(measured, out.chances(), func(all, queued float64) float64 { return all / max(queued, 1e-9) })
	f.Expect(combine(w.beyond, make(outcome, len(measured)).chances(), both))
	return w
}

// deliver returns the value that all plans would deliver in each zone in a second, and has the market expect the chances that they met.
func (w *drawing) deliver(ladders []ladder, spare, moved float64) []float64 {
	var slots float64
	for _, l := range ladders {
		slots += l.width * l.own
	}
	values, outs, all := make([]float64, len(ladders)), make([]outcome, len(ladders)), make(outcome, w.plans)
	for n, l := range ladders {
		w.attempts, values[n] = w.Attempts(n, w.attempts[:0])
		outs[n] = w.replay(w.attempts, cell{slots: l.width, cores: l.width * l.own * spare, moved: moved * l.width * l.own / slots})
		all.add(outs[n])
	}
	queued := all.chances()
	chances := combine(w.beyond, queued, both)
	for n, out := range outs {
		for plan := range out {
			for class, t := range out[plan].classes {
				if t.value > 0 {
					values[n] += t.value * out.through(plan, chances[plan][class]) / out.through(plan, queued[plan][class])
				}
			}
		}
	}
	w.Expect(chances)
	return values
}

func both(a, b float64) float64 { return min(a*b, 1) }

func combine(a, b market.Chances, by func(a, b float64) float64) market.Chances {
	all := slices.Clone(a)
	for p := range all {
		for class, c := range all[p] {
			all[p][class] = market.Chance{Served: by(c.Served, b[p][class].Served), Finish: by(c.Finish, b[p][class].Finish)}
		}
	}
	return all
}
