package directory

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/control/cells"
	"github.com/lanternfeed/ebb/internal/wire/peerwire"
	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
)

func record(id, session, revision uint64, usable bool) *ebbv1.GateRecord {
	return &ebbv1.GateRecord{Id: id, Session: session, Revision: revision, Addr: fmt.Sprint("10.0.0.1:", id), Pool: "p", Cores: 2, Usable: usable, Cells: []uint32{0}}
}

func fleet(n int) *Directory {
	d := New(0)
	for id := range uint64(n) {
		d.Hear(record(id+1, 1, 1, true))
	}
	return d
}

func sampleOf(d *Directory, r Reader) (ids []uint64) {
	for _, g := range d.View(&r).GetGroups() {
		for _, gate := range g.GetGates() {
			ids = append(ids, gate.GetId())
		}
	}
	return ids
}

func pass(d *Directory, span time.Duration, repeat bool) {
	for end := d.last.Add(span); d.last < end; {
		d.Advance(d.last.Add(250 * time.Millisecond))
		for _, r := range d.Listing().Records {
			if repeat {
				d.Hear(r)
			}
		}
	}
}

func TestClientSeesEveryShardOfItsOwnCellOnly(t *testing.T) {
	d := New(0)
	for id := range uint64(120) {
		r := record(id+1, 1, 1, true)
		r.Cells, r.Cell, r.Shard = nil, fmt.Sprint(id%2), fmt.Sprint(id%3)
		d.Hear(r)
	}
	got := sampleOf(d, Reader{Cell: "1"})
	if len(got) != 3*ShardSample || slices.ContainsFunc(got, func(id uint64) bool { return (id-1)%2 != 1 }) {
		t.Errorf("the sample is %v", got)
	}
}

func TestOrderOfArrivalDoesNotMatter(t *testing.T) {
	// The gate fell silent at one relay, moved to another, and the first saw it go.
	history := []*ebbv1.GateRecord{record(1, 1, 1, true), record(1, 1, 2, false), record(1, 2, 1, true), record(1, 1, 3, false), record(1, 2, 1, true)}
	for seed := range uint64(100) {
		d := New(0)
		for _, i := range rand.New(rand.NewPCG(seed, 1)).Perm(len(history)) {
			d.Hear(history[i])
		}
		if view := d.View(&Reader{}); len(view.GetGroups()[0].GetGates()) != 1 || view.GetPools()[0].GetCores() != 2 {
			t.Fatalf("seed %d: %v", seed, view)
		}
	}
}

func TestLossIsPushedIfTheClientKnewTheGateOrThePoolShrankMuch(t *testing.T) {
	d := fleet(600)
	var r Reader
	known := sampleOf(d, r)
	d.View(&r)
	var lost int
	loseUnknown := func(count int) {
		for id := uint64(1); lost < count; id++ {
			if !slices.Contains(known, id) && d.gates[id].address != nil {
				d.Hear(record(id, 1, 2, false))
				lost++
			}
		}
	}
	if loseUnknown(1); d.Urgent(&r, true) {
		t.Error("the loss of one gate that it was not told of is urgent")
	}
	if loseUnknown(60); !d.Urgent(&r, false) {
		t.Error("the loss of a tenth of the pool is not urgent")
	}
	d.View(&r)
	if d.Hear(record(known[0], 1, 2, false)); !d.Urgent(&r, false) {
		t.Error("the loss of a gate that it was told of is not urgent")
	}
	d.View(&r)
	if d.Hear(record(known[0], 1, 3, true)); d.Urgent(&r, false) || !d.Urgent(&r, true) {
		t.Error("its return is not a gain")
	}
}

func TestClientIsToldOfGatesWhileItsCellHasAny(t *testing.T) {
	d := fleet(50)
	for left := 50; left > 0; left-- {
		known := sampleOf(d, Reader{})
		if len(known) != min(left, PoolSample) {
			t.Fatalf("it is told of %d gates of %d", len(known), left)
		}
		d.Hear(record(known[0], 1, 2, false))
	}
}

func TestRestartedGateKeepsItsPlace(t *testing.T) {
	d := fleet(100)
	before := sampleOf(d, Reader{})
	d.Hear(record(before[3], 1, 2, false))
	reborn := record(before[3], 1, 1, true)
	reborn.Id, before[3] = 1000, 1000
	d.Hear(reborn)
	if after := sampleOf(d, Reader{}); !slices.Equal(after, before) {
		t.Errorf("got %v, want %v", after, before)
	}
}

