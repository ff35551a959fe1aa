package services

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/base/knownbug"
	"github.com/lanternfeed/ebb/internal/base/slowtest"
	"github.com/lanternfeed/ebb/internal/client/choose"
	"github.com/lanternfeed/ebb/internal/control/advice"
	"github.com/lanternfeed/ebb/internal/control/cells"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

func gatesIn(zone, serves string) cells.Reach {
	return cells.Reach{Zone: zone, Serves: []cells.Place{{Zone: serves}}, Cores: 1}
}

func (w *world) scope(changes ...*pb.LoggedChange) {
	for i, c := range changes {
		c.Number = uint64(w.now) + uint64(i)
	}
	w.settings.Scoped = changes
}

func stopOf(plan, zone string) *pb.LoggedChange {
	return &pb.LoggedChange{Kind: pb.ChangeKind_CHANGE_KIND_SCOPED_STOP, Plan: plan, Zone: zone}
}

func limitOf(plan, zone string, limit float64) *pb.LoggedChange {
	return &pb.LoggedChange{Kind: pb.ChangeKind_CHANGE_KIND_SCOPED_LIMIT, Plan: plan, Zone: zone, Limit: limit}
}

func TestAShareHoldsInEachZoneAndShardHoweverUnevenTheTraffic(t *testing.T) {
	slowtest.Sweep(t)
	for _, sharded := range []bool{false, true} {
		t.Run(fmt.Sprint("sharded=", sharded), func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, fmt.Sprintf(`
pools: {model: {kind: opportunistic, sharded: %v}}
plans:
  a: {service: a, uses: {model: 20ms}, mode: live}
  b: {service: b, uses: {model: 20ms}, mode: live}
endpoints: {a0: {cutoff: 150ms, allow_slower_p99: true}}
services: {a: {shares: {model: 70%%}}}`, sharded), "a", "a", "a", "a", "b", "b", "b", "b")
			for i, n := range w.tenants {
				if n.rate = 200; i > 0 && i < 4 {
					n.rate = 4
				}
				if n.zone = fmt.Sprint(i % 4); sharded {
					n.zone, n.shard = "z", n.zone
				}
				if at := gatesIn(n.zone, n.zone); i < 4 {
					at.Shard = n.shard
					w.reach = append(w.reach, at)
				}
			}
			w.settle(50 * time.Second)
			used := func(i int) float64 { return w.tenants[i].attempts * cost.Seconds() }
			if used(0) < 0.68 || used(4) < 0.25 || used(4) > 0.45 || used(5) < 0.85 {
				t.Errorf("where both are busy they use %.2f and %.2f, and elsewhere the second uses %.2f", used(0), used(4), used(5))
			}
		})
	}
}

func TestAPlansLimitHoldsInTheZoneOrShardThatHasItsTraffic(t *testing.T) {
	for _, sharded := range []bool{false, true} {
		t.Run(fmt.Sprint("sharded=", sharded), func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, strings.Replace(twoServices, "opportunistic", fmt.Sprint("opportunistic, sharded: ", sharded), 1), "a", "a", "a", "a")
			for i, n := range w.tenants {
				if n.rate = 200; i > 0 {
					n.rate = 4
				}
				if n.zone = fmt.Sprint(i); sharded {
					n.zone, n.shard = "z", n.zone
				}
				at := gatesIn(n.zone, n.zone)
				at.Shard = n.shard
				w.reach = append(w.reach, at)
			}
			w.scope(limitOf("a", "", 0.2))
			w.settle(20 * time.Second)
			if used := w.tenants[0].attempts * cost.Seconds(); used < 0.1 || used > 0.27 {
				t.Errorf("under a limit of 20%%, the plan uses %.2f of the busy core", used)
			}
		})
	}
}

// unlikeZones returns what two zones ask of one core each, where the second's hints are ten times the first's.
func unlikeZones(t *testing.T, config string) (poor, rich float64) {
	slowtest.Sweep(t)
	t.Parallel()
	w := newWorld(t, config, "a", "a")
	for i, n := range w.tenants {
		n.zone, n.rate, n.unit = fmt.Sprint(i), 200, float64(1+9*i)
		w.reach = append(w.reach, gatesIn(n.zone, n.zone))
	}
	w.settle(30 * time.Second)
	return w.tenants[0].attempts * cost.Seconds(), w.tenants[1].attempts * cost.Seconds()
}

