package config

import (
	"cmp"
	"slices"
	"strconv"
	"strings"

	"github.com/lanternfeed/ebb/internal/base/spelling"
	"github.com/lanternfeed/ebb/internal/client/choose"
	"github.com/lanternfeed/ebb/internal/control/meter"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

const maxCutoffShare = 100

func (c *checker) config(f *file) *Config {
	cfg := &Config{Measure: c.measure(path{"measure"}, f.Measure)}
	for _, name := range names(c, path{"pools"}, f.Pools, MaxListed) {
		cfg.Pools = append(cfg.Pools, c.pool(path{"pools", name}, name, f.Pools[name]))
	}
	for _, name := range names(c, path{"endpoints"}, f.Endpoints, meter.MaxEndpoints) {
		cfg.Endpoints = append(cfg.Endpoints, c.endpoint(path{"endpoints", name}, name, f.Endpoints[name]))
	}
	for _, name := range names(c, path{"caps"}, f.Caps, MaxServices) {
		cfg.Caps = append(cfg.Caps, Cap{name, c.rate(path{"caps", name}, f.Caps[name])})
	}
	for _, name := range names(c, path{"segments"}, f.Segments, MaxSegments) {
		s := Segment{Name: name, MaxCoverage: 1}
		if at, t := (path{"segments", name, "max_coverage"}), f.Segments[name].MaxCoverage; c.given(at, t) {
			s.MaxCoverage = c.percent(at, t, 1)
		}
		cfg.Segments = append(cfg.Segments, s)
	}
	for _, name := range names(c, path{"plans"}, f.Plans, MaxAllStages) {
		cfg.Plans = append(cfg.Plans, c.plan(path{"plans", name}, name, f))
	}
	if at := (path{"network", "cross_zone_cost_per_gb"}); c.given(at, f.Network.CrossZoneCost) {
		cfg.CrossZoneCostPerGB = c.number(at, f.Network.CrossZoneCost)
	}
	c.services(cfg, f)
	return cfg
}

func (c *checker) measure(at path, f measureFile) Measure {
	m := Measure{MaxTokensPerSecond: defaultMaxTokensPerSecond, Outcomes: c.outcomes(at.to("outcomes"), f.Outcomes)}
	if at := at.to("user_holdout"); c.given(at, f.UserHoldout) {
		m.UserHoldout = c.percent(at, f.UserHoldout, 1)
	}
	if at := at.to("missing_outcome"); c.given(at, f.MissingOutcome) {
		m.MissingIsZero = c.oneOf(at, f.MissingOutcome, "unknown", "zero") == 1
		m.MissingAtRandom = !m.MissingIsZero
	}
	if at := at.to("max_tokens"); c.given(at, f.MaxTokens) {
		m.MaxTokensPerSecond = c.rate(at, f.MaxTokens)
	}
	return m
}

func (c *checker) pool(at path, name string, f poolFile) Pool {
	kind := c.oneOf(at.to("kind"), f.Kind, "reserved", "opportunistic", "store", "local")
	p := Pool{
		Name: spelling.Key(name), Opportunistic: kind == 1, Store: kind == 2, Local: kind == 3,
		Sharded: c.flag(at.to("sharded"), f.Sharded),
	}
	if p.Sharded && !p.Gated() {
		c.fail(at.to("sharded"), "only a pool with gates can be sharded; a plan may read any shards of a store without this")
	}
	if at := at.to("cost_per_hour"); c.given(at, f.CostPerHour) {
		if p.CostPerHour = c.number(at, f.CostPerHour); p.Store {
			c.fail(at, "a store has no cost per hour, because Ebb cannot measure its CPU")
		}
	}
	if at := at.to("max_delay"); c.given(at, f.MaxDelay) {
		if p.MaxDelay = c.duration(at, f.MaxDelay); !p.Store {
			c.fail(at, "only a pool of the kind store has a max_delay")
		}
	}
	return p
}

func (c *checker) endpoint(at path, name string, f endpointFile) Endpoint {
	e := Endpoint{Name: name, AllowSlowerP99: c.flag(at.to("allow_slower_p99"), f.AllowSlowerP99)}
	if at := at.to("max_added_wait"); c.given(at, f.MaxAddedWait) {
		e.MaxAddedWait = c.duration(at, f.MaxAddedWait)
	}
	switch at := at.to("cutoff"); {
	case !c.given(at, f.Cutoff):
	case !strings.HasSuffix(bare(f.Cutoff.value), "%"):
		e.Cutoff = c.duration(at, f.Cutoff)
	default:
		if e.CutoffShare = c.percent(at, f.Cutoff, maxCutoffShare); e.CutoffShare == 0 {
			c.fail(at, "want more than 0%%")
		} else if e.CutoffShare > SafeCutoffShare && !e.AllowSlowerP99 {
			c.fail(at, "a cutoff over %g%% of baseline's p99 can raise p99; add allow_slower_p99: true to accept that", SafeCutoffShare*100)
		}
	}
	return e
}

// modes is in the order of pb.PlanMode.
var modes = []string{"off", "shadow", "dark", "live"}

func (c *checker) plan(at path, name string, whole *file) Plan {
	f := whole.Plans[name]
	p := Plan{Name: name, Mode: pb.PlanMode_PLAN_MODE_SHADOW, Users: 1}
	if at := at.to("service"); c.given(at, f.Service) {
		p.Service = spelling.Key(c.name(at, f.Service.value))
	}
	if at := at.to("version"); c.given(at, f.Version) {
		p.Version = c.name(at, f.Version.value)
	}
	if at := at.to("mode"); c.given(at, f.Mode) {
		p.Mode = pb.PlanMode(c.oneOf(at, f.Mode, modes...))
	}
	if at := at.to("users"); c.given(at, f.Users) {
		p.Users = c.percent(at, f.Users, 1)
	}
	if at := at.to("worth"); c.given(at, f.Worth) {
		var ok bool
		if p.Worth, ok = parseNumber(f.Worth.value); !ok || p.Worth == 0 {
			c.fail(at, "want a number above 0, such as 0.002, not %q", f.Worth.value)
		}
	}
	p.RankBy, p.Guardrails = c.planOutcomes(at, f, whole.Measure.Outcomes)
	switch {
	case (len(f.Uses.costs) == 0) == (len(f.Stages) == 0):
		c.fail(at, "a plan needs either uses or stages")
	case len(f.Stages) > MaxStages:
		c.fail(at.to("stages"), "there are %d, and the limit is %d", len(f.Stages), MaxStages)
	case len(f.Stages) > 0:
		if len(f.Draws) > 0 {
			c.fail(at.to("draws"), "with stages, put draws in the stage that makes them")
		}
		for i, s := range f.Stages {
			p.Stages = append(p.Stages, c.stage(at.to("stages", strconv.Itoa(i)), s, p.Stages, whole))
		}
	default:
		pools := names(c, at.to("uses"), f.Uses.costs, MaxStages)
		slices.SortStableFunc(pools, func(a, b string) int { return cmp.Compare(f.Uses.place(a, c.how), f.Uses.place(b, c.how)) })
		for _, pool := range pools {
			at := at.to("uses", pool)
			p.Stages = append(p.Stages, Stage{Name: spelling.Key(pool), Pool: c.poolName(at, pool, whole), Cost: c.duration(at, f.Uses.costs[pool])})
		}
		if len(p.Stages) > 0 {
			p.Stages[0].Draws = c.draws(at.to("draws"), f.Draws, whole)
		}
	}
	return p
}

func (c *checker) stage(at path, f stageFile, earlier []Stage, whole *file) Stage {
	s := Stage{
		Name:  spelling.Key(f.Pool.value),
		Pool:  c.poolName(at.to("pool"), f.Pool.value, whole),
		Cost:  c.duration(at.to("cost"), f.Cost),
		Draws: c.draws(at.to("draws"), f.Draws, whole),
	}
	if at := at.to("name"); c.given(at, f.Name) {
		s.Name = c.name(at, f.Name.value)
	}
	if slices.ContainsFunc(earlier, func(e Stage) bool { return spelling.Same(e.Name, s.Name) }) {
		c.fail(at.to("name"), "the plan already has a stage named %q", s.Name)
	}
	if at := at.to("or"); c.given(at, f.Or) {
		switch s.Or = c.poolName(at, f.Or.value, whole); {
		case s.Or == s.Pool:
			c.fail(at, "want a pool other than %q", s.Pool)
		case whole.sharded(s.Or) || whole.sharded(s.Pool):
			c.fail(at, "a stage with two pools cannot use a sharded one")
		case whole.isKind(s.Or, "store", "local") || whole.isKind(s.Pool, "store", "local"):
			c.fail(at, "a stage with two pools needs gates in both")
		}
	}
	store := whole.isKind(s.Pool, "store")
	if store && slices.ContainsFunc(earlier, func(e Stage) bool { return e.Pool == s.Pool }) {
		c.fail(at.to("pool"), "the plan already has a stage on the store %q, which covers all of its reads", s.Pool)
	}
	if at := at.to("fan_out"); c.given(at, f.FanOut) && c.oneOf(at, f.FanOut, "one", "all") == 1 {
		// A store has one limit for all of its shards, so there the key changes nothing.
		if s.AllShards = whole.sharded(s.Pool); !s.AllShards && !store {
			c.fail(at, "the pool %q is neither sharded nor a store", s.Pool)
		}
	}
	return s
}

func (c *checker) poolName(at path, name string, whole *file) string {
	if _, _, ok := spelling.Find(whole.Pools, name); !ok {
		c.fail(at, "there is no pool %q under pools", name)
	}
	return spelling.Key(name)
}

func (f *file) sharded(pool string) bool {
	_, p, _ := spelling.Find(f.Pools, pool)
	return flags[bare(p.Sharded.value)]
}

func (f *file) isKind(pool string, kinds ...string) bool {
	_, p, _ := spelling.Find(f.Pools, pool)
	return slices.Contains(kinds, bare(p.Kind.value))
}

func (c *checker) draws(at path, f map[string]text, whole *file) []Draw {
	var draws []Draw
	for _, name := range names(c, at, f, choose.MaxCaps) {
		declared, _, ok := spelling.Find(whole.Caps, name)
		if d := (Draw{declared, c.number(at.to(name), f[name])}); !ok {
			c.fail(at.to(name), "there is no cap %q under caps", name)
		} else if d.PerSize > 0 {
			draws = append(draws, d)
		}
	}
	return draws
}
