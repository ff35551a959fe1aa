package cells

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
)

func TestCellsSpreadOverRelaysByLoadAndThenStay(t *testing.T) {
	const round, tries = 250 * time.Millisecond, 3
	for _, size := range []struct{ relays, cells int }{{3, 12}, {10, 30}, {10, 100}} {
		var byHash, byLoad float64
		const seeds = 20
		for seed := range uint64(seeds) {
			random, relays := rand.New(rand.NewPCG(seed, 0)), make([]Loads, size.relays)
			orders, loads, at, mean := make([][]int, size.cells), make([]float64, size.cells), make([]int, size.cells), 0.0
			for cell := range orders {
				orders[cell], loads[cell] = random.Perm(size.relays)[:tries], 0.1+0.3*random.Float64()
				at[cell], mean = orders[cell][0], mean+loads[cell]/float64(size.relays)
			}
			busiest := func() float64 {
				sums := make([]float64, size.relays)
				for cell, relay := range at {
					sums[relay] += loads[cell]
				}
				return slices.Max(sums) / mean
			}
			byHash += busiest() / seeds
			for now := mono.Time(0); now < mono.Time(3*time.Minute); now = now.Add(round) {
				for cell, order := range orders {
					name := fmt.Sprint(cell)
					to := order[max(0, slices.IndexFunc(order, func(relay int) bool { return !relays[relay].Note(now, name, 0) }))]
					if to != at[cell] && now > mono.Time(90*time.Second) {
						t.Fatalf("%+v, seed %d: a cell still moves after %v", size, seed, now.Sub(0))
					}
					at[cell] = to
					relays[to].Note(now, name, time.Duration(loads[cell]*float64(round)))
				}
				measured := 0.0
				for i := range relays {
					for _, load := range relays[i].Measure(now) {
						measured += load / float64(size.relays)
					}
				}
				for i := range relays {
					relays[i].Limit(measured)
				}
			}
			byLoad += busiest() / seeds
		}
		if t.Logf("%+v: the busiest relay has %.2f times the mean by hash, and %.2f by load", size, byHash, byLoad); byLoad-1 > 0.6*(byHash-1) {
			t.Error("that does not about halve the excess")
		}
	}
}

func TestCellsFollowTheLoadAndNotTheSizeOfHosts(t *testing.T) {
	for _, cores := range []int{1, 16, 32, 64} {
		f := &fleet{}
		f.add("serving", "", cores, 1920)
		for shard := range 160 {
			f.add("feature", fmt.Sprint(shard), cores, 3)
		}
		f.add("replica", "", cores, 600)
		// 300,000 calls a second take 7.5 cores, and 26 if they carry 143 Gbit/s.
		for _, step := range []struct {
			load  float64
			cells int
		}{{0, 12}, {7.5, 12}, {26, 26}, {0, 12}} {
			f.Load = step.load
			f.settle()
			if f.check(t); len(f.Capacity()) != step.cells {
				t.Errorf("hosts of %d cores, under a load of %v, are in %d cells", cores, step.load, len(f.Capacity()))
			}
		}
	}
}
