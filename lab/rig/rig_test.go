//go:build linux

package rig

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/base/slowtest"
	"github.com/lanternfeed/ebb/lab/node"
	"github.com/lanternfeed/ebb/lab/raw"
	"github.com/lanternfeed/ebb/lab/report"
	"github.com/lanternfeed/ebb/lab/scenario"
)

func TestMain(m *testing.M) {
	slowtest.AssumeCalm()
	node.Intercept(nil)
	os.Exit(m.Run())
}

// Callers wait long, so that no request fails on a busy machine.
const gentle = `
service: {timeout_ms: 20000, baseline_cpu_ms: 30}
traffic: {load: 0.15}
segments:
  all: {share: 1, users: 1, user_sigma: 1, deadline_ms: 2000, outcome_base: 5, uplift: {heavy: 1, deep: 1, deep_heavy: 2}}
`

// patient gives plans a second. At baseline's own p99, a front end on a busy machine rightly holds them all back.
func patient(t *testing.T, o Options) Options {
	t.Helper()
	p, err := o.newPlan(0, raw.Treated)
	if err != nil {
		t.Fatal(err)
	}
	o.Config = bytes.Replace(p.setup.Config, []byte("home: {}"), []byte("home: {cutoff: 1s, allow_slower_p99: true}"), 1)
	if bytes.Equal(o.Config, p.setup.Config) {
		t.Fatal("the endpoint is not in the configuration")
	}
	return o
}

// lengthen waits for extra work, which a run of fixed length cannot do: the first cutoff takes 5 s or
// more, and a busy front end then holds most plans back. It doubles the run once, or on a busy machine until nothing is
// missing, and returns what the longest still lacked. A run that fails the test is the last. Package sim tests how soon work starts.
func lengthen(t *testing.T, seconds int, run func(seconds int) (missing error)) error {
	t.Helper()
	const longest = 64
	for first := seconds; ; seconds = 2*seconds + 1 {
		busy := slowtest.WatchMachine(t)
		missing := run(seconds)
		if missing == nil || t.Failed() || seconds > first && !busy() {
			return missing
		}
		if 2*seconds >= longest {
			return errors.Join(missing, errBusy)
		}
		t.Logf("in %d s, %v", seconds, missing)
	}
}

func TestPairOnRealProcessesKeepsItsPromises(t *testing.T) {
	slowtest.Sweep(t)
	if err := lengthen(t, 12, func(seconds int) error { return keepsItsPromises(t, seconds, patient) }); err != nil {
		t.Error(err)
	}
}

func TestPairKeepsItsPromisesAtTheDefaultCutoff(t *testing.T) {
	slowtest.RealTime(t)
	err := lengthen(t, 9, func(seconds int) error {
		return keepsItsPromises(t, seconds, func(_ *testing.T, o Options) Options { return o })
	})
	if err != nil {
		t.Error(err)
	}
}

var errBusy = errors.New("the machine was short of CPU")

// keepsItsPromises fails the test on any breach. It returns an error if no plan was served or no record acknowledged.
func keepsItsPromises(t *testing.T, seconds int, adjust func(*testing.T, Options) Options) (missing error) {
	t.Helper()
	s := parse(t, fmt.Sprint("duration_s: ", seconds)+gentle+`events:
  - {at_s: 1, kind: crash, target: [value_store], how: power_loss, for_s: 0.3}
  - {at_s: 2, kind: reclaim, target: [opportunistic], how: silent, for_s: 0.5}
  - {at_s: 3, kind: network, target: [opportunistic], delay_ms: 2, for_s: 0.5}`)
	out := t.TempDir()
	o := Options{Scenario: s, Shape: scenario.Shape{Hosts: 6}, Timed: true, Out: out, Pairs: 1, ExactPairs: true, RoundTrip: scenario.RoundTrip(2 * time.Millisecond)}
	rep, err := Run(t.Context(), adjust(t, o))
	if err != nil {
		t.Fatal(err)
	}
	for _, p := range []report.Promise{report.NoFailures, report.Purity, report.Durability} {
		if rep.Promises[p] != report.Hold {
			t.Errorf("%s is %s: %s", p, rep.Promises[p], rep.Evidence[p])
		}
	}
	if !(rep.RoundTrip.ControlMs >= 2 && rep.RoundTrip.TreatedMs >= 2) {
		t.Errorf("the round trip was %v", rep.RoundTrip)
	}
	if c := rep.Cost; !(c.FrontEndCPURatio > 0 && c.ControlPlaneCores > 0 && c.FrontEndMessagesPerRequest > 0) {
		t.Errorf("the cost was: %v", c)
	}
	pairs, err := raw.Open(out)
	if err != nil {
		t.Fatal(err)
	}
	firings, extraInControl := 0, 0
	_ = pairs[0].Treated.Firings.Each(func(*raw.Firing) { firings++ })
	_ = pairs[0].Control.Works.Each(func(*raw.Work) { extraInControl++ })
	if firings != 2*(3+1+1) || extraInControl != 0 {
		t.Errorf("%d starts and ends of events, and %d pieces of extra work in the control", firings, extraInControl)
	}
	if left := childrenOf(os.Getpid()); len(left) > 0 {
		t.Errorf("processes %v are left", left)
	}
	if rep.Coverage > 0 && rep.Records.Acknowledged > 0 {
		return nil
	}
	reasons := map[string]int{}
	_ = pairs[0].Treated.Requests.Each(func(r *raw.Request) { reasons[r.Reason]++ })
	return fmt.Errorf("coverage is %v, with %d records acknowledged: %v", rep.Coverage, rep.Records.Acknowledged, reasons)
}

