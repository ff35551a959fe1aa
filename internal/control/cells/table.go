package cells

import (
	"cmp"
	"slices"
)

// table deals the gates of each group among the cells, and moves as few as it can.
type table struct {
	// By cell: the cores of the group in hand, of its pool and of all pools, leaving out
	// shared gates, and the group's gates.
	group, pool, all []int
	gates            [][]*gate
	// order is the cells from the poorest to the richest.
	order []uint32
	// wary allows moves only to a cell that has none of the group.
	wary bool
}

func newTable(cells int, wary bool) *table {
	t := &table{wary: wary, group: make([]int, cells), pool: make([]int, cells), all: make([]int, cells), gates: make([][]*gate, cells)}
	for cell := range uint32(cells) {
		t.order = append(t.order, cell)
	}
	return t
}

// arrange takes the groups sorted by pool.
func (t *table) arrange(groups []*group) {
	var pools [][]*group
	for _, gr := range groups {
		if len(gr.counted) < len(t.order) {
			share(gr.counted, len(t.order))
			continue
		}
		if len(pools) == 0 || pools[len(pools)-1][0].pool != gr.pool {
			pools = append(pools, nil)
		}
		pools[len(pools)-1] = append(pools[len(pools)-1], gr)
		for _, g := range gr.counted {
			g.cells = g.cells[:min(len(g.cells), 1)]
		}
		addCores(t.all, gr)
	}
	for _, pool := range pools {
		clear(t.pool)
		for _, gr := range pool {
			addCores(t.pool, gr)
		}
		for _, gr := range pool {
			t.split(gr)
		}
	}
}

func addCores(byCell []int, gr *group) {
	for _, g := range gr.counted {
		for _, cell := range g.cells {
			byCell[cell] += g.cores
		}
	}
}

// share gives each cell one of the gates, which are fewer, and each gate as many
// cells as the next, to within one.
func share(gates []*gate, cells int) {
	each, spare := cells/len(gates), cells%len(gates)
	if each >= MaxDispatchers {
		each, spare = MaxDispatchers, 0
	}
	taken, dealt := make([]bool, cells), make([][]uint32, len(gates))
	var free uint32
	unused := func(*gate) (uint32, bool) {
		for int(free) < cells && taken[free] {
			free++
		}
		return free, int(free) < cells
	}
	held := func(g *gate) (uint32, bool) {
		if i := slices.IndexFunc(g.cells, func(cell uint32) bool { return !taken[cell] }); i >= 0 {
			return g.cells[i], true
		}
		return 0, false
	}
	for _, next := range []func(*gate) (uint32, bool){held, unused} {
		deal := func(i int) bool {
			cell, ok := next(gates[i])
			if ok {
				taken[cell], dealt[i] = true, append(dealt[i], cell)
			}
			return ok
		}
		for i := range gates {
			for len(dealt[i]) < each {
				if !deal(i) {
					break
				}
			}
		}
		for i := range gates {
			if spare > 0 && len(dealt[i]) == each && deal(i) {
				spare--
			}
		}
	}
	for i, g := range gates {
		g.cells = dealt[i]
	}
}

// split gives each gate one cell. New gates go to the poorest cells, the largest
// first. Others move only if that leaves the group, or else its pool, more even.
func (t *table) split(gr *group) {
	clear(t.group)
	addCores(t.group, gr)
	for cell := range t.gates {
		t.gates[cell] = t.gates[cell][:0]
	}
	var arrived []*gate
	for _, g := range gr.counted {
		if len(g.cells) == 0 {
			arrived = append(arrived, g)
		} else {
			t.gates[g.cells[0]] = append(t.gates[g.cells[0]], g)
		}
	}
	slices.SortFunc(t.order, t.compare)
	slices.SortStableFunc(arrived, func(a, b *gate) int { return cmp.Compare(b.cores, a.cores) })
	for _, g := range arrived {
		t.put(g, t.order[0])
	}
	for g := t.nextToMove(); g != nil; g = t.nextToMove() {
		from, to := g.cells[0], t.order[0]
		t.gates[from] = slices.DeleteFunc(t.gates[from], func(other *gate) bool { return other == g })
		t.add(from, -g.cores)
		t.put(g, to)
	}
}

func (t *table) compare(a, b uint32) int {
	return cmp.Or(cmp.Compare(t.group[a], t.group[b]), cmp.Compare(t.pool[a], t.pool[b]), cmp.Compare(t.all[a], t.all[b]), cmp.Compare(a, b))
}

func (t *table) put(g *gate, cell uint32) {
	g.cells, t.gates[cell] = []uint32{cell}, append(t.gates[cell], g)
	t.add(cell, g.cores)
}

func (t *table) add(cell uint32, cores int) {
	i, _ := slices.BinarySearchFunc(t.order, cell, t.compare)
	t.order = slices.Delete(t.order, i, i+1)
	t.group[cell], t.pool[cell], t.all[cell] = t.group[cell]+cores, t.pool[cell]+cores, t.all[cell]+cores
	i, _ = slices.BinarySearchFunc(t.order, cell, t.compare)
	t.order = slices.Insert(t.order, i, cell)
}

// nextToMove returns a gate that the poorest cell should have, or nil. It is from the
// richest cell that can spare one, and of those the newest that best halves the gap.
func (t *table) nextToMove() (best *gate) {
	to := t.order[0]
	if t.wary && t.group[to] > 0 {
		return nil
	}
	for _, from := range slices.Backward(t.order) {
		gap, poolGap := t.group[from]-t.group[to], t.pool[from]-t.pool[to]
		gain := func(g *gate) int { return g.cores * (gap - g.cores) }
		for _, g := range t.gates[from] {
			evens := g.cores < gap || g.cores == gap && g.cores < poolGap && t.group[to] > 0
			if evens && (best == nil || gain(g) >= gain(best)) {
				best = g
			}
		}
		if best != nil || gap == 0 {
			break
		}
	}
	return best
}
