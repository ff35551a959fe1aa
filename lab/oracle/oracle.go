// Package oracle works out how much value an all-knowing allocator could deliver.
//
// It solves one linear program a second, built from the scenario and the trace
// alone. It knows true values and costs, and gives each request at most one plan.
// It makes no allowance for holdouts, ramps, RPCs, queueing or waste. Wherever
// there is a choice of reading, it takes the one that makes its value larger.
package oracle

import (
	"slices"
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
	// Resources are numbered as by ResourcesOf.
	Resources []Use
	// Cap is the second's share of the cap, and CapPrice what one more unit of it would add to Value.
	Cap, CapPrice float64

	program *program
	// prices prove Value, and are by the program's limits.
	prices []float64
}

// Use is one resource in one second, in core-seconds at speed 1.
type Use struct {
	// Capacity is what its hosts could do at their real speed while alive, less what neighbors and pauses take.
	Capacity float64
	// Baseline is the demand of baseline and of other services, and Extra what the oracle adds.
	Baseline, Extra float64
	// Spare is what is left for extra work within the operator's budget.
	Spare float64
	// Limit is the part of Spare that plans can use, which is less if they also read a fuller shard.
	// Price is what one more core-second would add to the value.
	Limit, Price float64
}

// Oracle is the oracle of one pair. It is safe for concurrent use.
type Oracle struct {
	fleet      *scenario.Fleet
	timeline   scenario.Timeline
	costEvents scenario.Timeline
	outages    scenario.Outages
	resources  Resources
	longest    time.Duration
	// batchCost is the fixed CPU of a replica's batch in seconds, and batchShare a request's share of a full one.
	batchCost, batchShare float64
}

// New makes the oracle of a pair whose control had that p99.
func New(f *scenario.Fleet, timeline scenario.Timeline, controlP99 time.Duration) *Oracle {
	o := &Oracle{
		fleet: f, timeline: timeline, costEvents: timeline.Only(scenario.Cost), outages: timeline.Outages(),
		resources: ResourcesOf(f), longest: time.Duration(tailAllowance * float64(controlP99)),
	}
	if batch := f.Scenario.Service.Batch; batch != nil {
		o.batchCost = batch.FixedMs.Duration().Seconds()
		o.batchShare = o.batchCost / float64(batch.Max)
	}
	return o
}

// Longest is the longest critical path that a plan may have, whatever the deadline.
func (o *Oracle) Longest() time.Duration { return o.longest }

// Solve allocates the requests scheduled in the second that starts at from.
// others are other services' requests in that second, which only take capacity.
func (o *Oracle) Solve(from time.Duration, requests, others []Request) Solution {
	to := min(from+time.Second, o.fleet.Scenario.DurationS.Duration())
	supply := o.supply(from, to, requests, others)
	p, limited := o.newProgram(supply.uses, to-from)
	blocksPerZone := len(p.blocks) / o.resources.Zones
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
			p.menus = append(p.menus, c.menu(o.batchShare))
		}
		it := item{request: i, menu: menu, size: r.Size}
		speeds := o.speedsFor(r, supply.fastest)
		for _, plan := range scenario.ExtraPlans {
			if o.criticalPath(&c, plan, r.Size, speeds) <= min(r.Deadline, o.longest).Seconds() {
				it.values[plan] = r.Values[plan]
			}
		}
		b := &p.blocks[o.fleet.ClientZone(r.Client)*blocksPerZone+r.Shard%blocksPerZone]
		b.items = append(b.items, it)
	}
	solution := Solution{Shares: make([]Shares, len(requests)), Resources: supply.uses, program: p}
	for row, used := range p.solve(&solution) {
		for i := range limited[row] {
			u, among := &limited[row][i], float64(len(limited[row]))
			u.Extra, u.Limit, u.Price = used/among, p.limits[row]/among, solution.prices[row]
		}
	}
	capRow := p.blocks[0].rows[deepCap]
	solution.Cap, solution.CapPrice = p.limits[capRow], solution.prices[capRow]
	return solution
}

