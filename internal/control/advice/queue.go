package advice

import (
	"math"
	"math/rand/v2"
	"slices"
	"sort"
	"time"

	"github.com/lanternfeed/ebb/internal/client/choose"
	"github.com/lanternfeed/ebb/internal/control/market"
	"github.com/lanternfeed/ebb/internal/dispatch"
)

const (
	// A replay has so many arrivals, and at most mostSlots. A wider cell fares no better.
	arrivals, mostSlots = 1024, 32
	// A class of tightness is taken to fare as the looser one before it, with the weight of priorArrivals.
	priorArrivals = 5
	// A plan is taken to split its work in up to usualParts, as the dispatcher takes it to, unless calls show more.
	usualParts = 4
)

// queue replays a cell's attempts by the dispatcher's rules: the most valuable goes first, none waits for long,
// and a plan that has begun takes the next free slots for its other parts. With few slots, that refuses some work
// though the slots are idle at other times, and makes some late.
type queue struct {
	plans int
	// gaps are the times between arrivals, and lags how long each took to come, both with a mean of 1.
	// Every replay has the same, so that replays differ only by their causes.
	gaps, lags [arrivals]float64
	// Before a plan comes here, it has taken lead times as long as baseline and its own stages on other pools.
	lead [choose.MaxPlans]float64
	// A plan splits its work into a first part and one more for each splitMs, up to mostParts.
	splitMs, mostParts float64

	waiting []arrival // the next to run last
	upTo    []float64 // the attempts' rates, summed
}

type arrival struct {
	*market.Attempt
	parts, priority, startBy, finishBy float64
}

// tally is what became of the arrivals of one plan and class. value is what finished in a second.
type tally struct{ arrived, served, finished, value float64 }

// outcome is by plan.
type outcome []struct {
	booked  bool
	classes [choose.Classes]tally
}

func newQueue(plans, turn int) *queue {
	q, random := &queue{plans: plans, mostParts: usualParts}, rand.New(rand.NewPCG(uint64(turn), 0))
	for i, at := range random.Perm(arrivals) {
		q.gaps[at], q.lags[i] = -math.Log((float64(i)+0.5)/arrivals), -math.Log((float64(at)+0.5)/arrivals)
	}
	for plan := range plans {
		q.lead[plan] = 1
	}
	return q
}

// cell is where a replay runs.
type cell struct {
	slots float64
	// The attempts load it as they would so many cores.
	cores float64
	// moved is the cores of those that go to steps of other pools, which stop other work.
	moved float64
}

// replay offers attempts to a cell at random.
func (q *queue) replay(attempts []market.Attempt, c cell) outcome {
	out := make(outcome, q.plans)
	var rate, loadMs, value, drawnMs, drawnValue float64
	q.upTo, q.waiting = q.upTo[:0], q.waiting[:0]
	for _, a := range attempts {
		rate, loadMs, value = rate+a.Rate, loadMs+a.Rate*a.CostMs, value+a.Rate*a.Value
		q.upTo, out[a.Plan].booked = append(q.upTo, rate), a.Booked
	}
	if !(value > 0 && c.cores > 0) {
		return out
	}
	var drawn [arrivals]*market.Attempt
	for i := range drawn {
		_, along := math.Modf(float64(i) * math.Phi)
		drawn[i] = &attempts[sort.SearchFloat64s(q.upTo, along*rate)]
		drawnMs, drawnValue = drawnMs+drawn[i].CostMs, drawnValue+drawn[i].Value
	}
	free := make([]float64, int(min(max(math.Round(c.slots), 1), mostSlots))) // when each slot is, the earliest first
	meanGap := drawnMs / arrivals / float64(len(free)) * 1e3 * c.cores / loadMs
	now, stretch := 0.0, 1.0
	if len(free) > 1 { // Nothing is moved to a lone core.
		stretch += c.moved / c.cores
	}
	for i, a := range drawn {
		out[a.Plan].classes[a.Class].arrived++
		q.enter(now, a, q.lags[i], c.slots)
		next := now + meanGap*q.gaps[i]
		for len(q.waiting) > 0 && free[0] <= next {
			first := q.waiting[len(q.waiting)-1]
			q.waiting = q.waiting[:len(q.waiting)-1]
			// Clients count a plan that was switched to as late, even if it is refused.
			if t := &out[first.Plan].classes[first.Class]; first.Switched || max(now, free[0]) <= first.startBy {
				if t.served++; q.run(now, first, stretch, free) {
					t.finished, t.value = t.finished+1, t.value+first.Value*value/drawnValue
				}
			}
		}
		now = next
	}
	return out
}

