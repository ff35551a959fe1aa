package policy

import (
	"time"

	"github.com/lanternfeed/ebb/internal/client/choose"
	"github.com/lanternfeed/ebb/internal/ops/config"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// use is what a plan's recent attempts have really taken, finished or not. Limits and shares go by
// it. Costs cannot, since dispatchers refuse by those, and one slow spell would then end a plan.
type use struct {
	// attempts leaves out those that were refused. size is theirs in all, and unfinished the part of it that gave no answer.
	attempts, size, unfinished float64
	// seconds is the CPU time of each stage, and lost that of all the work that did not finish.
	seconds [config.MaxStages]float64
	lost    float64
	// overdraft is the CPU seconds past the operator's limit in each pool. That limit has stood for limitedFor.
	overdraft  map[string]float64
	limit      float64
	limitedFor time.Duration
}

// learnUse takes a step's reports, and returns its CPU time of each stage.
func (p *plan) learnUse(elapsed time.Duration, r *pb.Report) (seconds [config.MaxStages]float64) {
	u := &p.use
	keep := min(max(fade(elapsed, useMemory), useAttempts/u.attempts), fade(elapsed, longestUseMemory))
	u.attempts, u.size, u.unfinished, u.lost = u.attempts*keep, u.size*keep, u.unfinished*keep, u.lost*keep
	for j := range u.seconds {
		u.seconds[j] *= keep
	}
	for _, e := range r.GetClients().GetEndings() {
		if reason := choose.Reason(e.Reason); e.Plan == p.Name && reason.Attempted() && reason != choose.Refused && reason != choose.Capped {
			if u.attempts, u.size = u.attempts+float64(e.Count), u.size+e.Size; reason != choose.Enhanced && reason != choose.Dark {
				u.unfinished += e.Size
			}
		}
	}
	for _, pool := range r.GetPools() {
		for _, w := range pool.Gates.GetStages() {
			if j := p.stageOf(w); j >= 0 && w.Plan == p.Name {
				u.seconds[j], u.lost = u.seconds[j]+w.Seconds+w.LostSeconds, u.lost+w.LostSeconds
				seconds[j] += w.Seconds + w.LostSeconds
			}
		}
	}
	return seconds
}

// attemptMs is a stage's CPU time for each attempt, which is never taken to be under its cost.
// Until enough have been measured, the rest are taken to be of the given size.
func (p *plan) attemptMs(stage int, size float64) float64 {
	attempts := max(p.use.attempts, useAttempts)
	return (max(1e3*p.use.seconds[stage], p.use.size*p.costMs(stage)) + (attempts-p.use.attempts)*size*p.costMs(stage)) / attempts
}

// overrun is the time that unfinished attempts have taken beyond their cost, as a share of the cost of all.
func (p *plan) overrun() float64 {
	return ratio(max(1e3*p.use.lost/p.stagesMs()-p.use.unfinished, 0), p.use.size)
}
