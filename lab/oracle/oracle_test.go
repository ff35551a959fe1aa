package oracle

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"gonum.org/v1/gonum/mat"
	"gonum.org/v1/gonum/optimize/convex/lp"

	"github.com/lanternfeed/ebb/lab/scenario"
	"github.com/lanternfeed/ebb/lab/trace"
)

const ms = time.Millisecond

func fleet(t testing.TB, fields string, shape scenario.Shape) *scenario.Fleet {
	t.Helper()
	s, err := scenario.Parse([]byte("schema: 1\nname: test\nduration_s: 20\n" + fields))
	if err != nil {
		t.Fatal(err)
	}
	f, err := s.Size(shape, 1)
	if err != nil {
		t.Fatal(err)
	}
	return f
}

// reference writes the whole program out, one variable a request and way, for
// gonum's simplex.
func reference(t testing.TB, p *program) float64 {
	type variable struct {
		row         int
		limits      [numNeeds]int
		way         way
		size, value float64
	}
	var variables []variable
	rows := len(p.limits)
	for _, block := range p.blocks {
		for _, it := range block.items {
			for _, w := range p.menus[it.menu] {
				variables = append(variables, variable{rows, block.rows, w, it.size, it.values[w.plan]})
			}
			rows++
		}
	}
	a, b, c := mat.NewDense(rows, len(variables)+rows, nil), make([]float64, rows), make([]float64, len(variables)+rows)
	var slacks []int
	for row := range rows {
		a.Set(row, len(variables)+row, 1)
		b[row], slacks = 1, append(slacks, len(variables)+row)
	}
	copy(b, p.limits)
	for i, v := range variables {
		c[i] = -v.value
		a.Set(v.row, i, 1)
		for need, row := range v.limits {
			a.Set(row, i, v.size*v.way.perSize[need]+v.way.fixed[need])
		}
	}
	least, _, err := lp.Simplex(c, a, b, 1e-10, slacks)
	if err != nil {
		t.Fatal(err)
	}
	return -least
}

// randomProgram has limits that bind, and now and then one of nothing.
func randomProgram(seed uint64, requests int) *program {
	rng := rand.New(rand.NewPCG(seed, 0))
	limit := func() float64 { return float64(requests) * max(0, 1.1*rng.Float64()-0.1) }
	p := &program{limits: []float64{limit(), 2 * limit()}}
	for range 1 + rng.IntN(2) {
		serving := len(p.limits)
		p.limits = append(p.limits, limit()/2)
		for range 1 + rng.IntN(3) {
			p.blocks = append(p.blocks, block{rows: [numNeeds]int{servingCPU: serving, replicaCPU: 0, deepCap: 1, featureCPU: len(p.limits)}})
			p.limits = append(p.limits, limit()/3)
		}
	}
	for range 2 {
		var c costs
		for plan := range c {
			for stage := range c[plan] {
				c[plan][stage] = max(0, 3*rng.Float64()-1)
			}
		}
		p.menus = append(p.menus, c.menu(float64(seed%2)))
	}
	for i := range requests {
		it := item{request: i, menu: rng.IntN(2), size: 0.3 + 2*rng.Float64()}
		for _, plan := range scenario.ExtraPlans {
			it.values[plan] = 4*rng.Float64() - 1
		}
		s := &p.blocks[rng.IntN(len(p.blocks))]
		s.items = append(s.items, it)
	}
	return p
}

func solve(p *program, requests int) Solution {
	s := Solution{Shares: make([]Shares, requests)}
	p.solve(&s)
	return s
}

func TestMatchesAReferenceSolver(t *testing.T) {
	const requests = 20
	for seed := range uint64(60) {
		p := randomProgram(seed, requests)
		if got, want := solve(p, requests), reference(t, p); got.Value < want-1e-7 || got.Attained > want+1e-7 || got.Value > want*(1+tolerance)+1e-7 {
			t.Errorf("seed %d: bounds %v to %v, but the optimum is %v", seed, got.Attained, got.Value, want)
		}
	}
}