// newProgram has a block for each shard of each zone, or for each zone if requests read
// every shard. limited holds, for each limit, the uses over which it is spread evenly.
func (o *Oracle) newProgram(uses []Use, length time.Duration) (p *program, limited [][]Use) {
	p = new(program)
	limit := func(from, to int) (row int) {
		least := uses[from].Spare
		for _, u := range uses[from:to] {
			least = min(least, u.Spare)
		}
		p.limits, limited = append(p.limits, least*float64(to-from)), append(limited, uses[from:to])
		return len(p.limits) - 1
	}
	var shared block
	shared.rows[replicaCPU] = limit(o.resources.Replicas(), o.resources.Replicas()+1)
	shared.rows[deepCap] = len(p.limits)
	p.limits, limited = append(p.limits, o.fleet.Cap()*length.Seconds()), append(limited, nil)
	for zone := range o.resources.Zones {
		b := shared
		b.rows[servingCPU] = limit(o.resources.Serving(zone), o.resources.Serving(zone)+1)
		for shard := 0; shard < o.resources.Shards; {
			from, to := o.shardsRead(zone, shard)
			b.rows[featureCPU] = limit(from, to)
			p.blocks, shard = append(p.blocks, b), shard+to-from
		}
	}
	return p, limited
}

// costs is the true CPU of each stage for a request of size 1, in seconds.
type costs [scenario.NumPlans][scenario.NumStages]float64

// costsAt takes a ramp in steps, so that a second has few different costs.
func (o *Oracle) costsAt(t time.Duration) (c costs) {
	for p := range scenario.Plan(scenario.NumPlans) {
		for stage := range scenario.Stage(scenario.NumStages) {
			c[p][stage] = o.fleet.Scenario.Service.CPU(p, stage).Seconds()
		}
	}
	for i := range o.costEvents {
		if e := &o.costEvents[i]; e.Active(t) {
			step := min(max(t.Truncate(sampleStep)+sampleStep/2, e.Start), e.End-1)
			for _, p := range scenario.ExtraPlans {
				c[p][e.Resource] *= o.costEvents[i:i+1].CostFactor(p, e.Resource, step)
			}
		}
	}
	return c
}

// menu lists the ways to run each plan. A deep plan's light stage may run on
// serving hosts or on replicas, and mixing the two ways splits it at will.
// A way that uses replicas pays batchShare there too.
func (c *costs) menu(batchShare float64) (menu []way) {
	for _, p := range scenario.ExtraPlans {
		lightOn := []int{servingCPU}
		uses := amounts{servingCPU: c[p][scenario.StageUpstream], replicaCPU: c[p][scenario.StageHeavy], featureCPU: c[p][scenario.StageFeature]}
		if p.Includes(scenario.Deep) {
			uses[deepCap], lightOn = scenario.DeepDraw, []int{replicaCPU, servingCPU}
		}
		for _, need := range lightOn {
			w := way{plan: p, perSize: uses}
			if w.perSize[need] += c[p][scenario.StageLight]; w.perSize[replicaCPU] > 0 {
				w.fixed[replicaCPU] = batchShare
			}
			menu = append(menu, w)
		}
	}
	return menu
}

// speeds are how fast one call of a request could be done on each kind of host.
type speeds struct{ serving, replica, feature float64 }

// speedsFor counts that a feature stage is split over its shards, and waits for the slowest.
func (o *Oracle) speedsFor(r *Request, fastest []float64) speeds {
	zone := o.fleet.ClientZone(r.Client)
	from, to := o.shardsRead(zone, r.Shard)
	return speeds{fastest[o.resources.Serving(zone)], fastest[o.resources.Replicas()], slices.Min(fastest[from:to]) * float64(to-from)}
}

// criticalPath is the least time, in seconds, in which a plan could be answered
// with no queue: on the fastest hosts, beside baseline, and with every extra stage
// in as many parts as allowed. The heavy model scores baseline's candidates too,
// so it waits for their features.
func (o *Oracle) criticalPath(c *costs, p scenario.Plan, size float64, speed speeds) float64 {
	fetch := func(p scenario.Plan) float64 {
		return size * (c[p][scenario.StageUpstream]/speed.serving + c[p][scenario.StageFeature]/speed.feature)
	}
	parts := float64(o.fleet.Scenario.Service.MaxParallelParts)
	score := func(onServing, onReplicas float64) float64 {
		took := size * (onServing/speed.serving + onReplicas/speed.replica) / parts
		if onReplicas > 0 {
			took += o.batchCost / speed.replica
		}
		return took
	}
	light, heavy := c[p][scenario.StageLight], c[p][scenario.StageHeavy]
	scoringStarts, scoring := fetch(p)/parts, score(light, heavy)
	if p.Includes(scenario.Heavy) {
		scoringStarts = max(scoringStarts, fetch(scenario.Baseline))
	}
	if p.Includes(scenario.Deep) {
		scoring = min(scoring, score(0, light+heavy))
	}
	return max(scoringStarts+scoring, fetch(scenario.Baseline)+size*c[scenario.Baseline][scenario.StageLight]/speed.serving)
}
