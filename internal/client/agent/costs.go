package agent

import (
	"sync"
	"time"
)

// A plan's cost is about the mean of its last costRuns runs.
const costRuns = 16

type planKey struct{ endpoint, plan string }

// planCosts is the CPU time that plans take in the application, for each unit of size. All of an agent's processes
// share it, so that a new worker need not find it out again. The zero value is ready, and safe for concurrent use.
type planCosts struct {
	mu    sync.Mutex
	plans map[planKey]planCost
}

type planCost struct {
	cpu  time.Duration
	runs int // how many cpu is the mean of
	// doubted has the next whole run replace cpu.
	doubted bool
}

// of returns what each plan would cost a request, or nil if none is known to cost anything.
func (p *planCosts) of(v *visit, plans []string) (costs []time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for i, plan := range plans {
		if cost, known := p.plans[planKey{v.endpoint, plan}]; known {
			if costs == nil {
				costs = make([]time.Duration, len(plans))
			}
			costs[i] = time.Duration(float64(cost.cpu) * v.size)
		}
	}
	return costs
}

func (p *planCosts) doubt(key planKey) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if cost, known := p.plans[key]; known {
		cost.doubted = true
		p.plans[key] = cost
	}
}

// learn takes a run's time. One that was cut short shows only that the plan costs at least that much.
func (p *planCosts) learn(key planKey, cpu time.Duration, whole bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.plans == nil || len(p.plans) > mostEndpoints {
		p.plans = map[planKey]planCost{}
	}
	switch cost, known := p.plans[key]; {
	case !known || cost.doubted && (whole || cpu > cost.cpu):
		if whole { // A first run or a trial is cold. At its full time, a plan that fits once it is warm would never get warm.
			cpu /= 2
		}
		p.plans[key] = planCost{cpu: cpu, runs: 1, doubted: !whole}
	case whole || cpu > cost.cpu:
		// The limit keeps one pause of the collector from shutting a plan out.
		runs := min(cost.runs+1, costRuns)
		p.plans[key] = planCost{cpu: cost.cpu + (min(cpu, 2*cost.cpu)-cost.cpu)/time.Duration(runs), runs: runs}
	}
}