func TestRecordsLapseButNotForAPause(t *testing.T) {
	d := fleet(3)
	d.Advance(mono.Time(time.Hour))
	if got := sampleOf(d, Reader{}); len(got) != 3 {
		t.Errorf("after a pause: %v", got)
	}
	pass(d, lapse, false)
	if got := sampleOf(d, Reader{}); len(got) != 0 {
		t.Errorf("unrepeated: %v", got)
	}
	pass(d, forget+time.Second, false)
	if len(d.gates)+len(d.cells)+len(d.pools) != 0 {
		t.Error("an empty directory keeps state")
	}
}

func TestBadRecordsAreIgnored(t *testing.T) {
	for _, spoil := range []func(*ebbv1.GateRecord){
		func(r *ebbv1.GateRecord) { r.Id = 0 },
		func(r *ebbv1.GateRecord) { r.Addr = "" },
		func(r *ebbv1.GateRecord) { r.Pool = "" },
		func(r *ebbv1.GateRecord) { r.Cell = cells.Name(1) },
		func(r *ebbv1.GateRecord) { r.Cells = []uint32{cells.Max} },
		func(r *ebbv1.GateRecord) { r.Cores = MaxCores + 1 },
		func(r *ebbv1.GateRecord) { r.Shard = strings.Repeat("x", MaxName+1) },
	} {
		d, r := New(0), record(1, 1, 1, true)
		spoil(r)
		if d.Hear(r); Check(r) == nil || d.Version() != 0 {
			t.Errorf("accepted %v", r)
		}
	}
}

func TestChangesAddUpToTheWholeView(t *testing.T) {
	rnd, d := rand.New(rand.NewPCG(1, 1)), New(0)
	r, have := Reader{}, []uint64(nil)
	for revision := range uint64(5000) {
		next := record(1+rnd.Uint64N(80), 1, revision, rnd.IntN(3) > 0)
		next.Addr = fmt.Sprint("host:", next.GetId()%60)
		if d.Hear(next); rnd.IntN(4) == 0 {
			pass(d, 250*time.Millisecond, false)
		}
		if rnd.IntN(3) > 0 {
			continue
		}
		told := r
		if len(d.View(&r).GetGroups()) > 0 {
			have = sampleOf(d, told)
		}
		if want := sampleOf(d, Reader{}); !slices.Equal(have, want) {
			t.Fatalf("at step %d the client has %v, want %v", revision, have, want)
		}
	}
}

func TestMembersKeepALostGateForAWhile(t *testing.T) {
	d := fleet(3)
	before := d.CellVersion("")
	d.Hear(record(2, 1, 2, false))
	unusable := func(m Member) bool { return m.ID == 2 && !m.Usable }
	if got := d.Members(""); len(got) != 3 || !slices.ContainsFunc(got, unusable) || d.CellVersion("") == before {
		t.Errorf("at once, in version %d: %v", d.CellVersion(""), got)
	}
	pass(d, lapse+time.Second, false)
	if got := d.Members(""); len(got) != 0 {
		t.Errorf("after the records lapsed: %v", got)
	}
}

func TestGateIsInTheFormedCellsOfItsRecord(t *testing.T) {
	d := fleet(cells.Gates)
	in := func(cell uint32) bool {
		return slices.ContainsFunc(d.Members(cells.Name(cell)), func(m Member) bool { return m.ID == 1000 })
	}
	for revision, formed := range [][]uint32{nil, {1, 2}, {2}, {0}} {
		r := record(1000, 1, uint64(revision), true)
		r.Cells = formed
		was, version := in(1), d.CellVersion(cells.Name(1))
		d.Hear(r)
		for cell := range uint32(3) {
			if in(cell) != slices.Contains(formed, cell) {
				t.Errorf("with the cells %v, it is in cell %d: %v", formed, cell, in(cell))
			}
		}
		if in(1) != was && d.CellVersion(cells.Name(1)) == version {
			t.Errorf("with the cells %v, the version of cell 1 is unchanged", formed)
		}
		if cores := d.View(&Reader{}).GetPools()[0].GetCores(); cores != 2*(cells.Gates+1) {
			t.Errorf("with the cells %v, the pool has %d cores", formed, cores)
		}
	}
}

func TestAViewOfManyShardsComesInFramesThatFit(t *testing.T) {
	const shards = 4096
	d := New(0)
	for id := range uint64(shards) {
		r := record(id+1, 1, 1, true)
		r.Pool, r.Shard, r.Cell, r.Cells = strings.Repeat("p", MaxName), fmt.Sprintf("%0*d", MaxName, id), "c", nil
		d.Hear(r)
	}
	r, told := Reader{Cell: "c"}, map[string]bool{}
	for view := d.View(&r); view != nil; view = d.View(&r) {
		if size := proto.Size(view); size > peerwire.MaxFrame/2 {
			t.Fatalf("a view of %d bytes", size)
		}
		for _, g := range view.GetGroups() {
			told[g.GetShard()] = true
		}
	}
	if len(told) != shards {
		t.Errorf("told of %d shards", len(told))
	}
}
