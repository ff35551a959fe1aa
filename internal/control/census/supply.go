package census

import (
	"maps"
	"slices"
	"time"

	"github.com/lanternfeed/ebb/internal/control/cells"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

const (
	spareMemory = 1500 * time.Millisecond
	// A round trip, and the bytes of a pool's work, rest on about the last callMemory calls.
	callMemory = 1000
	// A round trip that has not been measured for tripLasts is forgotten, so that a loan may be tried again.
	tripLasts = 10 * time.Minute
	// If gates on loan get no call for unusedAfter, their borrower is taken to have no way to them, for unusedLasts.
	unusedAfter, unusedLasts = 10 * time.Second, time.Minute
)

// poolUse is what a pool's gates have lately reported.
type poolUse struct {
	spare map[site]*spareTime
	// home is the round trip to gates that are not on loan.
	home                  trip
	lent                  map[cells.Route]*trip
	calls, bytes, seconds float64 // of extra work
}

type site struct{ zone, shard string }

type spareTime struct{ usable, surplus, total float64 }

type trip struct {
	calls, seconds float64
	// age is the time since the gates last reported, and unused for how long they have reported no call.
	age, unused time.Duration
}

func (t *trip) add(u *pb.GateUse) {
	if keep := callMemory / (callMemory + u.Calls); u.Calls > 0 {
		*t = trip{calls: t.calls*keep + u.Calls, seconds: t.seconds*keep + u.TripSeconds}
	} else {
		t.age, t.unused = 0, t.unused+min(t.age, ClientWindow)
	}
}

func (c *Census) learnPools(elapsed time.Duration, reports []*pb.PoolReport) {
	if c.pools == nil {
		c.pools = map[string]*poolUse{}
	}
	maps.DeleteFunc(c.pools, func(_ string, p *poolUse) bool { return p.age(elapsed) })
	named := c.namedCells()
	for _, r := range reports {
		for _, u := range r.Zones {
			if c.pools[r.Name] == nil {
				c.pools[r.Name] = &poolUse{spare: map[site]*spareTime{}, lent: map[cells.Route]*trip{}}
			}
			p := c.pools[r.Name]
			spare, keep := at(p.spare, site{u.Zone, u.Shard}), callMemory/(callMemory+u.Use.Calls)
			spare.usable, spare.surplus, spare.total = spare.usable+u.Use.Usable, spare.surplus+u.Use.Surplus, spare.total+u.Use.Total
			p.calls, p.bytes, p.seconds = p.calls*keep+u.Use.Calls, p.bytes*keep+u.Use.Bytes, p.seconds*keep+u.Use.Extra
			switch zone, _, formed := cells.Parse(u.GetBorrower()); {
			case u.Borrower == nil:
				p.home.add(u.Use)
			case formed:
				at(p.lent, cells.Route{From: u.Zone, To: zone}).add(u.Use)
			case len(named[*u.Borrower]) > 0:
				at(p.lent, cells.Route{From: u.Zone, To: c.zones[named[*u.Borrower][0]].Name}).add(u.Use)
			}
		}
	}
}

func at[K comparable, V any](m map[K]*V, key K) *V {
	if m[key] == nil {
		m[key] = new(V)
	}
	return m[key]
}

// age reports whether nothing is left.
func (p *poolUse) age(elapsed time.Duration) (empty bool) {
	keep := fade(elapsed, spareMemory)
	maps.DeleteFunc(p.spare, func(_ site, s *spareTime) bool {
		s.usable, s.surplus, s.total = s.usable*keep, s.surplus*keep, s.total*keep
		return s.total < leastCount
	})
	maps.DeleteFunc(p.lent, func(_ cells.Route, t *trip) bool {
		t.age += elapsed
		return t.age > tripLasts || t.age > unusedLasts && t.unused > unusedAfter
	})
	p.home.age += elapsed
	return len(p.spare)+len(p.lent) == 0 && p.home.age > tripLasts
}

// Delays returns how much longer the round trip to a pool's gates has been while they were on loan.
func (c *Census) Delays(pool string) map[cells.Route]time.Duration {
	delays := map[cells.Route]time.Duration{}
	if p := c.pools[pool]; p != nil {
		for route, t := range p.lent {
			if t.unused > unusedAfter {
				delays[route] = time.Hour
			} else if t.calls > 0 {
				longer := ratio(t.seconds, t.calls) - ratio(p.home.seconds, p.home.calls)
				delays[route] = time.Duration(min(max(longer, 0), time.Hour.Seconds()) * float64(time.Second))
			}
		}
	}
	return delays
}

// Bytes is how many pass to and from a pool's gates for each second of extra work.
func (c *Census) Bytes(pool string) float64 {
	if p := c.pools[pool]; p != nil {
		return ratio(p.bytes, p.seconds)
	}
	return 0
}

// CallMs is the CPU that a call to a pool's gates has taken on average, or 0 if there has been none.
func (c *Census) CallMs(pool string) float64 {
	if p := c.pools[pool]; p != nil {
		return 1e3 * ratio(p.seconds, p.calls)
	}
	return 0
}

// CoreShare is the cores in a slot of some of a pool's gates, or 0 if they have not reported.
func (c *Census) CoreShare(pool string, of cells.Reach) float64 {
	if p := c.pools[pool]; p != nil {
		if seen := p.spare[site{of.Zone, of.Shard}]; seen != nil {
			return ratio(seen.total-seen.surplus, seen.total)
		}
	}
	return 0
}

// Portion is what one zone's requests can reach of a pool.
type Portion struct {
	// Borrowed is the part of Cores that is in other zones.
	Cores, Borrowed float64
	// Share is of the pool's spare capacity, and Shards divides it by shard.
	Share  float64
	Shards map[string]float64
	// Lots make up Share.
	Lots []Lot
}

// Lot is what a zone reaches of one site, as a share of the pool's spare capacity.
type Lot struct {
	cells.Site
	Share float64
	// Unused says that all the zone's requests are in named cells which the site does not serve.
	Unused bool
}

// supply is some gates, and the part of them that goes to each of the zones that they serve.
type supply struct {
	cells.Reach
	spare float64
	zones []int
	parts []float64
}

// Divide returns the Portion of each of Zones. Gates whose cells have no requests are in none.
// spareShare gives the spare part of a shard's cores, for gates that have yet to report theirs.
func (c *Census) Divide(pool string, reach []cells.Reach, spareShare func(shard string) float64) []Portion {
	const priorSeconds = 0.02
	var all float64
	supplies, named := make([]supply, len(reach)), c.namedCells()
	for i, r := range reach {
		var seen spareTime
		if p := c.pools[pool]; p != nil && p.spare[site{r.Zone, r.Shard}] != nil {
			seen = *p.spare[site{r.Zone, r.Shard}]
		}
		s := supply{Reach: r, spare: r.Cores * (seen.usable + priorSeconds*spareShare(r.Shard)) / (seen.total + priorSeconds)}
		for n, z := range c.zones {
			if slices.ContainsFunc(r.Serves, func(p cells.Place) bool {
				return p == cells.Place{Zone: z.Name} || slices.Contains(named[reportedAs(p)], n)
			}) {
				s.zones, s.parts = append(s.zones, n), append(s.parts, 1)
			}
		}
		supplies[i], all = s, all+s.spare
	}
	c.evenOut(supplies)
	portions := make([]Portion, len(c.zones))
	formed := make([]bool, len(c.zones))
	for n, z := range c.zones {
		for s := range z.sources {
			formed[n] = formed[n] || s.cell == ""
		}
	}
	for _, s := range supplies {
		at := s.Site()
		for i, n := range s.zones {
			p, share := &portions[n], s.parts[i]*ratio(s.spare, all)
			if p.Shards == nil {
				p.Shards = map[string]float64{}
			}
			p.Cores, p.Share, p.Shards[s.Shard] = p.Cores+s.parts[i]*s.Cores, p.Share+share, p.Shards[s.Shard]+share
			used := formed[n] || slices.ContainsFunc(s.Serves, func(p cells.Place) bool { return slices.Contains(named[reportedAs(p)], n) })
			p.Lots = append(p.Lots, Lot{at, share, !used})
			if s.Zone != c.zones[n].Name {
				p.Borrowed += s.parts[i] * s.Cores
			}
		}
	}
	return portions
}

// evenOut moves the parts of gates that serve several zones towards those that have the least for their requests.
func (c *Census) evenOut(supplies []supply) {
	const rounds = 16
	type key struct {
		zone  int
		shard string
	}
	var shared []supply
	has := map[key]float64{}
	for _, s := range supplies {
		for _, n := range s.zones {
			has[key{n, s.Shard}] += s.spare
		}
		if len(s.zones) > 1 && s.spare > 0 {
			shared = append(shared, s)
		}
	}
	var next []float64
	for range rounds {
		for _, s := range shared {
			var sum float64
			next = next[:0]
			for i, n := range s.zones {
				next = append(next, max(s.parts[i]*ratio(c.zones[n].PerSecond(), has[key{n, s.Shard}]), 1e-9))
				sum += next[i]
			}
			for i, n := range s.zones {
				has[key{n, s.Shard}] += (next[i]/sum - s.parts[i]) * s.spare
				s.parts[i] = next[i] / sum
			}
		}
	}
}
