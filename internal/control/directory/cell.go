package directory

import (
	"cmp"
	"hash/fnv"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/lanternfeed/ebb/internal/control/cells"
	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
)

type cell struct {
	name    string
	groups  []*group // by pool and shard
	changed uint64
}

// group is the gates of one cell, pool and shard, in the order of their addresses' hashes.
type group struct {
	cell        *cell
	pool, shard string
	gates       []*entry
	changed     uint64
	emptied     time.Duration
	sample      sample
}

func placeOf(addr string) uint64 {
	h := fnv.New64a()
	h.Write([]byte(addr))
	return rand.NewPCG(h.Sum64(), 0).Uint64() // FNV alone leaves neighbouring ports side by side.
}

// cellsOf names the cells of a gate. One that the leader has yet to place, a third of
// a second at most, waits for that unless the fleet is so small that there is no choice.
func (d *Directory) cellsOf(r *ebbv1.GateRecord) (names []string) {
	if len(r.GetCells())+len(r.GetZoneCells()) == 0 && (r.GetCell() != "" || len(d.gates) <= cells.Gates) {
		return []string{r.GetCell()}
	}
	for _, number := range r.GetCells() {
		names = append(names, cells.Name(number))
	}
	return append(names, r.GetZoneCells()...)
}

// seat puts a gate in the named cells, and takes it out of all others.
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
	at, _ := slices.BinarySearchFunc(g.gates, e, func(a, b *entry) int {
		return cmp.Or(cmp.Compare(a.place, b.place), cmp.Compare(a.record.GetId(), b.record.GetId()))
	})
	// A gate that is back as a new process takes its predecessor's place.
	for _, i := range []int{at - 1, at} {
		if i >= 0 && i < len(g.gates) && g.gates[i].place == e.place && g.gates[i].address == nil {
			g.gates[i].drop(g)
			g.gates[i] = e
			return
		}
	}
	g.gates = slices.Insert(g.gates, at, e)
}

func (d *Directory) leave(e *entry, g *group) {
	e.drop(g)
	i := slices.Index(g.gates, e)
	g.gates, g.emptied = slices.Delete(g.gates, i, i+1), d.age
	d.version++
	d.touch(g)
}

func (d *Directory) touch(g *group) { g.changed, g.cell.changed = d.version, d.version }

func (d *Directory) dropEmpty() {
	live := map[string]bool{}
	for name, c := range d.cells {
		c.groups = slices.DeleteFunc(c.groups, func(g *group) bool { return len(g.gates) == 0 && d.age-g.emptied > forget })
		for _, g := range c.groups {
			live[g.pool] = true
		}
		if len(c.groups) == 0 {
			delete(d.cells, name)
		}
	}
	d.pools = slices.DeleteFunc(d.pools, func(p *pool) bool { return !live[p.name] && p.cores == 0 })
}
