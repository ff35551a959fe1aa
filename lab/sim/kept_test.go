package sim

import (
	"cmp"
	"fmt"
	"math"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/base/knownbug"
	"github.com/lanternfeed/ebb/internal/base/slowtest"
	"github.com/lanternfeed/ebb/lab/check"
	"github.com/lanternfeed/ebb/lab/raw"
	"github.com/lanternfeed/ebb/lab/report"
	"github.com/lanternfeed/ebb/lab/scenario"
)

const (
	kept            = "../../bench/scenarios/"
	overloadedShard = kept + "random-9400249.yaml"
	mostPairs       = 24
)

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

func sweeps(t *testing.T) {
	slowtest.Sweep(t)
	if slowtest.Race() {
		t.Skip("a replay gives the same with no race detector, in a tenth of the time")
	}
	t.Parallel()
}

func replays(t *testing.T) {
	sweeps(t)
	debug.SetMemoryLimit(6 << 30) // The large fleets keep more than the package's limit, and would spend most of their time collecting.
}

// A replay judges the pairs of a scenario that have been run so far.
type replay struct {
	*testing.T
	options Options
	judge   check.Judge
	pairs   int
	report  *report.Report
	// otherFailures counts the treated half's failures that were no timeouts.
	otherFailures int
}

func newReplay(t *testing.T, name string, shape scenario.Shape) *replay {
	s, err := scenario.Load(name)
	if err != nil {
		t.Fatal(err)
	}
	return &replay{T: t, options: Options{Scenario: s, Shape: shape, Seed: s.Seed}}
}

func (r *replay) runUpTo(pairs int) {
	runs, err := r.options.simulate(r.Context(), r.pairs, pairs)
	if err == nil {
		r.report, err = judgeAll(&r.judge, runs)
	}
	if r.pairs = pairs; err != nil {
		r.Fatal(err)
	}
	timeout := r.options.Scenario.Service.TimeoutMs.Duration()
	for _, run := range runs {
		if err := run.Treated.Requests.Each(func(row *raw.Request) {
			if row.Status != raw.OK && row.Latency < timeout {
				r.otherFailures++
			}
		}); err != nil {
			r.Fatal(err)
		}
	}
}

// hold starts with some pairs, and adds more while a test of latency is within chance of the share of requests that it may have over its limit.
// It fails for any that stays over that share, and for any other promise that is not kept and not named.
func (r *replay) hold(pairs int, mayBeOver func(check.Unheld) float64, except ...report.Promise) {
	for r.runUpTo(pairs); ; r.runUpTo(min(r.pairs+2, check.MaxPairs)) {
		over := slices.DeleteFunc(r.judge.Unheld(), func(t check.Unheld) bool { return float64(t.Over) <= mayBeOver(t)*float64(t.Requests) })
		beyondChance := func(t check.Unheld) bool {
			allowed := mayBeOver(t) * float64(t.Requests)
			return float64(t.Over) > allowed+3*math.Sqrt(allowed)
		}
		if len(over) == 0 {
			break
		} else if r.pairs == check.MaxPairs || slices.ContainsFunc(over, beyondChance) {
			r.Errorf("in %d pairs: %v", r.pairs, over)
			break
		}
	}
	if median := r.report.Latency.UntouchedP50Ratio; median > 1.1 {
		r.Errorf("the median of requests that attempted nothing is %.3f times the control's", median)
	}
	if len(r.judge.Unheld()) > 0 { // Those were judged above.
		except = append(except, report.Latency)
	}
	for promise, status := range r.report.Promises {
		if status != report.Hold && status != report.NotExercised && !slices.Contains(except, promise) {
			r.Errorf("%s is %s: %s", promise, status, r.report.Evidence[promise])
		}
	}
}

func asPromised(check.Unheld) float64 { return 0.01 }

func isBroken(test check.Unheld) bool { return test.Status == report.Broken }

func TestTheKeptSchedulesKeepEveryPromise(t *testing.T) {
	replays(t)
	fleets := keptSchedules(t, "")
	delete(fleets, overloadedShard)
	for name, shape := range fleets {
		t.Run(filepath.Base(name), func(t *testing.T) {
			t.Parallel()
			newReplay(t, name, shape).hold(defaultPairs, asPromised)
		})
	}
}

