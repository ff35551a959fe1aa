package dispatch

import (
	"math"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
)

// A plan that could finish may wait for as long as that allows, unless its site is full. A longer queue
// than keeps a full site busy serves no more plans, and only holds their replies. See journal/waiting-and-idle-hosts.md.

// idleness is the recent mean of a host's free cores, by its own word. So it counts other cells' work too.
type idleness struct {
	cores float64
	at    mono.Time
}

func (h *Host) idleAt(now mono.Time) float64 {
	passed := float64(now.Sub(h.idle.at))
	return h.idle.cores + (float64(h.slots)-h.idle.cores)*passed/(passed+float64(idleMemory))
}

// setSlots is the only way in which a host's slots change.
func (h *Host) setSlots(now mono.Time, slots int) {
	now = max(now, h.idle.at)
	h.idle, h.slots = idleness{h.idleAt(now), now}, slots
}

func (s supply) full() bool { return s.idle <= fullIdle*s.spare }

// Patience is the longest that a plan waits for its first core in a full pool of so many, given that stage's usual cost.
// The queue that keeps them busy grows only with their root.
func Patience(usual time.Duration, cores float64) time.Duration {
	return scale(max(scale(usual, leadWait), leastLeadWait), math.Sqrt(min(fewCores/cores, 1)))
}

// stocked reports whether one of an order's shards is full, and has enough work booked to stay so until a later order could reach it.
// edge is as in odds.edge, so the last places go to the orders that are worth most.
func (c *Cell) stocked(o *order, edge float64) bool {
	var before time.Duration
	for i := range o.stages {
		st := &o.stages[i]
		for j := 0; j < len(st.legs) && onShards(o.Stages[i]); j++ {
			l := &st.legs[j]
			sum := l.own.supply(c.now)
			if sum.hosts == 0 || sum.idle > stockedIdle*sum.spare {
				continue
			}
			var booked time.Duration
			for _, b := range l.own.booked {
				booked += b.left
			}
			// The reserve covers a swing in baseline, and a usual order.
			reserve := stockReserve * (sum.variance/sum.spare + l.cost.Seconds()/o.Size)
			if booked.Seconds()*sum.pace > (before.Seconds()*sum.spare+reserve)*math.Exp(stockLean*edge) {
				return true
			}
		}
		before += st.usual
	}
	return false
}
