package scenario

import (
	"reflect"
	"slices"
	"testing"
	"time"
)

func size(t *testing.T, fields string, shape Shape, seed uint64) *Fleet {
	t.Helper()
	f, err := parse(t, fields).Size(shape, seed)
	if err != nil {
		t.Fatal(err)
	}
	return f
}

func TestSizes(t *testing.T) {
	for shape, want := range map[Shape][7]int{
		{Hosts: 25}:              {16, 4, 5, 1500, 83, 1, 4},
		{Hosts: 3000}:            {1920, 480, 600, 180_000, 10_000, 120, 4},
		{Hosts: 3000, Cells: 30}: {1920, 480, 600, 180_000, 10_000, 30, 16},
		{Hosts: 6, HostCores: 4}: {4, 1, 1, 1500, 83, 1, 1},
		{Hosts: 3}:               {1, 1, 1, 150, 8, 1, 1},
	} {
		f := size(t, "", shape, 1)
		if got := [7]int{len(f.Pool(Serving)), len(f.Pool(Feature)), len(f.Pool(Opportunistic)), int(f.PeakRPS), f.Clients, len(f.Cells), f.Shards}; got != want {
			t.Errorf("%+v: got %v, want %v", shape, got, want)
		}
		for _, cell := range f.Cells {
			if len(cell.Feature) != f.Shards || len(cell.Serving) == 0 {
				t.Errorf("%+v: cell %+v", shape, cell)
			}
		}
	}
	for _, shape := range []Shape{{Hosts: 2}, {Hosts: 25, HostCores: -1}, {Hosts: 25, Cells: 3}} {
		if _, err := parse(t, "").Size(shape, 1); err == nil {
			t.Errorf("%+v was accepted", shape)
		}
	}
}

func TestGroupsAreDisjointSeededAndNeverEmpty(t *testing.T) {
	const groups = `
traffic: {idle_clients: 2}
groups:
  most: {pool: opportunistic, fraction: 0.99, speed: 2}
  tiny: {pool: opportunistic, fraction: 0.001}
  top: {pool: feature, fraction: 0.25}
  busy: {pool: clients, fraction: 0.1}
`
	f := size(t, groups, Shape{Hosts: 100}, 1)
	most, tiny := f.Members["most"], f.Members["tiny"]
	if len(most.Hosts) != 19 || len(tiny.Hosts) != 1 || most.HasHost(tiny.Hosts[0]) || f.Hosts[most.Hosts[0]].Speed != 2 || f.Hosts[tiny.Hosts[0]].Speed != 1 {
		t.Errorf("most %v, tiny %v", most, tiny)
	}
	top := f.Members["top"].Hosts
	if len(top) != 4 || slices.ContainsFunc(top, func(h int) bool { return f.Hosts[h].Shard != f.Hosts[top[0]].Shard }) {
		t.Errorf("top is not one whole shard: %v", top)
	}
	if busy := f.Members["busy"].Clients; len(busy) != 33 || slices.Max(busy) >= f.Clients || len(f.Members["clients"].Clients) != 999 {
		t.Errorf("busy %v", busy)
	}
	if !reflect.DeepEqual(f.Members, size(t, groups, Shape{Hosts: 100}, 1).Members) || reflect.DeepEqual(f.Members, size(t, groups, Shape{Hosts: 100}, 2).Members) {
		t.Error("groups do not follow the seed")
	}
}

func TestTimeline(t *testing.T) {
	f := size(t, `
events:
  - {after: first, delay_s: 0.5, kind: false_notice, target: [opportunistic]}
  - {id: first, at_s: 20, until_s: 30, trigger: {when: attempts_rise, by: 0.2, from_s: 5}, kind: crash, target: [controller, feature]}
  - {at_s: 40, for_s: 1, repeat: {every_s: 8, times: 5, jitter_s: 0.5}, kind: stall, target: [opportunistic], spread_ms: 40}
  - {at_s: 0, kind: budget, share: 0.1}
`, Shape{Hosts: 25}, 1)
	times := func(tl Timeline) (got [][2]float64) {
		for _, o := range tl[:4] {
			got = append(got, [2]float64{o.Start.Seconds(), o.End.Seconds()})
		}
		return got
	}
	planned := f.Timeline(nil)
	if got := times(planned); !slices.Equal(got, [][2]float64{{0, 60}, {20, 30}, {20.5, 21.5}, {40, 41}}) || len(planned) != 6 {
		t.Errorf("planned: %v of %d", got, len(planned))
	}
	if got := times(f.Timeline(Triggered{1: 7 * time.Second})); !slices.Equal(got, [][2]float64{{0, 60}, {7, 30}, {7.5, 8.5}, {40, 41}}) {
		t.Errorf("triggered: %v", got)
	}
	if o := planned[5]; o.Round != 2 || o.Start == 56*time.Second || (o.Start-56*time.Second).Abs() > time.Second/2 || o.Reaches(4, 5) != o.Start+40*time.Millisecond {
		t.Errorf("third round: %+v", o)
	}
	if o := planned[1]; o.How != Kill || !o.On.HasRole(Controller) || !slices.Equal(o.On.Hosts, f.Pool(Feature)) {
		t.Errorf("crash: %+v", o)
	}
}

func TestOutagesJoinAndCoverOnlyThoseCutOff(t *testing.T) {
	outages := size(t, `
events:
  - {at_s: 1, for_s: 9, kind: crash, target: [controller_leader, one_relay]}
  - {at_s: 10, for_s: 3, kind: stall, target: [relay]}
  - {at_s: 12, for_s: 4, kind: partition, from: [controller], to: [clients]}
  - {at_s: 30, for_s: 4, kind: partition, from: [serving], to: [clients]}
`, Shape{Hosts: 25}, 1).Timeline(nil).Outages()
	for at, want := range map[time.Duration][2]time.Duration{5: {}, 11: {10, 16}, 15: {10, 16}, 16: {}, 31: {}} {
		start, end, cut := outages.OfClient(3, at*time.Second)
		if cut != (want[1] > 0) || cut && (start != want[0]*time.Second || end != want[1]*time.Second) {
			t.Errorf("at %d s: %v to %v, %v", at, start, end, cut)
		}
	}
	if _, _, cut := outages.OfHost(3, 15*time.Second); cut {
		t.Error("a host is cut off by the clients' partition")
	}
}

func TestWatchFiresOnARelativeRise(t *testing.T) {
	var w Watch
	trigger := &Trigger{By: 0.2, FromS: 7}
	for now := time.Duration(0); now < 20*time.Second; now += WatchStep {
		if w.Fires(trigger, now) {
			if now != 10500*time.Millisecond { // half a second at 30 lifts 20 past 24
				t.Errorf("fired at %v", now)
			}
			return
		}
		w.Add(now, 100, 20+10*int(now/(10*time.Second)))
	}
	t.Error("never fired")
}
