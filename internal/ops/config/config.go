// Package config reads and checks the operator's configuration. Its keys are
// described in docs/configuration.md.
package config

import (
	"slices"
	"time"

	"github.com/lanternfeed/ebb/internal/base/spelling"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// Limits on a configuration, beside those of packages choose and meter.
const (
	MaxBytes    = 256 << 10
	MaxServices = 256
	// MaxListed is the most pools of all services together. They may have as many caps as there can be services.
	MaxListed = 512
	// MaxAllStages is the most stages of all services together, and so the most plans.
	MaxAllStages = 4096
	MaxSegments  = 128
	MaxStages    = 8
)

// Config is a checked configuration. Its lists are sorted by name. The zero
// Config is valid and allows no extra work.
type Config struct {
	Pools     []Pool
	Endpoints []Endpoint
	Plans     []Plan
	Caps      []Cap
	Segments  []Segment
	// Services has those that plans name, and not the default one.
	Services []Service
	Measure  Measure
	// CrossZoneCostPerGB is the price of 10^9 bytes that pass between zones, in the operator's currency.
	CrossZoneCostPerGB float64
	// Digest identifies the text that was parsed, and how it was read.
	Digest uint64
}

// Pool is a set of hosts behind gates, a store, or the front ends themselves.
type Pool struct {
	// Name is a [spelling.Key], as the pool of every gate is.
	Name                   string
	Opportunistic, Sharded bool
	// CostPerHour is the price of one core for an hour, in the operator's currency.
	CostPerHour float64
	// A Store is read by plans directly. Local is the front ends' own CPU. At most one of these and Opportunistic is set.
	Store, Local bool
	// MaxDelay, if not zero, is the longest that a read of a store may take before extra work backs off.
	MaxDelay time.Duration
}

// Gated reports whether the pool's work goes through gates.
func (p Pool) Gated() bool { return !p.Store && !p.Local }

// Endpoint bounds how long replies wait. Zero fields are not set.
type Endpoint struct {
	Name         string
	MaxAddedWait time.Duration
	// The cutoff is CutoffShare of baseline's p99, or Cutoff. At most one is set.
	CutoffShare float64
	Cutoff      time.Duration
	// AllowSlowerP99 lets the cutoff pass SafeCutoffShare, which gives up the latency promise.
	AllowSlowerP99 bool
}

// SafeCutoffShare is the largest share of a low recent p99 that keeps the latency
// promise, and the default. That p99 already allows for noise and for a fall in load.
const SafeCutoffShare = 1.0

// Plan is one whole enhanced computation.
type Plan struct {
	Name, Version string
	// Service is a [spelling.Key], and is empty for the default service.
	Service string
	Mode    pb.PlanMode
	// Users is the sticky share of users who may get the plan.
	Users  float64
	Stages []Stage
	// Worth is what one unit of the plan's outcome is worth, in the operator's currency. Zero is not stated.
	Worth float64
	// RankBy names the outcome that the plan's value is measured in. Empty is the outcome with no name.
	RankBy     string
	Guardrails []Guardrail
}

// Stage is the part of a plan that runs on one pool. Its cost and draws are per unit of size.
type Stage struct {
	Name, Pool, Or string
	Cost           time.Duration
	Draws          []Draw
	// AllShards says that the stage runs on every shard of a sharded pool. Its cost and draws are for all of them together.
	AllShards bool
}

// Draw is a stage's use of a cap.
type Draw struct {
	Cap     string
	PerSize float64
}

// Cap is a global limit on a rate.
type Cap struct {
	Name      string
	PerSecond float64
}

// Segment bounds the coverage of one kind of request.
type Segment struct {
	Name        string
	MaxCoverage float64
}

// Measure says how value is measured.
type Measure struct {
	// UserHoldout is the sticky share of users who never get extra work.
	UserHoldout float64
	// MissingIsZero counts a request with no outcome as zero instead of leaving it out.
	MissingIsZero bool
	// MissingAtRandom says that leaving it out was the operator's choice, and not just the default.
	MissingAtRandom bool
	// MaxTokensPerSecond bounds the ledger's load, by sampling.
	MaxTokensPerSecond float64
	Outcomes           []Outcome
}

const defaultMaxTokensPerSecond = 200_000

// Pool returns the named pool, and whether there is one.
func (c *Config) Pool(name string) (Pool, bool) {
	return find(c.Pools, func(p Pool) bool { return spelling.Same(p.Name, name) })
}

// Plan returns the named plan, and whether there is one.
func (c *Config) Plan(name string) (Plan, bool) {
	return find(c.Plans, func(p Plan) bool { return spelling.Same(p.Name, name) })
}

// Endpoint returns an endpoint's settings. One that is not listed has the defaults.
func (c *Config) Endpoint(name string) Endpoint {
	e, _ := find(c.Endpoints, func(e Endpoint) bool { return spelling.Same(e.Name, name) })
	return e
}

// MaxCoverage returns the most of a segment's requests that may attempt a plan. One that is
// not listed has the lowest limit of those that it may stand for.
func (c *Config) MaxCoverage(segment string) float64 {
	if s, ok := find(c.Segments, func(s Segment) bool { return spelling.Same(s.Name, segment) }); ok {
		return s.MaxCoverage
	}
	most := 1.0
	for reading := range spelling.Readings(segment) {
		for _, s := range c.Segments {
			if s.MaxCoverage < most && spelling.Integer(spelling.Key(s.Name)) == reading {
				most = s.MaxCoverage
			}
		}
	}
	return most
}

func find[T any](list []T, match func(T) bool) (found T, ok bool) {
	if i := slices.IndexFunc(list, match); i >= 0 {
		return list[i], true
	}
	return found, false
}
