package dispatch

import (
	"iter"
	"math"
	"slices"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// congestion is what a site has lately had no time for. The leader's prices fit demand to spare CPU, but a few cores
// with short cutoffs turn work away long before they are full, and so while their price is near zero.
// See journal/congestion-prices.md.
type congestion struct {
	// These count orders, and fade.
	asked, lost float64
	at          mono.Time
	// worth is the mean logarithm of lost orders' value for a second of CPU.
	worth float64
}

func (g *congestion) fade(now mono.Time) {
	keep := math.Exp(-now.Sub(g.at).Seconds() / congestionMemory.Seconds())
	g.asked, g.lost, g.at = g.asked*keep, g.lost*keep, now
}

// lose counts a lost order. A wild hint moves the mean only so far.
func (g *congestion) lose(worth float64) {
	x := math.Log(within(worth, 1/maxPriority, maxPriority))
	if g.lost < 1 {
		g.worth = x
	}
	g.lost++
	g.worth += within(x-g.worth, -wildWorth, wildWorth) / min(g.lost, worthOrders)
}

// price is the value that a second of the site's time would take from other orders.
func (g *congestion) price() float64 {
	return math.Exp(g.worth) * min(g.lost/(fullLoss*(g.asked+congestionPrior)), 1)
}

// congestionFor keeps services apart, since their values need not have the same units.
func (c *Cell) congestionFor(o *order, s *site) *congestion {
	g := s.congestion[o.client.harm]
	if g == nil {
		if s.congestion == nil || len(s.congestion) >= maxServices {
			s.congestion = map[*harm]*congestion{}
		}
		g = &congestion{at: c.now}
		s.congestion[o.client.harm] = g
	}
	g.fade(c.now)
	return g
}

// bottlenecks yields the legs that an order is refused or dropped for: those on shards, or else its first stage's.
func (o *order) bottlenecks() iter.Seq[*leg] {
	return func(yield func(*leg) bool) {
		sharded := slices.ContainsFunc(o.Stages, onShards)
		for i := range o.stages {
			if !onShards(o.Stages[i]) && (sharded || i > 0) {
				continue
			}
			for j := range o.stages[i].legs {
				if l := &o.stages[i].legs[j]; l.own != nil && l.or == nil && !yield(l) {
					return
				}
			}
		}
	}
}

// noteAsked counts an order that was admitted, or refused as busy.
func (c *Cell) noteAsked(o *order) {
	for l := range o.bottlenecks() {
		c.congestionFor(o, l.own).asked++
	}
}

// noteLost counts one of those for which there was no time.
func (c *Cell) noteLost(o *order) {
	var cost time.Duration
	for l := range o.bottlenecks() {
		cost += l.cost
	}
	for l := range o.bottlenecks() {
		c.congestionFor(o, l.own).lose((o.Value - o.Second) / cost.Seconds())
	}
}

// displaced is the value that a booked plan would take from others, since its jobs go ahead of theirs.
// Explored work has no stake, and pays nothing: it must run, whatever it is thought to be worth.
func (c *Cell) displaced(o *order) (value float64) {
	if o.Charge == 0 && o.Second == 0 {
		return 0
	}
	for i := range o.stages {
		for _, l := range o.stages[i].legs {
			if l.own != nil && l.or == nil {
				value += displacedShare(o.Stages[i]) * c.congestionFor(o, l.own).price() * l.cost.Seconds()
			}
		}
	}
	return value
}

func displacedShare(m *pb.OrderStage) float64 {
	if onShards(m) {
		return displacedOnShards
	}
	return displacedElsewhere
}