// This is expected to fail: journal/timeouts-on-an-overloaded-shard.md. It fails outright if the bug gets worse.
func TestKeptSchedulesTimeOutNoMoreOnAShardThatBaselineOverloads(t *testing.T) {
	replays(t)
	const mostMore = 1.03
	r := newReplay(t, overloadedShard, scenario.Shape{Hosts: 12})
	r.hold(defaultPairs, asPromised, report.NoFailures)
	ratio := func() float64 { return float64(r.report.Failures.Treated) / float64(r.report.Failures.Control) }
	for (ratio() <= 1 || ratio() > mostMore) && r.pairs < mostPairs { // A pair's timeouts move by tens, either way.
		r.runUpTo(r.pairs + 1)
	}
	if f := r.report.Failures; ratio() > mostMore || r.otherFailures+f.ExcessInHand+f.Overheld > 0 {
		t.Errorf("%s Of those, %d were no timeouts.", r.report.Evidence[report.NoFailures], r.otherFailures)
	}
	knownbug.MayShow(t, ratio() > 1, r.report.Evidence[report.NoFailures])
}

// mostOverInACrash is the share of a window's requests that may be over its limit while the bug is open, if a zone died in it.
const mostOverInACrash = 0.015

// containsAZonesCrash reports whether a window holds requests that were inside a zone as it died. Of the whole fleet's
// windows it takes only single seconds, in which those are enough to count. The other zones' own windows must hold even then.
func containsAZonesCrash(s *scenario.Scenario, test check.Unheld) bool {
	length := test.Ends - test.Begins
	return length < s.DurationS.Duration() && slices.ContainsFunc(s.Events, func(e scenario.Event) bool {
		zone, dies := strings.CutPrefix(strings.Join(e.Target, " "), "zone:")
		at := e.AtS.Duration()
		return dies && e.Kind == scenario.Crash && test.Begins <= at && at <= test.Ends && (test.Slice == "zone "+zone || test.Slice == "" && length <= time.Second)
	})
}

// This is expected to fail: journal/latency-of-a-zone-that-dies.md. It fails outright if the bug gets worse, or if anything else breaks.
func TestADyingZoneKeepsItsLastWindows(t *testing.T) {
	replays(t)
	fleets := keptSchedules(t, "zone-crashes/")
	fleets["zone-loss"], fleets["full-size-day"] = scenario.Shape{}, scenario.Shape{Hosts: 300}
	var broken atomic.Bool
	t.Run("in", func(t *testing.T) {
		for name, shape := range fleets {
			t.Run(filepath.Base(name), func(t *testing.T) {
				t.Parallel()
				r, pairs := newReplay(t, name, shape), defaultPairs
				if !strings.HasPrefix(name, kept) { // One pair of these has more requests than nine of the others.
					pairs = 1
				} else if slices.ContainsFunc(settled, func(seed string) bool { return strings.Contains(name, seed) }) {
					pairs = check.MaxPairs
				}
				r.hold(pairs, func(test check.Unheld) float64 {
					if containsAZonesCrash(r.options.Scenario, test) {
						return mostOverInACrash
					}
					return asPromised(test)
				})
				if unheld := r.judge.Unheld(); len(unheld) > 0 {
					broken.CompareAndSwap(false, slices.ContainsFunc(unheld, isBroken))
					t.Skipf("expected to fail: in %d pairs, %v", r.pairs, unheld)
				}
			})
		}
	})
	knownbug.Shows(t, broken.Load(), "requests inside the dying front ends count as slow")
}

// settled are run to the last pair, since only that can call a close count broken. Each misses by little, so any change may mend one by chance.
var settled = []string{"13000133", "14010038", "14010175"}

// This is expected to fail: journal/congestion-prices.md. The window has 65 requests in each pair, so nine may hold by chance.
func TestKeptSchedulesHoldAsACutHealsAtTheirEnd(t *testing.T) {
	replays(t)
	var unheld []check.Unheld
	for round := uint64(0); round < 5 && len(unheld) == 0; round++ {
		r := newReplay(t, kept+"random-14050071.yaml", scenario.Shape{Hosts: 12})
		r.options.Seed += round * check.MaxPairs
		r.hold(check.MaxPairs, func(test check.Unheld) float64 {
			if test.Begins > r.options.Scenario.DurationS.Duration()-time.Second {
				return 0.03
			}
			return asPromised(test)
		})
		unheld = r.judge.Unheld()
	}
	knownbug.MayShow(t, len(unheld) > 0, fmt.Sprint(unheld))
}