func TestAZoneIsPricedForItsOwnMixOnASharedPool(t *testing.T) {
	if poor, rich := unlikeZones(t, twoServices); poor < 0.8*rich || rich < 0.8*poor {
		t.Errorf("of one core each, a zone with low hints asks for %.2f, and one with high hints for %.2f", poor, rich)
	}
}

// This test is expected to fail: journal/bugs/bug-zone-limit-rests-on-fleets-mix.md.
func TestAZoneIsPricedForItsOwnMixOfRequests(t *testing.T) {
	poor, rich := unlikeZones(t, onePlan)
	knownbug.Shows(t, poor < rich/2, fmt.Sprintf("of one core each, a zone with low hints asks for %.2f, and one with high hints for %.2f", poor, rich))
}

func (w *world) advice() []*pb.Advice {
	s, _, _ := w.all.Status(w.now, "")
	return s.Advice
}

func TestServicesAreAdvisedToShareCores(t *testing.T) {
	for _, costPerHour := range []int{0, 60} {
		t.Run(fmt.Sprint(costPerHour), func(t *testing.T) {
			t.Parallel()
			text, names := fmt.Sprintf("pools: {model: {kind: opportunistic, cost_per_hour: %d}}\nplans:\n", costPerHour), []string{"a", "b", "c", "d", "e", "f"}
			endpoints := "endpoints:\n"
			for _, name := range names {
				text += fmt.Sprintf("  %s: {service: %[1]s, uses: {model: 20ms}, mode: live, worth: 0.001}\n", name)
				endpoints += fmt.Sprintf("  %s0: {cutoff: 150ms, allow_slower_p99: true}\n", name)
			}
			w := newWorld(t, text+endpoints, names...)
			for _, n := range w.tenants {
				n.rate = 12 // Together they fill 1.4 cores, and are worth 260 an hour.
			}
			w.run(time.Minute)
			if all := w.advice(); len(all) != 1 || all[0].AdvisedCores < 1 || all[0].AdvisedCores > 2 || advice.ValueAt(all[0].Curve, 3) < 170 {
				t.Errorf("the advice is %v", all)
			}
		})
	}
}

func TestStopsAndLimitsLeaveTheAdviceAlone(t *testing.T) {
	slowtest.Sweep(t)
	for name, set := range map[string]func(*world){
		"limit":      func(w *world) { w.settings.Limit = 0.05 },
		"plan stop":  func(w *world) { w.scope(stopOf("a", ""), limitOf("a", "", 0.5)) },
		"plan at 0%": func(w *world) { w.scope(limitOf("a", "", 0)) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, twoServices, "a", "b")
			w.tenants[0].rate, w.tenants[1].rate = 300, 100
			w.run(time.Minute)
			before := w.advice()[0].AdvisedCores
			moved := func(a *pb.Advice) bool { return a.AdvisedCores < before || a.AdvisedCores > before+1 }
			set(w)
			if w.run(150 * time.Second); moved(w.advice()[0]) {
				t.Errorf("the advice went from %v to %v", before, w.advice()[0].AdvisedCores)
			}
			w.all = New(w.now, w.settings, w.saved, 2)
			if w.run(40 * time.Second); slices.ContainsFunc(w.advice(), moved) {
				t.Errorf("the advice was %v, and a new leader's is %v", before, w.advice())
			}
		})
	}
}

func TestAZonesStopOrLimitReachesPricesLoansAndExplanations(t *testing.T) {
	slowtest.Sweep(t)
	t.Parallel()
	w := newWorld(t, twoServices, "a", "a")
	w.tenants[0].zone, w.tenants[1].zone = "east", "west"
	w.tenants[0].rate, w.tenants[1].rate = 200, 200
	w.reach = []cells.Reach{gatesIn("east", "east"), gatesIn("north", "west")}
	w.run(30 * time.Second)
	for _, c := range []struct {
		change *pb.LoggedChange
		zone   int
		kind   string
	}{
		{limitOf("", "east", 0.2), 0, "limit"},
		{limitOf("", "east", 0), 0, "limit"},
		{stopOf("", "east"), 0, "stop"},
		{limitOf("", "north", 0.2), 1, "limit"},
		{stopOf("", "north"), 1, "stop"},
	} {
		w.scope(c.change)
		w.run(round)
		w.run(3 * time.Second)
		e, _ := w.all.Explain(w.now, "a")
		if why := e.Zones[c.zone].Constraint; why.Kind != c.kind || why.Name != c.change.Zone || e.Zones[1-c.zone].Constraint.Kind == c.kind {
			t.Errorf("under %v, the zones are explained as %v", c.change, e.Zones)
		}
		if used := w.tenants[c.zone].attempts * cost.Seconds(); used > 1.6*c.change.Limit {
			t.Errorf("under %v, the zone uses %.2f of a core", c.change, used)
		}
		if allowed, limited := w.all.Needs()[0].Allowed[c.change.Zone]; !limited || allowed != c.change.Limit {
			t.Errorf("under %v, loans go by %v", c.change, w.all.Needs()[0].Allowed)
		}
	}
	w.scope(limitOf("a", "", 0))
	w.run(round)
	if e, _ := w.all.Explain(w.now, "a"); e.Constraints[0].Kind != "limit" {
		t.Errorf("a plan that is limited to 0%% is explained as %v", e)
	}
}

