package rig

import (
	"errors"
	"fmt"
	"net"
	"strconv"

	"github.com/lanternfeed/ebb/lab/node"
)

const (
	// DefaultPort is where each machine's ports begin in the many-machine mode.
	DefaultPort = 10000

	loopback = "127.0.0.1"
	// One machine's ports lie below the ephemeral range, which may start at 16384, so that
	// no outgoing connection can take a port while its node is dead.
	firstBlock, lastPort, blockSize = 12288, 16383, 128
)

// ports hands out one machine's addresses in order.
type ports struct {
	host string
	next int
}

func (p *ports) take() string {
	p.next++
	return net.JoinHostPort(p.host, strconv.Itoa(p.next-1))
}

func (p *ports) give(s *seat) {
	switch s.Role {
	case node.Generator, node.Proxy, node.Neighbor: // A proxy has its host's address for extra work.
	case node.Host:
		s.Addr, s.gate = p.take(), p.take()
	case node.Clients, node.Twin: // Only its own machine's generator dials the one, and only the twin its copy.
		s.Addr = (&ports{loopback, p.next}).take()
		p.next++
	default:
		s.Addr = p.take()
	}
}

// addressMachines gives every seat its address in the many-machine mode.
func (p *plan) addressMachines() error {
	machines := make([]ports, len(p.Machines.Addrs))
	for i, addr := range p.Machines.Addrs {
		machines[i] = ports{addr, DefaultPort}
		if host, port, err := net.SplitHostPort(addr); err == nil {
			first, err := strconv.ParseUint(port, 10, 16)
			if err != nil || first == 0 {
				return fmt.Errorf("machines: %q does not end in a port number", addr)
			}
			machines[i] = ports{host, int(first)}
		}
		p.firstPorts = append(p.firstPorts, net.JoinHostPort(machines[i].host, strconv.Itoa(machines[i].next)))
		if ip := net.ParseIP(machines[i].host); !p.Machines.Insecure && !ip.IsLoopback() && machines[i].host != "localhost" {
			return fmt.Errorf("machines: %q is not on loopback, and the lab has no TLS; on a network that you trust, allow that with insecure", addr)
		}
	}
	owners := map[string]int{}
	for _, s := range p.seats {
		machines[s.machine].give(s)
		for _, addr := range s.listens() {
			if other, taken := owners[addr]; taken && s.Role != node.Clients && s.Role != node.Twin {
				return fmt.Errorf("machines: numbers %d and %d would both use %s; set their first ports further apart", other, s.machine, addr)
			}
			owners[addr] = s.machine
		}
	}
	return nil
}

func (s *seat) listens() []string {
	switch s.Role {
	case node.Generator, node.Proxy, node.Neighbor:
		return nil
	case node.Host:
		return []string{s.Addr, s.gate}
	}
	return []string{s.Addr}
}

// addressHere gives loopback addresses to the seats that have none, from blocks of
// ports. Holding a block's first port claims it against other labs, until release.
func (p *plan) addressHere() (release func(), err error) {
	var claims []net.Listener
	release = func() {
		for _, claim := range claims {
			_ = claim.Close()
		}
	}
	free, end := ports{loopback, firstBlock}, firstBlock
	for _, s := range p.seats {
		for free.next+2 > end {
			if end+blockSize-1 > lastPort {
				release()
				return nil, errors.New("too few ports are free on loopback")
			}
			if claim := claimBlock(end); claim != nil {
				claims, free.next = append(claims, claim), end+1
			} else {
				free.next = end + blockSize
			}
			end += blockSize
		}
		if s.Addr == "" {
			free.give(s)
		}
	}
	return release, nil
}

// claimBlock returns nil if any port of the block is in use.
func claimBlock(first int) net.Listener {
	block := ports{loopback, first}
	claim, err := net.Listen("tcp", block.take())
	if err != nil {
		return nil
	}
	for block.next < first+blockSize {
		if !isFree(block.take()) {
			_ = claim.Close()
			return nil
		}
	}
	return claim
}

func isFree(addr string) bool {
	l, err := net.Listen("tcp", addr)
	return err == nil && l.Close() == nil
}

// introduce tells the nodes of each other, once all have addresses.
func (p *plan) introduce() {
	setup := &p.setup
	byRole := map[node.Role]*[]string{node.Controller: &setup.Controllers, node.Relay: &setup.Relays, node.Ledger: &setup.Ledgers, node.Gateway: &setup.Gateways}
	for _, s := range p.seats {
		if s.Role == node.Host {
			setup.Hosts = append(setup.Hosts, node.HostAddrs{Baseline: s.Addr, Gate: s.gate})
		} else if s.isServer() {
			*byRole[s.Role] = append(*byRole[s.Role], s.Addr)
		}
	}
	for _, generator := range p.local {
		for _, s := range p.local {
			if generator.Role == node.Generator && s.Role == node.Clients && node.Sends(p.fleet, s.Clients[0]) {
				generator.Targets = append(generator.Targets, node.Target{Addr: s.Addr, Clients: s.Clients})
			}
		}
	}
	setup.PossibleRules = p.possibleRules()
}
