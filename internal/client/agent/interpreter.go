package agent

import (
	"math"
	"sync"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
)

const (
	// Plans may take one part in cutoffParts of a cutoff from a baseline. The cutoff is under p99, which may rise by a tenth.
	cutoffParts = 10
	// One request in requestsPerTrial may meet a plan that costs more than that, which shows whether it still does. That is beyond p99.
	requestsPerTrial = 200
	// An endpoint is protected for endpointLasts after its latest request.
	endpointLasts = 10 * time.Second

	unlimited = time.Duration(math.MaxInt64)
)

// interpreter rations the CPU of a process that runs one thing at a time and has no priorities, as Python does.
// Whatever its plans compute may be added to every baseline in progress. So a plan is offered only if all of
// those baselines, and any that begins next, have room for what it usually takes.
//
// A process that reports no CPU time is not limited. It is safe for concurrent use.
type interpreter struct {
	costs *planCosts

	mu sync.Mutex
	// spent is all that plans have taken, and promised what those that are running or on offer are still expected to.
	spent, promised time.Duration
	baselines       map[*visit]struct{}
	endpoints       map[string]allowance
	trials          int
	sinceTrial      int // requests
}

// allowance is what plans may take from one of an endpoint's baselines.
type allowance struct {
	cpu   time.Duration
	until mono.Time
}

// visit is a request, as its interpreter sees it.
type visit struct {
	endpoint string
	size     float64
	start    mono.Time
	// spentBefore is what plans had taken at its start.
	spentBefore time.Duration
	// reserved is for its dearest plan, until it is known which one runs. Any that costs over room is a trial.
	reserved, room time.Duration
}

// planRun is one run of a plan's code.
type planRun struct {
	planKey
	size            float64
	spent, promised time.Duration
}

func newInterpreter(costs *planCosts) *interpreter {
	return &interpreter{costs: costs, baselines: map[*visit]struct{}{}, endpoints: map[string]allowance{}}
}

func (in *interpreter) baselineBegan(v *visit) {
	in.mu.Lock()
	defer in.mu.Unlock()
	v.spentBefore, in.baselines[v] = in.spent, struct{}{}
}

func (in *interpreter) baselineEnded(v *visit) {
	in.mu.Lock()
	defer in.mu.Unlock()
	delete(in.baselines, v)
}

// offer returns those of a request's plans for which there is room. It keeps that room until run or settled is called.
func (in *interpreter) offer(now mono.Time, v *visit, plans []string) (fit []string) {
	costs := in.costs.of(v, plans)
	if costs == nil {
		return plans
	}
	in.mu.Lock()
	defer in.mu.Unlock()
	in.sinceTrial++
	most := in.leastAllowanceLocked(now)
	v.room = min(most, in.leastLeftLocked(now)) - in.promised
	overdue := in.sinceTrial - requestsPerTrial*max(len(in.baselines), 1)
	for i, cost := range costs {
		// Plans take turns, or the most valuable would have every trial.
		mayTry := in.promised == 0 && overdue >= 0 && (in.trials+overdue)%len(costs) == i
		if cost <= v.room || cost > most && mayTry {
			fit, v.reserved = append(fit, plans[i]), max(v.reserved, cost)
		}
	}
	in.promised += v.reserved
	return fit
}

// leastAllowanceLocked is for a baseline that has yet to begin.
func (in *interpreter) leastAllowanceLocked(now mono.Time) time.Duration {
	least := unlimited
	for name, a := range in.endpoints {
		if now < a.until {
			least = min(least, a.cpu)
		} else {
			delete(in.endpoints, name)
		}
	}
	return least
}

// leastLeftLocked is for the baselines in progress. The allowance of one that is past its cutoff grows with its age.
func (in *interpreter) leastLeftLocked(now mono.Time) time.Duration {
	least := unlimited
	for v := range in.baselines {
		if a, known := in.endpoints[v.endpoint]; known {
			least = min(least, max(a.cpu, now.Sub(v.start)/cutoffParts)-(in.spent-v.spentBefore))
		}
	}
	return least
}

// settled notes that a request will start no more plans, and its endpoint's cutoff, which is zero if there is none.
func (in *interpreter) settled(now mono.Time, v *visit, cutoff time.Duration) {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.promised, v.reserved = in.promised-v.reserved, 0
	if len(in.endpoints) == mostEndpoints {
		clear(in.endpoints)
	}
	if cutoff > 0 {
		in.endpoints[v.endpoint] = allowance{cutoff / cutoffParts, now.Add(endpointLasts)}
	}
}

// run notes the start of a plan's code.
func (in *interpreter) run(v *visit, plan string) *planRun {
	r := &planRun{planKey: planKey{v.endpoint, plan}, size: v.size}
	if costs := in.costs.of(v, []string{plan}); costs != nil {
		r.promised = costs[0]
	}
	in.mu.Lock()
	defer in.mu.Unlock()
	if in.promised, v.reserved = in.promised-v.reserved+r.promised, 0; r.promised > v.room {
		in.trials, in.sinceTrial = in.trials+1, 0
		in.costs.doubt(r.planKey)
	}
	return r
}

// spend takes the process's word for some CPU time. r is nil for a plan that is long over.
func (in *interpreter) spend(r *planRun, cpu time.Duration) {
	in.mu.Lock()
	defer in.mu.Unlock()
	if in.spent += cpu; r != nil {
		expected := min(cpu, r.promised)
		r.spent, r.promised, in.promised = r.spent+cpu, r.promised-expected, in.promised-expected
	}
}

// returned notes the end of a plan's code. whole says that it was not cut short.
func (in *interpreter) returned(r *planRun, whole bool) {
	in.mu.Lock()
	defer in.mu.Unlock()
	if in.promised, r.promised = in.promised-r.promised, 0; r.spent > 0 {
		in.costs.learn(r.planKey, time.Duration(float64(r.spent)/r.size), whole)
	}
}