func TestMaxCoverageHoldsForASegmentThatLivesInTheCheapestZone(t *testing.T) {
	t.Parallel()
	w := newWorld(t, twoServices+"segments: {minors: {max_coverage: 20%}}", "a", "a")
	east, west := w.tenants[0], w.tenants[1]
	east.zone, east.segment, east.rate, west.zone, west.rate = "east", "minors", 100, "west", 300
	w.reach = []cells.Reach{gatesIn("east", "east"), gatesIn("west", "west")}
	w.reach[0].Cores = 3
	for _, scoped := range [][]*pb.LoggedChange{nil, {stopOf("", "west")}} {
		w.scope(scoped...)
		if w.settle(15 * time.Second); east.attempts > 0.24*east.rate || east.attempts < 0.12*east.rate {
			t.Errorf("under %v, the segment has %v attempts a second", scoped, east.attempts)
		}
	}
}

func TestAZonesLimitHoldsOnGatesThatStateNoZone(t *testing.T) {
	t.Parallel()
	w := newWorld(t, twoServices, "a", "a")
	for i, n := range w.tenants {
		n.zone, n.cell, n.rate = fmt.Sprint(i), cells.HostName(""), 200
	}
	w.reach = []cells.Reach{{Serves: []cells.Place{{}}, Cores: cores}}
	w.scope(limitOf("", "1", 0.2))
	if free, limited := w.settle(15 * time.Second); free < 0.45 || limited < 0.05 || limited > 0.13 {
		t.Errorf("the zones use %.2f and %.2f of the pool", free, limited)
	}
	if demand := w.all.Needs()[0].Demand; len(demand) == 0 || slices.ContainsFunc(demand, func(d cells.Want) bool { return d.Place != cells.Place{} }) {
		t.Errorf("replicas are wanted at %v, where there are no cells", demand)
	}
}

func TestAZonesLimitHoldsWhateverItsRequestsAreWorthOrCost(t *testing.T) {
	for name, differ := range map[string]func(*tenant){
		"higher hints": func(n *tenant) { n.unit = 3 },
		"lower hints":  func(n *tenant) { n.unit = 0.3 },
		"larger":       func(n *tenant) { n.unit, n.prepare = 3, func(in *choose.Input) { in.Size = 3 } },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, onePlan, "a", "a", "a", "a")
			for i, n := range w.tenants {
				n.zone, n.cell, n.rate = fmt.Sprint(i), cells.HostName(""), 200
			}
			limited := w.tenants[0]
			differ(limited)
			w.reach = []cells.Reach{{Serves: []cells.Place{{}}, Cores: cores}}
			w.scope(limitOf("", "0", 0.2))
			w.run(15 * time.Second)
			var used float64
			limited.end = func(d choose.Decision, r *result) {
				if d.Plan != nil {
					used += r.work.Seconds() / 20
				}
			}
			if w.run(20 * time.Second); used < 0.13 || used > 0.26 {
				t.Errorf("under a limit of 20%%, the zone uses %.2f of its core", used)
			}
		})
	}
}

func TestAThinZonesLimitHoldsWhateverItsRequestsAreWorth(t *testing.T) {
	t.Parallel()
	const thin, others = 20, 1500.0
	w := newWorld(t, onePlan, "a", "a")
	for i, n := range w.tenants {
		n.zone, n.cell, n.rate = fmt.Sprint(i), cells.HostName(""), others
	}
	w.tenants[0].rate, w.tenants[0].unit = thin, 10
	w.reach = []cells.Reach{{Serves: []cells.Place{{}}, Cores: 8 * cores}}
	w.scope(limitOf("", "0", 0.2))
	w.run(15 * time.Second)
	w.run(30 * time.Second)
	if used := w.tenants[0].attempts * cost.Seconds() / (8 * cores * thin / (thin + others)); used < 0.1 || used > 0.27 {
		t.Errorf("under a limit of 20%%, the zone uses %.2f of its part", used)
	}
}

