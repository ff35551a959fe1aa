package renew

import (
	"cmp"
	"slices"

	"github.com/lanternfeed/ebb/internal/lease"
	"github.com/lanternfeed/ebb/internal/mono"
	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// Gate is one gate that a client may send extra work to.
type Gate struct {
	// ID is new with each process, even at the same address.
	ID                uint64
	Addr, Pool, Shard string
	Opportunistic     bool
}

// Client is a client's lease and its subset of the gates. The zero value has neither.
type Client struct {
	lease.Holder
	sequence uint64
	terms    []byte
	groups   []*ebbv1.GateGroup // by pool and shard
	cores    map[string]uint32
}

// Apply takes in a grant. It reports whether the lease was renewed, in which
// case Terms holds until Expires, and whether the gates may have changed.
func (c *Client) Apply(now mono.Time, g *ebbv1.PeerGrant) (renewed, gatesChanged bool) {
	// A grant holds changes, so a replayed one would bring back old terms and gates.
	next := g.GetSequence()
	if opens := next > c.sequence && uint32(next) == 0; !opens && next != c.sequence+1 {
		return false, false
	}
	c.sequence = next
	// Terms are kept even from a grant that is refused, as they are sent only once.
	if g.GetTerms() != nil {
		c.terms = g.GetTerms()
	}
	if view := g.GetView(); view != nil {
		c.see(view)
	}
	return c.Accept(now, lease.OfferFrom(g.GetOffer())), g.GetView() != nil
}

// Terms returns the encoded terms last received.
func (c *Client) Terms() []byte { return c.terms }

// see keeps what a complete view leaves out as empty, so that its loss is reported.
func (c *Client) see(view *ebbv1.GateView) {
	if c.cores == nil {
		c.cores = map[string]uint32{}
	}
	if view.GetComplete() {
		for i, old := range c.groups {
			c.groups[i] = &ebbv1.GateGroup{Pool: old.GetPool(), Shard: old.GetShard()}
		}
	}
	for _, group := range view.GetGroups() {
		i, found := slices.BinarySearchFunc(c.groups, group, func(a, b *ebbv1.GateGroup) int {
			return cmp.Or(cmp.Compare(a.GetPool(), b.GetPool()), cmp.Compare(a.GetShard(), b.GetShard()))
		})
		if !found {
			c.groups = slices.Insert(c.groups, i, nil)
		}
		c.groups[i] = group
	}
	for _, pool := range view.GetPools() {
		c.cores[pool.GetPool()] = pool.GetCores()
	}
}

// Capacity is what is left of one pool, as far as a client can tell.
type Capacity struct {
	Pool string
	// Cores is the whole pool's, scaled down by the part of its subset that the
	// client has lost by itself. It is zero if the client can reach no gate.
	Cores      float64
	LostShards []string
}

// Equal reports whether c and d say the same.
func (c Capacity) Equal(d Capacity) bool {
	return c.Pool == d.Pool && c.Cores == d.Cores && slices.Equal(c.LostShards, d.LostShards)
}

// Supply lists the usable gates of the subset, by pool and shard, and sums up
// each pool. Gates in lost, which may be nil, are left out. Those that the relay
// no longer lists are deleted from it, so they count again if they come back.
func (c *Client) Supply(lost map[uint64]bool) (gates []Gate, pools []Capacity) {
	count := 0
	for _, group := range c.groups {
		count += len(group.GetGates())
	}
	gates = make([]Gate, 0, count)
	var stillLost []uint64
	var listed, poolStart int
	for i, group := range c.groups {
		name, shard := group.GetPool(), group.GetShard()
		if i == 0 || name != c.groups[i-1].GetPool() {
			pools, listed, poolStart = append(pools, Capacity{Pool: name}), 0, len(gates)
		}
		pool, groupStart := &pools[len(pools)-1], len(gates)
		for _, g := range group.GetGates() {
			if lost[g.GetId()] {
				stillLost = append(stillLost, g.GetId())
				continue
			}
			gates = append(gates, Gate{ID: g.GetId(), Addr: g.GetAddr(), Pool: name, Shard: shard, Opportunistic: g.GetOpportunistic()})
		}
		if shard != "" && len(gates) == groupStart {
			pool.LostShards = append(pool.LostShards, shard)
		}
		listed += len(group.GetGates())
		pool.Cores = float64(c.cores[name]) * float64(len(gates)-poolStart) / float64(max(listed, 1))
	}
	clear(lost)
	for _, id := range stillLost {
		lost[id] = true
	}
	return gates, pools
}
