package sim

import (
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/base/knownbug"
	"github.com/lanternfeed/ebb/internal/base/slowtest"
	"github.com/lanternfeed/ebb/lab/report"
	"github.com/lanternfeed/ebb/lab/scenario"
)

// Baseline keeps a store with no gate busy nearly half of the time, and plans could ask for more than the rest.
func TestLatencyHoldsFromTheStartBesideAStoreWithNoGate(t *testing.T) {
	slowtest.Sweep(t)
	t.Parallel()
	s := parse(t, "duration_s: 20\nwarmup_s: 2\ntraffic: {load: 0.5}")
	rep := mustRun(t, Options{Scenario: s, Shape: scenario.Shape{Hosts: scenario.StandardHosts}, StoreCost: 600 * time.Microsecond, ExactPairs: true})
	if rep.Promises[report.Latency] != report.Hold || !(rep.Coverage > 0) {
		t.Errorf("coverage is %v, and latency is %v: %s", rep.Coverage, rep.Promises[report.Latency], rep.Evidence[report.Latency])
	}
}

// This is expected to fail: journal/bugs/bug-k11-unsafe-start.md. In thin traffic a store that is nearly
// full gives way sooner than its requests can show it. Once that is mended, ask for Hold.
func TestLatencyBreaksBrieflyBesideANearlyFullStoreInThinTraffic(t *testing.T) {
	slowtest.Sweep(t)
	t.Parallel()
	var rep *report.Report
	for seed := range uint64(4) { // It shows on most seeds, but not on all.
		s := parse(t, "duration_s: 14\nwarmup_s: 2\ntraffic: {load: 0.6}")
		s.Seed += seed
		if rep = mustRun(t, Options{Scenario: s, Shape: small, StoreCost: 1800 * time.Microsecond}); rep.Promises[report.NoFailures] != report.Hold {
			t.Fatalf("the promises are %v", rep.Promises)
		}
		if rep.Promises[report.Latency] == report.Broken {
			break
		}
	}
	knownbug.Shows(t, rep.Promises[report.Latency] == report.Broken, rep.Evidence[report.Latency])
}
