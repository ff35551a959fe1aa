// Package feed describes a scenario's service in Lanternfeed's terms, so that the
// simulator and the real rig run the same service and give Ebb the same configuration.
package feed

import (
	"github.com/lanternfeed/ebb/lab/scenario"
	"github.com/lanternfeed/ebb/lanternfeed"
	"github.com/lanternfeed/ebb/lanternfeed/ranking"
)

var featureHosts = map[scenario.FeatureHosts]lanternfeed.FeatureHosts{
	scenario.Gated: lanternfeed.Gated, scenario.Store: lanternfeed.Store, scenario.Hidden: lanternfeed.HiddenStore,
}

// Costs are a scenario's declared costs. Scenarios and Lanternfeed number their
// plans and stages alike.
func Costs(s *scenario.Scenario) (costs lanternfeed.Costs) {
	for plan := range costs {
		for stage := range costs[plan] {
			costs[plan][stage] = s.Service.CPU(scenario.Plan(plan), scenario.Stage(stage))
		}
	}
	return costs
}

// Backends are a scenario's feature hosts and model servers.
func Backends(s *scenario.Scenario) lanternfeed.Backends {
	b := lanternfeed.Backends{FeatureHosts: featureHosts[s.Service.FeatureHosts], FanOut: s.Service.FanOut == scenario.AllShards}
	if batch := s.Service.Batch; batch != nil {
		b.Batch = lanternfeed.Batch{Max: batch.Max, Fixed: batch.FixedMs.Duration(), Wait: batch.WaitMs.Duration()}
	}
	return b
}

// Endpoint is what Ebb calls another service's endpoint. It is never Lanternfeed's own.
func Endpoint(other *scenario.OtherService) string { return "other-" + other.Name }

// EbbConfig is the configuration that the fleet's operator gives Ebb.
func EbbConfig(f *scenario.Fleet) []byte {
	s := f.Scenario
	var others []string
	for i := range s.Others {
		others = append(others, Endpoint(&s.Others[i]))
	}
	return Backends(s).EbbConfig(Costs(s), f.Shards, f.Cap()*ranking.PerSize, others...)
}
