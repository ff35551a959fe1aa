//go:build linux

package rig

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/lanternfeed/ebb/internal/base/slowtest"
	"github.com/lanternfeed/ebb/lab/node"
	"github.com/lanternfeed/ebb/lab/raw"
	"github.com/lanternfeed/ebb/lab/report"
	"github.com/lanternfeed/ebb/lab/rig/proc"
	"github.com/lanternfeed/ebb/lab/scenario"
)

// unmodified burns so little that hosts keep up on a busy machine.
var unmodified = strings.Replace(gentle, "baseline_cpu_ms: 30", "baseline_cpu_ms: 3, yields: false", 1)

func TestEachUnmodifiedHostHasATwinAtItsOwnSpeed(t *testing.T) {
	s := parse(t, "duration_s: 9"+unmodified+"groups: {slow: {pool: serving, count: 1, speed: 0.5}}")
	p := laidOut(t, s, scenario.Shape{Hosts: 6}, false, 1)
	twins, d := p.withRole(node.Twin), newDirector(&cluster{plan: &plan{Options: &Options{Scenario: s}, fleet: p.fleet}})
	for _, twin := range twins {
		if host := &p.fleet.Hosts[twin.Host]; twin.host.proxy != twin || d.conditionLocked(node.Condition{}, twin).Speed != host.Speed {
			t.Errorf("%s is not like %s", twin.Name, host.Name)
		}
	}
	if bare := layOut(p.fleet, &node.Setup{Bare: true}, &Machines{}); len(twins) != 5 || len((&plan{seats: bare}).withRole(node.Twin)) > 0 {
		t.Errorf("%d twins, or some with no Ebb", len(twins))
	}
	_, err := Run(t.Context(), Options{Scenario: s, Timed: true, Out: t.TempDir()})
	if !errors.As(err, new(BadInput)) || !strings.Contains(err.Error(), "service.yields") {
		t.Errorf("with timed work: %v", err)
	}
}

func TestTwinsDoWholeWorkAndShareTheirHostsFate(t *testing.T) {
	slowtest.Alone(t)
	if cores, _ := proc.Cores(); len(cores) <= 4 {
		t.Skip("four hosts that burn need five cores")
	}
	err := lengthen(t, 15, func(seconds int) error {
		s := parse(t, fmt.Sprint("duration_s: ", seconds)+unmodified+`events:
  - {at_s: 2, kind: crash, target: [serving], how: graceful, pick: 1, for_s: 1}
  - {at_s: 5, kind: steal, target: [serving, feature], share: 0.1, burst_ms: 20, for_s: 2}`)
		out := t.TempDir()
		rep, err := Run(t.Context(), patient(t, Options{Scenario: s, Shape: scenario.Shape{Hosts: 4}, Out: out, Pairs: 1, ExactPairs: true}))
		if err != nil {
			t.Fatal(err)
		}
		if rep.Promises[report.NoFailures] != report.Hold || rep.Promises[report.Purity] == report.Broken || rep.PaidShare < 0.97 || len(childrenOf(os.Getpid())) > 0 {
			t.Errorf("%v; replies paid %v of their cost", rep.Evidence, rep.PaidShare)
		}
		pairs, err := raw.Open(out)
		if err != nil {
			t.Fatal(err)
		}
		worked := map[int]bool{}
		if _ = pairs[0].Treated.Works.Each(func(w *raw.Work) { worked[w.Host] = true }); !worked[0] || !worked[1] || !worked[2] {
			return fmt.Errorf("only hosts %v did extra work", worked)
		}
		return nil
	})
	if errors.Is(err, errBusy) {
		t.Skip("the idle class got no CPU: ", err)
	} else if err != nil {
		t.Error(err)
	}
}
