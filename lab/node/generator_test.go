package node

import (
	"testing"
	"time"

	"github.com/lanternfeed/ebb/lab/scenario"
)

func TestAKilledProcessLosesItsRequestsByTheSchedule(t *testing.T) {
	s, err := scenario.Parse([]byte("{schema: 1, name: kill, duration_s: 20, groups: {some: {pool: clients, fraction: 0.5}}, events: [{at_s: 5, kind: crash, target: [some], for_s: 2}]}"))
	if err != nil {
		t.Fatal(err)
	}
	f, err := s.Size(scenario.Shape{Hosts: 25}, 1)
	if err != nil {
		t.Fatal(err)
	}
	events, targets := f.Timeline(nil), make([]Target, 2)
	for client := range f.Clients {
		if events.Kill(client, 0) != nil {
			targets[0].Clients = []int{client}
		} else {
			targets[1].Clients = []int{client}
		}
	}
	const lost = -1
	for ms, want := range map[time.Duration][2]int{4999: {0, 0}, 5001: {lost, lost}, 6999: {lost, lost}, 7001: {1, lost}, 8001: {0, 0}} {
		for i, among := range [][]Target{targets, targets[:1]} {
			to, ok := route(f, among, 0, 1, ms*time.Millisecond, events, nil)
			if ok != (want[i] != lost) || ok && to != want[i] {
				t.Errorf("at %d ms, among %d: sent to %d (%v)", ms, len(among), to, ok)
			}
		}
	}
}

func TestARestartingProcessesRequestsStayInTheirZoneAndService(t *testing.T) {
	s, err := scenario.Parse([]byte("{schema: 1, name: zones, duration_s: 20, fleet: {zones: {a: {}, b: {}}}, others: {x: {rate: 0.01, latency_ms: 1}}}"))
	if err != nil {
		t.Fatal(err)
	}
	f, err := s.Size(scenario.Shape{Hosts: 50}, 1)
	if err != nil {
		t.Fatal(err)
	}
	targets := []Target{{"home", []int{0}}, {"far", []int{1}}, {"other", f.OtherClients[0]}, {"near", []int{2}}}
	for want, avoid := range map[string][]string{"near": {"home"}, "far": {"home", "near"}} {
		for id := range uint64(8) {
			if to, _ := route(f, targets, 0, id, time.Second, nil, avoid); targets[to].Addr != want {
				t.Errorf("without %v, request %d went to %s", avoid, id, targets[to].Addr)
			}
		}
	}
}
