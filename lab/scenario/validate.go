package scenario

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"unicode"
)

const (
	maxSeconds  = 86_400
	maxSegments = 200
	maxSigma    = 3
	// sumSlack is how far shares that are written to two places may be from 1.
	sumSlack = 0.02
)

// validator collects what is wrong with a decoded scenario, and fills in the
// defaults that depend on what was written.
type validator struct {
	*Scenario
	written *fields
	errs    []error
}

func (v *validator) validate() error {
	v.require("", "schema", "name", "duration_s")
	if v.written.has("schema") && v.Schema != 1 {
		return v.written.errorf("schema", "this version reads schema 1, not %d", v.Schema)
	}
	between(v, "duration_s", v.DurationS, 0.1, maxSeconds)
	if len(v.errs) == 0 {
		v.check(v.WarmupS >= 0 && v.WarmupS < v.DurationS, "warmup_s", "must be at least 0 and less than duration_s")
		v.fleetAndService()
		v.zones()
		v.backends()
		v.others()
		v.trafficAndValue()
		v.segments()
		v.groups()
		v.events()
		v.expect()
		v.noteFleetFields()
	}
	return errors.Join(v.errs[:min(len(v.errs), 20)]...)
}

func (v *validator) check(ok bool, path, format string, args ...any) bool {
	if !ok {
		v.errs = append(v.errs, v.written.errorf(path, format, args...))
	}
	return ok
}

// require takes the parent's path with its closing dot.
func (v *validator) require(parent string, names ...string) {
	for _, name := range names {
		v.check(v.written.has(parent+name), parent+name, "is required")
	}
}

// between bounds a number, if the file sets it.
func between[T ~float64 | ~int](v *validator, path string, x, low, high T) {
	v.check(!v.written.has(path) || x >= low && x <= high, path, "%v is not between %v and %v", x, low, high)
}

func oneOf[T ~string](v *validator, path string, x T, allowed ...T) bool {
	names := make([]string, len(allowed))
	for i, a := range allowed {
		names[i] = string(a)
	}
	return v.check(slices.Contains(allowed, x), path, "%q is not one of %s", x, strings.Join(names, ", "))
}

func (v *validator) curve(path string, c Curve, low, high float64) {
	for _, p := range c {
		between(v, path, p.Value, low, high)
	}
}

func (v *validator) span(path string, s Span) bool {
	return v.check(len(s) == 2 && s[0] >= 0 && s[0] <= s[1] && s[1] <= maxSeconds, path, "must be [from, to] in seconds, with 0 <= from <= to")
}

func (v *validator) name(path, name string) {
	v.check(name != "" && len(name) <= 64 && !strings.ContainsFunc(name, unicode.IsControl), path, "a name is 1 to 64 bytes with no control characters")
}

func (v *validator) fleetAndService() {
	f, s := v.Fleet, &v.Service
	between(v, "fleet.serving", f.Serving, 0.001, 1)
	between(v, "fleet.feature", f.Feature, 0.001, 1)
	between(v, "fleet.opportunistic", f.Opportunistic, 0, 1)
	allWritten := v.written.has("fleet.serving") && v.written.has("fleet.feature") && v.written.has("fleet.opportunistic")
	sum := f.Serving + f.Feature + f.Opportunistic
	v.check(!allWritten || math.Abs(sum-1) <= sumSlack, "fleet", "the shares add up to %.3g, not 1", sum)

	between(v, "service.baseline_cpu_ms", s.BaselineCPUMs, 0.01, 10_000)
	between(v, "service.timeout_ms", s.TimeoutMs, 1, 600_000)
	between(v, "service.max_parallel_parts", s.MaxParallelParts, 1, 64)
	between(v, "service.deep_cap", s.DeepCap, 0, 100)
	for p, c := range [NumPlans]StageCosts{s.Cost.Baseline, s.Cost.Heavy, s.Cost.Deep, s.Cost.DeepHeavy} {
		for stage, units := range [NumStages]float64{c.Upstream, c.Feature, c.Light, c.Heavy} {
			between(v, fmt.Sprintf("service.cost.%s.%s", [...]string{"baseline", "heavy", "deep", "deep_heavy"}[p], Stage(stage)), units, 0, 1000)
		}
	}
	v.check(s.Cost.Baseline.Heavy == 0, "service.cost.baseline.heavy", "must be 0: baseline never runs on replicas")
}