func firstSecond(f *scenario.Fleet) (requests []Request) {
	tr := trace.New(f, f.Timeline(nil))
	for r := range tr.All() {
		if r.At >= time.Second {
			break
		}
		requests = append(requests, Request{r.At, r.Deadline, r.Client, r.Shard, r.Size, tr.TrueValues(&r)})
	}
	return requests
}

func TestAllocationIsFeasibleAndTight(t *testing.T) {
	for _, fields := range []string{
		"", "traffic: {load: 0.4}", "service: {deep_cap: 0.04}", "traffic: {load: 0.6, size_sigma: 0}\nvalue: {user_sigma: 0}",
		"service: {fan_out: all, batch: {max: 4, fixed_ms: 5}}\nevents: [{at_s: 0, kind: cost, resource: heavy, factor: 2, ramp_s: 1}]",
	} {
		for _, shape := range []scenario.Shape{{Hosts: 25}, {Hosts: 100, Cells: 1}} {
			f := fleet(t, fields, shape)
			requests := firstSecond(f)
			s := New(f, nil, 60*ms).Solve(0, requests, nil)
			var value, drawn float64
			for i, shares := range s.Shares {
				for plan, share := range shares {
					value += float64(share) * requests[i].Values[plan]
				}
				drawn += float64(shares[scenario.Deep]+shares[scenario.DeepHeavy]) * scenario.DeepDraw * requests[i].Size
				if sum := shares[1] + shares[2] + shares[3]; sum > 1+1e-5 {
					t.Fatalf("%q: a request's shares add up to %v", fields, sum)
				}
			}
			if math.Abs(value/s.Attained-1) > 1e-5 || s.Attained < s.Value*(1-tolerance) || drawn > f.Cap()*(1+1e-5) {
				t.Errorf("%q: shares are worth %v, attained %v, bound %v; drew %v of %v", fields, value, s.Attained, s.Value, drawn, f.Cap())
			}
			for r, use := range s.Resources {
				if use.Extra > use.Spare*(1+1e-6) {
					t.Errorf("%q: resource %d: %+v", fields, r, use)
				}
			}
		}
	}
}

