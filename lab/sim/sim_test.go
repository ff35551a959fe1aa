package sim

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"os"
	"runtime"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/base/slowtest"
	"github.com/lanternfeed/ebb/lab/check"
	"github.com/lanternfeed/ebb/lab/raw"
	"github.com/lanternfeed/ebb/lab/report"
	"github.com/lanternfeed/ebb/lab/scenario"
)

// small is a fleet of six serving hosts, two shards and two replicas.
var small = scenario.Shape{Hosts: 10}

func parse(t testing.TB, text string) *scenario.Scenario {
	t.Helper()
	s, err := scenario.Parse([]byte("schema: 1\nname: test\nstory: A test.\nseed: 7\n" + text))
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func mustRun(t *testing.T, o Options) *report.Report {
	t.Helper()
	o.Seed, o.Pairs = o.Scenario.Seed, 1
	rep, err := Run(t.Context(), o)
	if err != nil {
		t.Fatal(err)
	}
	return rep
}

func mustPass(t *testing.T, rep *report.Report) {
	t.Helper()
	if rep.ExitCode() != 0 {
		var text bytes.Buffer
		_ = rep.WriteText(&text)
		t.Fatal(text.String())
	}
}

func TestMassLossKeepsTheLatencyGates(t *testing.T) {
	slowtest.Sweep(t)
	s := parse(t, `duration_s: 24
warmup_s: 8
events:
  - {at_s: 11, kind: reclaim, target: [opportunistic], notice_ms: 0, spread_ms: 50, how: silent, for_s: 2}
  - {at_s: 19, kind: stall, target: [opportunistic], for_s: 2}
expect: {harvest_min: 0.2, promises: {latency: hold}}`)
	for name, noDetection := range map[string]bool{"detection on": false, "detection off": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			rep := mustRun(t, Options{Scenario: s, Shape: small, NoDetection: noDetection})
			mustPass(t, rep)
			if prompt := rep.ShedMs <= 100; prompt == noDetection {
				t.Errorf("clients took %v ms to shed the replicas", rep.ShedMs)
			}
		})
	}
}

func TestLeasesDecayAndReturn(t *testing.T) {
	t.Parallel()
	mustPass(t, mustRun(t, Options{Shape: scenario.Shape{Hosts: 6}, Scenario: parse(t, `duration_s: 36
warmup_s: 6
traffic: {load: 0.6}
events:
  - {at_s: 9, kind: crash, target: [controller], how: power_loss, for_s: 6}
  - {at_s: 22, kind: partition, from: [controller], to: [clients], on_heal: deliver_late, for_s: 7}
  - {at_s: 22, kind: crash, target: [value_store_leader], how: empty_disk, for_s: 2}
expect:
  promises: {decay: hold, durability: hold}
  checks:
    - {metric: attempts, window_s: [14, 15], max: 0, why: no controller}
    - {metric: attempts, window_s: [20, 22], min: 50, why: they are back}
    - {metric: attempts, window_s: [27, 29], max: 0, why: cut off}
    - {metric: attempts, window_s: [34, 36], min: 50, why: healed}`)}))
}

