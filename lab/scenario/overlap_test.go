package scenario

import (
	"testing"
	"time"
)

func TestOverlappingOutagesCountFromTheLastLeaseThatCouldArrive(t *testing.T) {
	const cut = "{kind: partition, from: [controller], to: [clients], "
	for name, tc := range map[string]struct {
		events    string
		at, start time.Duration
	}{
		"still cut":                  {cut + "at_s: 1, until_s: 9}, {kind: crash, target: [controller], at_s: 3}", 8, 1},
		"healed, relays have leases": {cut + "at_s: 1, until_s: 4}, {kind: crash, target: [controller], at_s: 3}", 8, 3},
		"healed, relays are gone":    {cut + "at_s: 1, until_s: 4}, {kind: crash, target: [relay], at_s: 3}", 8, 1},
		"cut after the crash":        {cut + "at_s: 3, until_s: 9}, {kind: crash, target: [controller], at_s: 1, until_s: 4}", 8, 1},
		"answers held, and released": {cut + "at_s: 1, until_s: 4, on_heal: deliver_late}, {kind: crash, target: [relay], at_s: 3}", 8, 3},
		"answers still held":         {cut + "at_s: 1, until_s: 9, on_heal: deliver_late}, {kind: crash, target: [relay], at_s: 3}", 8, 1},
		"requests held too":          {cut + "at_s: 1, until_s: 4, on_heal: deliver_late, both_ways: true}, {kind: crash, target: [relay], at_s: 3}", 8, 1},
		"held twice":                 {cut + "at_s: 1, until_s: 4, on_heal: deliver_late}, " + cut + "at_s: 3, until_s: 9, on_heal: deliver_late}", 8, 1},
		"held, then dropped":         {cut + "at_s: 1, until_s: 4, on_heal: deliver_late}, " + cut + "at_s: 3, until_s: 9}", 8, 1},
		"released, but cannot ask":   {cut + "at_s: 1, until_s: 4, on_heal: deliver_late}, {kind: partition, from: [clients], to: [relay], at_s: 3}", 8, 3},
		"cut as the crash ends":      {cut + "at_s: 4, until_s: 9}, {kind: crash, target: [controller], at_s: 1, until_s: 4}", 8, 1},
		"cut with the relays":        {"{kind: partition, from: [clients, relay], to: [relay], at_s: 1}", 8, 1},
		"cut twice":                  {cut + "at_s: 1, until_s: 4}, " + cut + "at_s: 3, until_s: 9}", 8, 1},
	} {
		s, err := Parse([]byte("schema: 1\nname: t\nstory: t\nseed: 1\nduration_s: 20\nwarmup_s: 1\nevents: [" + tc.events + "]"))
		if err != nil {
			t.Fatal(err)
		}
		f, err := s.Size(Shape{Hosts: StandardHosts}, 1)
		if err != nil {
			t.Fatal(err)
		}
		if start, _, ok := f.Timeline(nil).Outages().OfClient(0, tc.at*time.Second); !ok || start != tc.start*time.Second {
			t.Errorf("%s: the outage counts from %v (%v), want %d s", name, start, ok, tc.start)
		}
	}
}
