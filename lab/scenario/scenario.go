// Package scenario reads the lab's scenario files, sizes a fleet for one and
// resolves its events to times and hosts. Everything here is a pure function
// of the file and a seed, so separate processes and machines agree on it.
package scenario

import (
	"math"
	"time"
)

// Scenario is a valid scenario file with its defaults filled in.
type Scenario struct {
	Schema    int              `yaml:"schema"`
	Name      string           `yaml:"name"`
	Story     string           `yaml:"story"`
	Seed      uint64           `yaml:"seed"`
	DurationS Seconds          `yaml:"duration_s"`
	WarmupS   Seconds          `yaml:"warmup_s"`
	Fleet     Split            `yaml:"fleet"`
	Service   Service          `yaml:"service"`
	Groups    map[string]Group `yaml:"groups"`
	Traffic   Traffic          `yaml:"traffic"`
	Value     Value            `yaml:"value"`
	Events    []Event          `yaml:"events"`
	Expect    Expect           `yaml:"expect"`

	// Segments are in order of name.
	Segments []Segment `yaml:"-"`
	// Source is the file's text, from which Parse gives this scenario again.
	Source string `yaml:"-"`
}

// Seconds is a time or a span as a file states it.
type Seconds float64

// Duration converts s, to the microsecond.
func (s Seconds) Duration() time.Duration {
	return time.Duration(math.Round(float64(s)*1e6)) * time.Microsecond
}

// UnmarshalYAML reads a number. Without it, the YAML library panics on one that
// it took for text, such as "5" or 1e3.
func (s *Seconds) UnmarshalYAML(unmarshal func(any) error) error { return unmarshal((*float64)(s)) }

// Millis is a span in milliseconds as a file states it.
type Millis float64

// Duration converts m, to the microsecond.
func (m Millis) Duration() time.Duration { return Seconds(m / 1e3).Duration() }

// UnmarshalYAML reads a number, as for Seconds.
func (m *Millis) UnmarshalYAML(unmarshal func(any) error) error { return unmarshal((*float64)(m)) }

// Split is each pool's share of the hosts.
type Split struct {
	Serving       float64 `yaml:"serving"`
	Feature       float64 `yaml:"feature"`
	Opportunistic float64 `yaml:"opportunistic"`
}

// Service describes the ranking service's costs and limits.
type Service struct {
	BaselineCPUMs    Millis  `yaml:"baseline_cpu_ms"`
	TimeoutMs        Millis  `yaml:"timeout_ms"`
	MaxParallelParts int     `yaml:"max_parallel_parts"`
	DeepCap          float64 `yaml:"deep_cap"`
	Cost             struct {
		Baseline  StageCosts `yaml:"baseline"`
		Heavy     StageCosts `yaml:"heavy"`
		Deep      StageCosts `yaml:"deep"`
		DeepHeavy StageCosts `yaml:"deep_heavy"`
	} `yaml:"cost"`
}

// StageCosts is CPU per stage, in units of Service.BaselineCPUMs.
type StageCosts struct {
	Upstream float64 `yaml:"upstream"`
	Feature  float64 `yaml:"feature"`
	Light    float64 `yaml:"light"`
	Heavy    float64 `yaml:"heavy"`
}

// CPU is the declared cost of one stage for a request of size 1 at speed 1.
// A plan's cost comes on top of Baseline's.
func (s *Service) CPU(p Plan, stage Stage) time.Duration {
	c := [NumPlans]*StageCosts{&s.Cost.Baseline, &s.Cost.Heavy, &s.Cost.Deep, &s.Cost.DeepHeavy}[p]
	units := [NumStages]float64{c.Upstream, c.Feature, c.Light, c.Heavy}[stage]
	return (Millis(units) * s.BaselineCPUMs).Duration()
}

// Group is a named set of one pool's members.
type Group struct {
	Pool     Pool    `yaml:"pool"`
	Fraction float64 `yaml:"fraction"`
	// Speed is the hosts' standing speed, 1 unless the file says otherwise.
	Speed float64 `yaml:"speed"`
}

