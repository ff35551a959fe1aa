package scenario

import (
	"cmp"
	"math"
	"slices"
	"strings"
)

const (
	// MaxFeatures bounds Features.Count.
	MaxFeatures = 64

	maxZones      = 16
	maxOthers     = 32
	defaultShards = 4
)

func (v *validator) zones() {
	f := &v.Fleet
	between(v, "fleet.hosts", f.Hosts, minHosts, MaxHosts)
	between(v, "fleet.host_cores", f.HostCores, 1, MaxHostCores)
	oneOf(v, "fleet.cells", f.Cells, Named, Formed)
	between(v, "fleet.zone_round_trip_ms", f.ZoneRoundTripMs, 0, Millis(MaxRoundTrip.Milliseconds()))
	if !v.written.has("fleet.zones") || !v.check(len(f.Zones) > 0 && len(f.Zones) <= maxZones, "fleet.zones", "must have 1 to %d zones", maxZones) {
		return
	}
	for _, name := range v.written.keys["fleet.zones"] {
		v.check(v.ZoneIndex(name) >= 0, "fleet.zones."+name, "YAML reads this name as something else; put it in quotes")
	}
	var replicas, load float64
	for i := range f.Zones {
		z := &f.Zones[i]
		at := "fleet.zones." + z.Name
		v.name(at, z.Name)
		v.curve(at+".load", z.Load, 0, 10)
		between(v, at+".replicas", z.Replicas, 0, 1e6)
		if z.Load == nil {
			z.Load = Curve{{Value: 1}}
		}
		if !v.written.has(at + ".replicas") {
			z.Replicas = 1
		}
		replicas, load = replicas+z.Replicas, load+z.Load.Max()
	}
	v.check(replicas > 0, "fleet.zones", "replicas is 0 in every zone; for a fleet without replicas, set fleet.opportunistic to 0")
	v.check(load > 0, "fleet.zones", "load is never above 0 in any zone")
}

// zone checks a zone's name, if the file sets it.
func (v *validator) zone(path, name string) {
	v.check(!v.written.has(path) || v.ZoneIndex(name) >= 0, path, "there is no zone %q in fleet.zones", name)
}

func (v *validator) backends() {
	s, formed := &v.Service, v.Fleet.Cells == Formed
	between(v, "service.rate_per_core", s.RatePerCore, 0.001, 10_000)
	between(v, "service.shards", s.Shards, 1, maxShards)
	oneOf(v, "service.fan_out", s.FanOut, OneShard, AllShards)
	oneOf(v, "service.feature_hosts", s.FeatureHosts, Gated, Store, Hidden)
	if formed {
		s.FeatureScope = cmp.Or(s.FeatureScope, InZone)
	}
	s.FeatureScope = cmp.Or(s.FeatureScope, InCell)
	oneOf(v, "service.feature_scope", s.FeatureScope, InCell, InZone)
	v.check(!formed || s.FeatureScope != InCell, "service.feature_scope", "cannot be cell, because fleet.cells is formed")
	// A scenario that says nothing of how feature hosts are laid out or used has a shard for each one in a cell.
	if len(v.Fleet.Zones) > 0 || s.FeatureScope == InZone || s.FanOut == AllShards || s.FeatureHosts != Gated {
		s.Shards = cmp.Or(s.Shards, defaultShards)
	}
	between(v, "service.candidate_bytes", s.CandidateBytes, DefaultCandidateBytes, 16<<10)
	if b := s.Batch; b != nil {
		v.require("service.batch.", "max")
		between(v, "service.batch.max", b.Max, 1, 1024)
		between(v, "service.batch.fixed_ms", b.FixedMs, 0, 10_000)
		between(v, "service.batch.wait_ms", b.WaitMs, 0, 10_000)
	}
}

func (v *validator) others() {
	v.check(len(v.Others) <= maxOthers, "others", "has more than %d services", maxOthers)
	for _, o := range v.Others {
		at := "others." + o.Name
		v.name(at, o.Name)
		v.check(v.poolOf(o.Name) == "" && o.Name != EachZone, at, "is already the name of a group, a pool or a slice")
		v.require(at+".", "rate", "latency_ms")
		between(v, at+".rate", o.Rate, 1e-6, 10)
		between(v, at+".latency_ms", o.LatencyMs, 0, 600_000)
		between(v, at+".feature_cost", o.FeatureCost, 0, 1000)
	}
}

func namesZone(targets []string) bool {
	return slices.ContainsFunc(targets, func(name string) bool { return strings.HasPrefix(name, zonePrefix) })
}

func (v *validator) fleetEvent(at string, e *Event) {
	has := func(name string) bool { return v.written.has(at + name) }
	between(v, at+"pick", e.Pick, 1e-9, 1e6)
	v.check(e.Pick < 1 || e.Pick == math.Trunc(e.Pick), at+"pick", "must be a whole number, or a fraction under 1")
	v.check(!e.Rolling || has("pick"), at+"rolling", "needs pick")
	between(v, at+"failover_s", e.FailoverS, 0, maxSeconds)
	v.check(!has("failover_s") || namesZone(e.Target) && !has("pick"), at+"failover_s", "needs a whole zone as the target, with no pick")
	if e.Kind != Other {
		return
	}
	v.check(!has("name") || v.OtherIndex(e.Name) >= 0, at+"name", "there is no service %q in others", e.Name)
	v.check(has("slow") || has("probability"), at+"slow", "an event of another service needs slow or probability")
	between(v, at+"slow", e.Slow, 0.001, 1000)
	e.Slow = cmp.Or(e.Slow, 1)
}

var fleetPaths = []string{
	"fleet.hosts", "fleet.host_cores", "fleet.zones", "fleet.zone_round_trip_ms", "fleet.cells",
	"service.rate_per_core", "service.shards", "service.fan_out", "service.feature_hosts", "service.feature_scope",
	"service.candidate_bytes", "service.batch", "value.hints", "value.features", "others",
}

// noteFleetFields fills in FleetFields.
func (v *validator) noteFleetFields() {
	note := func(name string, used bool) {
		if used && !slices.Contains(v.FleetFields, name) {
			v.FleetFields = append(v.FleetFields, name)
		}
	}
	for _, path := range fleetPaths {
		note(path, v.written.has(path))
	}
	for _, g := range v.Groups {
		note("groups.count", g.Count > 0)
		note("groups.zone", g.Zone != "")
		note("groups.cells", g.Cells > 0)
	}
	for _, e := range v.Events {
		note("pick", e.Pick > 0)
		note("neighbor", e.Kind == Neighbor)
		note("cost.ramp_s", e.Kind == Cost && e.RampS > 0)
		note("zone:NAME", namesZone(slices.Concat(e.Target, e.From, e.To)))
	}
	note(EachZone, slices.Contains(v.Expect.LatencySlices, EachZone))
	for _, c := range v.Expect.Checks {
		note("checks.zone", c.Zone != "")
		note(string(c.Metric), slices.Contains([]Metric{BrokenS, Failures, CrossZoneShare, RelayBytesShare}, c.Metric))
	}
	slices.Sort(v.FleetFields)
}
