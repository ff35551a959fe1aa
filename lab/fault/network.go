// Package fault injects network and clock faults inside a process, so that the
// lab needs no root. Package disk, below it, does the same for disks.
package fault

import (
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"time"
)

// Condition is what happens to the traffic in one direction of a link.
type Condition struct {
	// Delay, and a uniform extra of up to Jitter, is added to each write.
	Delay, Jitter time.Duration
	// Loss is the chance that a write is lost. TCP hides loss, so it shows as
	// the wait for a retransmission, which also holds up later writes.
	Loss float64
	// Cut lets nothing through. When it ends, a connection that lost anything
	// is reset, unless DeliverLate releases what was held.
	Cut, DeliverLate bool
}

func (c Condition) plus(d Condition) Condition {
	drops := c.Cut && !c.DeliverLate || d.Cut && !d.DeliverLate
	cut := c.Cut || d.Cut
	return Condition{
		Delay: c.Delay + d.Delay, Jitter: c.Jitter + d.Jitter,
		Loss: 1 - (1-c.Loss)*(1-d.Loss),
		Cut:  cut, DeliverLate: cut && !drops,
	}
}

// Ends is a set of link ends. A listener is named by its address, and anything
// else by the name that it gives to Network.Wrap.
type Ends struct {
	All   bool     `json:",omitempty"`
	Names []string `json:",omitempty"` // sorted
}

// Named returns the set of the given ends.
func Named(names ...string) Ends { return Ends{Names: slices.Sorted(slices.Values(names))} }

func (e Ends) has(name string) bool {
	_, found := slices.BinarySearch(e.Names, name)
	return e.All || found
}

// Rule puts a condition on the traffic from some ends to others.
type Rule struct {
	From, To Ends
	// BothWays also covers the traffic from To to From.
	BothWays bool
	Condition
}

func (r Rule) covers(from, to string) bool {
	return r.From.has(from) && r.To.has(to) || r.BothWays && r.To.has(from) && r.From.has(to)
}

// Network applies rules to the connections that one process dials, in both
// directions. Every process is given every rule, so each link is covered once.
type Network struct {
	possible []Rule

	mu    sync.Mutex // taken before any line's lock
	rules []Rule
	conns map[*conn]struct{}
	seeds *rand.Rand
}

// NewNetwork returns a healthy network. The seed draws its jitter and loss. A
// link that none of the possible rules covers is left unwrapped, so it costs
// nothing, and no later rule reaches it.
func NewNetwork(seed uint64, possible []Rule) *Network {
	return &Network{possible: possible, conns: map[*conn]struct{}{}, seeds: rand.New(rand.NewPCG(seed, 0))}
}

// Wrap returns a transport.Config.Wrap for the end named self.
func (n *Network) Wrap(self string) func(net.Conn, string) net.Conn {
	return func(inner net.Conn, addr string) net.Conn {
		if !slices.ContainsFunc(n.possible, func(r Rule) bool { return r.covers(self, addr) || r.covers(addr, self) }) {
			return inner
		}
		n.mu.Lock()
		defer n.mu.Unlock()
		c := newConn(inner, self, addr, n.seeds.Uint64())
		n.applyLocked(c)
		n.conns[c] = struct{}{}
		c.start(func() { n.forget(c) })
		return c
	}
}

// SetRules replaces the rules, on open connections too.
func (n *Network) SetRules(rules []Rule) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.rules = rules
	for c := range n.conns {
		n.applyLocked(c)
	}
}

func (n *Network) applyLocked(c *conn) {
	c.set(n.conditionLocked(c.self, c.peer), n.conditionLocked(c.peer, c.self))
}

func (n *Network) conditionLocked(from, to string) (sum Condition) {
	for _, r := range n.rules {
		if r.covers(from, to) {
			sum = sum.plus(r.Condition)
		}
	}
	return sum
}

func (n *Network) forget(c *conn) {
	n.mu.Lock()
	defer n.mu.Unlock()
	delete(n.conns, c)
}
