package sim

import (
	"cmp"
	"fmt"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/base/knownbug"
	"github.com/lanternfeed/ebb/internal/base/slowtest"
	"github.com/lanternfeed/ebb/lab/check"
	"github.com/lanternfeed/ebb/lab/report"
	"github.com/lanternfeed/ebb/lab/scenario"
)

const kept = "../../bench/scenarios/"

// sweptOn has the fleet that a schedule was found on, by the start of its seed. The others were on 12 hosts.
var sweptOn = map[string]scenario.Shape{
	"1111": {Hosts: 19, Shards: 1}, "1221": {Hosts: 19, Shards: 1}, "1300": {Hosts: 19, Shards: 1}, "1401": {Hosts: 19, Shards: 1}, "1406": {Hosts: 75},
}

func keptSchedules(t *testing.T, folder string) map[string]scenario.Shape {
	paths, _ := filepath.Glob(kept + folder + "random-*.yaml")
	if len(paths) == 0 {
		t.Fatal("no schedule is kept in ", kept+folder)
	}
	all := map[string]scenario.Shape{}
	for _, path := range paths {
		all[path] = cmp.Or(sweptOn[strings.TrimPrefix(filepath.Base(path), "random-")[:4]], scenario.Shape{Hosts: 12})
	}
	return all
}

func replays(t *testing.T) {
	slowtest.Sweep(t)
	if slowtest.Race() {
		t.Skip("a replay gives the same with no race detector, in a tenth of the time")
	}
	debug.SetMemoryLimit(6 << 30) // The large fleets keep more than the package's limit, and would spend most of their time collecting.
	t.Parallel()
}

// replay adds pairs while a test of latency is within chance of its limit, unless it is in a dying zone's crash.
// It returns the tests that do not hold, in such a crash and elsewhere.
func replay(t *testing.T, name string, shape scenario.Shape, pairs int) (rep *report.Report, inCrash, elsewhere []check.Unheld) {
	s, err := scenario.Load(name)
	if err != nil {
		t.Fatal(err)
	}
	var judge check.Judge
	for first, end := 0, pairs; ; first, end = end, min(end+2, check.MaxPairs) {
		runs, err := Options{Scenario: s, Shape: shape, Seed: s.Seed}.simulate(t.Context(), first, end)
		if err == nil {
			rep, err = judgeAll(&judge, runs)
		}
		if err != nil {
			t.Fatal(err)
		}
		inCrash, elsewhere = nil, nil
		for _, test := range judge.Unheld() {
			if containsItsZonesCrash(s, test) {
				inCrash = append(inCrash, test)
			} else {
				elsewhere = append(elsewhere, test)
			}
		}
		if len(elsewhere) == 0 || slices.ContainsFunc(elsewhere, isBroken) {
			t.Logf("%s: %d pairs, and in a zone's crash: %v", name, end, inCrash)
			return rep, inCrash, elsewhere
		}
	}
}

func isBroken(test check.Unheld) bool { return test.Status == report.Broken }

// containsItsZonesCrash reports whether a window holds requests that were inside a zone as it died. Of the whole fleet's
// windows it takes only single seconds, in which those are enough to count. The other zones' own windows must hold even then.
func containsItsZonesCrash(s *scenario.Scenario, test check.Unheld) bool {
	length := test.Ends - test.Begins
	return length < s.DurationS.Duration() && slices.ContainsFunc(s.Events, func(e scenario.Event) bool {
		zone, dies := strings.CutPrefix(strings.Join(e.Target, " "), "zone:")
		at := e.AtS.Duration()
		return dies && e.Kind == scenario.Crash && test.Begins <= at && at <= test.Ends && (test.Slice == "zone "+zone || test.Slice == "" && length <= time.Second)
	})
}

func allButAZonesCrashHolds(t *testing.T, fleets map[string]scenario.Shape) {
	for name, shape := range fleets {
		t.Run(filepath.Base(name), func(t *testing.T) {
			t.Parallel()
			rep, _, elsewhere := replay(t, name, shape, 1)
			for _, test := range elsewhere {
				t.Error(test.LatencyTest)
			}
			if median := rep.Latency.UntouchedP50Ratio; median > 1.1 {
				t.Errorf("the median of requests that attempted nothing is %.3f times the control's", median)
			}
			// Baseline alone overloads a shard there, and docs/guarantees.md allows for that.
			if f := rep.Failures; rep.Scenario == "random-9400249" && float64(f.Treated) <= 1.09*float64(f.Control) {
				delete(rep.Promises, report.NoFailures)
			}
			for promise, status := range rep.Promises {
				if promise != report.Latency && status != report.Hold && status != report.NotExercised {
					t.Errorf("%s is %s: %s", promise, status, rep.Evidence[promise])
				}
			}
		})
	}
}

func TestTheKeptSchedulesKeepEveryPromise(t *testing.T) {
	replays(t)
	allButAZonesCrashHolds(t, keptSchedules(t, ""))
}

func TestOnlyADyingZonesWindowsThatContainItsCrashBreak(t *testing.T) {
	replays(t)
	fleets := keptSchedules(t, "zone-crashes/")
	fleets["zone-loss"], fleets["full-size-day"] = scenario.Shape{}, scenario.Shape{Hosts: 300}
	allButAZonesCrashHolds(t, fleets)
}

// This is expected to fail: journal/latency-of-a-zone-that-dies.md.
func TestADyingZoneKeepsItsLastWindows(t *testing.T) {
	replays(t)
	var inCrash []check.Unheld
	for _, seed := range []string{"13000117", "13000133", "14010038", "14010149", "14010175"} { // Each misses by little, so any change may mend one by chance.
		if _, inCrash, _ = replay(t, kept+"zone-crashes/random-"+seed+".yaml", sweptOn[seed[:4]], check.MaxPairs); slices.ContainsFunc(inCrash, isBroken) {
			break
		}
	}
	knownbug.Shows(t, slices.ContainsFunc(inCrash, isBroken), fmt.Sprint(inCrash))
}