// Each event must show in what Ebb does, or a scenario that uses it proves nothing.
func TestEventsTakeEffect(t *testing.T) {
	slowtest.Sweep(t)
	t.Parallel()
	mustPass(t, mustRun(t, Options{Shape: scenario.Shape{Hosts: 5, HostCores: 2}, Scenario: parse(t, `duration_s: 33
warmup_s: 6
traffic: {load: 0.5}
events:
  - {at_s: 10, kind: misreply, target: [opportunistic], how: truncated, probability: 1, for_s: 1}
  - {at_s: 13, kind: slow, target: [opportunistic], speed: 0.01, for_s: 1}
  - {at_s: 16, kind: network, target: [opportunistic], delay_ms: 60, for_s: 1}
  - {at_s: 19, kind: cost, resource: heavy, factor: 100, for_s: 1}
  - {at_s: 22, kind: false_notice, target: [opportunistic]}
  - {at_s: 25, kind: crash, target: [opportunistic, serving], how: graceful, for_s: 0.001}
  - {at_s: 30, kind: budget, share: 0}
expect:
  checks:
    - {metric: coverage, plan: heavy, window_s: [8, 10], min: 0.1, why: in use before}
    - {metric: coverage, plan: heavy, window_s: [10, 10.9], max: 0, why: truncated}
    - {metric: coverage, plan: heavy, window_s: [13, 13.9], max: 0, why: slow}
    - {metric: coverage, plan: heavy, window_s: [16, 16.9], max: 0, why: far}
    - {metric: coverage, plan: heavy, window_s: [19, 19.9], max: 0, why: dear}
    - {metric: attempts, plan: heavy, window_s: [22.01, 23], max: 0, why: notice}
    - {metric: coverage, window_s: [28, 30], min: 0.02, why: in use again}
    - {metric: attempts, window_s: [31, 33], max: 0, why: no budget}`)}))
}

// Nothing is sent again, so the replies that a client holds die with it. One that drains loses none.
func TestOnlyAKilledClientLosesWhatItHolds(t *testing.T) {
	slowtest.Sweep(t)
	t.Parallel()
	restart := func(how string) *report.Report {
		return mustRun(t, Options{Shape: small, ExactPairs: true, Scenario: parse(t, `duration_s: 30
warmup_s: 2
groups: {some: {pool: clients, fraction: 0.7}}
events: [{at_s: 8, kind: crash, target: [some], for_s: 0.01, repeat: {every_s: 7, times: 4}, how: `+how+`}]`)})
	}
	if rep := restart("kill"); rep.Promises[report.NoFailures] != report.Hold || rep.Failures.ControlInHand == 0 || rep.Failures.ExcessInHand == 0 {
		t.Errorf("killed: %+v", rep.Failures)
	}
	if rep := restart("graceful"); rep.Failures != (report.Failures{}) {
		t.Errorf("drained: %+v", rep.Failures)
	}
}

func TestTheControlReplaysATrigger(t *testing.T) {
	slowtest.Sweep(t)
	t.Parallel()
	o := Options{Shape: scenario.Shape{Hosts: 6}, Scenario: parse(t, `duration_s: 12
warmup_s: 2
groups: {busy: {pool: clients, fraction: 0.3}}
events:
  - {at_s: 11, kind: hot, target: [busy], share: 0.8, for_s: 1, trigger: {when: attempts_rise, by: 0.5, from_s: 1}}`)}
	pairs, err := o.simulate(t.Context(), 0, 1)
	if err != nil {
		t.Fatal(err)
	}
	treated, control := pairs[0].Treated.Run.Triggered, pairs[0].Control.Run.Triggered
	if at := treated[0]; at < time.Second || at >= 11*time.Second || control[0] != at {
		t.Errorf("the trigger fired at %v, and at %v in the control", treated, control)
	}
}

func TestRandomSchedulesKeepEveryPromise(t *testing.T) {
	slowtest.Sweep(t)
	t.Parallel()
	trials, err := Survey(t.Context(), Options{Scenario: parse(t, "duration_s: 20\nwarmup_s: 2"), Shape: small, Seed: 1, Pairs: 1}, 6, 20)
	if err != nil {
		t.Fatal(err)
	}
	for _, trial := range trials {
		if trial.Verdict != report.Pass {
			t.Errorf("%+v", trial)
		}
	}
}

// A relay that was frozen lists a restarted host's old process beside its new one for some seconds.
func TestAGateListedTwiceIsNotDialedInALoop(t *testing.T) {
	slowtest.Sweep(t)
	t.Parallel()
	s, err := scheduleOf(parse(t, "duration_s: 20\nwarmup_s: 2"), 1055, 40, anyFaults(1055, 40))
	if err != nil {
		t.Fatal(err)
	}
	mustPass(t, mustRun(t, Options{Scenario: s, Shape: scenario.Shape{Hosts: scenario.StandardHosts}}))
}

