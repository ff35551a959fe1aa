package cells

import (
	"cmp"
	"iter"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
)

const (
	// FormEvery is how often Form must be called while the gates stay the same.
	FormEvery = time.Second
	// vacantFor is how long a lost gate's place is kept for it or for a successor.
	// Within it, a restart or a reclaim moves no other gate.
	vacantFor = 30 * time.Second
	// shrinkAfter is how long there must have been too many cells before some are closed.
	shrinkAfter = 5 * time.Minute
	// capacityMemory smooths the capacities that clients are spread by, so that clients
	// do not chase a difference that moving gates is about to remove.
	capacityMemory = 30 * time.Second
)

type gate struct {
	id    uint64
	addr  string
	cores int
	group *group
	// cells is replaced and never changed, because grants refer to it.
	cells []uint32

	listed, usable bool
	lost           mono.Time // when it was last seen to become unusable
	succeeded      bool      // since then, another gate has taken its place
}

// counts reports whether the gate is usable, or its place is still kept.
func (g *gate) counts(now mono.Time) bool {
	return g.usable || len(g.cells) > 0 && !g.succeeded && now.Sub(g.lost) < vacantFor
}

type groupKey struct{ pool, shard string }

// group is the gates of one unsharded pool or one shard, oldest first.
type group struct {
	groupKey
	gates []*gate
	// counted are those that count in this call of Form.
	counted []*gate
}

// Former decides which cells each gate is in. The zero value has none, and takes
// over those that it finds in the records. It is not safe for concurrent use.
type Former struct {
	// Most, unless it is zero, is a number of cells past which none is opened.
	Most int
	// Load is the cores that dispatching for all the cells takes, going by their calls and bytes.
	Load float64

	zone   string
	gates  map[uint64]*gate
	groups map[groupKey]*group
	count  int
	fitted mono.Time // when there were last not too many cells
	formed mono.Time
	// wary is until when gates move only to a cell that lacks their pool or shard. A new
	// leader does not know which places its predecessor was keeping.
	wary     mono.Time
	capacity []float32
}

// Cells returns the cells of a gate, or nil if it has none yet.
func (f *Former) Cells(id uint64) []uint32 {
	if g := f.gates[id]; g != nil {
		return g.cells
	}
	return nil
}

// Capacity returns the cores of each cell, smoothed. A shared gate's are divided.
func (f *Former) Capacity() []float32 { return f.capacity }

// Form brings the cells up to date with the directory's records, given in a fixed order.
func (f *Former) Form(now mono.Time, records iter.Seq[*ebbv1.GateRecord]) {
	if f.gates == nil {
		f.gates, f.groups, f.fitted, f.wary = map[uint64]*gate{}, map[groupKey]*group{}, now, now.Add(vacantFor)
	}
	f.see(now, records)
	groups := f.countedGroups(now)
	if len(groups) == 0 {
		return
	}
	f.resize(now, groups)
	newTable(f.count, now < f.wary).arrange(groups)
	f.measure(now, groups)
}

func (f *Former) see(now mono.Time, records iter.Seq[*ebbv1.GateRecord]) {
	for _, g := range f.gates {
		g.listed = false
	}
	for r := range records {
		g := f.gates[r.GetId()]
		if g == nil {
			g = f.admit(now, r)
		}
		g.listed, g.cores = true, int(r.GetCores())
		g.setUsable(now, r.GetUsable())
	}
	for id, g := range f.gates {
		if !g.listed {
			if g.setUsable(now, false); !g.counts(now) {
				delete(f.gates, id)
			}
		}
	}
}

func (g *gate) setUsable(now mono.Time, usable bool) {
	if g.usable && !usable {
		g.lost, g.succeeded = now, false
	}
	g.usable = usable
}

func (f *Former) admit(now mono.Time, r *ebbv1.GateRecord) *gate {
	key := groupKey{r.GetPool(), r.GetShard()}
	if f.groups[key] == nil {
		f.groups[key] = &group{groupKey: key}
	}
	g := &gate{id: r.GetId(), addr: r.GetAddr(), cores: int(r.GetCores()), group: f.groups[key], cells: numbersIn(f.zone, r), lost: now}
	f.gates[g.id], g.group.gates = g, append(g.group.gates, g)
	for _, cell := range g.cells {
		f.count = max(f.count, int(cell)+1)
	}
	return g
}