func (v *validator) trafficAndValue() {
	t, val := &v.Traffic, &v.Value
	v.curve("traffic.load", t.Load, 0, 10)
	v.check(t.Load.Max() > 0, "traffic.load", "is never above 0")
	between(v, "traffic.burst.factor", t.Burst.Factor, 0, 20)
	between(v, "traffic.burst.mean_on_s", t.Burst.MeanOnS, 0, maxSeconds)
	between(v, "traffic.burst.mean_off_s", t.Burst.MeanOffS, 0, maxSeconds)
	v.check(t.Burst.Factor == 1 || t.Burst.MeanOnS >= 0.01, "traffic.burst.mean_on_s", "must be at least 0.01 when factor is not 1")
	between(v, "traffic.size_sigma", t.SizeSigma, 0, maxSigma)
	between(v, "traffic.client_sigma", t.ClientSigma, 0, maxSigma)
	between(v, "traffic.idle_clients", t.IdleClients, 0, 100)

	between(v, "value.user_sigma", val.UserSigma, 0, maxSigma)
	between(v, "value.hint_sigma", val.HintSigma, 0, maxSigma)
	between(v, "value.outcome_noise_sd", val.OutcomeNoiseSD, 0, 1e9)
	v.span("value.outcome_delay_s", val.OutcomeDelayS)
	between(v, "value.duplicate", val.Duplicate, 0, 1)
	between(v, "value.missing", val.Missing, 0, 1)
	if v.written.has("value.features") {
		v.require("value.features.", "count", "explains")
		between(v, "value.features.count", val.Features.Count, 2, MaxFeatures)
		v.check(val.Features.Count%2 == 0, "value.features.count", "must be even")
		between(v, "value.features.explains", val.Features.Explains, 0, 1)
	}
}

func (v *validator) segments() {
	if !v.written.has("segments") || !v.check(len(v.Segments) > 0 && len(v.Segments) <= maxSegments, "segments", "must have 1 to %d segments", maxSegments) {
		return
	}
	var users, share float64
	flat := true
	for _, s := range v.Segments {
		at := "segments." + s.Name + "."
		v.name("segments."+s.Name, s.Name)
		v.require(at, "share", "users", "deadline_ms", "uplift")
		v.curve(at+"share", s.Share, 0, 1)
		between(v, at+"users", s.Users, 1e-8, 1)
		between(v, at+"user_sigma", s.UserSigma, 0, maxSigma)
		between(v, at+"deadline_ms", s.DeadlineMs, 0.1, 600_000)
		between(v, at+"outcome_base", s.OutcomeBase, -1e9, 1e9)
		v.curve(at+"uplift.heavy", s.Uplift.Heavy, -1e9, 1e9)
		v.curve(at+"uplift.deep", s.Uplift.Deep, -1e9, 1e9)
		v.curve(at+"uplift.deep_heavy", s.Uplift.DeepHeavy, -1e9, 1e9)
		users, share, flat = users+s.Users, share+s.Share.Max(), flat && len(s.Share) == 1
	}
	v.check(users <= 1+sumSlack, "segments", "users add up to %.3g, more than 1", users)
	v.check(share >= 1-sumSlack && (!flat || share <= 1+sumSlack), "segments", "shares add up to %.3g, not 1", share)
}

