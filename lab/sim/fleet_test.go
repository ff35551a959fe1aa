package sim

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/base/slowtest"
	"github.com/lanternfeed/ebb/lab/raw"
	"github.com/lanternfeed/ebb/lab/report"
	"github.com/lanternfeed/ebb/lab/scenario"
	"github.com/lanternfeed/ebb/scenarios"
)

// threeSmallZones have four serving hosts, a feature host and a replica each.
const threeSmallZones = "fleet: {hosts: 19, zones: {a: {}, b: {}, c: {}}"

// runArm runs one half of a pair. If look is set, it is called first, to arrange for looks inside.
func runArm(t *testing.T, arm raw.Arm, text string, look func(*world)) *raw.Recording {
	t.Helper()
	w, err := newWorld(&Options{Scenario: parse(t, text), progress: &progress{}}, 0, arm, nil)
	if err != nil {
		t.Fatal(err)
	}
	if look != nil {
		look(w)
	}
	recording, err := w.simulate(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	return recording
}

func collect[T any](t *testing.T, rows raw.Rows[T]) (all []T) {
	t.Helper()
	if err := rows.Each(func(row *T) { all = append(all, *row) }); err != nil {
		t.Fatal(err)
	}
	return all
}

func within(t *testing.T, what string, got, low, high float64) {
	t.Helper()
	if !(low <= got && got <= high) {
		t.Errorf("%s is %.4g, want %v to %v", what, got, low, high)
	}
}

// In an idle fleet, what each field adds to baseline's 8 ms of work can be worked out by hand.
func TestFieldsChangeBaselineAsTheyShould(t *testing.T) {
	t.Parallel()
	meanMs := func(fields string) (sum float64) {
		rows := collect(t, runArm(t, raw.Control, "duration_s: 10\ntraffic: {load: 0.01, size_sigma: 0}\n"+fields, nil).Requests)
		for _, r := range rows {
			sum += r.Latency.Seconds() * 1e3 / float64(len(rows))
		}
		return sum
	}
	usual := meanMs("")
	for fields, added := range map[string][2]float64{
		"service: {fan_out: all}":                                                      {-1.2, -1},                                                                                           // three quarters of 1.6 ms, less the messages
		"service: {candidate_bytes: 2008}":                                             {wireByteTakes + endByteCost + hostByteCost - 0.1, wireByteTakes + endByteCost + hostByteCost + 0.1}, // 1 MB
		"events: [{at_s: 0, kind: neighbor, target: [serving], share: 0.5}]":           {7, 9},                                                                                               // 7 ms with its overheads, again
		"fleet: {zones: {a: {}, b: {}}, zone_round_trip_ms: 50}\nservice: {shards: 2}": {-0.1, 0.1},
	} {
		within(t, "the time added by "+fields, meanMs(fields)-usual, added[0], added[1])
	}
}

func TestGatesAndClientsReportTheirTroubles(t *testing.T) {
	t.Parallel()
	var stolen, squeezed [2]float64
	var failed uint64
	runArm(t, raw.Control, `duration_s: 5
fleet: {hosts: 10}
others: {ads: {rate: 0.1, latency_ms: 5}}
groups: {noisy: {pool: serving, count: 1}}
events:
  - {at_s: 0, kind: neighbor, target: [noisy], share: 0.28}
  - {at_s: 0, kind: other, name: ads, probability: 1}`, func(w *world) {
		noisy, c := w.fleet.Members["noisy"].Hosts[0], w.cells[0]
		for at := 2 * time.Second; at < 5*time.Second; at += 300 * time.Millisecond {
			c.at(origin.Add(at), func() {
				for i := range 2 {
					g := w.hosts[(noisy+i)%6].host.gate
					use := g.report().Use
					stolen[i], squeezed[i] = stolen[i]+use.Stolen/use.Total/10, squeezed[i]+use.Squeezed
				}
				for _, e := range w.clients[w.fleet.OtherClients[0][0]].client.meter.Drain(time.Second).GetEndpoints() {
					failed += e.Failed
				}
			})
		}
	})
	within(t, "the noisy host's stolen share", stolen[0], 0.2, 0.35)
	if squeezed[0] == 0 || stolen[1]+squeezed[1] != 0 || failed == 0 {
		t.Errorf("stolen %v, squeezed %v, failed %d", stolen, squeezed, failed)
	}
}

func TestBatchesShareTheirFixedCost(t *testing.T) {
	t.Parallel()
	batches := map[[2]int][]raw.Work{}
	for _, w := range collect(t, runArm(t, raw.Treated, `duration_s: 10
fleet: {hosts: 6}
service: {batch: {max: 3, fixed_ms: 4, wait_ms: 2}, deep_cap: 0, cost: {heavy: {heavy: 0}}}`, nil).Works) {
		key := [2]int{w.Host, int(w.Start)}
		batches[key] = append(batches[key], w)
	}
	var sizes []int
	for _, batch := range batches {
		sizes = append(sizes, len(batch))
		for _, w := range batch {
			if math.Abs(w.CPU.Seconds()*1e3*float64(len(batch))-4) > 0.01 || w.Aborted {
				t.Fatalf("in a batch of %d: %+v", len(batch), w)
			}
		}
	}
	if slices.Sort(sizes); !slices.Equal(slices.Compact(sizes), []int{1, 2, 3}) {
		t.Errorf("the batches' sizes are %v", sizes)
	}
}

func TestEveryFieldWorksWithTheOthers(t *testing.T) {
	slowtest.Sweep(t)
	for name, fields := range map[string]string{
		"gated":  threeSmallZones + ", cells: formed, feature: 0.4}\nservice: {shards: 2, fan_out: all, batch: {max: 4, fixed_ms: 1}}",
		"store":  threeSmallZones + ", feature: 0.4}\nservice: {shards: 2, fan_out: all, feature_hosts: store, candidate_bytes: 64}",
		"hidden": threeSmallZones + "}\nservice: {shards: 1, feature_hosts: hidden, rate_per_core: 50, baseline_cpu_ms: 12}",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			rep := mustRun(t, Options{ExactPairs: true, Scenario: parse(t, "duration_s: 16\nwarmup_s: 6\n"+fields+`
traffic: {load: 0.4}
value: {features: {count: 2, explains: 0.5}}
others: {ads: {rate: 0.02, latency_ms: 5, feature_cost: 0.1}}
events:
  - {at_s: 1, kind: neighbor, target: [serving], pick: 1, share: 0.1}
  - {at_s: 2, kind: other, name: ads, probability: 0.5, for_s: 1}
  - {at_s: 10, kind: crash, target: ["zone:b"], failover_s: 1, for_s: 2}`)})
			if rep.Promises[report.NoFailures] != report.Hold || rep.Failures.Control != rep.Failures.ControlInHand {
				t.Errorf("%+v: %s", rep.Failures, rep.Evidence[report.NoFailures])
			}
			if !(rep.Coverage > 0 && rep.Cost.RelayBytesShare > 0) || len(rep.Zones) != 3 || len(rep.Others) != 1 {
				t.Errorf("coverage %v, cost %+v, zones %+v, others %+v", rep.Coverage, rep.Cost, rep.Zones, rep.Others)
			}
		})
	}
}

