package check

import (
	"slices"

	"github.com/lanternfeed/ebb/lab/scenario"
	"github.com/lanternfeed/ebb/lab/trace"
)

// A request belongs to a group of clients by its client, and to a group of
// feature hosts by its shard. Serving hosts and replicas own no requests, so a
// check on such a group counts the extra work that was started on its hosts.

func (p *pair) poolOf(group string) scenario.Pool {
	if hosts := p.fleet.Members[group].Hosts; len(hosts) > 0 {
		return p.fleet.Hosts[hosts[0]].Pool
	} else if len(p.fleet.Members[group].Clients) > 0 {
		return scenario.Clients
	}
	return scenario.Opportunistic // the only pool that may be empty
}

// hostGroupsInUse lists the groups for which pair.cpuOn is needed.
func (p *pair) hostGroupsInUse() []string {
	expect := &p.fleet.Scenario.Expect
	names := slices.Clone(expect.LatencySlices)
	for _, c := range expect.Checks {
		names = append(names, c.Group)
	}
	return slices.DeleteFunc(names, func(name string) bool {
		return name == "" || p.poolOf(name) == scenario.Clients || p.poolOf(name) == scenario.Feature
	})
}

// owns returns the test of whether a request belongs to a group of clients or of
// feature hosts, and nil for any other group.
func (p *pair) owns(group string) func(i int) bool {
	members := p.fleet.Members[group]
	switch p.poolOf(group) {
	case scenario.Clients:
		return func(i int) bool { return members.HasClient(trace.ClientOf(p.arrivals[i].id)) }
	case scenario.Feature:
		return func(i int) bool { return members.HasHost(p.fleet.Cells[0].Feature[p.facts[i].shard]) }
	default:
		return nil
	}
}

// inSlice returns the test of whether a request is in a latency slice. For
// serving hosts, that is those whose baseline was first routed to one of them.
func (p *pair) inSlice(group string) func(i int) bool {
	if owns := p.owns(group); owns != nil {
		return owns
	}
	if cpu := p.cpuOn[group]; p.poolOf(group) == scenario.Opportunistic {
		return func(i int) bool { return cpu[i] != spent{} }
	}
	members := p.fleet.Members[group]
	return func(i int) bool {
		a := p.arrivals[i]
		r := trace.Request{ID: a.id, At: a.at, Client: trace.ClientOf(a.id)}
		return members.HasHost(p.trace.Host(&r, scenario.StageUpstream, 0)) || members.HasHost(p.trace.Host(&r, scenario.StageLight, 0))
	}
}
