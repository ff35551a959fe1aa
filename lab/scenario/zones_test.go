package scenario

import (
	"math"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/scenarios"
)

const threeZones = "fleet: {hosts: 150, zones: {a: {}, b: {}, c: {}}}\n"

func TestFleetScenariosSizeAgainFromTheirShape(t *testing.T) {
	for _, name := range scenarios.FleetNames() {
		s, err := Load(name)
		if err != nil {
			t.Fatal(err)
		}
		f, err := s.Size(Shape{}, s.Seed)
		if err != nil {
			t.Fatalf("%s: %v", name, err)
		}
		if again, err := s.Size(f.Shape, s.Seed); err != nil || !reflect.DeepEqual(f, again) || len(f.Hosts) != s.Fleet.Hosts {
			t.Errorf("%s differs when it is sized again: %v", name, err)
		}
	}
}

func TestZonesSplitByLargestRemainderInFileOrder(t *testing.T) {
	f := size(t, "fleet: {hosts: 155, zones: {west: {replicas: 3}, 1: {}, east: {replicas: 0}}}\nothers: {ads: {rate: 0.001, latency_ms: 5}}", Shape{}, 1)
	for z, want := range [][3]int{{33, 9, 23}, {33, 8, 8}, {33, 8, 0}} {
		var got [3]int
		zone := f.Zones[z]
		for _, h := range zone.Hosts {
			got[slices.Index(pools, f.Hosts[h].Pool)]++
			if f.Hosts[h].Zone != z || f.Cells[f.Hosts[h].Cell].Zone != z {
				t.Errorf("host %d is not in zone %d", h, z)
			}
		}
		if got != want || zone.Name != []string{"west", "1", "east"}[z] || len(zone.Cells) != 2 || len(zone.Shards) != 4 {
			t.Errorf("zone %d: %s has %v in %d cells", z, zone.Name, got, len(zone.Cells))
		}
		if !slices.ContainsFunc(zone.Clients, func(c int) bool { return f.OtherOf(c) != nil }) {
			t.Errorf("zone %s has no client of the other service", zone.Name)
		}
	}
	if f.Relays != 3 || f.AllClients() != f.Clients+3 {
		t.Errorf("%d relays and %d clients", f.Relays, f.AllClients())
	}
}

func TestBadFleetsAreRefusedByName(t *testing.T) {
	for fields, want := range map[string]string{
		"fleet: {zones: {a: {lod: 1}}}":                                    "fleet.zones.a.lod: unknown field",
		"fleet: {zones: {a: {replicas: 0}}}":                               "fleet.zones: replicas",
		"fleet: {zones: {01: {replicas: 3}}}":                              "fleet.zones.01: YAML",
		"fleet: {zones: {}}":                                               "fleet.zones:",
		"fleet: {zones: {a: {}, b: {}}}":                                   "service.shards: 25 hosts leave zone a",
		"fleet: {hosts: 100}\nservice: {shards: 8}":                        "service.shards: 100 hosts leave cell 0",
		"fleet: {hosts: 30.5}":                                             "fleet.hosts: must be a whole number",
		"fleet: {cells: formed}\nservice: {feature_scope: cell}":           "service.feature_scope:",
		"service: {batch: {fixed_ms: 1}}":                                  "service.batch.max: is required",
		"value: {features: {count: 3, explains: 0.5}}":                     "value.features.count: must be even",
		"groups: {g: {pool: serving, count: 1, fraction: 0.5}}":            "groups.g.count:",
		"groups: {g: {pool: serving, count: 17}}":                          "groups.g:",
		"groups: {g: {pool: serving, count: 1, zone: a}}":                  "groups.g.zone:",
		"groups: {g: {pool: serving, count: 1, cells: 2}}":                 "groups.g.cells:",
		"events: [{at_s: 1, kind: other, name: ads, slow: 2}]":             "events[0].name:",
		"events: [{at_s: 1, kind: crash, target: ['zone:a']}]":             "events[0].target:",
		"events: [{at_s: 1, kind: stall, target: [relay], pick: 1.5}]":     "events[0].pick:",
		"events: [{at_s: 1, kind: stall, target: [relay], rolling: true}]": "events[0].rolling:",
		"events: [{at_s: 1, kind: crash, target: [relay], failover_s: 1}]": "events[0].failover_s:",
	} {
		s, err := Parse([]byte(head + fields))
		if err == nil {
			_, err = s.Size(Shape{}, 1)
		}
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want %s", fields, err, want)
		}
	}
}

