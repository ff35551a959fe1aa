package scenario

import (
	"math/rand/v2"
	"slices"
	"strings"
)

// Server is one process of the control plane.
type Server struct {
	// Role is Controller, ValueStore or Relay.
	Role Role
	// Number counts from 0 within the role.
	Number int
}

var serverRoles = []Role{Controller, ValueStore, Relay}

// Targets is a resolved list of targets.
type Targets struct {
	Members
	Roles []Role
	// Servers are single servers that a zone or a pick names, beside those of Roles.
	Servers []Server
	// Zones are those that are named whole. What is in them is in the other fields too.
	Zones []int
}

// HasRole reports whether the list names r itself.
func (t Targets) HasRole(r Role) bool { return slices.Contains(t.Roles, r) }

// LosesZone reports whether the occurrence is the crash of that whole zone. Its
// processes then die silently: their connections are not closed.
func (o *Occurrence) LosesZone(zone int) bool {
	return o.Kind == Crash && slices.Contains(o.On.Zones, zone)
}

// servers lists those that a role always stands for. It is empty for a role,
// such as the leader, that is settled when an event fires.
func (f *Fleet) servers(role Role) []Server {
	if role == Dispatcher {
		role = Relay
	}
	all := make([]Server, map[Role]int{Controller: Voters, ValueStore: Voters, Relay: f.Relays}[role])
	for i := range all {
		all[i] = Server{role, i}
	}
	return all
}

// WholeTarget is an event's target, before any pick.
func (f *Fleet) WholeTarget(e *Event) Targets { return f.resolve(e.Kind, e.Target) }

func (f *Fleet) resolve(kind Kind, names []string) Targets {
	var t Targets
	for i, name := range names {
		m, isMembers := f.Members[name]
		switch zone, isZone := strings.CutPrefix(name, zonePrefix); {
		case slices.Contains(names[:i], name):
		case isMembers:
			t.Hosts, t.Clients = append(t.Hosts, m.Hosts...), append(t.Clients, m.Clients...)
		case isZone:
			f.addZone(&t, kind, f.Scenario.ZoneIndex(zone))
		default:
			t.Roles = append(t.Roles, Role(name))
		}
	}
	for _, role := range t.Roles {
		t.Servers = slices.DeleteFunc(t.Servers, func(s Server) bool { return slices.Contains(f.servers(role), s) })
	}
	t.sort()
	return t
}

func (m *Members) sort() {
	slices.Sort(m.Hosts)
	slices.Sort(m.Clients)
	m.Hosts, m.Clients = slices.Compact(m.Hosts), slices.Compact(m.Clients)
}

// addZone adds all in a zone to which a kind of event applies.
func (f *Fleet) addZone(t *Targets, kind Kind, z int) {
	zone, hostsOnly := &f.Zones[z], kindRules[kind].hostsOnly
	t.Zones = append(t.Zones, z)
	for _, h := range zone.Hosts {
		reserved := f.Hosts[h].Pool != Opportunistic
		if spared := kind == Hot || kind == Disk || reserved && (kind == Reclaim || kind == FalseNotice); !spared {
			t.Hosts = append(t.Hosts, h)
		}
	}
	if !hostsOnly && kind != Disk {
		t.Clients = append(t.Clients, zone.Clients...)
	}
	if hostsOnly || kind == Hot {
		return
	}
	for _, role := range serverRoles {
		for _, s := range f.servers(role) {
			if f.ServerZone(s.Number) == z && (kind != Disk || role != Relay) && (kind != Steal || role == Relay) {
				t.Servers = append(t.Servers, s)
			}
		}
	}
}

// candidate is one thing that an event can pick: a host, a client, a server, or a
// role that is settled when the event fires.
type candidate struct {
	role   Role
	number int // -1 for such a role
}

// These stand in candidate.role for what is not a server.
const (
	aHost   Role = "host"
	aClient Role = "client"
	aCell   Role = "cell"
)

func (f *Fleet) candidates(t Targets) (all []candidate) {
	for _, h := range t.Hosts {
		all = append(all, candidate{aHost, h})
	}
	for _, c := range t.Clients {
		all = append(all, candidate{aClient, c})
	}
	servers := slices.Clone(t.Servers)
	for _, role := range t.Roles {
		if each := f.servers(role); len(each) == 0 {
			all = append(all, candidate{role, -1})
		} else if !slices.Contains(servers, each[0]) {
			servers = append(servers, each...)
		}
	}
	for _, s := range servers {
		all = append(all, candidate{s.Role, s.Number})
	}
	return all
}

func targetsOf(picked []candidate) (t Targets) {
	for _, c := range picked {
		switch {
		case c.role == aHost:
			t.Hosts = append(t.Hosts, c.number)
		case c.role == aClient:
			t.Clients = append(t.Clients, c.number)
		case c.number < 0:
			t.Roles = append(t.Roles, c.role)
		default:
			t.Servers = append(t.Servers, Server{c.role, c.number})
		}
	}
	t.sort()
	return t
}

// pick narrows the target of each occurrence that has a Pick. It looks only at
// earlier occurrences, so a trigger changes no pick that was made before it fired.
func (f *Fleet) pick(timeline Timeline) {
	pickers := map[int]*picker{}
	for i := range timeline {
		o := &timeline[i]
		if o.Pick == 0 {
			continue
		}
		if pickers[o.Index] == nil {
			pickers[o.Index] = &picker{all: f.candidates(o.On), taken: map[candidate]bool{}, rng: rand.New(rand.NewPCG(f.Seed, ^uint64(o.Index)))}
		}
		down := map[candidate]bool{}
		for j := range timeline[:i] {
			if earlier := &timeline[j]; earlier.Kind.Stops() && earlier.Active(o.Start) {
				for _, c := range f.candidates(earlier.On) {
					down[c] = true
				}
			}
		}
		o.On = targetsOf(pickers[o.Index].next(o.Event, down))
	}
}

// picker draws for the occurrences of one event.
type picker struct {
	all []candidate
	// taken holds those that a rolling event has had in its present pass.
	taken map[candidate]bool
	rng   *rand.Rand
}

func (p *picker) next(e *Event, down map[candidate]bool) (picked []candidate) {
	count := int(e.Pick)
	if e.Pick < 1 {
		count = portion(e.Pick, len(p.all))
	}
	p.rng.Shuffle(len(p.all), func(i, j int) { p.all[i], p.all[j] = p.all[j], p.all[i] })
	// One occurrence may end a rolling pass and start the next.
	for range 2 {
		for _, c := range p.all {
			if len(picked) < count && !down[c] && !p.taken[c] {
				picked, down[c], p.taken[c] = append(picked, c), true, true
			}
		}
		if !e.Rolling || len(p.taken) == len(p.all) {
			clear(p.taken)
		}
	}
	return picked
}
