package lanternfeed

import (
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternfeed/ebb/lanternfeed/ranking"
)

// Misreply is a way for a host to answer wrongly.
type Misreply uint8

// The ways to misreply.
const (
	NoMisreply   Misreply = iota
	InstantError          // an error, before any work
	Truncated             // only half of the candidates
)

// Faults are the ways in which the lab degrades a host. Ebb is told of none of them.
// The methods may be called at any time, from any goroutine.
type Faults struct {
	seed uint64
	mu   sync.Mutex // serializes changes; readers take the snapshot
	now  atomic.Pointer[condition]
}

type condition struct {
	speed       float64
	costFactor  [ranking.NumPlans][NumStages]float64
	misreply    Misreply
	probability float64
	neighbor    Neighbor
}

// Neighbor says whether someone else has a core at a time, and for how long at least that stays so.
type Neighbor func(core int, at time.Time) (taken bool, lasts time.Duration)

func noNeighbor(int, time.Time) (bool, time.Duration) { return false, math.MaxInt64 }

func newFaults(seed uint64) *Faults {
	healthy := condition{speed: 1, neighbor: noNeighbor}
	for plan := range healthy.costFactor {
		for stage := range NumStages {
			healthy.costFactor[plan][stage] = 1
		}
	}
	f := &Faults{seed: seed}
	f.now.Store(&healthy)
	return f
}

// SetSpeed makes the cores that many times as fast, for running calls too. It must be positive.
func (f *Faults) SetSpeed(speed float64) { f.change(func(c *condition) { c.speed = speed }) }

// SetNeighbor gives a timed host's virtual cores a neighbor. A host that burns needs a real one.
func (f *Faults) SetNeighbor(n Neighbor) { f.change(func(c *condition) { c.neighbor = n }) }

// SetCostFactor multiplies the configured cost of one stage of one plan.
func (f *Faults) SetCostFactor(stage Stage, plan ranking.Plan, factor float64) {
	f.change(func(c *condition) { c.costFactor[plan][stage] = factor })
}

// SetMisreply makes the host answer that share of its calls wrongly, baseline's too.
func (f *Faults) SetMisreply(how Misreply, probability float64) {
	f.change(func(c *condition) { c.misreply, c.probability = how, probability })
}

func (f *Faults) change(edit func(*condition)) {
	f.mu.Lock()
	defer f.mu.Unlock()
	next := *f.now.Load()
	edit(&next)
	f.now.Store(&next)
}

// misreplies draws by the call and not by chance, so that two runs of one trace agree.
func (f *Faults) misreplies(request uint64, plan ranking.Plan, stage Stage) Misreply {
	c := f.now.Load()
	if c.misreply == NoMisreply || unit(ranking.Mix(f.seed^ranking.Mix(request)+uint64(plan)<<8+uint64(stage))) >= c.probability {
		return NoMisreply
	}
	return c.misreply
}

// unit maps a hash onto [0, 1).
func unit(hash uint64) float64 { return float64(hash>>11) / (1 << 53) }