// shardGates gives each of the shards "0", "1" and so on a core in the zone "z".
func (w *world) shardGates(shards int) {
	for shard := range shards {
		at := gatesIn("z", "z")
		at.Shard = fmt.Sprint(shard)
		w.reach = append(w.reach, at)
	}
}

// This test is expected to fail: journal/bugs/bug-plan-limit-ignores-fan-out-shards.md.
func TestAPlansLimitHoldsOnTheShardsThatItFansOutTo(t *testing.T) {
	t.Parallel()
	w := newWorld(t, `
pools: {model: {kind: opportunistic, sharded: true}}
plans:
  a: {service: a, stages: [{name: model, pool: model, cost: 20ms, fan_out: all}], mode: live}`, "a")
	n := w.tenants[0]
	n.rate, n.zone, n.prepare = 400, "z", func(in *choose.Input) { in.Shards = []string{"0", "1"} }
	w.shardGates(12)
	w.scope(limitOf("a", "", 0.2))
	w.run(20 * time.Second)
	w.run(10 * time.Second)
	used := n.attempts * cost.Seconds() / 2
	if used < 0.1 {
		t.Fatalf("the plan uses only %.2f of each of its two shards", used)
	}
	knownbug.Shows(t, used > 0.27, fmt.Sprintf("under a limit of 20%%, the plan uses %.2f of each of its two shards", used))
}

func TestAFanOutOverAnotherPoolHidesNoHotShardFromALimit(t *testing.T) {
	t.Parallel()
	w := newWorld(t, `
pools: {model: {kind: opportunistic, sharded: true}, index: {kind: opportunistic, sharded: true}}
plans:
  a: {service: a, uses: {model: 20ms}, mode: live}
  wide: {service: a, stages: [{name: index, pool: index, cost: 20ms, fan_out: all}], mode: live}`, "a", "a")
	hot, wide := w.tenants[0], w.tenants[1]
	hot.rate, hot.zone, hot.shard = 100, "z", "0"
	wide.rate, wide.zone, wide.prepare = 400, "z", func(in *choose.Input) { in.Shards, in.Hints[0].Plan = []string{"i0", "i1"}, "wide" }
	w.shardGates(6)
	w.scope(limitOf("a", "", 0.2))
	if used, _ := w.settle(20 * time.Second); used*cores < 0.1 || used*cores > 0.27 {
		t.Errorf("under a limit of 20%%, the plan uses %.2f of its shard", used*cores)
	}
}

func TestAShareOfACapHoldsForAPlanThatRunsOnlyInAThinZone(t *testing.T) {
	t.Parallel()
	w := newWorld(t, `
pools: {model: {kind: opportunistic}}
caps: {rows: 2000/s}
plans:
  light: {service: a, uses: {model: 20ms}, mode: live}
  deep: {service: a, uses: {model: 20ms}, draws: {rows: 200}, mode: live}
  b: {service: b, uses: {model: 20ms}, draws: {rows: 20}, mode: live}
services: {a: {shares: {rows: 70%}}}`, "a", "a", "b")
	only := func(plan string) func(*choose.Input) {
		return func(in *choose.Input) {
			in.Hints[0].Plan, in.Has = plan, func(name string) bool { return name == plan }
		}
	}
	light, owner, other := w.tenants[0], w.tenants[1], w.tenants[2]
	light.zone, light.rate, light.prepare = "wide", 700, only("light")
	owner.zone, owner.rate, owner.prepare = "thin", 12, only("deep")
	other.zone, other.rate = "wide", 200
	w.reach = []cells.Reach{gatesIn("wide", "wide"), gatesIn("thin", "thin")}
	w.reach[0].Cores, w.reach[1].Cores = 32, 4
	w.run(30 * time.Second)
	w.run(30 * time.Second)
	own, others := 200*owner.attempts, 20*other.attempts
	if own < 1100 || own > 1700 || others < 450 || others > 750 {
		t.Errorf("the owner of 1,400 rows a second asks for %.0f, and the other service for %.0f", own, others)
	}
}
