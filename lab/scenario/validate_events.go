package scenario

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
)

const maxOccurrences = 2000

// kindRule is which fields a kind of event takes, beside timingFields.
type kindRule struct {
	required, optional []string
	// hows starts with the default.
	hows []How
	// hostsOnly kinds act on ranking work, which only hosts do.
	hostsOnly bool
}

var timingFields = []string{"id", "kind", "at_s", "after", "delay_s", "for_s", "until_s", "repeat", "trigger"}

var kindRules = map[Kind]kindRule{
	Reclaim:     {required: []string{"target"}, optional: []string{"notice_ms", "spread_ms", "how", "cold"}, hows: []How{Reset, Silent}, hostsOnly: true},
	FalseNotice: {required: []string{"target"}, optional: []string{"spread_ms"}, hostsOnly: true},
	Stall:       {required: []string{"target"}, optional: []string{"spread_ms"}},
	Slow:        {required: []string{"target", "speed"}, optional: []string{"ramp_s"}, hostsOnly: true},
	Misreply:    {required: []string{"target", "how", "probability"}, hows: []How{InstantError, Truncated}, hostsOnly: true},
	Hot:         {required: []string{"target", "share"}},
	Cost:        {required: []string{"resource", "factor"}, optional: []string{"plans", "ramp_s"}},
	Budget:      {required: []string{"share"}},
	Network:     {required: []string{"target"}, optional: []string{"delay_ms", "jitter_ms", "loss"}},
	Partition:   {required: []string{"from", "to"}, optional: []string{"both_ways", "on_heal"}},
	Crash:       {required: []string{"target"}, optional: []string{"how", "failover_s"}, hows: []How{Kill, PowerLoss, EmptyDisk, OldDisk, Graceful}},
	Clock:       {required: []string{"target", "step_s"}},
	Disk:        {required: []string{"target"}, optional: []string{"fsync_ms", "full"}},
	Neighbor:    {required: []string{"target", "share"}, optional: []string{"ramp_s"}, hostsOnly: true},
	Steal:       {required: []string{"target"}, optional: stealFields},
	Other:       {required: []string{"name"}, optional: []string{"slow", "probability"}},
}

func (v *validator) events() {
	occurrences := 0
	for i := range v.Events {
		e, at := &v.Events[i], fmt.Sprintf("events[%d]", i)
		if !oneOf(v, at+".kind", e.Kind, slices.Sorted(maps.Keys(kindRules))...) {
			continue
		}
		rule := kindRules[e.Kind]
		v.require(at+".", rule.required...)
		allowed := slices.Concat(timingFields, rule.required, rule.optional)
		if slices.Contains(allowed, "target") {
			allowed = append(allowed, "pick", "rolling")
		}
		for _, key := range v.written.keys[at] {
			v.check(slices.Contains(allowed, key), at+"."+key, "is not a field of a %s event", e.Kind)
		}
		if rule.hows != nil {
			e.How = cmp.Or(e.How, rule.hows[0])
			oneOf(v, at+".how", e.How, rule.hows...)
		}
		v.timing(at+".", i)
		v.amounts(at+".", e)
		v.fleetEvent(at+".", e)
		if e.Kind == Steal {
			v.steal(at+".", e)
		}
		v.targets(at+".target", e, e.Target)
		v.targets(at+".from", e, e.From)
		v.targets(at+".to", e, e.To)
		occurrences += cmp.Or(e.Repeat, &Repeat{Times: 1}).Times
	}
	v.check(occurrences <= maxOccurrences, "events", "has more than %d occurrences", maxOccurrences)
}

func (v *validator) timing(at string, index int) {
	e, has := &v.Events[index], func(name string) bool { return v.written.has(at + name) }
	v.check(e.ID == "" || v.eventIndex(e.ID) == index, at+"id", "%q is already the id of another event", e.ID)
	v.check(has("at_s") != has("after"), at+"at_s", "an event has either at_s or after")
	v.check(!has("delay_s") || has("after"), at+"delay_s", "needs after")
	v.check(!has("for_s") || !has("until_s"), at+"until_s", "an event has for_s or until_s, not both")
	between(v, at+"at_s", e.AtS, 0, v.DurationS)
	between(v, at+"delay_s", e.DelayS, 0, maxSeconds)
	between(v, at+"for_s", e.ForS, 0.001, maxSeconds)
	between(v, at+"until_s", e.UntilS, 0.001, maxSeconds)
	if v.follows(at, e) && has("until_s") {
		v.check(e.UntilS.Duration() > v.firstStart(index, nil), at+"until_s", "is not after the event's start")
	}
	if r := e.Repeat; r != nil {
		v.require(at+"repeat.", "every_s", "times")
		between(v, at+"repeat.every_s", r.EveryS, 0.001, maxSeconds)
		between(v, at+"repeat.times", r.Times, 1, maxOccurrences)
		between(v, at+"repeat.jitter_s", r.JitterS, 0, r.EveryS)
	}
	if t := e.Trigger; t != nil {
		v.require(at, "at_s", "trigger.by")
		oneOf(v, at+"trigger.when", t.When, "attempts_rise")
		between(v, at+"trigger.by", t.By, 0, 1000)
		between(v, at+"trigger.from_s", t.FromS, 0, e.AtS)
	}
}