// countedGroups returns the groups in which a gate counts, by pool and shard.
func (f *Former) countedGroups(now mono.Time) []*group {
	for key, gr := range f.groups {
		gr.gates = slices.DeleteFunc(gr.gates, func(g *gate) bool { return f.gates[g.id] != g })
		if len(gr.gates) == 0 {
			delete(f.groups, key)
		}
		gr.succeed(now)
		gr.counted = slices.DeleteFunc(append(gr.counted[:0], gr.gates...), func(g *gate) bool { return !g.counts(now) })
	}
	groups := slices.SortedFunc(maps.Values(f.groups), func(a, b *group) int {
		return cmp.Or(cmp.Compare(a.pool, b.pool), cmp.Compare(a.shard, b.shard))
	})
	return slices.DeleteFunc(groups, func(gr *group) bool { return len(gr.counted) == 0 })
}

// succeed gives new gates the places kept for lost ones: that of the same address if
// there is one, and otherwise one in the cell that has least left.
func (gr *group) succeed(now mono.Time) {
	var arrived, vacant []*gate
	byAddr, left := map[string]*gate{}, map[uint32]int{}
	for _, g := range gr.gates {
		if g.usable && len(g.cells) == 0 {
			arrived = append(arrived, g)
		} else if g.usable {
			left[g.cells[0]] += g.cores
		} else if g.counts(now) {
			vacant, byAddr[g.addr] = append(vacant, g), g
		}
	}
	takes := func(g, old *gate) bool {
		if old == nil || old.succeeded {
			return false
		}
		g.cells, old.succeeded = old.cells, true
		return true
	}
	arrived = slices.DeleteFunc(arrived, func(g *gate) bool { return takes(g, byAddr[g.addr]) })
	slices.SortStableFunc(vacant, func(a, b *gate) int {
		return cmp.Or(cmp.Compare(left[a.cells[0]], left[b.cells[0]]), cmp.Compare(a.lost, b.lost))
	})
	for _, old := range vacant {
		if len(arrived) > 0 && takes(arrived[0], old) {
			arrived = arrived[1:]
		}
	}
}

// resize opens cells as soon as they are needed, and closes them only after shrinkAfter.
func (f *Former) resize(now mono.Time, groups []*group) {
	gates, smallest := 0, math.MaxInt
	for _, gr := range groups {
		gates, smallest = gates+len(gr.counted), min(smallest, len(gr.counted))
	}
	fewest, most := bounds(f.Load, gates, smallest)
	if fewest = min(fewest, cmp.Or(f.Most, Max)); f.count < fewest {
		f.count, f.wary = fewest, now
	}
	if f.count <= most {
		f.fitted = now
	}
	if now.Sub(f.fitted) < shrinkAfter {
		return
	}
	f.count, f.fitted = most, now
	for _, g := range f.gates {
		g.cells = slices.DeleteFunc(slices.Clone(g.cells), func(cell uint32) bool { return int(cell) >= most })
		if len(g.cells) == 0 && !g.usable {
			g.cells = []uint32{uint32(g.id % uint64(most))} // Or its record would keep a closed cell, which the next leader would open.
		}
	}
}

func (f *Former) measure(now mono.Time, groups []*group) {
	capacity := make([]float32, f.count)
	for _, gr := range groups {
		for _, g := range gr.counted {
			for _, cell := range g.cells {
				capacity[cell] += float32(g.cores) / float32(len(g.cells))
			}
		}
	}
	if len(f.capacity) == f.count {
		keep := float32(math.Exp(-now.Sub(f.formed).Seconds() / capacityMemory.Seconds()))
		for cell, old := range f.capacity {
			capacity[cell] += keep * (old - capacity[cell])
		}
	}
	f.capacity, f.formed = capacity, now
}
