package oracle

import (
	"time"

	"github.com/lanternfeed/ebb/lab/scenario"
)

// The numbers of resources. Shard s is FirstShard+s.
const (
	ServingPool = iota
	ReplicaPool
	FirstShard
)

// Resource is the number of the resource that a host belongs to.
func Resource(h *scenario.Host) int {
	switch h.Pool {
	case scenario.Serving:
		return ServingPool
	case scenario.Opportunistic:
		return ReplicaPool
	default:
		return FirstShard + h.Shard
	}
}

const (
	// sampleStep is how finely speeds, time alive and budgets are integrated.
	sampleStep = 10 * time.Millisecond
	// crawl is the speed of a resource with no live host. It is not 0, so that a
	// stage that costs nothing there takes no time.
	crawl = 1e-12
)

// supply is what each resource offers in one second.
type supply struct {
	uses    []Use
	fastest []float64
}

func (o *Oracle) supply(from, to time.Duration, requests []Request) supply {
	f := o.fleet
	s := supply{uses: make([]Use, FirstShard+f.Shards), fastest: make([]float64, FirstShard+f.Shards)}
	for r := range s.fastest {
		s.fastest[r] = crawl
	}
	var near scenario.Timeline
	for _, e := range o.timeline {
		if e.Start < to && (e.End > from || e.Cold != nil) {
			near = append(near, e)
		}
	}
	step := sampleStep
	if len(near) == 0 {
		step = to - from
	}
	allowed := make([]float64, len(s.uses))
	for t := from; t < to; t += step {
		span := min(step, to-t)
		middle := t + span/2
		down, budget := o.down(near, middle), near.Budget(middle)
		for i := range f.Hosts {
			if h := &f.Hosts[i]; !down[i] {
				r, speed := Resource(h), near.Speed(h, middle)
				work := speed * float64(f.Shape.HostCores) * span.Seconds()
				s.uses[r].Capacity += work
				allowed[r] += budget * work
				s.fastest[r] = max(s.fastest[r], speed)
			}
		}
	}
	base := o.costsAt(from)[scenario.Baseline]
	for i := range requests {
		r := &requests[i]
		s.uses[ServingPool].Baseline += r.Size * (base[scenario.StageUpstream] + base[scenario.StageLight])
		s.uses[FirstShard+r.Shard].Baseline += r.Size * base[scenario.StageFeature]
	}
	for r := range s.uses {
		if u := &s.uses[r]; u.Capacity > u.Baseline {
			u.Spare = (u.Capacity - u.Baseline) * allowed[r] / u.Capacity
		}
	}
	return s
}

// down says which hosts are dead or frozen at t. One that has notice is alive.
func (o *Oracle) down(timeline scenario.Timeline, t time.Duration) []bool {
	down := make([]bool, len(o.fleet.Hosts))
	for _, e := range timeline {
		if e.Kind.Stops() && e.Active(t) {
			for i, h := range e.On.Hosts {
				down[h] = down[h] || t >= e.Reaches(i, len(e.On.Hosts))+e.NoticeMs.Duration()
			}
		}
	}
	return down
}
