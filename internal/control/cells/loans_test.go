package cells

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// lenders is a region whose places each have some replicas, and want some.
type lenders struct {
	region
	need *Need
}

func newLenders() *lenders {
	// The price halves each time that the cores double, much as in the lab's scenarios.
	values := Tabulate(func(fill float64) float64 { return math.Log1p(20*fill) / math.Log1p(20) })
	l := &lenders{need: &Need{Pool: "replica", Values: values, Cutoff: 40 * time.Millisecond}}
	l.zones.Needs = []*Need{l.need}
	return l
}

func (l *lenders) place(at Place, replicas int, wanted float64) {
	first := len(l.records)
	l.addIn(at.Zone, "serving", 2)
	l.addIn(at.Zone, "replica", replicas)
	for _, r := range l.records[first:] {
		r.Cell, r.Opportunistic = at.Cell, r.Pool == "replica"
	}
	if l.need.Demand = append(l.need.Demand, Want{at, wanted}); at.Cell == "" {
		l.addClients(at.Zone, 5)
	}
}

// has returns the replicas of a place, and how many of them are in other zones. A shared one counts in part.
func (l *lenders) has(at Place) (replicas, far float64) {
	for _, r := range ReachOf(l.records)["replica"] {
		if slices.ContainsFunc(r.Serves, func(p Place) bool { return p == at || p.Cell != "" && p.Cell == at.Cell }) {
			if replicas += r.Cores / float64(len(r.Serves)); r.Zone != at.Zone {
				far += r.Cores / float64(len(r.Serves))
			}
		}
	}
	return replicas, far
}

func (l *lenders) expectReplicas(t *testing.T, at Place, least, most float64) {
	t.Helper()
	if got, _ := l.has(at); got < least || got > most {
		t.Errorf("%v has %.3g replicas, want %g to %g", at, got, least, most)
	}
}

var zoneA, zoneB, zoneC = Place{Zone: "a"}, Place{Zone: "b"}, Place{Zone: "c"}

func lopsided() *lenders {
	l := newLenders()
	l.place(zoneA, 45, 80)
	l.place(zoneB, 15, 80)
	l.place(zoneC, 0, 80)
	return l
}

func TestReplicasCrossZonesAsFarAsThatPays(t *testing.T) {
	for name, c := range map[string]struct {
		bytesCost   float64
		delay       time.Duration
		least, most float64
	}{
		"free":           {0, time.Millisecond, 17, 20},
		"dear bytes":     {2, time.Millisecond, 3, 8},
		"ruinous bytes":  {10, time.Millisecond, 0, 0},
		"a long way":     {0, 15 * time.Millisecond, 4, 10},
		"another region": {0, 80 * time.Millisecond, 0, 0},
	} {
		t.Run(name, func(t *testing.T) {
			l := lopsided()
			l.need.BytesCost, l.need.Delays = c.bytesCost, map[Route]time.Duration{{"a", "c"}: c.delay, {"b", "c"}: c.delay}
			l.run(10 * time.Second)
			l.expectReplicas(t, zoneC, c.least, c.most)
			if _, far := l.has(zoneA); far > 0 {
				t.Errorf("the richest zone borrows %g replicas", far)
			}
		})
	}
}

func TestANamedCellBorrowsInItsOwnZoneFirstAndGivesBack(t *testing.T) {
	l, poor, rich, away := newLenders(), Place{"a", "poor"}, Place{"a", "rich"}, Place{"b", "away"}
	l.place(poor, 0, 20)
	l.place(rich, 10, 20)
	l.place(away, 6, 20)
	l.run(10 * time.Second)
	if replicas, far := l.has(poor); replicas < 4 || far > 0 {
		t.Errorf("the cell has borrowed %g replicas, %g of them from afar", replicas, far)
	}
	l.need.Demand[0].Cores = 0
	l.run(2 * FormEvery)
	l.expectReplicas(t, poor, 0, 0)
	l.need.Demand[2].Cores = 12
	l.run(2 * FormEvery)
	l.expectReplicas(t, rich, 10, 10)
}

