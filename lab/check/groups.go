package check

import (
	"slices"

	"github.com/lanternfeed/ebb/lab/scenario"
	"github.com/lanternfeed/ebb/lab/trace"
)

// A request belongs to a group of clients by its client, and to a group of reserved
// hosts if its baseline used one. Replicas own no requests, so a check on a group of
// them counts the extra work that was started there. In a scenario of identical
// cells, a check on a group of serving hosts does so too.

// filter narrows the requests to a segment, a group and a zone, where they are not empty.
type filter struct{ segment, group, zone string }

func filterOf(c *scenario.Check) filter { return filter{c.Segment, c.Group, c.Zone} }

// realFleet reports whether the scenario describes more than identical cells.
func (f *findings) realFleet() bool { return len(f.fleet.Scenario.FleetFields) > 0 }

func (p *pair) poolOf(group string) scenario.Pool {
	if hosts := p.fleet.Members[group].Hosts; len(hosts) > 0 {
		return p.fleet.Hosts[hosts[0]].Pool
	} else if len(p.fleet.Members[group].Clients) > 0 {
		return scenario.Clients
	}
	return scenario.Opportunistic // the only pool that may be empty
}

// groupsInUse lists the groups that a check or a latency slice names.
func (p *pair) groupsInUse() []string {
	expect := &p.fleet.Scenario.Expect
	names := slices.Clone(expect.LatencySlices)
	for _, c := range expect.Checks {
		names = append(names, c.Group)
	}
	slices.Sort(names)
	return slices.DeleteFunc(slices.Compact(names), func(name string) bool {
		_, isGroup := p.fleet.Members[name]
		return !isGroup
	})
}

// countsWork reports whether a check on the group counts the extra work on its hosts.
func (p *pair) countsWork(group string) bool {
	return p.poolOf(group) == scenario.Opportunistic || p.poolOf(group) == scenario.Serving && !p.realFleet()
}

// enroll finds the requests of each group in use. The workers' logs must have been read.
func (p *pair) enroll() {
	p.inGroup = map[string][]bool{}
	for _, group := range p.groupsInUse() {
		in, belongs := make([]bool, len(p.facts)), p.belongs(group)
		const chunk = 1 << 14
		inParallel((len(in)+chunk-1)/chunk, func(n int) {
			for i := n * chunk; i < min((n+1)*chunk, len(in)); i++ {
				in[i] = belongs(i)
			}
		})
		p.inGroup[group] = in
	}
}

func (p *pair) belongs(group string) func(i int) bool {
	members := p.fleet.Members[group]
	switch p.poolOf(group) {
	case scenario.Clients:
		return func(i int) bool { return members.HasClient(trace.ClientOf(p.arrivals[i].id)) }
	case scenario.Opportunistic:
		cpu := p.cpuOn[group]
		return func(i int) bool { return cpu[i] != spent{} }
	}
	// Either half counts, so that both are judged on the same requests.
	return func(i int) bool {
		control, treated := p.control.hosts[i], p.treated.hosts[i]
		for host := range (control + " " + treated).All() {
			if members.HasHost(host) {
				return true
			}
		}
		return (control == "" || treated == "") && p.firstRoutedTo(members, i)
	}
}

// firstRoutedTo reports whether the trace's first choice for any call of a request's baseline is a member.
func (p *pair) firstRoutedTo(members scenario.Members, i int) bool {
	a := p.arrivals[i]
	r := trace.Request{ID: a.id, At: a.at, Client: trace.ClientOf(a.id), Shard: int(p.facts[i].shard)}
	if p.fleet.Hosts[members.Hosts[0]].Pool == scenario.Serving {
		return members.HasHost(p.trace.Host(&r, scenario.StageUpstream, 0)) || members.HasHost(p.trace.Host(&r, scenario.StageLight, 0))
	}
	for shard := range p.fleet.Shards {
		if (shard == r.Shard || p.fansOut()) && members.HasHost(p.trace.FeatureHost(&r, shard, 0)) {
			return true
		}
	}
	return false
}

func (f *findings) fansOut() bool { return f.fleet.Scenario.Service.FanOut == scenario.AllShards }

// passes returns the test of whether the request at a position gets through a filter.
func (p *pair) passes(only filter) func(i int) bool {
	s := p.fleet.Scenario
	segment, zone, inGroup := s.SegmentIndex(only.segment), s.ZoneIndex(only.zone), p.inGroup[only.group]
	return func(i int) bool {
		f := &p.facts[i]
		return (segment < 0 || int(f.segment) == segment) && (zone < 0 || int(f.zone) == zone) && (inGroup == nil || inGroup[i])
	}
}