// follows reports whether e's chain of after ends at an event with a time.
func (v *validator) follows(at string, e *Event) bool {
	for range v.Events {
		if e.After == "" {
			return true
		}
		i := v.eventIndex(e.After)
		if !v.check(i >= 0, at+"after", "no event has the id %q", e.After) {
			return false
		}
		e = &v.Events[i]
	}
	return v.check(false, at+"after", "leads round in a circle")
}

func (v *validator) amounts(at string, e *Event) {
	between(v, at+"notice_ms", e.NoticeMs, 0, 600_000)
	between(v, at+"spread_ms", e.SpreadMs, 0, 600_000)
	between(v, at+"speed", e.Speed, 0.001, 100)
	between(v, at+"ramp_s", e.RampS, 0, maxSeconds)
	between(v, at+"probability", e.Probability, 0, 1)
	between(v, at+"share", e.Share, 0, 1)
	between(v, at+"factor", e.Factor, 0, 1000)
	between(v, at+"delay_ms", e.DelayMs, 0, 600_000)
	between(v, at+"jitter_ms", e.JitterMs, 0, 600_000)
	between(v, at+"loss", e.Loss, 0, 1)
	between(v, at+"step_s", e.StepS, -1e9, 1e9)
	between(v, at+"fsync_ms", e.FsyncMs, 0, 600_000)
	if e.Cold != nil {
		v.require(at+"cold.", "speed", "for_s")
		between(v, at+"cold.speed", e.Cold.Speed, 0.001, 100)
		between(v, at+"cold.for_s", e.Cold.ForS, 0, maxSeconds)
	}
	if e.OnHeal != "" {
		oneOf(v, at+"on_heal", e.OnHeal, DeliverLate, "drop")
	}
	if e.Kind == Cost && !v.written.has(at+"plans") {
		e.Plans = ExtraPlans[:]
	}
	v.check(e.Kind != Cost || len(e.Plans) > 0 && !slices.Contains(e.Plans, Baseline), at+"plans", "must list heavy, deep or deep_heavy")
	v.check(e.Kind != Network || e.DelayMs+e.JitterMs > 0 || e.Loss > 0, at+"delay_ms", "a network event needs delay_ms, jitter_ms or loss")
	v.check(e.Kind != Disk || e.FsyncMs > 0 || e.Full, at+"fsync_ms", "a disk event needs fsync_ms or full")
}

func (v *validator) targets(at string, e *Event, names []string) {
	v.check(!v.written.has(at) || len(names) > 0, at, "is empty")
	for _, name := range names {
		pool, role := v.poolOf(name), Role(name)
		switch zone, isZone := strings.CutPrefix(name, zonePrefix); {
		case isZone:
			v.zone(at, zone)
			v.check(e.Kind != Hot || strings.HasPrefix(names[0], zonePrefix), at, "a hot event acts on zones or on groups, not both")
		case pool == "" && !slices.Contains(roles, role):
			v.check(false, at, "%q is not a group, a pool or one of %v", name, roles)
		case kindRules[e.Kind].hostsOnly:
			v.check(pool != "" && pool != Clients, at, "a %s event acts on hosts, which %q is not", e.Kind, name)
		case e.Kind == Hot:
			_, isGroup := v.Groups[name]
			v.check(isGroup && pool != Opportunistic && pool == v.poolOf(names[0]), at, "a hot event acts on groups of one pool: serving, feature or clients")
		case e.Kind == Steal:
			v.check(pool != "" || role == Dispatcher || role == OneDispatcher, at, "a steal event acts on hosts, clients and dispatchers, which %q is not", name)
		case e.Kind == Disk:
			v.check(role.IsLedger() || role == Controller || role == ControllerLeader, at, "%q has no disk", name)
		}
	}
}
