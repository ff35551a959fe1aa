package rig

import (
	"context"
	"net"
	"slices"

	"github.com/lanternfeed/ebb/internal/client/place"
	"github.com/lanternfeed/ebb/lab/fault"
	"github.com/lanternfeed/ebb/lab/node"
	"github.com/lanternfeed/ebb/lab/scenario"
)

// leaders holds the address of each group's leader. With a group missing, a target
// that depends on its leader stands for every node that it might turn out to be.
type leaders map[node.Role]string

// groupOf gives the nodes among which a role is found.
func groupOf(r scenario.Role) node.Role {
	switch {
	case r.IsLedger():
		return node.Ledger
	case r == scenario.Relay || r == scenario.OneRelay || r == scenario.Dispatcher || r == scenario.OneDispatcher:
		return node.Relay
	}
	return node.Controller
}

// findLeaders waits for the leaders that an occurrence's targets depend on. It
// reports false if one was not to be found before the occurrence's end.
func (d *director) findLeaders(ctx context.Context, o *scenario.Occurrence) (leaders, bool) {
	ctx, cancel := context.WithTimeout(ctx, o.End-d.now()+cueAhead)
	defer cancel()
	found := leaders{}
	for _, r := range slices.Concat(o.On.Roles, o.Source.Roles, o.Dest.Roles) {
		if d.servers == nil || r != scenario.ControllerLeader && r != scenario.ValueStoreLeader && r != scenario.ValueStoreFollower {
			continue
		}
		if found[groupOf(r)] = d.servers.leader(ctx, groupOf(r)); found[groupOf(r)] == "" {
			d.announce(o, nil, "is skipped: there was no leader")
			return nil, false
		}
	}
	return found, true
}

// seatsOf lists the targets' nodes on every machine, in one order for all.
func (p *plan) seatsOf(o *scenario.Occurrence, t scenario.Targets, lead leaders) (seats []*seat) {
	for _, host := range t.Hosts {
		seats = append(seats, p.seats[host])
	}
	for _, s := range p.withRole(node.Clients) {
		if slices.ContainsFunc(s.Clients, t.HasClient) {
			seats = append(seats, s)
		}
	}
	var servers []*seat
	for _, r := range t.Roles {
		servers = append(servers, p.seatsOfRole(o, r, lead)...)
	}
	for _, server := range t.Servers {
		if group := p.withRole(groupOf(server.Role)); server.Number < len(group) {
			servers = append(servers, group[server.Number])
		}
		// A rival's gateway, or a relay that only many machines have, goes with its zone's relays.
		for _, s := range slices.Concat(p.withRole(node.Relay), p.withRole(node.Gateway)) {
			if server.Role == scenario.Relay && slices.Contains(t.Zones, s.Zone) {
				servers = append(servers, s)
			}
		}
	}
	for _, s := range servers {
		if !slices.Contains(seats, s) {
			seats = append(seats, s)
		}
	}
	return seats
}

func (p *plan) seatsOfRole(o *scenario.Occurrence, r scenario.Role, lead leaders) []*seat {
	group := p.withRole(groupOf(r))
	leader, known := lead[groupOf(r)]
	leads := func(s *seat) bool { return s.Addr == leader }
	anyOne := func(seats []*seat) []*seat {
		return seats[(p.fleet.Seed+uint64(o.Index+o.Round))%uint64(len(seats)):][:1]
	}
	switch {
	case len(group) == 0:
	case r == scenario.OneRelay && lead != nil:
		return anyOne(group)
	case r == scenario.OneDispatcher && lead != nil:
		cell := (o.Index + o.Round) % len(p.fleet.Cells)
		group = slices.DeleteFunc(group, func(s *seat) bool { return s.Zone != p.fleet.Cells[cell].Zone })
		var addrs []string
		for _, s := range group {
			addrs = append(addrs, s.Addr)
		}
		// The relay that a cell uses while all are up.
		first := place.Rank(p.setup.CellName(p.fleet, cell), addrs)[0]
		return group[slices.Index(addrs, first):][:1]
	case r == scenario.ValueStoreFollower && known:
		return anyOne(slices.DeleteFunc(group, leads))
	case (r == scenario.ControllerLeader || r == scenario.ValueStoreLeader) && known:
		return group[slices.IndexFunc(group, leads):][:1]
	case r == scenario.Controller && o.Kind == scenario.Partition:
		return append(group, p.withRole(node.Relay)...)
	}
	return group
}

// endsOf names the targets' ends of links. Each client is its own, whatever process it is in.
func (p *plan) endsOf(o *scenario.Occurrence, t scenario.Targets, lead leaders) fault.Ends {
	var names []string
	for _, client := range t.Clients {
		names = append(names, node.ClientEnd(client))
	}
	t.Clients = nil
	for _, s := range p.seatsOf(o, t, lead) {
		for _, addr := range s.listens() {
			names = append(names, aliases(addr)...)
		}
	}
	return fault.Named(names...)
}

// aliases lists addr and what it resolves to here. Peers dial a relay by the latter.
func aliases(addr string) []string {
	host, port, _ := net.SplitHostPort(addr)
	ips, _ := net.LookupHost(host) // A name that does not resolve cannot be dialed either.
	all := []string{addr}
	for _, ip := range ips {
		all = append(all, net.JoinHostPort(ip, port))
	}
	return slices.Compact(all)
}

func (p *plan) ruleOf(o *scenario.Occurrence, lead leaders) fault.Rule {
	if o.Kind == scenario.Network {
		return fault.Rule{
			From: p.endsOf(o, o.On, lead), To: fault.Ends{All: true}, BothWays: true,
			Condition: fault.Condition{Delay: o.DelayMs.Duration(), Jitter: o.JitterMs.Duration(), Loss: o.Loss},
		}
	}
	return fault.Rule{
		From: p.endsOf(o, o.Source, lead), To: p.endsOf(o, o.Dest, lead), BothWays: o.BothWays,
		Condition: fault.Condition{Cut: true, DeliverLate: o.OnHeal == scenario.DeliverLate},
	}
}

// possibleRules cover every link that any event might act on.
func (p *plan) possibleRules() (rules []fault.Rule) {
	for _, o := range possibleEvents(p.fleet).Only(scenario.Network, scenario.Partition) {
		rules = append(rules, p.ruleOf(&o, nil))
	}
	return rules
}
