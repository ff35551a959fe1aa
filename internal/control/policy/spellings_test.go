package policy

import (
	"testing"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/control/meter"
	"github.com/lanternfeed/ebb/internal/control/tail"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

func TestSpellingsOfAnEndpointShareOneCutoffAndOneRow(t *testing.T) {
	names, now := []string{"home", "Home", " home"}, mono.Time(second)
	b := New(nil, nil, now, 1)
	var baseline meter.Sketch
	baseline.Add(50 * ms)
	check := func(when string) {
		t.Helper()
		terms := b.Advance(now).Terms.GetEndpoints()
		if rows := b.Status(now).GetEndpoints(); len(rows) != 1 || rows[0].Name != "home" || len(terms) != len(names) {
			t.Fatalf("%s, status has %v, and the terms %v", when, rows, terms)
		}
		for _, name := range names {
			if got := named(terms, name).GetCutoffUs(); got == 0 || got != terms[0].CutoffUs {
				t.Errorf("%s, %q has a cutoff of %d µs in %v", when, name, got, terms)
			}
		}
	}
	// No spelling has enough requests for a cutoff of its own.
	for range tail.Samples - 1 {
		r := &pb.ClientReport{Requests: 3}
		for _, name := range names {
			r.Endpoints = append(r.Endpoints, &pb.EndpointReport{Name: name, Baseline: baseline.Proto()})
		}
		now = now.Add(50 * ms)
		b.Report(now, &pb.Report{Clients: r})
	}
	check("at first")
	b = New(nil, b.save(now), now, 2)
	b.InForce(now, 0)
	check("after a failover")
}
