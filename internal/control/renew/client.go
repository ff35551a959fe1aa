package renew

import (
	"cmp"
	"slices"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/control/lease"
	"github.com/lanternfeed/ebb/internal/control/patch"
	"github.com/lanternfeed/ebb/internal/wire/peerwire"
	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// Gate is one gate of a client's cell.
type Gate struct {
	// ID is new with each process, even at the same address.
	ID                uint64
	Addr, Pool, Shard string
	Opportunistic     bool
	Cores             int
}

// Client is a client's lease and its news of gates. The zero value has neither.
type Client struct {
	lease.Holder
	sequence uint64
	terms    *patch.Text
	// misfit says that a patch did not fit. No lease is then taken until whole terms have come.
	misfit bool
	cell   *string // nil until a relay has said
	groups []group // by pool and shard
	cores  map[string]uint32
}

// group is the listed gates of one pool or shard.
type group struct {
	pool, shard string
	gates       []Gate
	emptied     mono.Time
}

// forgetAfter is how long a pool or shard with no gates is reported as lost. A relay tells a new client of it for as long.
const forgetAfter = time.Minute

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
		c.terms, c.misfit = patch.Of(g.GetTerms()), false
	} else if g.GetTermsPatch() != nil {
		c.terms, _ = patch.Apply(g.GetTermsPatch(), c.terms)
		c.misfit = c.terms == nil
	}
	if view := g.GetView(); view != nil {
		c.see(now, view)
	}
	return !c.misfit && c.Accept(now, lease.OfferFrom(g.GetOffer())), g.GetView() != nil
}

// Terms returns the encoded terms last received.
func (c *Client) Terms() []byte { return c.terms.Bytes() }

// LacksTerms reports whether the next renewal must ask for whole terms.
func (c *Client) LacksTerms() bool { return c.misfit }

// Cell returns the cell that the relay has put the client in. It can change only
// when Apply reports that the gates may have.
func (c *Client) Cell() string { return *cmp.Or(c.cell, new(string)) }

// Hello greets a relay. cell is the one that the client names, if any.
func (c *Client) Hello(place uint64, cell string) *ebbv1.PeerHello {
	return &ebbv1.PeerHello{Protocol: peerwire.Protocol, Place: place, Cell: cell, FormerCell: c.cell, TakesPatches: true}
}

// see keeps what a complete view leaves out as empty, so that its loss is reported.
func (c *Client) see(now mono.Time, view *ebbv1.GateView) {
	c.cell = new(view.GetCell())
	if c.cores == nil {
		c.cores = map[string]uint32{}
	}
	c.groups = slices.DeleteFunc(c.groups, func(g group) bool { return len(g.gates) == 0 && now.Sub(g.emptied) > forgetAfter })
	if view.GetComplete() {
		clear(c.cores)
		for i, g := range c.groups {
			if len(g.gates) > 0 {
				c.groups[i].gates, c.groups[i].emptied = nil, now
			}
		}
	}
	for _, m := range view.GetGroups() {
		i, found := slices.BinarySearchFunc(c.groups, m, func(g group, m *ebbv1.GateGroup) int {
			return cmp.Or(cmp.Compare(g.pool, m.GetPool()), cmp.Compare(g.shard, m.GetShard()))
		})
		if !found {
			c.groups = slices.Insert(c.groups, i, group{pool: m.GetPool(), shard: m.GetShard()})
		}
		g := &c.groups[i]
		g.gates, g.emptied = make([]Gate, len(m.GetGates())), now
		for j, a := range m.GetGates() {
			g.gates[j] = Gate{ID: a.GetId(), Addr: a.GetAddr(), Pool: g.pool, Shard: g.shard, Opportunistic: a.GetOpportunistic(), Cores: int(a.GetCores())}
		}
	}
	for _, pool := range view.GetPools() {
		if c.cores[pool.GetPool()] = pool.GetCores(); pool.GetCores() == 0 {
			delete(c.cores, pool.GetPool())
		}
	}
}

// Capacity is what is left of one pool, as far as a client can tell.
type Capacity struct {
	Pool string
	// Cores is the whole pool's, or zero if the client's cell has none of them.
	Cores      float64
	LostShards []string
}

// Equal reports whether c and d say the same.
func (c Capacity) Equal(d Capacity) bool {
	return c.Pool == d.Pool && c.Cores == d.Cores && slices.Equal(c.LostShards, d.LostShards)
}

// Supply lists the usable gates that the client has been told of, by pool and shard,
// and sums up each pool.
func (c *Client) Supply() (gates []Gate, pools []Capacity) {
	for i, group := range c.groups {
		if i == 0 || group.pool != c.groups[i-1].pool {
			pools = append(pools, Capacity{Pool: group.pool})
		}
		pool := &pools[len(pools)-1]
		if gates = append(gates, group.gates...); len(group.gates) > 0 {
			pool.Cores = float64(c.cores[group.pool])
		} else if group.shard != "" {
			pool.LostShards = append(pool.LostShards, group.shard)
		}
	}
	return gates, pools
}