func (v *validator) groups() {
	taken := map[Group]float64{} // by what the group is drawn from
	for _, name := range slices.Sorted(maps.Keys(v.Groups)) {
		g, at := v.Groups[name], "groups."+name
		v.name(at, name)
		v.check(!slices.Contains(pools, Pool(name)) && !slices.Contains(roles, Role(name)), at, "is already the name of a pool or a role")
		v.check(name != EachZone && !strings.HasPrefix(name, zonePrefix), at, "is a name that stands for zones")
		v.check(v.written.has(at+".fraction") || v.written.has(at+".count"), at+".fraction", "is required, or else count")
		v.check(!v.written.has(at+".fraction") || !v.written.has(at+".count"), at+".count", "a group has fraction or count, not both")
		between(v, at+".count", g.Count, 1, 1e6)
		between(v, at+".cells", g.Cells, 1, MaxHosts)
		v.check(g.Cells == 0 || v.Fleet.Cells != Formed, at+".cells", "needs named cells, but fleet.cells is formed")
		v.zone(at+".zone", g.Zone)
		oneOf(v, at+".pool", g.Pool, pools...)
		between(v, at+".fraction", g.Fraction, 1e-9, 1)
		between(v, at+".speed", g.Speed, 0.01, 100)
		v.check(g.Pool != Clients || g.Speed == 0 || g.Speed == 1, at+".speed", "clients have no speed")
		from := Group{Pool: g.Pool, Zone: g.Zone, Cells: g.Cells}
		taken[from] += g.Fraction
		v.check(taken[from] <= 1+sumSlack, at+".fraction", "the groups of the %s pool add up to more than 1", g.Pool)
		if g.Speed == 0 {
			g.Speed = 1
			v.Groups[name] = g
		}
	}
}

// poolOf is the pool that a group or a pool's own name stands for, or "".
func (s *Scenario) poolOf(name string) Pool {
	if slices.Contains(pools, Pool(name)) {
		return Pool(name)
	}
	return s.Groups[name].Pool
}

func (v *validator) expect() {
	e := &v.Expect
	for _, promise := range slices.Sorted(maps.Keys(e.Promises)) {
		at := "expect.promises." + promise
		oneOf(v, at, promise, "latency", "no_failures", "purity", "decay", "durability", "cap")
		oneOf(v, at, e.Promises[promise], "hold", "not_exercised")
	}
	if e.HarvestMin != nil {
		between(v, "expect.harvest_min", *e.HarvestMin, -1, 1)
	}
	for i, name := range e.LatencySlices {
		v.check(v.poolOf(name) != "" || name == EachZone || v.OtherIndex(name) >= 0, fmt.Sprintf("expect.latency_slices[%d]", i), "there is no group %q", name)
	}
	for i := range e.Checks {
		v.oneCheck(fmt.Sprintf("expect.checks[%d].", i), &e.Checks[i])
	}
}

func (v *validator) oneCheck(at string, c *Check) {
	if !oneOf(v, at+"metric", c.Metric, Harvest, Attempts, AttemptRatio, Coverage, CoverageRatio, CoverageSwing, Overshoot, WastedShare,
		BrokenS, Failures, CrossZoneShare, RelayBytesShare) {
		return
	}
	window := func(name string, s Span) {
		if v.span(at+name, s) {
			v.check(s[0] < s[1] && s[0] < v.DurationS, at+name, "is empty, or starts after the run")
		}
	}
	window("window_s", c.WindowS)
	if c.Metric == AttemptRatio || c.Metric == Overshoot {
		window("reference_s", c.ReferenceS)
	} else {
		v.check(c.ReferenceS == nil, at+"reference_s", "is not a field of %s", c.Metric)
	}
	if c.Metric == CoverageRatio {
		v.require(at, "segment", "versus")
	} else {
		v.check(c.Versus == "", at+"versus", "is not a field of %s", c.Metric)
	}
	v.check(c.Metric != BrokenS || c.Plan == Baseline, at+"plan", "is not a field of %s", c.Metric)
	v.check(c.Min != nil || c.Max != nil, at+"max", "a check needs min or max")
	v.check(c.Min == nil || c.Max == nil || *c.Min <= *c.Max, at+"min", "is above max")
	if c.Min != nil {
		between(v, at+"min", *c.Min, -1e15, 1e15)
	}
	if c.Max != nil {
		between(v, at+"max", *c.Max, -1e15, 1e15)
	}
	v.check(c.Segment == "" || v.SegmentIndex(c.Segment) >= 0, at+"segment", "there is no segment %q", c.Segment)
	v.check(c.Versus == "" || v.SegmentIndex(c.Versus) >= 0, at+"versus", "there is no segment %q", c.Versus)
	v.check(c.Group == "" || v.poolOf(c.Group) != "", at+"group", "there is no group %q", c.Group)
	v.zone(at+"zone", c.Zone)
}
