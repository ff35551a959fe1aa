package sim

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/goccy/go-yaml"

	"github.com/lanternfeed/ebb/lab/scenario"
)

// fields is a mapping in a scenario file.
type fields = map[string]any

// Schedule returns base's fleet, service and traffic for some seconds, under faults
// drawn from the seed. They overlap freely. The result's Source replays it.
func Schedule(base *scenario.Scenario, seed uint64, seconds float64) (*scenario.Scenario, error) {
	return scheduleOf(base, seed, seconds, slices.Concat(anyFaults(seed, seconds), dispatcherFaults(seed, seconds), fleetFaults(base, seed, seconds)))
}

func anyFaults(seed uint64, seconds float64) []fields {
	d := dice{rand.New(rand.NewPCG(seed, 0x6661756c7473))}
	return d.timed(2+d.IntN(1+int(seconds/4)), seconds, d.event)
}

// dispatcherFaults has dice of its own, so a seed's other faults do not depend on it.
func dispatcherFaults(seed uint64, seconds float64) []fields {
	d := dice{rand.New(rand.NewPCG(seed, 0x6465736b73))}
	return d.timed(1+d.IntN(3), seconds, d.dispatcherEvent)
}

func scheduleOf(base *scenario.Scenario, seed uint64, seconds float64, events []fields) (*scenario.Scenario, error) {
	var file fields
	if err := yaml.UnmarshalWithOptions([]byte(base.Source), &file, yaml.UseOrderedMap()); err != nil {
		return nil, err
	}
	delete(file, "expect")
	file["name"], file["story"] = fmt.Sprint("random-", seed), "Random faults on "+base.Name+"."
	file["seed"], file["duration_s"], file["warmup_s"], file["events"] = seed, seconds, seconds/8, events
	file["groups"] = fields{
		"half":  fields{"pool": scenario.Opportunistic, "fraction": 0.5},
		"few":   fields{"pool": scenario.Serving, "fraction": 0.125},
		"shard": fields{"pool": scenario.Feature, "fraction": 0.25},
		"some":  fields{"pool": scenario.Clients, "fraction": 0.3},
		// Groups are dealt in order of name, so this is whoever is not in some.
		"spared": fields{"pool": scenario.Clients, "fraction": 0.7},
	}
	var judgedAlone []string
	if slices.ContainsFunc(events, killsClients) {
		// While clients are dead the control has no p99, so the others are judged alone too.
		judgedAlone = append(judgedAlone, "spared")
	}
	if len(base.Fleet.Zones) > 1 {
		judgedAlone = append(judgedAlone, scenario.EachZone)
	}
	if judgedAlone != nil {
		file["expect"] = fields{"latency_slices": judgedAlone}
	}
	if len(base.Others) == 0 && slices.ContainsFunc(events, func(e fields) bool { return e["kind"] == scenario.Other }) {
		file["others"] = fields{anotherService: fields{"rate": 0.02, "latency_ms": base.Service.TimeoutMs / 50}}
	}
	if most := survivableLoad(base.Fleet.Zones); slices.ContainsFunc(events, losesZone) && base.Traffic.Load.Max() > most {
		traffic, _ := file["traffic"].(yaml.MapSlice)
		traffic = slices.DeleteFunc(traffic, func(item yaml.MapItem) bool { return item.Key == "load" })
		file["traffic"] = append(traffic, yaml.MapItem{Key: "load", Value: most})
	}
	text, err := yaml.Marshal(file)
	if err != nil {
		return nil, err
	}
	return scenario.Parse(text)
}

func killsClients(event fields) bool {
	target, _ := event["target"].([]string)
	return event["how"] == string(scenario.Kill) && slices.Contains(target, "some")
}

type dice struct{ *rand.Rand }

func (d dice) between(low, high float64) float64 {
	return math.Round((low+d.Float64()*(high-low))*1000) / 1000
}

func (d dice) pick(words ...string) string { return words[d.IntN(len(words))] }

func (d dice) target(names ...string) []string { return []string{d.pick(names...)} }

func (d dice) replicas() []string { return d.target("opportunistic", "half") }

func (d dice) server() []string {
	return d.target("controller", "controller_leader", "controller_leader", "relay", "one_relay", "one_relay",
		"value_store", "value_store_leader", "value_store_follower")
}

// timed draws n events, and when each starts and ends.
func (d dice) timed(n int, seconds float64, draw func() fields) []fields {
	events := make([]fields, n)
	for i := range events {
		events[i] = draw()
		events[i]["at_s"] = d.between(0, seconds-1)
		if events[i]["for_s"] == nil {
			events[i]["for_s"] = d.between(0.1, 10)
		}
	}
	return events
}

