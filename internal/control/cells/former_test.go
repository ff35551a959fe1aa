package cells

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// fleet stands for the directory. What the former decides is in the records by the next step.
type fleet struct {
	Former
	now     mono.Time
	records []*ebbv1.GateRecord
	lastID  uint64
	// moves counts the times that a gate's cells changed after it had some.
	moves int
}

func (f *fleet) add(pool, shard string, cores, count int) {
	for range count {
		f.lastID++
		f.records = append(f.records, &ebbv1.GateRecord{Id: f.lastID, Addr: fmt.Sprint("host-", f.lastID), Pool: pool, Shard: shard, Cores: uint32(cores), Usable: true})
	}
}

// lanternfeed has the reference service's proportions, in hosts of one core.
func lanternfeed(hosts int) *fleet {
	f := &fleet{}
	f.add("serving", "", 1, hosts*16/25)
	for shard := range 4 {
		f.add("feature", fmt.Sprint(shard), 1, hosts/25)
	}
	f.add("replica", "", 1, hosts/5)
	f.pass(2 * FormEvery)
	f.moves = 0
	return f
}

func (f *fleet) step(d time.Duration) {
	f.now = f.now.Add(d)
	f.Form(f.now, slices.Values(f.records))
	for _, r := range f.records {
		if cells := f.Cells(r.GetId()); len(cells) > 0 {
			if len(r.GetCells()) > 0 && !slices.Equal(cells, r.GetCells()) {
				f.moves++
			}
			r.Cells = cells
		}
	}
}

func (f *fleet) pass(d time.Duration) {
	for range d / FormEvery {
		f.step(FormEvery)
	}
}

// settle lets every timer run out, and the moves that follow end.
func (f *fleet) settle() {
	for range 12 {
		f.step(shrinkAfter / 2)
	}
}

func (f *fleet) remove(gone func(*ebbv1.GateRecord) bool) {
	f.records = slices.DeleteFunc(f.records, gone)
}

func spread(values []int) int { return slices.Max(values) - slices.Min(values) }

// check tests what holds of any fleet that has settled.
func (f *fleet) check(t *testing.T) {
	t.Helper()
	n, total, groups := len(f.Capacity()), max(len(f.records), int(f.Load/cellLoad*Gates)), map[groupKey][]*ebbv1.GateRecord{}
	for _, r := range f.records {
		key := groupKey{r.GetPool(), r.GetShard()}
		groups[key] = append(groups[key], r)
	}
	mostDispatchers := 0
	for key, gates := range groups {
		cores, dispatchers, largest := make([]int, n), []int(nil), 0
		for _, r := range gates {
			for _, cell := range r.GetCells() {
				cores[cell] += int(r.GetCores())
			}
			dispatchers, largest = append(dispatchers, len(r.GetCells())), max(largest, int(r.GetCores()))
		}
		if slices.Min(cores) == 0 && len(gates)*MaxDispatchers >= n {
			t.Fatalf("one of %d cells lacks %v", n, key)
		}
		if slices.Min(dispatchers) == 0 || spread(dispatchers) > 1 || slices.Max(dispatchers) != min(ceilDiv(n, len(gates)), MaxDispatchers) {
			t.Fatalf("%v has %d gates for %d cells, with %d to %d dispatchers", key, len(gates), n, slices.Min(dispatchers), slices.Max(dispatchers))
		}
		if spread(cores) > largest {
			t.Fatalf("%v is split into %v, with gates of up to %d cores", key, cores, largest)
		}
		mostDispatchers = max(mostDispatchers, slices.Max(dispatchers))
	}
	if (mostDispatchers > fewDispatchers || len(f.records) < n*leastGates) && n > max(ceilDiv(len(f.records), mostGates), int(math.Ceil(f.Load/mostLoad))) {
		t.Fatalf("%d gates have up to %d dispatchers, though %d cells have the work of only %d gates", len(f.records), mostDispatchers, n, total)
	}
	if n > 1 && total/n < Gates/2 || len(f.records)/n > mostGates || f.Load/float64(n) > mostLoad+1e-9 || total/n > Gates && mostDispatchers < fewDispatchers && len(f.records) >= (n+1)*leastGates {
		t.Fatalf("the work of %d gates is in %d cells", total, n)
	}
}

func TestAnyFleetSettlesEvenlyWhateverItsHistory(t *testing.T) {
	for seed := range uint64(60) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			rnd, f := rand.New(rand.NewPCG(seed, 1)), &fleet{}
			f.add("serving", "", 1, 3)
			for range 6 {
				switch pool, size := fmt.Sprint("pool-", rnd.IntN(3)), 1+rnd.IntN(1<<rnd.IntN(9)); rnd.IntN(5) {
				case 0:
					share := rnd.Float64()
					f.remove(func(r *ebbv1.GateRecord) bool { return r.GetId() > 3 && rnd.Float64() < share })
				case 1:
					for shard := range 1 + rnd.IntN(8) {
						f.add(pool, fmt.Sprint(shard), 1<<rnd.IntN(3), size)
					}
				case 2:
					f.Former = Former{} // A new leader.
				default:
					f.add("serving", "", 1<<rnd.IntN(6), size)
				}
				f.Load = 0
				for _, r := range f.records { // Each core makes the calls of a one-core host.
					f.Load += float64(r.GetCores()) * cellLoad / Gates
				}
				if f.step(FormEvery); rnd.IntN(2) == 0 {
					f.settle()
					f.check(t)
				}
			}
			f.settle()
			f.check(t)
			f.moves = 0
			if f.settle(); f.moves > 0 {
				t.Errorf("%d moves in a fleet that did not change", f.moves)
			}
		})
	}
}