func TestSchedulesAreValidAndUseEveryKind(t *testing.T) {
	base, kinds := parse(t, "duration_s: 20\nwarmup_s: 2\nfleet: {zones: {west: {}, east: {}}}"), map[scenario.Kind]bool{}
	for seed := range uint64(40) {
		s, err := Schedule(base, seed, 40)
		if err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
		if s.Fleet.Zones[0].Name != "west" || s.Loses("west") && s.Traffic.Load.Max() > 0.55 {
			t.Fatalf("seed %d: the zones are %v, at a load of %v", seed, s.Fleet.Zones, s.Traffic.Load)
		}
		for _, e := range s.Events {
			kinds[e.Kind] = true
		}
	}
	if len(kinds) != 15 {
		t.Errorf("only %v were drawn", kinds)
	}
}

func TestLatencyIsJudgedWhileClientsAreDead(t *testing.T) {
	s, err := Schedule(parse(t, "duration_s: 20\nwarmup_s: 2"), 1296, 40)
	if err != nil {
		t.Fatal(err)
	}
	if len(s.Expect.LatencySlices) != 1 {
		t.Errorf("a schedule that kills clients has the slices %q", s.Expect.LatencySlices)
	}
}

func TestOneSeedGivesOneResultOnAnyNumberOfCores(t *testing.T) {
	slowtest.Sweep(t)
	s := parse(t, `duration_s: 7
warmup_s: 4
traffic: {load: 0.4}
events:
  - {at_s: 5, kind: reclaim, target: [opportunistic], notice_ms: 200, spread_ms: 50, for_s: 0.5}
  - {at_s: 5, kind: crash, target: [controller_leader, one_relay], for_s: 1}`)
	files := func(cores int) map[string][]byte {
		defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(cores))
		out := t.TempDir()
		if rep := mustRun(t, Options{Scenario: s, Shape: scenario.Shape{Hosts: 25, Cells: 4}, Out: out, ExactPairs: true}); !(rep.Coverage > 0) {
			t.Fatal("nothing was enhanced")
		}
		all := map[string][]byte{}
		err := fs.WalkDir(os.DirFS(out), ".", func(path string, d fs.DirEntry, err error) error {
			if err == nil && !d.IsDir() {
				all[path], err = fs.ReadFile(os.DirFS(out), path)
			}
			return err
		})
		if err != nil || all["report.json"] == nil {
			t.Fatalf("no report: %v", err)
		}
		return all
	}
	one, many := files(1), files(4)
	for path := range one {
		if !bytes.Equal(one[path], many[path]) {
			t.Errorf("%s differs", path)
		}
	}
}

// The gates must be able to fail in the simulator: here replies wait far too long for extra work.
func TestASlowTreatedRunFails(t *testing.T) {
	t.Parallel()
	o := Options{Scenario: parse(t, "duration_s: 12\nwarmup_s: 6"), Shape: small, progress: &progress{}}
	var pair raw.Pair
	for arm, into := range map[raw.Arm]**raw.Recording{raw.Control: &pair.Control, raw.Treated: &pair.Treated} {
		w, err := newWorld(&o, 0, arm, nil)
		if err != nil {
			t.Fatal(err)
		}
		w.control.settings.Config.Endpoints[0].Cutoff, w.control.settings.Config.Endpoints[0].AllowSlowerP99 = 95*time.Millisecond, true
		if *into, err = w.simulate(t.Context()); err != nil {
			t.Fatal(err)
		}
	}
	rep, err := judgeAll(new(check.Judge), []raw.Pair{pair})
	if err != nil {
		t.Fatal(err)
	}
	if rep.Promises[report.Latency] != report.Broken {
		t.Errorf("with a cutoff far past the p99, latency is %v", rep.Promises[report.Latency])
	}
}