// cut draws a partition between two ends, either way round.
func (d dice) cut(ends ...[]string) fields {
	from := d.IntN(2)
	return fields{"kind": scenario.Partition, "from": ends[from], "to": ends[1-from], "both_ways": d.IntN(2) == 0, "on_heal": d.pick("drop", "deliver_late")}
}

// dispatcherEvent draws a fault of a dispatcher that is in use, or of them all. A cut
// from some of the clients leaves a cell with two. Some faults are too brief to be detected.
func (d dice) dispatcherEvent() (event fields) {
	target := d.target("one_dispatcher", "one_dispatcher", "one_dispatcher", "dispatcher")
	switch d.IntN(8) {
	case 0:
		event = fields{"kind": scenario.Crash, "target": target, "how": d.pick("kill", "graceful")}
	case 1, 2:
		event = fields{"kind": scenario.Stall, "target": target}
	case 3:
		event = fields{"kind": scenario.Network, "target": target, "delay_ms": d.between(1, 80), "jitter_ms": d.between(0, 40), "loss": d.between(0, 0.1)}
	default:
		ends := [][]string{{"clients"}, {"some"}, {"some"}, {"serving", "feature", "opportunistic"}, {"opportunistic"}, {"half"}, {"shard"}, {"controller_leader"}}
		event = d.cut(target, ends[d.IntN(len(ends))])
	}
	if d.IntN(3) == 0 {
		event["for_s"] = d.between(0.02, 0.4)
	}
	return event
}

// event draws one fault. Those on reserved hosts leave baseline able to keep up,
// since a control whose queues grow without bound is no measure of anything.
func (d dice) event() fields {
	switch d.IntN(20) {
	case 0, 1, 2:
		return fields{
			"kind": scenario.Reclaim, "target": d.replicas(), "how": d.pick("reset", "silent"), "notice_ms": 200 * d.IntN(2),
			"spread_ms": d.between(0, 100), "cold": fields{"speed": d.between(0.3, 1), "for_s": d.between(0, 3)},
		}
	case 3:
		return fields{"kind": scenario.FalseNotice, "target": d.target("opportunistic", "half", "few"), "for_s": 1}
	case 4:
		return fields{"kind": scenario.Stall, "target": d.replicas(), "spread_ms": d.between(0, 20)}
	case 5, 6:
		return fields{"kind": scenario.Stall, "target": d.server()}
	case 7, 8, 9:
		return fields{"kind": scenario.Crash, "target": d.server(), "how": d.pick("kill", "power_loss", "empty_disk", "old_disk", "graceful")}
	case 10:
		return fields{"kind": scenario.Crash, "target": d.target("few", "half", "some"), "how": d.pick("kill", "graceful")}
	case 11, 12, 13:
		return d.cut(
			d.target("controller", "controller", "controller_leader", "one_relay"),
			d.target("clients", "some", "serving", "few", "shard", "opportunistic", "half", "controller", "relay"),
		)
	case 14:
		return fields{
			"kind": scenario.Network, "target": d.target("opportunistic", "half", "relay", "one_relay", "controller", "controller_leader"),
			"delay_ms": d.between(1, 80), "jitter_ms": d.between(0, 40), "loss": d.between(0, 0.1),
		}
	case 15:
		if d.IntN(2) == 0 {
			return fields{"kind": scenario.Slow, "target": []string{"few"}, "speed": d.between(0.8, 1), "ramp_s": d.between(0, 3)}
		}
		return fields{"kind": scenario.Slow, "target": d.replicas(), "speed": d.between(0.1, 0.9), "ramp_s": d.between(0, 3)}
	case 16:
		return fields{"kind": scenario.Misreply, "target": d.replicas(), "how": d.pick("instant_error", "truncated"), "probability": d.between(0.1, 1)}
	case 17:
		if d.IntN(2) == 0 {
			return fields{"kind": scenario.Hot, "target": []string{"shard"}, "share": d.between(0.25, 0.35)}
		}
		return fields{"kind": scenario.Cost, "resource": d.pick("upstream", "feature", "light", "heavy"), "factor": d.between(0.3, 4)}
	case 18:
		return fields{"kind": scenario.Budget, "share": d.between(0, 1)}
	default:
		if d.IntN(2) == 0 {
			return fields{"kind": scenario.Clock, "target": d.target("clients", "controller", "value_store"), "step_s": d.between(-3600, 3600)}
		}
		return fields{"kind": scenario.Disk, "target": d.target("controller", "value_store", "value_store_leader"), "fsync_ms": d.between(1, 400), "full": d.IntN(2) == 0}
	}
}
