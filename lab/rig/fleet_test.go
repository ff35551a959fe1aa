//go:build linux

package rig

import (
	"fmt"
	"slices"
	"testing"

	"github.com/lanternfeed/ebb/internal/base/slowtest"
	"github.com/lanternfeed/ebb/lab/node"
	"github.com/lanternfeed/ebb/lab/report"
	"github.com/lanternfeed/ebb/lab/scenario"
)

// untidy uses every field of a real fleet that needs something of the rig. Like gentle, its callers wait long.
const untidy = `
fleet: {hosts: 12, serving: 0.5, feature: 0.34, opportunistic: 0.16, cells: formed, zones: {west: {replicas: 0}, east: {}}}
service:
  timeout_ms: 20000
  baseline_cpu_ms: 30
  rate_per_core: 10
  shards: 2
  fan_out: all
  feature_hosts: store
  candidate_bytes: 64
  batch: {max: 4, fixed_ms: 5, wait_ms: 1}
segments:
  all: {share: 1, users: 1, user_sigma: 1, deadline_ms: 2000, outcome_base: 5, uplift: {heavy: 1, deep: 1, deep_heavy: 2}}
value: {features: {count: 2, explains: 0.5}}
others:
  reports: {rate: 0.2, latency_ms: 5, feature_cost: 0.1}
events:
  - {at_s: 0.5, kind: other, name: reports, probability: 1, for_s: 1}
  - {at_s: 0.5, kind: neighbor, target: [feature], pick: 1, share: 0.2}
  - {at_s: 1, kind: crash, target: ["zone:east"], how: power_loss, failover_s: 0.5, for_s: 1}
`

func TestARealFleetOnRealProcesses(t *testing.T) {
	slowtest.Sweep(t)
	runRealFleet(t, false)
}

func TestAZoneThatDiesHasHeldNoReply5msTooLong(t *testing.T) {
	slowtest.RealTime(t)
	runRealFleet(t, true)
}

// runRealFleet judges how long the killed front ends had held their replies only if it is punctual, since any stall adds to that.
func runRealFleet(t *testing.T, punctual bool) {
	err := lengthen(t, 12, func(seconds int) error {
		o := Options{Scenario: parse(t, fmt.Sprint("duration_s: ", seconds)+untidy), Timed: true, Out: t.TempDir(), Pairs: 1, ExactPairs: true}
		rep, err := Run(t.Context(), patient(t, o))
		if err != nil {
			t.Fatal(err)
		}
		f := rep.Failures
		excused := !punctual && f.Overheld > 0 && f.Treated == f.TreatedInHand && f.Control == f.ControlInHand
		for _, p := range []report.Promise{report.NoFailures, report.Purity} {
			if rep.Promises[p] != report.Hold && (p != report.NoFailures || !excused) {
				t.Errorf("%s is %s: %s", p, rep.Promises[p], rep.Evidence[p])
			}
		}
		if other := rep.Others[0]; rep.Records.Lost > 0 || other.Injected == 0 || other.ControlFailures+other.TreatedFailures > 0 {
			t.Errorf("records %+v, and the other service %+v", rep.Records, other)
		}
		// The west has no replica, so its heavy plans leave it.
		if !(rep.Zones[0].CrossZoneShare > 0 && rep.Zones[1].Coverage > 0) {
			return fmt.Errorf("the zones are %+v", rep.Zones)
		}
		return nil
	})
	if err != nil {
		t.Error(err)
	}
}

func TestProxiesAndNeighborsShareTheirHostsCores(t *testing.T) {
	f, err := parse(t, "duration_s: 5"+untidy).Size(scenario.Shape{}, 1)
	if err != nil {
		t.Fatal(err)
	}
	cores := make([]int, 16)
	for i := range cores {
		cores[i] = i
	}
	seats, counts := layOut(f, &node.Setup{}, &Machines{}), map[node.Role]int{}
	if _, err := assignCores(seats, cores, 1, false); err != nil {
		t.Fatal(err)
	}
	for _, s := range seats {
		counts[s.Role]++
		if (s.Role == node.Proxy || s.Role == node.Neighbor) && !slices.Equal(s.cores, seats[s.Host].cores) {
			t.Errorf("%s has cores %v", s.Name, s.cores)
		}
		for _, c := range s.Clients {
			if f.ClientZone(c) != f.ClientZone(s.Clients[0]) || f.OtherOf(c) != f.OtherOf(s.Clients[0]) {
				t.Errorf("%s has clients %v", s.Name, s.Clients)
			}
		}
	}
	if counts[node.Proxy] != 2 || counts[node.Neighbor] != 1 {
		t.Errorf("got %v", counts)
	}
}

func TestAPickTakesWholeProcesses(t *testing.T) {
	s := parse(t, "duration_s: 30\nevents: [{at_s: 1, kind: crash, target: [clients], pick: 5, for_s: 1, repeat: {every_s: 2, times: 9}}]")
	p := laidOut(t, s, scenario.Shape{}, true, 1)
	for _, o := range p.fleet.Timeline(nil) {
		var taken []int
		for _, s := range p.seatsOf(&o, o.On, nil) {
			taken = append(taken, s.Clients...)
		}
		if slices.Sort(taken); !slices.Equal(taken, o.On.Clients) {
			t.Errorf("round %d picks %v, and takes %v", o.Round, o.On.Clients, taken)
		}
	}
}

func TestShortenKeepsTheOrderOfZones(t *testing.T) {
	if s, err := Shorten(parse(t, "duration_s: 5"+untidy), 4); err != nil || s.Fleet.Zones[0].Name != "west" || s.Fleet.Zones[0].Replicas != 0 {
		t.Errorf("got %+v, %v", s, err)
	}
}
