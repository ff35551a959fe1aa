package config

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/lanternfeed/ebb/internal/base/spelling"
)

// Changes words what differs in effect between two configurations, one setting to a line. A text
// that does not parse counts as empty, as it does in a controller.
func Changes(before, after []byte) []string {
	was, is := settings(before), settings(after)
	both := maps.Clone(was)
	maps.Copy(both, is)
	lines := []string{}
	for _, key := range slices.Sorted(maps.Keys(both)) {
		switch key, from, to := both[key].path, was[key].value, is[key].value; {
		case from == to:
		case from == "":
			lines = append(lines, fmt.Sprintf("+ %s: %s", key, to))
		case to == "":
			lines = append(lines, fmt.Sprintf("- %s: %s", key, from))
		default:
			lines = append(lines, fmt.Sprintf("~ %s: %s -> %s", key, from, to))
		}
	}
	return lines
}

type setting struct{ path, value string }

// settings gives each setting by any spelling of its path. One that is not set is missing or empty.
func settings(text []byte) map[string]setting {
	c, err := Load(text)
	if err != nil {
		c, _ = Parse(nil)
	}
	all := map[string]setting{}
	set := func(given bool, value string, at ...string) {
		if given {
			all[spelling.Key(path(at).String())] = setting{path(at).String(), value}
		}
	}
	number := func(x float64) string { return strconv.FormatFloat(x, 'g', 12, 64) }
	percent := func(share float64) string { return number(100*share) + "%" }
	for _, p := range c.Pools {
		set(p.Opportunistic, "opportunistic", "pools", p.Name, "kind")
		set(!p.Opportunistic && p.Gated(), "reserved", "pools", p.Name, "kind")
		set(p.Store, "store", "pools", p.Name, "kind")
		set(p.Local, "local", "pools", p.Name, "kind")
		set(p.MaxDelay > 0, p.MaxDelay.String(), "pools", p.Name, "max_delay")
		set(p.Sharded, "true", "pools", p.Name, "sharded")
		set(p.CostPerHour > 0, number(p.CostPerHour), "pools", p.Name, "cost_per_hour")
	}
	endpoint := func(e Endpoint, under ...string) {
		at := path(under).to("endpoints", e.Name)
		set(e.MaxAddedWait > 0, e.MaxAddedWait.String(), at.to("max_added_wait")...)
		set(e.Cutoff > 0, e.Cutoff.String(), at.to("cutoff")...)
		set(e.CutoffShare > 0, percent(e.CutoffShare), at.to("cutoff")...)
		set(e.AllowSlowerP99, "true", at.to("allow_slower_p99")...)
	}
	for _, e := range c.Endpoints {
		endpoint(e)
	}
	for _, s := range c.Services {
		for of, share := range s.Shares {
			set(true, percent(share), "services", s.Name, "shares", of)
		}
		for _, e := range s.Endpoints {
			endpoint(e, "services", s.Name)
		}
	}
	for _, p := range c.Plans {
		set(true, p.Service, "plans", p.Name, "service")
		set(true, p.Version, "plans", p.Name, "version")
		set(true, modes[p.Mode], "plans", p.Name, "mode")
		set(true, percent(p.Users), "plans", p.Name, "users")
		set(p.Worth > 0, number(p.Worth), "plans", p.Name, "worth")
		set(p.RankBy != "", p.RankBy, "plans", p.Name, "rank_by")
		for _, g := range p.Guardrails {
			set(true, number(g.ToleratedLoss), "plans", p.Name, "guardrails", g.Outcome, "tolerated_loss")
		}
		var stages []string
		for _, s := range p.Stages {
			stage := fmt.Sprintf("%s %v", s.Name, s.Cost)
			if s.Or != "" {
				stage += " on " + s.Pool + " or " + s.Or
			} else if s.Pool != s.Name {
				stage += " on " + s.Pool
			}
			if s.AllShards {
				stage += ", on all shards"
			}
			for _, d := range s.Draws {
				stage += ", drawing " + number(d.PerSize) + " " + d.Cap
			}
			stages = append(stages, stage)
		}
		set(true, strings.Join(stages, "; "), "plans", p.Name, "stages")
	}
	for _, k := range c.Caps {
		set(true, number(k.PerSecond)+"/s", "caps", k.Name)
	}
	for _, s := range c.Segments {
		set(true, percent(s.MaxCoverage), "segments", s.Name, "max_coverage")
	}
	set(true, percent(c.Measure.UserHoldout), "measure", "user_holdout")
	set(c.Measure.MissingIsZero, "zero", "measure", "missing_outcome")
	set(c.Measure.MissingAtRandom, "unknown", "measure", "missing_outcome")
	set(true, number(c.Measure.MaxTokensPerSecond)+"/s", "measure", "max_tokens")
	for _, o := range c.Measure.Outcomes {
		set(o.MissingIsZero, "zero", "measure", "outcomes", o.Name, "missing")
		set(!o.MissingIsZero, "unknown", "measure", "outcomes", o.Name, "missing")
		set(o.LowerIsBetter, "lower", "measure", "outcomes", o.Name, "better")
	}
	set(c.CrossZoneCostPerGB > 0, number(c.CrossZoneCostPerGB), "network", "cross_zone_cost_per_gb")
	return all
}
