// Package census keeps track of where demand and supply are: the requests of each zone and named cell, the
// use of each zone's gates, and the distance to gates on loan. It does no I/O and reads no clock.
package census

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/lanternfeed/ebb/internal/base/spelling"
	"github.com/lanternfeed/ebb/internal/control/cells"
	"github.com/lanternfeed/ebb/internal/control/meter"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

const (
	// countMemory is for the make-up of a zone's requests. A count is forgotten under leastCount.
	countMemory, leastCount = 4 * time.Second, 0.001
	// The census counts only if it covers leastLocated of the clients. Relays of version 0.3 locate none.
	leastLocated = 0.9
)

// Census is not safe for concurrent use. The zero value is ready.
type Census struct {
	zones []*Zone // by name
	// Recent client-seconds: all, and those in some zone.
	reported, located float64
	pools             map[string]*poolUse
}

// Zone is the requests of a zone whose clients have been heard from lately.
type Zone struct {
	Name string
	Rate
	// Recent counts.
	requests float64
	sources  map[source]float64
	enhanced map[string]float64 // by plan
}

// source is a named cell, a [cells.HostName] or "" for the zone's own formed cells, and the spelling.Key of an endpoint.
type source struct{ cell, endpoint string }

// Coverage is the share of the zone's requests that a plan has lately enhanced.
func (z *Zone) Coverage(plan string) float64 { return ratio(z.enhanced[plan], z.requests) }

// Zones lists the zones by name, or none if too many clients are in no known place.
func (c *Census) Zones() []*Zone {
	if c.located < leastLocated*c.reported {
		return nil
	}
	return c.zones
}

// Learn takes a step's merged reports.
func (c *Census) Learn(elapsed time.Duration, r *pb.Report) {
	keep := fade(elapsed, rateMemory)
	c.reported, c.located = c.reported*keep+r.GetClients().GetClientSeconds(), c.located*keep
	reports := map[string]*pb.ZoneReport{}
	for _, report := range r.GetClients().GetZones() {
		reports[report.Name] = report
		i, found := slices.BinarySearchFunc(c.zones, report.Name, func(z *Zone, name string) int { return cmp.Compare(z.Name, name) })
		if !found && len(c.zones) < meter.MaxZones {
			c.zones = slices.Insert(c.zones, i, &Zone{Name: report.Name, sources: map[source]float64{}, enhanced: map[string]float64{}})
		}
	}
	for _, z := range c.zones {
		z.learn(elapsed, reports[z.Name])
		c.located += reports[z.Name].GetClientSeconds()
	}
	// A zone that falls silent while others go on has been lost, and its requests are now theirs.
	if slices.ContainsFunc(c.zones, (*Zone).Present) {
		c.zones = slices.DeleteFunc(c.zones, func(z *Zone) bool { return !z.Present() })
	}
	c.learnPools(elapsed, r.GetPools())
}

func (z *Zone) learn(elapsed time.Duration, r *pb.ZoneReport) {
	if z.Learn(elapsed, r); r == nil {
		return
	}
	keep := fade(elapsed, countMemory)
	z.requests = z.requests*keep + float64(r.Requests)
	fadeCounts(z.sources, keep)
	fadeCounts(z.enhanced, keep)
	for _, c := range r.Cells {
		count(z.sources, source{c.Cell, spelling.Key(c.Endpoint)}, c.Requests)
	}
	for _, e := range r.Enhanced {
		count(z.enhanced, e.Plan, e.Count)
	}
}

func count[K comparable](counts map[K]float64, key K, n uint64) {
	if len(counts) < meter.MaxZoneEntries || counts[key] > 0 {
		counts[key] += float64(n)
	}
}

func fadeCounts[K comparable](counts map[K]float64, keep float64) {
	for key, n := range counts {
		if counts[key] = n * keep; n < leastCount {
			delete(counts, key)
		}
	}
}

// Spread divides some cores among the places that have requests. A request counts as much as its endpoint weighs.
func (c *Census) Spread(cores float64, weights map[string]float64) (demand []cells.Want) {
	var all float64
	for _, z := range c.Zones() {
		// A fixed order gives the same sums in every simulation.
		for _, s := range slices.SortedFunc(maps.Keys(z.sources), func(a, b source) int {
			return cmp.Or(cmp.Compare(a.cell, b.cell), cmp.Compare(a.endpoint, b.endpoint))
		}) {
			if at := (cells.Place{Zone: z.Name, Cell: s.cell}); len(demand) == 0 || demand[len(demand)-1].Place != at {
				demand = append(demand, cells.Want{Place: at})
			}
			weight := weights[s.endpoint] * z.PerSecond() * ratio(z.sources[s], z.requests)
			demand[len(demand)-1].Cores += weight
			all += weight
		}
	}
	for i := range demand {
		demand[i].Cores *= ratio(cores, all)
	}
	return demand
}

// reportedAs is the cell that requests are reported in if they use a place other than their own zone's formed cells.
func reportedAs(p cells.Place) string { return cmp.Or(p.Cell, cells.HostName(p.Zone)) }

// namedCells returns the zones that each named cell has requests in, as places in c.zones.
func (c *Census) namedCells() map[string][]int {
	in := map[string][]int{}
	for n, z := range c.zones {
		for s := range z.sources {
			if s.cell != "" && !slices.Contains(in[s.cell], n) {
				in[s.cell] = append(in[s.cell], n)
			}
		}
	}
	return in
}
