package peers

import (
	"cmp"
	"math"
	"sync"

	"github.com/lanternfeed/ebb/lab/feed"
	"github.com/lanternfeed/ebb/lab/scenario"
	"github.com/lanternfeed/ebb/lanternfeed"
	"github.com/lanternfeed/ebb/lanternfeed/ranking"
)

// resource is something that plans compete for.
type resource int

const (
	replicaCPU resource = iota
	shardCPU
	servingCPU
	deepCap
	numResources
)

// amounts are in seconds of CPU, and for the cap in the scenario's unit.
type amounts [numResources]float64

// option is a plan and where it runs.
type option struct {
	plan            ranking.Plan
	lightOnReplicas bool
	// use is what a request of size 1 takes.
	use amounts
}

func (o *option) uses(stage lanternfeed.Stage) resource {
	switch {
	case stage == lanternfeed.Feature:
		return shardCPU
	case stage == lanternfeed.Heavy || stage == lanternfeed.Light && o.lightOnReplicas:
		return replicaCPU
	}
	return servingCPU
}

func newOption(costs *lanternfeed.Costs, plan ranking.Plan, lightOnReplicas bool) option {
	o := option{plan: plan, lightOnReplicas: lightOnReplicas}
	for stage, cost := range costs[plan] {
		o.use[o.uses(lanternfeed.Stage(stage))] += cost.Seconds()
	}
	if plan.IsDeep() {
		o.use[deepCap] = ranking.DeepFactor - 1
	}
	return o
}

// allowance is what the mean request may be offered of each resource. It comes from
// the fleet's size and its load at the start, which a team would read off a dashboard.
func allowance(s Setting, f *scenario.Fleet) amounts {
	costs := feed.Costs(f.Scenario)
	baseline, rate := newOption(&costs, ranking.Baseline, false), f.PeakRPS*max(f.Scenario.Traffic.Load.At(0), 0.01)
	spare := func(p scenario.Pool, r resource) float64 {
		return max(0, float64(len(f.Pool(p))*f.Shape.HostCores)/rate-baseline.use[r])
	}
	if f.Scenario.Service.FeatureHosts != scenario.Gated {
		s.Shards = cmp.Or(s.Store, s.Shards)
	}
	return amounts{
		replicaCPU: s.Replicas * spare(scenario.Opportunistic, replicaCPU),
		shardCPU:   s.Shards * spare(scenario.Feature, shardCPU),
		servingCPU: s.Serving * spare(scenario.Serving, servingCPU),
		deepCap:    f.Cap() / rate,
	}
}

// choice is the option that a request is put forward for. The zero value is baseline alone.
type choice struct {
	option
	value float64
	// merit is the share of the expected value that is left after the thresholds, from 0 to 1.
	merit  float64
	chance *float64
}

const sizeClasses = 8

// chooser gives each request the option whose pooled hint, times its chance of finishing,
// most exceeds a threshold on each resource that it uses. The thresholds follow the allowance.
type chooser struct {
	options []option
	// storeCap is the most that the shards' allowance can be.
	storeCap float64
	// perBatch is how many calls are expected to share a batch, or 1.
	batch    lanternfeed.Batch
	perBatch float64

	mu        sync.Mutex
	allowance amounts
	hints     hintPool
	// typical is the mean value of a request's best plan. A threshold is the share of it that the allowance costs.
	typical    mean
	thresholds amounts
	chances    [][sizeClasses]float64
}

func newChooser(s Setting, f *scenario.Fleet) *chooser {
	costs := feed.Costs(f.Scenario)
	c := &chooser{allowance: allowance(s, f), hints: hintPool{}, thresholds: amounts{0.2, 0.1, 0.05, 0.01}}
	c.options = []option{
		newOption(&costs, ranking.Heavy, false), newOption(&costs, ranking.Deep, false),
		newOption(&costs, ranking.Deep, true), newOption(&costs, ranking.DeepHeavy, false),
	}
	c.storeCap, c.batch = c.allowance[shardCPU], feed.Backends(f.Scenario).Batch
	c.perBatch = max(1, min(s.Fill, 1)*float64(c.batch.Max))
	for i := range c.options {
		if use := &c.options[i].use[replicaCPU]; *use > 0 {
			*use += c.batch.Fixed.Seconds() / c.perBatch
		}
	}
	c.chances = make([][sizeClasses]float64, len(c.options))
	for i := range c.chances {
		for class := range sizeClasses {
			c.chances[i][class] = 1
		}
	}
	return c
}

func (c *chooser) choose(r *lanternfeed.Request) (best choice) {
	// step settles a threshold within about a thousand requests. hope lifts a
	// chance that nothing tests, so that an outage does not shut an option out.
	const step, lowest, highest, hope = 0.005, 0.002, 100, 0.0005
	c.mu.Lock()
	defer c.mu.Unlock()
	values := c.hints.pool(r.Segment, r.Hints)
	c.typical.add(max(0, values[ranking.Heavy], values[ranking.Deep], values[ranking.DeepHeavy]))
	class, most := min(max(int(2*math.Log2(r.Size)+sizeClasses/2), 0), sizeClasses-1), 0.0
	for i, o := range c.options {
		chance := &c.chances[i][class]
		*chance += hope * (1 - *chance)
		expected := values[o.plan] * *chance
		surplus := expected
		for res, use := range o.use {
			if use > 0 {
				surplus -= c.thresholds[res] * c.typical.value * use * r.Size / c.allowance[res]
			}
		}
		if surplus > most {
			best, most = choice{o, values[o.plan], surplus / expected, chance}, surplus
		}
	}
	for res, allowed := range c.allowance {
		if allowed > 0 {
			excess := best.use[res]*r.Size/allowed - 1
			c.thresholds[res] = min(max(c.thresholds[res]*math.Exp(step*excess), lowest), highest)
		}
	}
	return best
}

// learn notes whether an attempt finished in time.
func (c *chooser) learn(chosen choice, inTime bool) {
	const weight = 0.03
	c.mu.Lock()
	defer c.mu.Unlock()
	if *chosen.chance *= 1 - weight; inTime {
		*chosen.chance += weight
	}
}
