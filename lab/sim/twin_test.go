package sim

import (
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/base/slowtest"
	"github.com/lanternfeed/ebb/lab/raw"
	"github.com/lanternfeed/ebb/lab/report"
	"github.com/lanternfeed/ebb/lab/scenario"
)

func TestAnUnmodifiedServersJobsAreNeverCutShort(t *testing.T) {
	t.Parallel()
	jobs := func(yields string) (all, aborted int) {
		s := parse(t, "duration_s: 7\nwarmup_s: 1\nservice: {yields: "+yields+"}")
		w, err := newWorld(&Options{Scenario: s, Shape: scenario.Shape{Hosts: 6}, Unguarded: true, progress: &progress{}}, 0, raw.Treated, nil)
		if err != nil {
			t.Fatal(err)
		}
		run, err := w.simulate(t.Context())
		if err != nil {
			t.Fatal(err)
		}
		_ = run.Works.Each(func(work *raw.Work) {
			if w.fleet.Hosts[work.Host].Pool == scenario.Opportunistic {
				return
			}
			if all++; work.Aborted {
				aborted++
			} else if work.Start < 0 || work.CPU < 10*time.Microsecond {
				t.Errorf("%+v", *work)
			}
		})
		return all, aborted
	}
	if all, aborted := jobs("false"); all < 100 || aborted > 0 {
		t.Errorf("%d of %d jobs were cut short", aborted, all)
	}
	if _, aborted := jobs("true"); aborted == 0 {
		t.Error("a gate cut none short either")
	}
}

func TestTwinsKeepThePromisesThroughFaults(t *testing.T) {
	slowtest.Sweep(t)
	s := parse(t, `duration_s: 40
warmup_s: 12
traffic: {load: 0.7}
service: {yields: false, fan_out: all, shards: 2, deep_cap: 0.2}
events:
  - {at_s: 14, kind: steal, target: [serving, feature], share: 0.03, burst_ms: 2, for_s: 4}
  - {at_s: 19, kind: crash, target: [serving], how: graceful, pick: 1, for_s: 1}
  - {at_s: 22, kind: reclaim, target: [opportunistic], notice_ms: 0, how: silent, for_s: 8}
  - {at_s: 32, kind: crash, target: [controller], for_s: 7}
expect:
  checks: [{metric: coverage, window_s: [25, 30], plan: deep, min: 0.01, why: the twins work with no replica}]`)
	rep := mustRun(t, Options{Scenario: s, Shape: scenario.Shape{Hosts: 10, HostCores: 2}, Costs: Measured})
	if mustPass(t, rep); rep.Promises[report.Decay] != report.Hold || rep.PaidShare < 0.99 || rep.PaidShare > 1.01 {
		t.Errorf("decay is %s, and replies paid %v of their cost", rep.Promises[report.Decay], rep.PaidShare)
	}
}
