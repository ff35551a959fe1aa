package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/base/knownbug"
	"github.com/lanternfeed/ebb/lab/report"
	"github.com/lanternfeed/ebb/lab/scenario"
)

// These bugs show on some seeds only, and any change moves which. So each test stops at the first of many that shows its own.

func firstToShow(t *testing.T, o Options, shows func(*report.Report) bool) (rep *report.Report, found bool) {
	o.ExactPairs = true
	for range 24 {
		if rep = mustRun(t, o); rep.Failures.Treated > rep.Failures.Control {
			t.Error(rep.Evidence[report.NoFailures])
		}
		t.Logf("seed %d: %s", o.Scenario.Seed, rep.Evidence[report.Latency])
		if shows(rep) {
			return rep, true
		}
		o.Scenario.Seed++
	}
	return rep, false
}

func breaksLatency(rep *report.Report) bool { return rep.Promises[report.Latency] == report.Broken }

// This is expected to fail: journal/safe-start-by-regression.md.
func TestAStartKeepsP99WhereMessagesNearlyFillTheFrontEnds(t *testing.T) {
	sweeps(t)
	rep, found := firstToShow(t, Options{
		Scenario: parse(t, "duration_s: 15\nwarmup_s: 5"), Shape: scenario.Shape{Hosts: scenario.StandardHosts}, ClientMessageCost: new(220 * time.Microsecond),
	}, breaksLatency)
	knownbug.Shows(t, found, rep.Evidence[report.Latency])
}

// This is expected to fail: journal/one-governor.md.
func TestAHotShardStopsNoPlansOfItsCell(t *testing.T) {
	sweeps(t)
	s, err := scenario.Load("bottleneck-shift")
	if err != nil {
		t.Fatal(err)
	}
	hot := s.Events[1]
	probed := func(g report.Guard) bool {
		return strings.Contains(g.Name, "probing") && float64(g.ToS) > float64(hot.AtS) && float64(g.FromS) < float64(hot.AtS+hot.ForS)
	}
	rep, found := firstToShow(t, Options{Scenario: s}, func(rep *report.Report) bool { return !rep.Checks[0].OK && slices.ContainsFunc(rep.Guards, probed) })
	knownbug.Shows(t, found, fmt.Sprintf("harvest is %.3f %s", rep.Checks[0].Value, rep.Checks[0].Scope))
}

// This is expected to fail: journal/bugs/bug-distant-relay-ends-all-plans.md. With hosts of 64 cores, a seed takes ten times as long.
func TestCrowdedRelaysKeepsEveryWindowAsItsUndeclaredStoreFills(t *testing.T) {
	sweeps(t)
	s, err := scenario.Load(kept + "crowded-relays.yaml")
	if err != nil {
		t.Fatal(err)
	}
	s.Seed = 2
	rep, found := firstToShow(t, Options{Scenario: s, Shape: scenario.Shape{HostCores: 8}}, breaksLatency)
	knownbug.Shows(t, found, rep.Evidence[report.Latency])
}
