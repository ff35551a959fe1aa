// Package oracle works out how much value an all-knowing allocator could deliver.
//
// It solves one linear program a second, built from the scenario and the trace
// alone. It knows true values and costs, and gives each request at most one plan.
// It makes no allowance for holdouts, ramps, RPCs, queueing or waste. Wherever
// there is a choice of reading, it takes the one that makes its value larger.
package oracle

import (
	"time"

	"github.com/lanternfeed/ebb/lab/scenario"
)

// tailAllowance is how far a plan's critical path may pass the control's p99.
const tailAllowance = 1.10

// Request is what the oracle needs of one request.
type Request struct {
	At, Deadline  time.Duration
	Client, Shard int
	Size          float64
	// Values are the true values by plan.
	Values [scenario.NumPlans]float64
}

// Shares says how much of each plan a request gets. They add up to at most 1.
type Shares [scenario.NumPlans]float32

// Solution is the oracle's allocation of one second.
type Solution struct {
	// Value is an upper bound on the program's optimum, proved by duality.
	Value float64
	// Attained is the value of Shares, which are feasible: a lower bound. It is
	// within one part in 10,000 of Value.
	Attained float64
	// Shares are in the order of the requests.
	Shares []Shares
	// Resources are numbered as by Resource.
	Resources []Use
}

// Use is one resource in one second, in core-seconds at speed 1.
type Use struct {
	// Capacity is what its hosts could do at their real speed while alive.
	Capacity float64
	// Baseline is baseline's demand, and Extra what the oracle adds.
	Baseline, Extra float64
	// Spare is what is left for extra work within the operator's budget.
	Spare float64
}

// Oracle is the oracle of one pair. It is safe for concurrent use.
type Oracle struct {
	fleet    *scenario.Fleet
	timeline scenario.Timeline
	outages  scenario.Outages
	longest  time.Duration
}

// New makes the oracle of a pair whose control had that p99.
func New(f *scenario.Fleet, timeline scenario.Timeline, controlP99 time.Duration) *Oracle {
	return &Oracle{f, timeline, timeline.Outages(), time.Duration(tailAllowance * float64(controlP99))}
}

// Solve allocates the requests scheduled in the second that starts at from.
func (o *Oracle) Solve(from time.Duration, requests []Request) Solution {
	to := min(from+time.Second, o.fleet.Scenario.DurationS.Duration())
	supply := o.supply(from, to, requests)
	p := &program{shared: [numShared]float64{
		servingRow: supply.uses[ServingPool].Spare,
		replicaRow: supply.uses[ReplicaPool].Spare,
		capRow:     o.fleet.Cap() * (to - from).Seconds(),
	}}
	p.shards = make([]shard, o.fleet.Shards)
	for s := range p.shards {
		p.shards[s].spare = supply.uses[FirstShard+s].Spare
	}
	menus := map[costs]int{}
	for i := range requests {
		r := &requests[i]
		if start, _, cut := o.outages.OfClient(r.Client, r.At); cut && r.At > start+scenario.DecayLimit {
			continue
		}
		c := o.costsAt(r.At)
		menu, known := menus[c]
		if !known {
			menu, menus[c] = len(p.menus), len(p.menus)
			p.menus = append(p.menus, c.menu())
		}
		it := item{request: i, menu: menu, size: r.Size}
		for _, plan := range scenario.ExtraPlans {
			if c.criticalPath(plan, r, supply.fastest, o.fleet.Scenario.Service.MaxParallelParts) <= min(r.Deadline, o.longest).Seconds() {
				it.values[plan] = r.Values[plan]
			}
		}
		p.shards[r.Shard].items = append(p.shards[r.Shard].items, it)
	}
	solution := Solution{Shares: make([]Shares, len(requests)), Resources: supply.uses}
	p.solve(&solution)
	return solution
}

// costs is the true CPU of each stage for a request of size 1, in seconds.
type costs [scenario.NumPlans][scenario.NumStages]float64

func (o *Oracle) costsAt(t time.Duration) (c costs) {
	for p := range scenario.Plan(scenario.NumPlans) {
		for stage := range scenario.Stage(scenario.NumStages) {
			c[p][stage] = o.fleet.Scenario.Service.CPU(p, stage).Seconds() * o.timeline.CostFactor(p, stage, t)
		}
	}
	return c
}

// menu lists the ways to run each plan. A deep plan's light stage may run on
// serving hosts or on replicas, and mixing the two ways splits it at will.
func (c *costs) menu() (m menu) {
	for _, p := range scenario.ExtraPlans {
		way := way{shard: c[p][scenario.StageFeature]}
		way.shared[servingRow] = c[p][scenario.StageUpstream]
		way.shared[replicaRow] = c[p][scenario.StageHeavy]
		if p.Includes(scenario.Deep) {
			way.shared[capRow] = scenario.DeepDraw
			onReplicas := way
			onReplicas.shared[replicaRow] += c[p][scenario.StageLight]
			m[p] = append(m[p], onReplicas)
		}
		way.shared[servingRow] += c[p][scenario.StageLight]
		m[p] = append(m[p], way)
	}
	return m
}

// criticalPath is the least time, in seconds, in which a plan could be answered
// with no queue: on the fastest hosts, beside baseline, and with every extra stage
// in as many parts as allowed. The heavy model scores baseline's candidates too,
// so it waits for their features.
func (c *costs) criticalPath(p scenario.Plan, r *Request, fastest []float64, maxParts int) float64 {
	serving, replica, feature := fastest[ServingPool], fastest[ReplicaPool], fastest[FirstShard+r.Shard]
	fetch := func(p scenario.Plan) float64 {
		return c[p][scenario.StageUpstream]/serving + c[p][scenario.StageFeature]/feature
	}
	parts := float64(maxParts)
	scoringStarts, light := fetch(p)/parts, serving
	if p.Includes(scenario.Heavy) {
		scoringStarts = max(scoringStarts, fetch(scenario.Baseline))
	}
	if p.Includes(scenario.Deep) {
		light = max(serving, replica)
	}
	extra := scoringStarts + (c[p][scenario.StageLight]/light+c[p][scenario.StageHeavy]/replica)/parts
	return r.Size * max(extra, fetch(scenario.Baseline)+c[scenario.Baseline][scenario.StageLight]/serving)
}