// Each case offers 1,000 like requests in second 10. Baseline leaves the serving
// pool 16 - 6.4 cores and each shard 1 - 0.4. Heavy costs 12.8 ms on 5 replicas,
// and deep 6 ms upstream, 4.8 ms on a shard and 13.2 ms of light.
func TestLimitsWorkedOutByHand(t *testing.T) {
	const heavy, deep = scenario.Heavy, scenario.Deep
	const freeFeatures = "service: {deep_cap: 9, cost: {deep: {feature: 0}}}\n"
	const slowShard = "groups: {g: {pool: feature, fraction: 0.25, speed: 0.5}}\n"
	const batches = "service: {batch: {max: 4, fixed_ms: 8, wait_ms: 1}}"
	event := func(e string) string { return "events: [{" + e + "}]" }
	for _, c := range []struct {
		name, fields  string
		plan          scenario.Plan
		deadline, p99 time.Duration
		want          float64
	}{
		{"replicas", "", heavy, 100 * ms, 60 * ms, 5 / 0.0128},
		{"standing speed", "groups: {g: {pool: opportunistic, fraction: 0.2, speed: 0.5}}", heavy, 100 * ms, 60 * ms, 4.5 / 0.0128},
		{"alive through the notice", event("at_s: 10.3, kind: reclaim, target: [opportunistic], notice_ms: 200"), heavy, 100 * ms, 60 * ms, 2.5 / 0.0128},
		{"stalled", event("at_s: 9, kind: stall, target: [opportunistic]"), heavy, 100 * ms, 60 * ms, 0},
		{"cold", event("at_s: 5, for_s: 4, kind: reclaim, target: [opportunistic], cold: {speed: 0.5, for_s: 1.5}"), heavy, 100 * ms, 60 * ms, 3.75 / 0.0128},
		{"slowing", event("at_s: 10, kind: slow, target: [opportunistic], speed: 0.5, ramp_s: 1"), heavy, 100 * ms, 60 * ms, 3.75 / 0.0128},
		{"budget", event("at_s: 0, kind: budget, share: 0.1"), heavy, 100 * ms, 60 * ms, 0.5 / 0.0128},
		{"shards", "", deep, 100 * ms, 60 * ms, 2.4 / 0.0048},
		{"true cost", event("at_s: 0, kind: cost, resource: feature, plans: [deep], factor: 3"), deep, 100 * ms, 60 * ms, 2.4 / 0.0144},
		{"cap", "service: {deep_cap: 0.04}", deep, 100 * ms, 60 * ms, 60},
		{"light on serving hosts and replicas", freeFeatures, deep, 100 * ms, 60 * ms, 14.6 / 0.0192},
		{"light with no replicas", freeFeatures + event("at_s: 0, kind: crash, target: [opportunistic]"), deep, 100 * ms, 60 * ms, 9.6 / 0.0192},
		{"cut off for under 5 s", event("at_s: 6, kind: crash, target: [controller]"), heavy, 100 * ms, 60 * ms, 5 / 0.0128},
		{"cut off for over 5 s", event("at_s: 5.1, kind: partition, from: [clients], to: [controller]"), heavy, 100 * ms, 60 * ms, 101},
		// In one part, heavy's path is 3.6 ms of baseline and 12.8 ms of its own.
		{"path within the deadline", "service: {max_parallel_parts: 1}", heavy, 17 * ms, 60 * ms, 5 / 0.0128},
		{"path past the deadline", "service: {max_parallel_parts: 1}", heavy, 16 * ms, 60 * ms, 0},
		{"path within 1.10 times p99", "service: {max_parallel_parts: 1}", heavy, 100 * ms, 15 * ms, 5 / 0.0128},
		{"path past 1.10 times p99", "service: {max_parallel_parts: 1}", heavy, 100 * ms, 14 * ms, 0},
		{"path in four parts", "", heavy, 9 * ms, 60 * ms, 5 / 0.0128},
		{"neighbors", event("at_s: 0, kind: neighbor, target: [feature], share: 0.25"), deep, 100 * ms, 60 * ms, 1.4 / 0.0048},
		{"a neighbor's ramp", event("at_s: 10, kind: neighbor, target: [opportunistic], share: 0.5, ramp_s: 1"), heavy, 100 * ms, 60 * ms, 3.75 / 0.0128},
		// The cheapest n requests cost 0.0128 (n + n*n/2000) in all.
		{"a cost's ramp", event("at_s: 10, kind: cost, resource: heavy, factor: 2, ramp_s: 1"), heavy, 100 * ms, 60 * ms, 1000 * (math.Sqrt(1+5/0.0128/500) - 1)},
		{"one slow shard", slowShard, deep, 100 * ms, 60 * ms, 1.9 / 0.0048},
		{"a fan-out is limited by its slowest shard", slowShard + "service: {fan_out: all}", deep, 100 * ms, 60 * ms, 0.4 / 0.0048},
		// Over four shards, baseline's features take 0.4 ms and not 1.6.
		{"a fan-out's path within the deadline", "service: {max_parallel_parts: 1, fan_out: all}", heavy, 16 * ms, 60 * ms, 5 / 0.0128},
		{"a fan-out's path past the deadline", "service: {max_parallel_parts: 1, fan_out: all}", heavy, 15 * ms, 60 * ms, 0},
		// The path is 3.6 ms of baseline, a quarter of 12.8 ms and the whole 8 ms.
		{"a share of a batch", batches, heavy, 15 * ms, 60 * ms, 5 / 0.0148},
		{"a batch past the deadline", batches, heavy, 14 * ms, 60 * ms, 0},
		{"deep needs no batch", batches, deep, 9 * ms, 60 * ms, 2.4 / 0.0048},
	} {
		f := fleet(t, c.fields, scenario.Shape{Hosts: 25})
		requests := make([]Request, 1000)
		for i := range requests {
			requests[i] = Request{At: 10*time.Second + time.Duration(i)*ms, Deadline: c.deadline, Shard: i % 4, Size: 1}
			requests[i].Values[c.plan] = 1
		}
		if got := New(f, f.Timeline(nil), c.p99).Solve(10*time.Second, requests, nil).Value; math.Abs(got-c.want) > 2*tolerance*c.want {
			t.Errorf("%s: value %v, want %v", c.name, got, c.want)
		}
	}
}