func TestAPlansFeatureStageReachesEveryShard(t *testing.T) {
	slowtest.Sweep(t)
	for _, hosts := range []string{"gated", "store", "hidden"} {
		t.Run(hosts, func(t *testing.T) {
			t.Parallel()
			recording := runArm(t, raw.Treated, `duration_s: 10
fleet: {hosts: 10}
traffic: {load: 0.3, size_sigma: 0.7}
segments: {all: {share: 1, users: 1, deadline_ms: 100, uplift: {deep: 1}}}
service: {shards: 2, fan_out: all, cost: {deep: {upstream: 0.1, feature: 0.1, light: 0.1}}, feature_hosts: `+hosts+"}", nil)
			used, served := map[uint64][10]time.Duration{}, 0
			for _, w := range collect(t, recording.Works) {
				u := used[w.Request]
				if w.Stage == scenario.StageFeature {
					u[w.Host] += w.CPU
				}
				used[w.Request] = u
			}
			for _, r := range collect(t, recording.Requests) {
				if u := used[r.ID]; r.Label == raw.Enhanced && r.Plan == scenario.Deep {
					served++
					within(t, "one shard's work over the other's", float64(u[6])/float64(u[7]), 0.99, 1.01)
				}
			}
			if served < 10 {
				t.Errorf("%d deep replies", served)
			}
		})
	}
}

// BenchmarkFleet is the first seconds of one treated run of each fleet.
func BenchmarkFleet(b *testing.B) {
	for _, name := range scenarios.FleetNames() {
		b.Run(name, func(b *testing.B) {
			s, err := scenario.Load(name)
			if err != nil {
				b.Fatal(err)
			}
			s.DurationS = 20
			benchmarkRun(b, Options{Scenario: s, Seed: s.Seed})
		})
	}
}