// Traffic describes the open-loop arrivals.
type Traffic struct {
	Load  Curve `yaml:"load"`
	Burst struct {
		Factor   float64 `yaml:"factor"`
		MeanOnS  Seconds `yaml:"mean_on_s"`
		MeanOffS Seconds `yaml:"mean_off_s"`
	} `yaml:"burst"`
	SizeSigma   float64 `yaml:"size_sigma"`
	ClientSigma float64 `yaml:"client_sigma"`
	IdleClients float64 `yaml:"idle_clients"`
}

// Segment is a class of users.
type Segment struct {
	Name        string  `yaml:"-"`
	Share       Curve   `yaml:"share"`
	Users       float64 `yaml:"users"`
	UserSigma   float64 `yaml:"user_sigma"`
	DeadlineMs  Millis  `yaml:"deadline_ms"`
	OutcomeBase float64 `yaml:"outcome_base"`
	Uplift      Uplift  `yaml:"uplift"`
}

// Uplift is each plan's mean true value over time.
type Uplift struct {
	Heavy     Curve `yaml:"heavy"`
	Deep      Curve `yaml:"deep"`
	DeepHeavy Curve `yaml:"deep_heavy"`
}

// At is the mean true value of p at t. Baseline's is 0.
func (u *Uplift) At(p Plan, t time.Duration) float64 {
	return [NumPlans]Curve{nil, u.Heavy, u.Deep, u.DeepHeavy}[p].At(t)
}

// Value describes hints and outcomes.
type Value struct {
	UserSigma      float64 `yaml:"user_sigma"`
	HintSigma      float64 `yaml:"hint_sigma"`
	OutcomeNoiseSD float64 `yaml:"outcome_noise_sd"`
	OutcomeDelayS  Span    `yaml:"outcome_delay_s"`
	Duplicate      float64 `yaml:"duplicate"`
	Missing        float64 `yaml:"missing"`
}

// Span is [from, to] in seconds. In a valid scenario it has both, or is nil
// where it is optional.
type Span []Seconds

// From is the start of the span.
func (s Span) From() time.Duration { return s[0].Duration() }

// To is the end of the span.
func (s Span) To() time.Duration { return s[1].Duration() }

// Expect is what a scenario asks for beyond the gates.
type Expect struct {
	// Promises maps a promise to "hold" or "not_exercised".
	Promises      map[string]string `yaml:"promises"`
	HarvestMin    *float64          `yaml:"harvest_min"`
	LatencySlices []string          `yaml:"latency_slices"`
	Catches       string            `yaml:"catches"`
	Checks        []Check           `yaml:"checks"`
}

// Check bounds a metric over a window. Empty filters let everything through.
type Check struct {
	Metric     Metric   `yaml:"metric"`
	WindowS    Span     `yaml:"window_s"`
	ReferenceS Span     `yaml:"reference_s"`
	Min        *float64 `yaml:"min"`
	Max        *float64 `yaml:"max"`
	Why        string   `yaml:"why"`
	Segment    string   `yaml:"segment"`
	Versus     string   `yaml:"versus"`
	Group      string   `yaml:"group"`
	Plan       Plan     `yaml:"plan"`
}

// Metric names what a Check measures.
type Metric string

// The metrics.
const (
	Harvest       Metric = "harvest"
	Attempts      Metric = "attempts"
	AttemptRatio  Metric = "attempt_ratio"
	Coverage      Metric = "coverage"
	CoverageRatio Metric = "coverage_ratio"
	CoverageSwing Metric = "coverage_swing"
	Overshoot     Metric = "overshoot"
	WastedShare   Metric = "wasted_share"
)

// SegmentIndex is the position in Segments of the named segment, or -1.
func (s *Scenario) SegmentIndex(name string) int {
	for i := range s.Segments {
		if s.Segments[i].Name == name {
			return i
		}
	}
	return -1
}
