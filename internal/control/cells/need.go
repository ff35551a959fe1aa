package cells

import (
	"math"
	"time"
)

const (
	// usualDelay is taken to be the round trip between two zones until it has been measured.
	usualDelay = 2 * time.Millisecond
	// A replica loses delayCost times the share of the cutoff that the longer trip to it takes. See journal/lending-replicas.md.
	delayCost = 1.5
	// Requests come in bursts, so cores beyond the mean demand still have some value: slackValue in all, of a mean core's.
	slackValue = 0.05

	valuePoints = 32
)

// Route leads from the zone of a gate to that of a cell which borrows it.
type Route struct{ From, To string }

// Want is the cores that all of a place's requests would fill.
type Want struct {
	Place
	Cores float64
}

// Need is one service's demand for a pool of replicas. It is not changed once it has been made.
type Need struct {
	Pool   string
	Demand []Want
	Values Values
	// BytesCost is that of a busy core in another zone, where 1 is what a core earns on average when all demand is met.
	BytesCost float64
	// Cutoff is the time that the requests have, and Delays what a loan has been seen to take of it.
	Cutoff  time.Duration
	Delays  map[Route]time.Duration
	Allowed Allowed
}

// Allowed has the zones that an operator has limited or stopped, with the share of a core that their requests and their gates may use.
type Allowed map[string]float64

func (a Allowed) in(zone string) float64 {
	if share, limited := a[zone]; limited {
		return share
	}
	return 1
}

// Values tabulates the share of all the value that is had from a share of the cores that demand would fill.
type Values [valuePoints + 1]float64

// Tabulate makes Values from a function that gives 1 for 1. The points are closest where it bends most.
func Tabulate(value func(fill float64) float64) (v Values) {
	for i := range v {
		v[i] = value(fillAt(i))
	}
	return v
}

func fillAt(point int) float64 { return float64(point*point) / (valuePoints * valuePoints) }

// of is what some cores are worth to a place that wants so many, in the unit of Need.BytesCost.
func (v *Values) of(cores, wanted float64) float64 {
	if !(wanted > 0 && cores > 0) {
		return 0
	}
	fill, withSlack := min(cores/wanted, 1), wanted+2*math.Sqrt(wanted)
	i := min(int(math.Sqrt(fill)*valuePoints), valuePoints-1)
	value := v[i] + (v[i+1]-v[i])*(fill-fillAt(i))/(fillAt(i+1)-fillAt(i))
	return wanted*value - slackValue*withSlack*math.Expm1(-cores/withSlack)
}

// terms returns the share of its value that a replica keeps on a route, and what a core's bytes cost there.
func (n *Need) terms(route Route) (kept, cost float64) {
	delay, measured := n.Delays[route]
	if route.From != route.To && route.From != "" && route.To != "" {
		if cost = n.BytesCost; !measured {
			delay = usualDelay
		}
	}
	kept = max(1-delayCost*delay.Seconds()/n.Cutoff.Seconds(), 0)
	from, to := n.Allowed.in(route.From), n.Allowed.in(route.To)
	if from < to { // A replica takes its zone's limit with it.
		kept *= from / to
	}
	return kept, cost * min(from, to)
}

// Times returns a copy with so many times the demand.
func (n *Need) Times(factor float64) *Need {
	scaled := *n
	scaled.Demand = nil
	for _, d := range n.Demand {
		scaled.Demand = append(scaled.Demand, Want{d.Place, d.Cores * factor})
	}
	return &scaled
}

// Wanted is the cores that all places want.
func (n *Need) Wanted() (cores float64) {
	for _, d := range n.Demand {
		cores += d.Cores
	}
	return cores
}

// mergeNeeds makes one Need for each pool. Services count by the cores that they want, whatever units their values have.
func mergeNeeds(needs []*Need) map[string]*Need {
	merged, wanted := map[string]*Need{}, map[string]float64{}
	for _, n := range needs {
		own := n.Wanted()
		if !(own > 0) {
			continue
		}
		if merged[n.Pool] == nil {
			merged[n.Pool] = &Need{Pool: n.Pool, Delays: map[Route]time.Duration{}, Allowed: n.Allowed}
		}
		wanted[n.Pool] += own
		all, weight := merged[n.Pool], own/wanted[n.Pool]
		all.Demand = append(all.Demand, n.Demand...)
		for i, value := range n.Values {
			all.Values[i] += (value - all.Values[i]) * weight
		}
		all.BytesCost += (n.BytesCost - all.BytesCost) * weight
		all.Cutoff += time.Duration(float64(n.Cutoff-all.Cutoff) * weight)
		for route, delay := range n.Delays {
			all.Delays[route] = max(all.Delays[route], delay)
		}
	}
	return merged
}