func TestAPairIsAddedToAFinishedRun(t *testing.T) {
	slowtest.Sweep(t)
	o := Options{Scenario: parse(t, "duration_s: 0.5"+gentle), Shape: scenario.Shape{Hosts: 3}, Timed: true, Ungated: true, Null: true, Out: t.TempDir(), Pairs: 1, ExactPairs: true}
	for pairs := 1; pairs <= 2; pairs++ {
		rep, err := Run(t.Context(), o)
		if err != nil {
			t.Fatal(err)
		}
		if o.Add = true; rep.Pairs != pairs || rep.Seeds[pairs-1] != o.seed(pairs-1) {
			t.Fatalf("run %d left %d pairs, of seeds %v", pairs, rep.Pairs, rep.Seeds)
		}
	}
}

const labOutVar = "EBB_TEST_LAB_OUT"

func TestNoProcessOutlivesAKilledLab(t *testing.T) {
	slowtest.Sweep(t)
	if out := os.Getenv(labOutVar); out != "" {
		s := parse(t, "duration_s: 120"+gentle+"events: [{at_s: 0, kind: stall, target: [opportunistic, relay]}]")
		_, err := Run(context.Background(), Options{
			Scenario: s, Shape: scenario.Shape{Hosts: 3}, Timed: true, Out: out,
			Observer: Observer{Second: func(Second) { fmt.Println("running") }},
		})
		t.Fatal(err)
	}
	lab := exec.CommandContext(t.Context(), os.Args[0], "-test.run="+t.Name())
	lab.Env = append(os.Environ(), labOutVar+"="+t.TempDir())
	output, err := lab.StdoutPipe()
	if err != nil {
		t.Fatal(err)
	}
	if err := lab.Start(); err != nil {
		t.Fatal(err)
	}
	if line, _ := bufio.NewReader(output).ReadString('\n'); line != "running\n" {
		t.Fatalf("the lab said %q", line)
	}
	nodes, stopped := childrenOf(lab.Process.Pid), false
	for since := time.Now(); !stopped && time.Since(since) < time.Minute; time.Sleep(10 * time.Millisecond) {
		stopped = slices.ContainsFunc(nodes, func(pid int) bool { state, _ := stateOf(pid); return state == "T" })
	}
	// Where the clients have a core of their own, one more process keeps it awake.
	if len(nodes) != 13 && len(nodes) != 14 || !stopped {
		t.Errorf("the lab has %d nodes; any stopped: %v", len(nodes), stopped)
	}
	_ = lab.Process.Kill()
	_ = lab.Wait()
	deadline := time.Now().Add(time.Minute)
	for _, pid := range nodes {
		for state, _ := stateOf(pid); state != "" && state != "Z"; state, _ = stateOf(pid) {
			if time.Sleep(10 * time.Millisecond); time.Now().After(deadline) {
				t.Errorf("process %d outlived the lab in state %s", pid, state)
				_ = syscall.Kill(pid, syscall.SIGKILL)
				break
			}
		}
	}
}

// stateOf returns no state for a process that has gone.
func stateOf(pid int) (state string, parent int) {
	stat, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	if err != nil {
		return "", 0
	}
	fields := strings.Fields(string(stat[bytes.LastIndexByte(stat, ')')+1:]))
	parent, _ = strconv.Atoi(fields[1])
	return fields[0], parent
}

func childrenOf(pid int) (children []int) {
	dirs, _ := filepath.Glob("/proc/[0-9]*")
	for _, dir := range dirs {
		child, _ := strconv.Atoi(filepath.Base(dir))
		if _, parent := stateOf(child); parent == pid {
			children = append(children, child)
		}
	}
	return children
}

func TestAnInterleavedPairWhoseClientsAreKilled(t *testing.T) {
	slowtest.Alone(t)
	if err := lengthen(t, 7, func(seconds int) error { return interleavesAndKills(t, seconds) }); err != nil {
		t.Error(err)
	}
}

// interleavesAndKills fails the test on any breach. It returns an error if a run attempted no plan or logged no cutoff.
func interleavesAndKills(t *testing.T, seconds int) (missing error) {
	t.Helper()
	s := parse(t, fmt.Sprintf("duration_s: %d%sevents: [{at_s: %d.5, kind: crash, target: [clients], for_s: 0.1}]", seconds, gentle, seconds-1))
	out := t.TempDir()
	rep, err := Run(t.Context(), Options{Scenario: s, Shape: scenario.Shape{Hosts: 6}, Timed: true, Out: out, Pairs: 1, ExactPairs: true, Interleave: true})
	if err != nil {
		t.Fatal(err)
	}
	if f := rep.Failures; f.Treated == f.TreatedInHand || f.Treated-f.TreatedInHand != f.Control-f.ControlInHand || rep.Promises[report.Purity] != report.Hold {
		t.Errorf("%+v; %s", f, rep.Evidence)
	}
	pairs, err := raw.Open(out)
	if err != nil {
		t.Fatal(err)
	}
	for _, run := range []*raw.Recording{pairs[0].Control, pairs[0].Treated} {
		var attempts [2]int
		held := 0
		_ = run.Requests.Each(func(r *raw.Request) { attempts[r.Scheduled/time.Second%2] += min(int(r.Plan), 1) })
		_ = run.Helds.Each(func(h *raw.Held) { held += min(int(h.Cutoff), 1) })
		seen := fmt.Errorf("the %s run made %v attempts in even and odd seconds, and logged %d cutoffs", run.Run.Arm, attempts, held)
		if on := map[raw.Arm]int{raw.Control: 1}[run.Run.Arm]; attempts[1-on] > 0 {
			t.Error(seen)
		} else if attempts[on] == 0 || held == 0 {
			missing = errors.Join(missing, seen)
		}
	}
	return missing
}