func TestAnEndedContextStopsTheRun(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	out := t.TempDir()
	if _, err := Run(ctx, Options{Scenario: parse(t, "duration_s: 20\nwarmup_s: 2"), Shape: small, Out: out}); !errors.Is(err, context.Canceled) {
		t.Errorf("got %v", err)
	}
	if sealed, _ := fs.Glob(os.DirFS(out), "*/*/run.json"); len(sealed) > 0 {
		t.Error("an unfinished run was sealed")
	}
}

// BenchmarkSteady is one treated run of the standard size.
func BenchmarkSteady(b *testing.B) {
	benchmarkRun(b, Options{Scenario: parse(b, "duration_s: 75\nwarmup_s: 30")})
}

func benchmarkRun(b *testing.B, o Options) {
	for b.Loop() {
		o.Out, o.progress = b.TempDir(), &progress{}
		w, err := newWorld(&o, 0, raw.Treated, nil)
		if err == nil {
			_, err = w.simulate(b.Context())
		}
		if err != nil {
			b.Fatal(err)
		}
	}
}

func TestWhatIsOnlyModelledIsNotExercised(t *testing.T) {
	slowtest.Sweep(t)
	t.Parallel()
	rep := mustRun(t, Options{Shape: small, Scenario: parse(t, "duration_s: 8\nwarmup_s: 4\nexpect: {promises: {purity: hold, durability: hold}}")})
	mustPass(t, rep)
	if rep.Records.Sent == 0 || rep.Promises[report.Purity] != report.NotExercised || rep.Promises[report.Durability] != report.NotExercised {
		t.Errorf("with %d records, the promises are %v", rep.Records.Sent, rep.Promises)
	}
}

func TestEachStageOfBaselinePaysTheRoundTrip(t *testing.T) {
	slowtest.Sweep(t)
	t.Parallel()
	p50 := func(roundTrip time.Duration) report.Number {
		s := parse(t, "duration_s: 8\nwarmup_s: 4\ntraffic: {load: 0.2}")
		return mustRun(t, Options{Shape: small, Scenario: s, ExactPairs: true, RoundTrip: scenario.RoundTrip(roundTrip)}).Latency.Control.P50Ms
	}
	if added := p50(2*time.Millisecond) - p50(0); added < 6.3 || added > 6.9 {
		t.Errorf("three round trips of 2 to 2.4 ms added %.2f ms", added)
	}
}

func TestFormedCellsHarvestAsMuchAsSetOnes(t *testing.T) {
	slowtest.Sweep(t)
	t.Parallel()
	s := parse(t, "duration_s: 9\nwarmup_s: 6\ntraffic: {load: 0.3, client_sigma: 1}")
	o := Options{Scenario: s, Shape: scenario.Shape{Hosts: 125}, RoundTrip: scenario.RoundTrip(2 * time.Millisecond), ExactPairs: true}
	set := mustRun(t, o)
	o.FormCells = true
	if formed := mustRun(t, o); !(formed.Harvest >= 0.95*set.Harvest && set.Harvest > 0.1) {
		t.Errorf("harvest is %v in formed cells and %v in set ones", formed.Harvest, set.Harvest)
	}
}

func TestAnInterleavedRunAttemptsAsMuchInItsOnSeconds(t *testing.T) {
	slowtest.Sweep(t)
	t.Parallel()
	s := parse(t, "duration_s: 30\nwarmup_s: 12")
	ordinary, interleaved := mustRun(t, Options{Scenario: s, Shape: small}), mustRun(t, Options{Scenario: s, Shape: small, Interleave: true})
	mustPass(t, interleaved)
	if ordinary.Attempted < 0.4 || interleaved.Attempted < 0.9*ordinary.Attempted || !interleaved.P99Ratio.Interleaved.Known() {
		t.Errorf("the on seconds attempted %.3f against %.3f, at a p99 ratio of %v", interleaved.Attempted, ordinary.Attempted, interleaved.P99Ratio.Interleaved)
	}
}
