package oracle

import (
	"strconv"
	"time"

	"github.com/lanternfeed/ebb/lab/scenario"
)

// Resources numbers the limits of a fleet: each zone's serving hosts, then the
// replicas, then each shard in each zone.
type Resources struct{ Zones, Shards int }

// ResourcesOf numbers a fleet's resources.
func ResourcesOf(f *scenario.Fleet) Resources { return Resources{len(f.Zones), f.Shards} }

// Serving is the number of a zone's serving hosts.
func (Resources) Serving(zone int) int { return zone }

// Replicas is the number of the replicas, which are one pool.
func (r Resources) Replicas() int { return r.Zones }

// Shard is the number of a shard's hosts in a zone.
func (r Resources) Shard(zone, shard int) int { return r.Zones + 1 + zone*r.Shards + shard }

// Count is how many resources there are.
func (r Resources) Count() int { return r.Shard(r.Zones, 0) }

// Of is the number of the resource that a host belongs to.
func (r Resources) Of(h *scenario.Host) int {
	switch h.Pool {
	case scenario.Serving:
		return r.Serving(h.Zone)
	case scenario.Opportunistic:
		return r.Replicas()
	default:
		return r.Shard(h.Zone, h.Shard)
	}
}

// ResourceNames describes each of a fleet's resources, by number.
func ResourceNames(f *scenario.Fleet) []string {
	r := ResourcesOf(f)
	names := make([]string, r.Count())
	names[r.Replicas()] = "replicas"
	for z, zone := range f.Zones {
		var where string
		if zone.Name != "" {
			where = " in zone " + zone.Name
		}
		names[r.Serving(z)] = "serving hosts" + where
		for shard := range r.Shards {
			names[r.Shard(z, shard)] = "feature shard " + strconv.Itoa(shard) + where
		}
	}
	return names
}

const (
	// sampleStep is how finely speeds, time alive, budgets and ramps are integrated.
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

func (o *Oracle) supply(from, to time.Duration, requests, others []Request) supply {
	f := o.fleet
	s := supply{uses: make([]Use, o.resources.Count()), fastest: make([]float64, o.resources.Count())}
	for r := range s.fastest {
		s.fastest[r] = crawl
	}
	near, step := o.near(from, to), sampleStep
	if len(near) == 0 {
		step = to - from
	}
	allowed := make([]float64, len(s.uses))
	for t := from; t < to; t += step {
		span := min(step, to-t)
		middle := t + span/2
		down, budget, unpaused := o.down(near, middle), near.Budget(middle), near.Unpaused(len(f.Hosts), middle)
		for i := range f.Hosts {
			if h := &f.Hosts[i]; !down[i] {
				r, speed := o.resources.Of(h), near.Speed(h, middle)
				work := speed * float64(f.Shape.HostCores) * span.Seconds() * (1 - near.Stolen(i, middle)) * unpaused[i]
				s.uses[r].Capacity += work
				allowed[r] += budget * work
				s.fastest[r] = max(s.fastest[r], speed)
			}
		}
	}
	base := o.costsAt(from)[scenario.Baseline]
	for i := range requests {
		o.addDemand(s.uses, &requests[i], base[scenario.StageUpstream]+base[scenario.StageLight], base[scenario.StageFeature])
	}
	for i := range others {
		o.addDemand(s.uses, &others[i], 0, f.Scenario.Service.OtherCPU(f.OtherOf(others[i].Client)).Seconds())
	}
	for r := range s.uses {
		if u := &s.uses[r]; u.Capacity > u.Baseline {
			u.Spare = (u.Capacity - u.Baseline) * allowed[r] / u.Capacity
		}
	}
	return s
}

// near is the occurrences that may bear on hosts between two times.
func (o *Oracle) near(from, to time.Duration) (near scenario.Timeline) {
	for _, e := range o.timeline {
		if e.Start < to && (e.End > from || e.Cold != nil) {
			near = append(near, e)
		}
	}
	return near
}

// addDemand books work that must be done. The costs are for a request of size 1.
func (o *Oracle) addDemand(uses []Use, r *Request, serving, feature float64) {
	zone := o.fleet.ClientZone(r.Client)
	uses[o.resources.Serving(zone)].Baseline += r.Size * serving
	from, to := o.shardsRead(zone, r.Shard)
	for shard := from; shard < to; shard++ {
		uses[shard].Baseline += r.Size * feature / float64(to-from)
	}
}

// shardsRead gives the resources, from up to but excluding to, over which a request of a shard splits its feature stage.
func (o *Oracle) shardsRead(zone, shard int) (from, to int) {
	if o.fleet.Scenario.Service.FanOut == scenario.AllShards {
		return o.resources.Shard(zone, 0), o.resources.Shard(zone+1, 0)
	}
	return o.resources.Shard(zone, shard), o.resources.Shard(zone, shard+1)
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