// Each of two zones is a standard rig. All 1,000 requests are in the first.
func TestZonesShareOnlyTheirReplicas(t *testing.T) {
	const zones = "fleet: {zones: {a: {}, b: {}}}\nothers: {x: {rate: 0.1, latency_ms: 5, feature_cost: 0.5}}\n"
	for _, c := range []struct {
		name, fields string
		plan         scenario.Plan
		othersIn     int
		want         float64
	}{
		{"replicas", "", scenario.Heavy, 1, 10 / 0.0128},
		{"shards", "", scenario.Deep, 1, 2.4 / 0.0048},
		{"shards less 100 requests of another service", "", scenario.Deep, 0, 2 / 0.0048},
		{"serving hosts", "service: {cost: {deep: {upstream: 3, feature: 0, light: 0}}}", scenario.Deep, 1, 9.6 / 0.024},
		{"a lost zone", `events: [{at_s: 1, kind: crash, target: ["zone:b"]}]`, scenario.Heavy, 1, 5 / 0.0128},
	} {
		f := fleet(t, zones+c.fields, scenario.Shape{Hosts: 50})
		requests, others := make([]Request, 1000), make([]Request, 100)
		for i := range requests {
			requests[i] = Request{At: 10*time.Second + time.Duration(i)*ms, Deadline: 100 * ms, Shard: i % 4, Size: 1}
			requests[i].Values[c.plan] = 1
		}
		for i := range others {
			others[i] = Request{Client: slices.Max(f.Zones[c.othersIn].Clients), Shard: i % 4, Size: 1}
		}
		if got := New(f, f.Timeline(nil), 60*ms).Solve(10*time.Second, requests, others).Value; math.Abs(got-c.want) > 2*tolerance*c.want {
			t.Errorf("%s: value %v, want %v", c.name, got, c.want)
		}
	}
}

func BenchmarkSolveOneSecond(b *testing.B) {
	for _, shape := range []scenario.Shape{{Hosts: 25}, {Hosts: 3000}, {Hosts: 400, Cells: 1}} {
		f := fleet(b, "", shape)
		requests, o := firstSecond(f), New(f, nil, 60*ms)
		b.Run(fmt.Sprintf("hosts=%d/shards=%d", shape.Hosts, f.Shards), func(b *testing.B) {
			for b.Loop() {
				s := o.Solve(0, requests, nil)
				b.ReportMetric(1-s.Attained/s.Value, "gap")
			}
		})
	}
}

func BenchmarkAgainstTheReference(b *testing.B) {
	for _, requests := range []int{50, 100, 200} {
		p := randomProgram(1, requests)
		b.Run(fmt.Sprintf("decomposed/requests=%d", requests), func(b *testing.B) {
			for b.Loop() {
				solve(p, requests)
			}
		})
		b.Run(fmt.Sprintf("whole/requests=%d", requests), func(b *testing.B) {
			for b.Loop() {
				reference(b, p)
			}
		})
	}
}

func TestPausesAreSubtractedButNotThoseThatExtraWorkDraws(t *testing.T) {
	for fields, want := range map[string]float64{
		"share: 0.25":                          16 * 0.75,
		"share: 0.25, with_extra: 1":           16 * 0.75,
		"share: 0.25, for_s: 0.5":              16 * 0.875,
		"share: 0.25, pick: 4":                 15,
		"shares: [[0, 0], [1, 0.5]], fixed: 1": 16 * 0.75,
	} {
		f := fleet(t, "events: [{at_s: 0, kind: steal, target: [serving], burst_ms: 5, "+fields+"}]", scenario.Shape{})
		uses := New(f, f.Timeline(nil), 30*ms).Solve(0, nil, nil).Resources
		if got := uses[0].Capacity; math.Abs(got-want) > 1e-6 || math.Abs(uses[1].Capacity-5) > 1e-6 {
			t.Errorf("%s: the serving hosts have %v cores, want %v, and the replicas %v", fields, got, want, uses[1].Capacity)
		}
	}
}
