//go:build linux

package rig

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/base/slowtest"
	"github.com/lanternfeed/ebb/lab/node"
	"github.com/lanternfeed/ebb/lab/raw"
	"github.com/lanternfeed/ebb/lab/report"
	"github.com/lanternfeed/ebb/lab/scenario"
)

func TestOverlappingPausesAreCountedOnce(t *testing.T) {
	m := new(member)
	p := &pausable{members: []*member{m}, counters: new(node.Counters)}
	counted, asleep := &scenario.Event{Theft: scenario.Theft{Counted: true}}, &scenario.Event{Theft: scenario.Theft{Asleep: true}}
	p.change(counted, 1, 100)
	p.change(asleep, 1, 110)
	p.change(counted, -1, 130)
	if m.frozen != 1 {
		t.Errorf("%d reasons to be frozen", m.frozen)
	}
	p.change(asleep, -1, 135)
	c := p.counters
	if got := []int64{c.Stolen.Load(), c.Stopped.Load(), c.Asleep.Load(), c.CaughtUp.Load() - int64(catchUp), int64(m.frozen)}; !slices.Equal(got, []int64{30, 30, 5, 170, 0}) {
		t.Errorf("%v", got)
	}
}

func TestClientsThatArePausedApartShareNoProcess(t *testing.T) {
	processes := func(event string, alone bool) (n int) {
		f, err := parse(t, "duration_s: 9\nevents: [{at_s: 0, kind: steal, share: 0.1, burst_ms: 5, "+event+"}]").Size(scenario.Shape{Hosts: 100}, 1)
		if err != nil {
			t.Fatal(err)
		}
		for _, s := range layOut(f, &node.Setup{ClientProcesses: alone}, &Machines{}) {
			if s.Role != node.Clients {
				continue
			}
			n++
			if event == "target: [clients], scope: cell" && slices.ContainsFunc(s.Clients, func(c int) bool { return f.ClientCell(c) != f.ClientCell(s.Clients[0]) }) {
				t.Errorf("%s has clients of two cells", s.Name)
			}
		}
		return n
	}
	got := []int{processes("target: [serving]", false), processes("target: [serving]", true), processes("target: [clients]", false), processes("target: [clients], scope: cell", false)}
	if !slices.Equal(got, []int{12, 333, 333, 12}) {
		t.Errorf("%v", got)
	}
}

// A pause can only be late or long on a busy machine, and a call only slower, so these are lower bounds.
func TestRealProcessesArePausedAndTheirSlowCallsTraced(t *testing.T) {
	slowtest.Sweep(t)
	s := parse(t, "duration_s: 6"+gentle+`events:
  - {at_s: 0, kind: steal, scope: cell, target: [serving, feature, opportunistic, clients, dispatcher], share: 0.5, run_ms: 150, with_extra: 0.1}`)
	out := t.TempDir()
	rep, err := Run(t.Context(), Options{Scenario: s, Shape: scenario.Shape{Hosts: 6}, Timed: true, Out: out, Pairs: 1, ExactPairs: true})
	if err != nil {
		t.Fatal(err)
	}
	if rep.Promises[report.NoFailures] != report.Hold || rep.Promises[report.Purity] == report.Broken {
		t.Error(rep.Evidence)
	}
	pairs, err := raw.Open(out)
	if err != nil {
		t.Fatal(err)
	}
	for _, run := range []*raw.Recording{pairs[0].Control, pairs[0].Treated} {
		excused, interrupted := 0, time.Duration(0)
		_ = run.Requests.Each(func(r *raw.Request) {
			if r.Paused {
				excused++
			}
		})
		_ = run.Calls.Each(func(c *raw.Call) {
			if !slices.IsSorted([]time.Duration{c.Sent, c.Seen, c.Began, c.Done, c.Back}) {
				t.Errorf("%+v", *c)
			}
			interrupted = max(interrupted, c.Done-c.Began-c.CPU)
		})
		if p := run.Run.Pauses; p.Planned < 3*time.Second || p.Made == 0 || excused == 0 || interrupted < 100*time.Millisecond {
			t.Errorf("%s: %+v, with %d requests excused, and a call interrupted for %v", run.Run.Arm, p, excused, interrupted)
		}
	}
}
