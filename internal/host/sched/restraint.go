package sched

import (
	"math"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
)

// This file, quiet.go, health.go and garbage.go hold the reasons for which a gate leaves a free core unused.

// budget holds extra work to a share of the spare CPU.
type budget struct {
	balance, burst time.Duration
	unlimited      bool
}

func (b *budget) settle(share float64, spare, used time.Duration, cores int) {
	b.unlimited = share >= 1
	b.burst = time.Duration(share * float64(cores) * float64(budgetBurst))
	b.balance = min(b.balance+time.Duration(share*float64(spare))-used, b.burst)
	if b.unlimited {
		b.balance = 0
	}
}

// allows lets plans that have begun run into debt, which new plans then wait out.
func (b *budget) allows(committed bool) bool {
	return b.unlimited || b.balance > 0 || committed && b.balance > -b.burst
}

// guard backs off, with no controller's help, while extra work is slow to give way.
type guard struct {
	share   float64
	stalled time.Duration
	until   mono.Time
}

func (g *guard) observe(slice time.Duration) {
	if LongSlice(slice) {
		g.stalled += slice
	}
}

func (g *guard) advance(now mono.Time) {
	if now < g.until {
		return
	}
	if float64(g.stalled) > stallShare*g.share*float64(guardWindow) {
		g.share = max(g.share/2, guardFloor)
	} else {
		g.share = min(g.share+min(g.share/4, guardRaise), 1)
	}
	g.stalled, g.until = 0, now.Add(guardWindow)
}

// courtesy leaves CPU to neighbors. A yield reaches only the threads of its own scheduling group, and against other groups extra work has baseline's weight.
type courtesy struct{ share float64 }

func (c *courtesy) observe(contended bool) {
	if contended {
		c.share = max(c.share/2, courtesyFloor)
	} else {
		c.share = min(c.share*courtesyRaise, 1)
	}
}

// A loss stands out by what it has over standsOut times the cell's median.
const standsOut = 2

// starvation follows the share of its machine's time that a hypervisor takes, where that stands out.
// The cell's trial sees only the mean, in which a few starved machines are lost.
type starvation struct {
	loss float64
	at   mono.Time
	// These are the latest readings.
	stolen   float64
	squeezed bool
	// usual is what the cell's median host loses, as a dispatcher said at usualAt.
	usual   float64
	usualAt mono.Time
}

func (s *starvation) hear(now mono.Time, usual float32) {
	if usual > 0 && usual <= 1 {
		s.usual, s.usualAt = float64(usual), now
	}
}

func (s *starvation) observe(now mono.Time, loss float64) {
	keep := math.Exp(-now.Sub(s.at).Seconds() / starvedMemory.Seconds())
	if s.stolen = loss; now.Sub(s.usualAt) < starvedMemory {
		loss -= standsOut * s.usual
	}
	s.loss, s.at = keep*s.loss+(1-keep)*min(max(loss, -starvedPause), starvedPause), now
}

func (s *starvation) share() float64 {
	return min(max((starvedFully-s.loss)/(starvedFully-starvedFrom), starvedShare), 1)
}
