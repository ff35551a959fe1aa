package directory

import (
	"slices"

	"google.golang.org/protobuf/proto"

	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// How many of its cell's usable gates a client is told of, in an unsharded pool and in
// each shard. It dials none of them: it needs to know only that some are left.
const (
	PoolSample  = 20
	ShardSample = 4
)

// sample is the first usable gates of a group, which all the cell's clients are told of.
type sample struct {
	// news is replaced and never changed, because views refer to it.
	news *ebbv1.GateGroup
	// The versions of the group that it was taken from, in which it last changed, and in
	// which one of its gates last stopped being usable there.
	taken, changed, lost uint64
}

// sampled returns the group's sample, brought up to date.
func (g *group) sampled() *sample {
	s := &g.sample
	if s.taken == g.changed {
		return s
	}
	size := PoolSample
	if g.shard != "" {
		size = ShardSample
	}
	var gates []*ebbv1.GateAddress
	for i := 0; i < len(g.gates) && len(gates) < size; i++ {
		if address := g.gates[i].address; address != nil {
			gates = append(gates, address)
		}
	}
	if s.taken = g.changed; s.news != nil && slices.Equal(gates, s.news.GetGates()) {
		return s
	}
	gone := func(a *ebbv1.GateAddress) bool {
		return !slices.ContainsFunc(g.gates, func(e *entry) bool { return e.address.GetId() == a.GetId() })
	}
	if slices.ContainsFunc(s.news.GetGates(), gone) {
		s.lost = g.changed
	}
	s.news, s.changed = &ebbv1.GateGroup{Pool: g.pool, Shard: g.shard, Gates: gates}, g.changed
	return s
}

// Reader is one client's cell, and what it has been told.
type Reader struct {
	Cell string
	only *ebbv1.ServicePools // nil for all
	seen uint64
	told bool
	owed []*group // changed, but too many for the last view
}

// Enter moves the client to a cell, and reports whether it had been told of another.
// Its next view is then complete.
func (r *Reader) Enter(cell string) (moved bool) {
	if cell == r.Cell {
		return false
	}
	moved, *r = r.told, Reader{Cell: cell, only: r.only}
	return moved
}

// Only limits the client to one service's pools, or with nil, lifts that. If they change, its next view is complete.
func (r *Reader) Only(s *ebbv1.ServicePools) {
	if !proto.Equal(s, r.only) {
		*r = Reader{Cell: r.Cell, only: s}
	}
}

func (r *Reader) reads(pool string) bool { return r.only == nil || slices.Contains(r.only.Pools, pool) }

// Urgent reports whether the client should hear the news before its next
// renewal: much of a pool has gone, or a gate that it was told of has. With
// gains, so does any change to those gates.
func (d *Directory) Urgent(r *Reader, gains bool) bool {
	if r.seen == d.version {
		return false
	}
	if slices.ContainsFunc(d.pools, func(p *pool) bool { return p.alarm > r.seen && r.reads(p.name) }) {
		return true
	}
	return slices.ContainsFunc(d.groupsFor(r), func(g *group) bool {
		if g.changed <= r.seen || !r.reads(g.pool) {
			return false
		}
		s := g.sampled()
		return s.lost > r.seen || gains && s.changed > r.seen
	})
}

// ViewBytes is where a view's groups end, which leaves most of a frame to the terms.
const ViewBytes = 64 << 10

// View returns what has changed for the client since the last call, or nil. Much news is spread over several calls.
func (d *Directory) View(r *Reader) *ebbv1.GateView {
	if r.told && r.seen == d.version && len(r.owed) == 0 {
		return nil
	}
	view := &ebbv1.GateView{Complete: !r.told, Cell: r.Cell}
	for _, g := range d.groupsFor(r) {
		if g.changed > r.seen && r.reads(g.pool) && g.sampled().changed > r.seen {
			r.owed = append(r.owed, g)
		}
	}
	for size := 0; len(r.owed) > 0 && size < ViewBytes; r.owed = r.owed[1:] {
		news := r.owed[0].sampled().news
		view.Groups, size = append(view.Groups, news), size+proto.Size(news)
	}
	if len(r.owed) == 0 {
		r.owed = nil
	}
	for _, p := range d.pools {
		if p.changed > r.seen && r.reads(p.name) {
			view.Pools = append(view.Pools, &ebbv1.PoolCores{Pool: p.name, Cores: p.cores})
		}
	}
	r.seen, r.told = d.version, true
	return view
}

// groupsFor returns the groups of the client's cell, unless none has changed.
func (d *Directory) groupsFor(r *Reader) []*group {
	if c := d.cells[r.Cell]; c != nil && c.changed > r.seen {
		return c.groups
	}
	return nil
}
