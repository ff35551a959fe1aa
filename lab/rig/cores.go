package rig

import (
	"fmt"

	"github.com/lanternfeed/ebb/lab/node"
)

// maxServerProcs keeps the servers of a large machine from each starting a thread per core.
const maxServerProcs = 8

// coreMap says how one machine's cores are shared out.
type coreMap struct {
	all []int
	// lab are the cores of the servers and the lab's own process.
	lab []int
	// hosts, clients and generators count cores.
	hosts, clients, generators int
	// crowded means that clients and the generator have no cores of their own.
	crowded bool
	// awake are the clients' own cores, which are kept from sleeping while they are measured.
	awake []int
}

func (m coreMap) String() string {
	if m.crowded {
		return fmt.Sprintf("Latency figures mean little: with %d cores, the clients and the load generator have none to themselves.", len(m.all))
	}
	return fmt.Sprintf("%d cores: %d for hosts, %d for clients, %d for the load generator and %d for the control plane.",
		len(m.all), m.hosts, m.clients, m.generators, len(m.lab))
}

// assignCores pins one machine's seats. A host that burns always has cores of its
// own, so that a dead one gives the others nothing. Timed hosts have if they fit.
func assignCores(seats []*seat, cores []int, hostCores int, timed bool) (coreMap, error) {
	m := coreMap{all: cores}
	slots := map[int]int{}
	for _, s := range seats {
		switch s.Role {
		case node.Host:
			m.hosts += hostCores
		case node.Generator:
			m.generators++
		case node.Clients:
			if _, seen := slots[s.slot]; !seen {
				slots[s.slot] = len(slots)
			}
		}
	}
	m.clients = len(slots)
	drivers, hostsShare := m.clients+m.generators, false
	spare := len(cores) - drivers
	switch shared := spare - max(1, spare/8); {
	case spare > m.hosts:
	case !timed && len(cores) > m.hosts:
		m.crowded = true
	case !timed:
		return m, fmt.Errorf("hosts: burning takes %d cores here and the rest of the rig %d, but there are %d; use fewer hosts, or timed work",
			m.hosts, drivers+1, len(cores))
	case spare >= 2 && (drivers == 0 || float64(shared) >= timedHostLoad*float64(m.hosts)):
		hostsShare, m.hosts = true, shared
	default: // Cores kept for the clients would leave the hosts queueing for real ones.
		m.crowded, hostsShare, m.hosts = true, true, 0
	}

	// The first cores take most interrupts, so they go to the control plane and the lab.
	rest, forHosts := cores[:len(cores)-m.hosts], cores[len(cores)-m.hosts:]
	if m.lab = rest; !m.crowded {
		m.lab = rest[:len(rest)-drivers]
	}
	forDrivers := rest[len(m.lab):]
	if !m.crowded {
		m.awake = forDrivers[m.generators:]
	}
	for _, s := range seats {
		s.cores, s.procs = m.lab, 1
		switch {
		case s.isServer():
			s.procs = min(len(m.lab), maxServerProcs)
		case s.Role == node.Host && !hostsShare:
			s.cores, s.procs, forHosts = forHosts[:hostCores], hostCores, forHosts[hostCores:]
			if s.batches {
				s.procs++ // One thread takes calls in as they arrive.
			}
		case s.host != nil: // Hosts come first.
			s.cores, s.procs = s.host.cores, min(s.host.procs, hostCores)
		case s.Role == node.Host && !m.crowded:
			s.cores = forHosts
		case s.Role == node.Generator && !m.crowded:
			s.cores, s.Spin = forDrivers[:1], true
		case s.Role == node.Clients && !m.crowded:
			s.cores = forDrivers[1+slots[s.slot]:][:1]
		}
	}
	return m, nil
}