func TestFleetsOfEverySizeAreCutAtOnce(t *testing.T) {
	for hosts, want := range map[int]int{25: 1, 100: 1, 125: 2, 3000: 30, 3325: 34, 50_000: 500} {
		f := lanternfeed(hosts)
		f.check(t)
		pools := map[string][]int{"serving": make([]int, want), "feature": make([]int, want), "replica": make([]int, want)}
		if len(f.Capacity()) != want {
			t.Fatalf("%d hosts are in %d cells", hosts, len(f.Capacity()))
		}
		for _, r := range f.records {
			pools[r.GetPool()][r.GetCells()[0]]++
		}
		for pool, cores := range pools {
			if spread(cores) > 1 {
				t.Errorf("%d hosts: %s is split into %v", hosts, pool, cores)
			}
		}
	}
}

func TestMassReclaimAndReturnMoveNothing(t *testing.T) {
	for _, away := range []time.Duration{vacantFor / 2, time.Hour} {
		f := lanternfeed(3000)
		f.remove(func(r *ebbv1.GateRecord) bool { return r.GetPool() == "replica" })
		for range 15 {
			f.step(away / 15)
		}
		for range 10 {
			f.add("replica", "", 1, 60)
			f.step(100 * time.Millisecond)
		}
		f.settle()
		if f.check(t); f.moves > 0 {
			t.Errorf("%d moves for an absence of %v", f.moves, away)
		}
	}
}

func TestSurvivorsOfAReclaimAreEvenedOutLater(t *testing.T) {
	rnd, f := rand.New(rand.NewPCG(1, 1)), lanternfeed(3000)
	f.remove(func(r *ebbv1.GateRecord) bool { return r.GetPool() == "replica" && rnd.IntN(4) > 0 })
	if f.pass(vacantFor); f.moves > 0 {
		t.Errorf("%d moves while the replicas might come back", f.moves)
	}
	f.pass(2 * FormEvery)
	if f.check(t); f.moves > 30 {
		t.Errorf("%d moves of 3,000 gates", f.moves)
	}
}

func TestRollingRestartMovesNextToNothing(t *testing.T) {
	const hosts, batch = 1025, 41
	for name, c := range map[string]struct {
		sameAddr, surge, newLeaders bool
		most                        int
	}{
		"in place":             {sameAddr: true},
		"at new addresses":     {},
		"new before old":       {surge: true, most: hosts / 50},
		"with the controllers": {newLeaders: true, most: hosts / 50},
	} {
		rnd, f := rand.New(rand.NewPCG(1, 1)), lanternfeed(hosts)
		old, started := slices.Clone(f.records), 0
		rnd.Shuffle(len(old), func(i, j int) { old[i], old[j] = old[j], old[i] })
		for gone := range slices.Chunk(old, batch) {
			stop := func() { f.remove(func(r *ebbv1.GateRecord) bool { return slices.Contains(gone, r) }) }
			start := func() {
				for _, r := range gone {
					if f.add(r.GetPool(), r.GetShard(), 1, 1); c.sameAddr {
						f.records[len(f.records)-1].Addr = r.GetAddr()
					}
				}
			}
			if c.surge {
				start, stop = stop, start
			}
			stop()
			if started++; c.newLeaders && started%8 == 0 {
				f.Former = Former{}
			}
			f.pass(10 * time.Second)
			start()
			f.pass(2 * time.Second)
		}
		f.settle()
		if f.check(t); f.moves > c.most {
			t.Errorf("%s: %d moves", name, f.moves)
		}
	}
}

func TestGrowthMovesOnlyWhatTheNewCellNeeds(t *testing.T) {
	f := lanternfeed(3000)
	f.add("serving", "", 1, 1)
	f.settle()
	if f.check(t); len(f.Capacity()) != 31 || f.moves > Gates {
		t.Errorf("%d cells, after %d moves", len(f.Capacity()), f.moves)
	}
	f.moves = 0
	f.remove(func(r *ebbv1.GateRecord) bool { return r.GetId() == f.lastID })
	if f.settle(); len(f.Capacity()) != 31 || f.moves > 1 {
		t.Errorf("without that host again: %d cells, after %d moves", len(f.Capacity()), f.moves)
	}
}

func TestNewLeaderKeepsTheCellsThroughAnOutage(t *testing.T) {
	f := lanternfeed(3325)
	f.Former = Former{}
	for _, r := range f.records {
		r.Usable = false
	}
	for some := range slices.Chunk(f.records, 300) {
		f.step(100 * time.Millisecond)
		for _, r := range some {
			r.Usable = true
		}
	}
	if f.settle(); f.moves > 0 {
		t.Errorf("%d moves", f.moves)
	}
}

func TestFormerForgetsWhatIsGone(t *testing.T) {
	f := lanternfeed(200)
	f.records = nil
	if f.settle(); len(f.gates)+len(f.groups) > 0 {
		t.Errorf("%d gates and the groups %v are left", len(f.gates), slices.Collect(maps.Keys(f.groups)))
	}
}

func BenchmarkForm(b *testing.B) {
	for _, hosts := range []int{3000, 50_000} {
		b.Run(fmt.Sprint("steady/", hosts), func(b *testing.B) {
			f := lanternfeed(hosts)
			for b.Loop() {
				f.Form(f.now, slices.Values(f.records))
			}
		})
		b.Run(fmt.Sprint("cold/", hosts), func(b *testing.B) {
			f := lanternfeed(hosts)
			for _, r := range f.records {
				r.Cells = nil
			}
			for b.Loop() {
				new(Former).Form(f.now, slices.Values(f.records))
			}
		})
	}
}