func TestNamedAndFormedCellsLendToEachOther(t *testing.T) {
	for _, places := range [][2]Place{{{}, {Cell: "x"}}, {{Cell: "x"}, {}}, {zoneA, {"b", "x"}}, {{"b", "x"}, zoneA}} {
		l := newLenders()
		l.place(places[0], 12, 0)
		l.place(places[1], 0, 20)
		l.run(10 * time.Second)
		l.expectReplicas(t, places[1], 12, 12)
		l.zones.Needs = nil
		l.run(vacantFor + 2*FormEvery)
		l.expectReplicas(t, places[0], 12, 12)
	}
}

func TestALoneReplicaIsShared(t *testing.T) {
	l := newLenders()
	for i, at := range []Place{zoneA, zoneB, zoneC} {
		l.place(at, max(1-i, 0), 2)
	}
	l.run(10 * time.Second)
	for _, at := range []Place{zoneA, zoneB, zoneC} {
		l.expectReplicas(t, at, 0.3, 0.4)
	}
}

func TestLoansOutlastNoiseAndAChangeOfLeader(t *testing.T) {
	for seed := range uint64(20) {
		l, random := newLenders(), rand.New(rand.NewPCG(seed, 0))
		for i := range 2 + random.IntN(12) {
			l.place(Place{fmt.Sprint(i % 3), fmt.Sprint("cell", i)}, random.IntN(12), 5+40*random.Float64())
		}
		usual := slices.Clone(l.need.Demand)
		shake := func(seconds int) {
			for range seconds {
				for i, w := range usual {
					l.need.Demand[i].Cores = w.Cores * (1 + 0.015*random.NormFloat64())
				}
				l.run(FormEvery)
			}
		}
		shake(60)
		l.moves, l.zones = 0, Zones{}
		shake(10)
		l.zones.Needs = []*Need{l.need}
		if shake(60); l.moves > 4 {
			t.Errorf("seed %d: %d of %d gates moved", seed, l.moves, len(l.records))
		}
	}
}

func BenchmarkLending(b *testing.B) {
	l := newLenders()
	for i := range 1200 {
		l.place(Place{fmt.Sprint(i % 3), fmt.Sprint("cell", i)}, []int{11, 4, 0}[i%3], 20)
		l.addIn(fmt.Sprint(i%3), "serving", 18)
	}
	l.run(10 * time.Second)
	for b.Loop() {
		l.now = l.now.Add(FormEvery)
		l.zones.Form(l.now, l.records, nil)
		ReachOf(l.records)
	}
}

func TestAZoneWithFewRequestsAndNoGatesSharesAReplica(t *testing.T) {
	l := newLenders()
	l.place(zoneA, 3, 12)
	l.addClients("c", 1)
	l.need.Demand = append(l.need.Demand, Want{zoneC, 0.05})
	l.run(10 * time.Second)
	l.expect(t, "c", "replica", "a")
	l.expectReplicas(t, zoneC, 0.5, 0.5)
}

func TestLoansGoByWhatStopsAndLimitsLeaveOfAReplica(t *testing.T) {
	for _, c := range []struct {
		allowed     Allowed
		least, most float64
	}{
		{Allowed{"a": 0.9}, 20, 32},
		{Allowed{"a": 0.1}, 0, 2},
		{Allowed{"a": 0}, 0, 0},
		{Allowed{"b": 0}, 0, 0},
	} {
		l := newLenders()
		l.place(zoneA, 0, 240)
		l.place(zoneB, 40, 100)
		l.run(10 * time.Second)
		l.need.Allowed = c.allowed
		l.run(2 * FormEvery)
		l.expectReplicas(t, zoneA, c.least, c.most)
	}
}
