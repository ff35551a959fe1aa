package sim

import (
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/lanternfeed/ebb/lab/scenario"
)

// anotherService is given to a schedule whose scenario has none.
const anotherService = "reports"

// fleetFaults draws the troubles of an ordinary day, and at most one loss of a zone. It has dice of its own too.
func fleetFaults(base *scenario.Scenario, seed uint64, seconds float64) []fields {
	d := dice{rand.New(rand.NewPCG(seed, 0x666c656574))}
	events := d.timed(1+d.IntN(4), seconds, func() fields { return d.everyday(base) })
	zones := base.Fleet.Zones
	if len(zones) < 2 {
		return events
	}
	events = append(events, d.timed(d.IntN(3), seconds, func() fields { return d.inZone(zones) })...)
	return append(events, d.timed(d.IntN(2), seconds, func() fields {
		lost, _ := d.zone(zones)
		return fields{"kind": scenario.Crash, "target": lost, "how": d.pick("kill", "power_loss", "empty_disk"), "failover_s": d.between(0, 4)}
	})...)
}

func (d dice) everyday(base *scenario.Scenario) fields {
	switch d.IntN(9) {
	case 0, 1:
		return fields{"kind": scenario.Neighbor, "target": d.target("serving", "feature"), "pick": 0.05, "share": d.between(0.02, 0.15), "ramp_s": d.between(0, 3)}
	case 2:
		return fields{"kind": scenario.Neighbor, "target": d.replicas(), "share": d.between(0.1, 0.8), "ramp_s": d.between(0, 3)}
	case 3:
		return d.rolling(fields{"kind": scenario.Crash, "target": d.target("few", "some"), "pick": 0.2, "how": "graceful"})
	case 4:
		return d.rolling(fields{"kind": scenario.Crash, "target": d.target("controller", "relay", "value_store"), "pick": 1, "how": d.pick("kill", "graceful")})
	case 5:
		return d.rolling(fields{"kind": scenario.Reclaim, "target": d.replicas(), "pick": d.between(0.02, 0.3), "how": d.pick("reset", "silent"), "notice_ms": 200 * d.IntN(2)})
	case 6:
		return fields{"kind": scenario.Cost, "resource": d.pick("feature", "heavy"), "factor": d.between(0.3, 4), "ramp_s": d.between(0.1, 5)}
	default:
		event := fields{"kind": scenario.Other, "name": anotherService, "slow": d.between(1, 5), "probability": float64(d.IntN(2)) * d.between(0.1, 1)}
		if others := base.Others; len(others) > 0 {
			event["name"] = others[d.IntN(len(others))].Name
		}
		return event
	}
}

// rolling makes an event go through its target, with each pick back before the next goes.
func (d dice) rolling(event fields) fields {
	every := d.between(1, 4)
	event["rolling"], event["for_s"], event["repeat"] = true, d.between(0.1, every-0.5), fields{"every_s": every, "times": 2 + d.IntN(8), "jitter_s": 0.2}
	return event
}

// zone draws one zone, and lists the rest.
func (d dice) zone(zones scenario.ZoneSpecs) (one, rest []string) {
	for _, i := range d.Perm(len(zones)) {
		rest = append(rest, "zone:"+zones[i].Name)
	}
	return rest[:1], rest[1:]
}

func (d dice) inZone(zones scenario.ZoneSpecs) fields {
	one, rest := d.zone(zones)
	switch d.IntN(4) {
	case 0:
		return fields{"kind": scenario.Reclaim, "target": one, "how": d.pick("reset", "silent"), "notice_ms": 200 * d.IntN(2), "spread_ms": d.between(0, 100)}
	case 1:
		return d.cut(one, rest[:1])
	default:
		return d.cut(one, rest)
	}
}

func losesZone(event fields) bool {
	target, _ := event["target"].([]string)
	return event["kind"] == scenario.Crash && slices.ContainsFunc(target, func(name string) bool { return strings.HasPrefix(name, "zone:") })
}

// survivableLoad is the most load at which the zones that are left can take a lost zone's requests.
func survivableLoad(zones scenario.ZoneSpecs) float64 {
	const fullest = 1.1
	var busiest float64
	for _, z := range zones {
		busiest = max(busiest, z.Load.Max())
	}
	return fullest / busiest * float64(len(zones)-1) / float64(len(zones))
}
