package trace

import (
	"fmt"
	"hash/fnv"
	"maps"
	"slices"
	"testing"

	"github.com/lanternfeed/ebb/lab/scenario"
)

// digest sums up a scenario's groups, its events, and the requests, routes and outcomes of a few clients.
func digest(t *testing.T, name string) uint64 {
	s, err := scenario.Load(name)
	if err != nil {
		t.Fatal(err)
	}
	h := fnv.New64a()
	for _, hosts := range []int{6, 25, 40, 100} {
		f, err := s.Size(scenario.Shape{Hosts: hosts}, s.Seed)
		if err != nil {
			fmt.Fprintln(h, "too small")
			continue
		}
		for _, group := range slices.Sorted(maps.Keys(f.Members)) {
			fmt.Fprintln(h, f.Members[group])
		}
		timeline := f.Timeline(nil)
		for _, o := range timeline {
			fmt.Fprintln(h, o.Start, o.End, o.On.Members, o.On.Roles)
		}
		tr := New(f, timeline)
		for r := range tr.Requests([]int{1, f.Clients - 1}) {
			outcome := tr.Outcome(&r, scenario.Deep)
			fmt.Fprintln(h, r.ID, r.At, r.User, r.Segment, r.Shard, outcome.Copies)
			fmt.Fprintln(h, tr.Host(&r, scenario.StageUpstream, 0), tr.Host(&r, scenario.StageFeature, 0), tr.Host(&r, scenario.StageLight, 1))
			fmt.Fprintf(h, "%.3f %.3f %.3f %.3f", r.Size, r.Hints, tr.TrueValues(&r), outcome.Value)
		}
	}
	return h.Sum64()
}

// The digests are those of version 0.3. Results of different versions can be compared only while they hold.
func TestScenariosKeepTheirTraces(t *testing.T) {
	for name, want := range map[string]uint64{
		"bottleneck-shift":   0x4dde27f8cfc6342b,
		"controller-loss":    0x7b0ac5a07b31f8f0,
		"deep-rich":          0xaaabfa454457e813,
		"dispatcher-faults":  0x47e28be2d70c74c2,
		"gray-failures":      0x592aac2477f0a9c,
		"ledger-faults":      0x9600c9690888f58a,
		"mass-reclaim":       0x441856b89ac87b1b,
		"mass-stall":         0x2e6c45223af11b2c,
		"moving-tail":        0x7e289943d8c93fe7,
		"off-peak":           0x413b2485e06f2510,
		"steady":             0x65d38215d34436bd,
		"synchronized-raise": 0xdfc07a798d6f6c25,
		"thin-traffic":       0x59d60bcaeda27b7e,
		"tight-cap":          0xf9c5c69e11083261,
		"value-drift":        0xe8dec193356b3470,
	} {
		if got := digest(t, name); got != want {
			t.Errorf("%q: %#x, want %#x", name, got, want)
		}
	}
}