// inMs applies one of the dispatcher's rules.
func inMs(rule func(time.Duration) time.Duration, ms float64) float64 {
	return 1e3 * rule(time.Duration(min(ms, 1e9)*float64(time.Millisecond))).Seconds()
}

func (q *queue) enter(now float64, a *market.Attempt, lag, slots float64) {
	patience := func(usual time.Duration) time.Duration { return dispatch.Patience(usual, slots) }
	next := arrival{
		Attempt: a, parts: min(1+math.Round(a.CostMs/q.splitMs), q.mostParts), priority: math.Inf(1), startBy: math.Inf(1),
		finishBy: now + a.AllowedMs - q.lead[a.Plan]*(a.ElsewhereMs+lag*a.BaselineMs),
	}
	if a.Switched {
		next.finishBy, next.parts = now+min(a.AllowedMs, inMs(dispatch.SwitchTime, a.CostMs)), q.mostParts
	}
	if !a.Booked {
		next.priority, next.startBy = a.Value/(a.CostMs+a.ElsewhereMs), min(now+inMs(patience, a.UsualMs), next.finishBy-a.CostMs/next.parts)
	}
	at := len(q.waiting)
	for at > 0 && q.waiting[at-1].priority >= next.priority {
		at--
	}
	q.waiting = slices.Insert(q.waiting, at, next)
}

// run gives each of a plan's parts the next free slot, until one would be late. It reports whether none was.
func (q *queue) run(now float64, a arrival, stretch float64, free []float64) bool {
	for range int(a.parts) {
		ends := max(now, free[0]) + stretch*a.CostMs/a.parts
		if ends > a.finishBy {
			return false
		}
		at := 0
		for ; at+1 < len(free) && free[at+1] < ends; at++ {
			free[at] = free[at+1]
		}
		free[at] = ends
	}
	return true
}

// chances returns those of getting through the queue.
func (o outcome) chances() market.Chances {
	all := make(market.Chances, len(o))
	for p := range o {
		last := market.Chance{Served: 1, Finish: 1}
		for class, t := range o[p].classes {
			last.Served = (t.served + priorArrivals*last.Served) / (t.arrived + priorArrivals)
			last.Finish = (t.finished + priorArrivals*last.Finish) / (t.served + priorArrivals)
			all[p][class] = last
		}
	}
	return all
}

// through is the chance that a plan's arrival finishes. One that was booked has been served already.
func (o outcome) through(plan int, c market.Chance) float64 {
	if o[plan].booked {
		return c.Finish
	}
	return c.Served * c.Finish
}

// excess is how many more of a plan's arrivals finished than would have by some chances.
func (o outcome) excess(plan int, by market.Chances) (sum float64) {
	for class, t := range o[plan].classes {
		sum += t.finished - t.arrived*o.through(plan, by[plan][class])
	}
	return sum
}

// add takes in the counts of another replay.
func (o outcome) add(more outcome) {
	for plan := range o {
		for class, t := range more[plan].classes {
			sum := &o[plan].classes[class]
			sum.arrived, sum.served, sum.finished = sum.arrived+t.arrived, sum.served+t.served, sum.finished+t.finished
		}
	}
}
