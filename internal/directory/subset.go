package directory

import (
	"cmp"
	"hash/fnv"
	"math/bits"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/lanternfeed/ebb/internal/cells"
	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// The size of a client's subset of an unsharded pool, and of each shard.
const (
	PoolSubset  = 20
	ShardSubset = 4
)

type cell struct {
	name    string
	groups  []*group // by pool and shard
	changed uint64
}

// group is the gates of one cell, pool and shard, on a ring in the order of their
// addresses' hashes. A client's subset is a run of neighbours that starts at a
// rank given by its place. So every gate has the same share of the clients, and
// one that joins or leaves changes at most one member of a subset, or two of one
// that wraps round.
type group struct {
	cell        *cell
	pool, shard string
	ring        []*entry
	changed     uint64
	reshaped    uint64 // the version of the last change to the ring's length
	emptied     time.Duration
}

func placeOf(addr string) uint64 {
	h := fnv.New64a()
	h.Write([]byte(addr))
	return rand.NewPCG(h.Sum64(), 0).Uint64() // FNV alone leaves neighbouring ports side by side.
}

// cellsOf names the cells of a gate. One that the leader has yet to place, a third of
// a second at most, waits for that unless the fleet is so small that there is no choice.
func (d *Directory) cellsOf(r *ebbv1.GateRecord) (names []string) {
	if r.GetCell() != "" || len(r.GetCells()) == 0 && len(d.gates) <= cells.Cores {
		return []string{r.GetCell()}
	}
	for _, number := range r.GetCells() {
		names = append(names, cells.Name(number))
	}
	return names
}

// seat puts a gate on the rings of the named cells, and takes it off all others.
func (d *Directory) seat(e *entry, names []string) {
	for _, g := range slices.Clone(e.groups) {
		if !slices.Contains(names, g.cell.name) {
			d.leave(e, g)
		}
	}
	for _, name := range names {
		if !slices.ContainsFunc(e.groups, func(g *group) bool { return g.cell.name == name }) {
			d.enter(e, name)
		}
	}
}

func (e *entry) drop(g *group) {
	e.groups = slices.DeleteFunc(e.groups, func(other *group) bool { return other == g })
}

func (d *Directory) enter(e *entry, name string) {
	r := e.record
	c := d.cells[name]
	if c == nil {
		c = &cell{name: name}
		d.cells[name] = c
	}
	i, found := slices.BinarySearchFunc(c.groups, r, func(g *group, r *ebbv1.GateRecord) int {
		return cmp.Or(cmp.Compare(g.pool, r.GetPool()), cmp.Compare(g.shard, r.GetShard()))
	})
	if !found {
		c.groups = slices.Insert(c.groups, i, &group{cell: c, pool: r.GetPool(), shard: r.GetShard()})
	}
	g := c.groups[i]
	e.groups = append(e.groups, g)
	at, _ := slices.BinarySearchFunc(g.ring, e, func(a, b *entry) int {
		return cmp.Or(cmp.Compare(a.place, b.place), cmp.Compare(a.record.GetId(), b.record.GetId()))
	})
	// A gate that is back as a new process takes its predecessor's place.
	for _, i := range []int{at - 1, at} {
		if i >= 0 && i < len(g.ring) && g.ring[i].place == e.place && g.ring[i].address == nil {
			g.ring[i].drop(g)
			g.ring[i] = e
			return
		}
	}
	g.ring, g.reshaped = slices.Insert(g.ring, at, e), d.version
}

func (d *Directory) leave(e *entry, g *group) {
	e.drop(g)
	i := slices.Index(g.ring, e)
	g.ring, g.emptied = slices.Delete(g.ring, i, i+1), d.age
	d.version++
	g.reshaped = d.version
	d.touch(g)
}

func (d *Directory) touch(g *group) { g.changed, g.cell.changed = d.version, d.version }

func (d *Directory) dropEmpty() {
	live := map[string]bool{}
	for name, c := range d.cells {
		c.groups = slices.DeleteFunc(c.groups, func(g *group) bool { return len(g.ring) == 0 && d.age-g.emptied > forget })
		for _, g := range c.groups {
			live[g.pool] = true
		}
		if len(c.groups) == 0 {
			delete(d.cells, name)
		}
	}
	d.pools = slices.DeleteFunc(d.pools, func(p *pool) bool { return !live[p.name] && p.cores == 0 })
}

// subset returns a client's members, as the runs before and after the ring's end.
func (g *group) subset(place uint64) [2][]*entry {
	size := PoolSubset
	if g.shard != "" {
		size = ShardSubset
	}
	n := len(g.ring)
	if n <= size {
		return [2][]*entry{g.ring}
	}
	rank, _ := bits.Mul64(place, uint64(n))
	start := int(rank)
	return [2][]*entry{g.ring[start:min(start+size, n)], g.ring[:max(start+size-n, 0)]}
}

// Reader is one client's position in the directory, and what it has been told.
type Reader struct {
	Place uint64
	Cell  string
	seen  uint64
	told  bool
}

// Enter moves the client to a cell, and reports whether it had been told of another.
// Its next view is then complete.
func (r *Reader) Enter(cell string) (moved bool) {
	if cell == r.Cell {
		return false
	}
	moved, *r = r.told, Reader{Place: r.Place, Cell: cell}
	return moved
}

// Urgent reports whether the client should hear the news before its next
// renewal: much of a pool has gone, or one of its own gates has. With gains, so
// does one of them becoming usable.
func (d *Directory) Urgent(r *Reader, gains bool) bool {
	if r.seen == d.version {
		return false
	}
	if slices.ContainsFunc(d.pools, func(p *pool) bool { return p.alarm > r.seen }) {
		return true
	}
	return slices.ContainsFunc(d.groupsFor(r), func(g *group) bool { return g.membersChanged(r, gains) })
}

// View returns what has changed for the client since the last call, or nil.
func (d *Directory) View(r *Reader) *ebbv1.GateView {
	if r.told && r.seen == d.version {
		return nil
	}
	view := &ebbv1.GateView{Complete: !r.told, Cell: r.Cell}
	for _, g := range d.groupsFor(r) {
		if g.reshaped <= r.seen && !g.membersChanged(r, true) {
			continue
		}
		runs := g.subset(r.Place)
		gates := make([]*ebbv1.GateAddress, 0, len(runs[0])+len(runs[1]))
		for _, run := range runs {
			for _, e := range run {
				if e.address != nil {
					gates = append(gates, e.address)
				}
			}
		}
		view.Groups = append(view.Groups, &ebbv1.GateGroup{Pool: g.pool, Shard: g.shard, Gates: gates})
	}
	for _, p := range d.pools {
		if p.changed > r.seen {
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

// membersChanged reports whether a gate of the client's subset has gone, or with gains, come.
func (g *group) membersChanged(r *Reader, gains bool) bool {
	if g.changed <= r.seen {
		return false
	}
	runs := g.subset(r.Place)
	changed := func(e *entry) bool { return e.changed > r.seen && (gains || e.address == nil) }
	return slices.ContainsFunc(runs[0], changed) || slices.ContainsFunc(runs[1], changed)
}
