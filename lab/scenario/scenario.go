// Package scenario reads the lab's scenario files, sizes a fleet for one and
// resolves its events to times and hosts. Everything here is a pure function
// of the file and a seed, so separate processes and machines agree on it.
package scenario

import (
	"math"
	"slices"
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
	Fleet     Layout           `yaml:"fleet"`
	Service   Service          `yaml:"service"`
	Groups    map[string]Group `yaml:"groups"`
	Traffic   Traffic          `yaml:"traffic"`
	Value     Value            `yaml:"value"`
	Events    []Event          `yaml:"events"`
	Expect    Expect           `yaml:"expect"`

	// Segments are in order of name.
	Segments []Segment `yaml:"-"`
	// Others are in order of name.
	Others []OtherService `yaml:"-"`
	// FleetFields names the fields that the file uses to describe a real fleet, such as
	// "fleet.zones" or "pick". It is empty for a scenario of identical cells.
	FleetFields []string `yaml:"-"`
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

// Layout describes the fleet.
type Layout struct {
	// Serving, Feature and Opportunistic are each pool's share of the hosts.
	Serving       float64 `yaml:"serving"`
	Feature       float64 `yaml:"feature"`
	Opportunistic float64 `yaml:"opportunistic"`
	// Hosts and HostCores are the defaults of a Shape.
	Hosts     int      `yaml:"hosts"`
	HostCores int      `yaml:"host_cores"`
	Cells     CellMode `yaml:"cells"`
	// Zones are in the file's order. It is empty if the file names none.
	Zones           ZoneSpecs `yaml:"zones"`
	ZoneRoundTripMs Millis    `yaml:"zone_round_trip_ms"`
}

// CellMode says who divides a zone into cells.
type CellMode string

// The lab tells Ebb of Named cells. With Formed cells it tells Ebb only the zones.
const (
	Named  CellMode = "named"
	Formed CellMode = "formed"
)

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

	// RatePerCore is the peak of requests a second for each reserved core.
	RatePerCore float64 `yaml:"rate_per_core"`
	// Shards is zero if the file leaves it to the fleet's size. Use Fleet.Shards.
	Shards       int          `yaml:"shards"`
	FanOut       FanOut       `yaml:"fan_out"`
	FeatureHosts FeatureHosts `yaml:"feature_hosts"`
	FeatureScope Scope        `yaml:"feature_scope"`
	// CandidateBytes is what an inference call carries for each candidate that it scores.
	CandidateBytes int `yaml:"candidate_bytes"`
	// Batch is nil unless replicas are model servers that batch.
	Batch *Batch `yaml:"batch"`
	// Yields is false if the handlers on reserved hosts are separate programs that link nothing of Ebb's.
	Yields bool `yaml:"yields"`
}

// FanOut says which shards a feature stage reads.
type FanOut string

// A feature stage reads the request's own shard, or splits its cost evenly over all.
const (
	OneShard  FanOut = "one"
	AllShards FanOut = "all"
)

// FeatureHosts says what runs on the feature pool.
type FeatureHosts string

// Gated hosts run Ebb's gate. A Store has none, and Ebb is not told of a Hidden one.
const (
	Gated  FeatureHosts = "gated"
	Store  FeatureHosts = "store"
	Hidden FeatureHosts = "hidden"
)

// Scope says how far a call goes for one of a shard's hosts, or what shares a machine in a steal event.
type Scope string

// The scopes.
const (
	OnHost Scope = "host"
	InCell Scope = "cell"
	InZone Scope = "zone"
)

// Batch describes a model server. A free core starts a batch when Max calls wait or the
// oldest has waited WaitMs. The batch costs FixedMs plus its calls' costs.
type Batch struct {
	Max     int    `yaml:"max"`
	FixedMs Millis `yaml:"fixed_ms"`
	WaitMs  Millis `yaml:"wait_ms"`
}

// OtherService is another service's endpoint, which has no plans.
type OtherService struct {
	Name string `yaml:"-"`
	// Rate is in multiples of the fleet's peak.
	Rate      float64 `yaml:"rate"`
	LatencyMs Millis  `yaml:"latency_ms"`
	// FeatureCost is in units of Service.BaselineCPUMs.
	FeatureCost float64 `yaml:"feature_cost"`
}

// OtherCPU is the cost of the feature stage of another service's request of size 1.
func (s *Service) OtherCPU(o *OtherService) time.Duration {
	return (Millis(o.FeatureCost) * s.BaselineCPUMs).Duration()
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
	Pool Pool `yaml:"pool"`
	// A group has either a Fraction or a Count.
	Fraction float64 `yaml:"fraction"`
	Count    int     `yaml:"count"`
	// Zone and Cells, if set, narrow the pool to a zone and to the first few named cells.
	Zone  string `yaml:"zone"`
	Cells int    `yaml:"cells"`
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
	// Hints is false if the system sees none.
	Hints    bool     `yaml:"hints"`
	Features Features `yaml:"features"`
}

// Features are Count numbers about each user, which the system sees. The first half
// of them explain the share Explains of the variance of the log of the user's factor.
type Features struct {
	Count    int     `yaml:"count"`
	Explains float64 `yaml:"explains"`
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
	Zone       string   `yaml:"zone"`
}

// EachZone, in Expect.LatencySlices, stands for one slice for each zone.
const EachZone = "each_zone"

// Metric names what a Check measures.
type Metric string

// The metrics.
const (
	Harvest         Metric = "harvest"
	Attempts        Metric = "attempts"
	AttemptRatio    Metric = "attempt_ratio"
	Coverage        Metric = "coverage"
	CoverageRatio   Metric = "coverage_ratio"
	CoverageSwing   Metric = "coverage_swing"
	Overshoot       Metric = "overshoot"
	WastedShare     Metric = "wasted_share"
	BrokenS         Metric = "broken_s"
	Failures        Metric = "failures"
	CrossZoneShare  Metric = "cross_zone_share"
	RelayBytesShare Metric = "relay_bytes_share"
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

// OtherIndex is the position in Others of the named service, or -1.
func (s *Scenario) OtherIndex(name string) int {
	return slices.IndexFunc(s.Others, func(o OtherService) bool { return o.Name == name })
}