func TestNarrowGroups(t *testing.T) {
	f := size(t, threeZones+`groups:
  any:   {pool: serving, fraction: 0.5}
  in-b:  {pool: serving, fraction: 1, zone: b}
  two:   {pool: feature, count: 2, cells: 1}
  shard: {pool: feature, fraction: 0.25}
`, Shape{}, 1)
	if !slices.Equal(f.Members["in-b"].Hosts, f.Zones[1].Serving) {
		t.Errorf("in-b is %v", f.Members["in-b"])
	}
	if hosts := f.Members["any"].Hosts; len(hosts) != 48 || slices.ContainsFunc(hosts, f.Zones[1].HasHost) {
		t.Errorf("any is %v", hosts)
	}
	two, shard := f.Members["two"].Hosts, f.Members["shard"]
	if len(two) != 2 || len(shard.Hosts) != 6 || slices.ContainsFunc(two, func(h int) bool { return f.Hosts[h].Cell != 0 || shard.HasHost(h) }) {
		t.Errorf("two is %v, and shard is %v", two, shard)
	}
}

func TestPicksRollAndSkipWhatIsDown(t *testing.T) {
	f := size(t, `events:
  - {at_s: 1, kind: crash, target: [serving], pick: 0.2, rolling: true, for_s: 0.5, repeat: {every_s: 1, times: 16}}
  - {at_s: 1, kind: reclaim, target: [opportunistic], pick: 2, repeat: {every_s: 1, times: 4}}
  - {at_s: 1, kind: stall, target: [controller], pick: 1, rolling: true, for_s: 3, repeat: {every_s: 2, times: 3}}
`, Shape{}, 1)
	timeline := f.Timeline(nil)
	times := make([]int, 16)
	for _, o := range timeline.Only(Crash) {
		for _, h := range o.On.Hosts {
			times[h]++
		}
		if len(o.On.Hosts) != 3 || slices.Max(times) > slices.Min(times)+1 {
			t.Fatalf("round %d takes %v, which makes %v", o.Round, o.On.Hosts, times)
		}
	}
	var reclaimed []int
	for _, o := range timeline.Only(Reclaim) {
		reclaimed = append(reclaimed, o.On.Hosts...)
	}
	if slices.Sort(reclaimed); !slices.Equal(reclaimed, f.Pool(Opportunistic)) {
		t.Errorf("reclaimed %v", reclaimed)
	}
	for at, want := range map[time.Duration]bool{2: false, 3: true, 4: false, 5: true, 6: false} {
		if _, _, out := timeline.Outages().OfClient(0, at*time.Second); out != want {
			t.Errorf("at %d s, a majority of controllers is gone: %v", at, out)
		}
	}
}

func TestAZoneIsAllInItThatTheKindAppliesTo(t *testing.T) {
	f := size(t, threeZones+`events:
  - {at_s: 1, kind: crash, target: ["zone:b"], for_s: 1}
  - {at_s: 2, kind: reclaim, target: ["zone:b"]}
  - {at_s: 3, kind: neighbor, target: ["zone:b"], share: 0.5}
  - {at_s: 4, kind: disk, target: ["zone:b"], full: true}
  - {at_s: 5, kind: partition, from: ["zone:a"], to: ["zone:b", "zone:c"]}
`, Shape{}, 1)
	timeline := f.Timeline(nil)
	for i, want := range [][3]int{{50, 167, 3}, {10, 0, 0}, {50, 0, 0}, {0, 0, 2}} {
		if on := timeline[i].On; [3]int{len(on.Hosts), len(on.Clients), len(on.Servers)} != want {
			t.Errorf("%s takes %d hosts, %d clients and %v", timeline[i].Kind, len(on.Hosts), len(on.Clients), on.Servers)
		}
	}
	for client := range 3 {
		if _, _, out := timeline.Outages().OfClient(client, 6*time.Second); out != (f.ClientZone(client) == 0) {
			t.Errorf("client %d is cut off: %v", client, out)
		}
	}
}

func TestNeighborsAndCostsRampAndMultiply(t *testing.T) {
	timeline := size(t, `events:
  - {at_s: 0, kind: neighbor, target: [serving], share: 0.4, ramp_s: 10}
  - {at_s: 0, kind: neighbor, target: [serving], share: 0.5}
  - {at_s: 0, kind: cost, resource: feature, factor: 3, ramp_s: 10}
  - {at_s: 0, kind: cost, resource: feature, factor: 2}
`, Shape{}, 1).Timeline(nil)
	if stolen, cost := timeline.Stolen(0, 5*time.Second), timeline.CostFactor(Deep, StageFeature, 5*time.Second); math.Abs(stolen-0.6) > 1e-9 || cost != 4 {
		t.Errorf("stolen %v, cost %v", stolen, cost)
	}
}

func TestAStoreHasNoLeaseToLose(t *testing.T) {
	for hosts, want := range map[string]bool{"gated": true, "store": false, "hidden": false} {
		f := size(t, "events: [{at_s: 1, kind: partition, from: [controller], to: [feature]}]\nservice: {feature_hosts: "+hosts+"}", Shape{}, 1)
		if _, _, out := f.Timeline(nil).Outages().OfHost(f.Pool(Feature)[0], 10*time.Second); out != want {
			t.Errorf("a %s host is cut off: %v", hosts, out)
		}
	}
}
