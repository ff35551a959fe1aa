// Package lanternfeed is a made-up feed ranker, and the reference user of Ebb's public API.
//
// A [Frontend] answers a request by calling [Host]s in three stages: upstream
// finds candidates, the request's feature shard describes them, and a model
// scores them. Beside that baseline, Ebb may run one richer plan. The results
// come from package ranking; hosts burn CPU for the time that a real model would take.
package lanternfeed

import (
	"time"

	"github.com/lanternfeed/ebb/lanternfeed/ranking"
)

// The names that Lanternfeed has in Ebb's configuration.
const (
	Endpoint      = "home"
	ServingPool   = "serving"
	FeaturePool   = "features"
	ReplicaPool   = "ranker"
	CandidatesCap = "candidates"
)

// ExtraCandidates is what a deep plan draws from [CandidatesCap], per unit of size.
const ExtraCandidates = (ranking.DeepFactor - 1) * ranking.PerSize

// Stage is one kind of call to a host.
type Stage uint8

// The stages, in the order in which they run.
const (
	Upstream Stage = iota
	Feature
	Light
	Heavy
	NumStages
)

var stages = [NumStages]struct{ name, pool string }{
	{"upstream", ServingPool}, {"feature", FeaturePool}, {"light", ServingPool}, {"heavy", ReplicaPool},
}

func (s Stage) String() string { return stages[s].name }

// Pool returns the pool that runs the stage. Extra work in Light may also run on replicas.
func (s Stage) Pool() string { return stages[s].pool }

// scoringStage returns the stage whose scores make the plan's ranking.
func scoringStage(p ranking.Plan) Stage {
	if p.Model() == ranking.HeavyModel {
		return Heavy
	}
	return Light
}

// Costs is the CPU time of each stage of each plan, for a request of size 1.
// A plan's costs come on top of baseline's.
type Costs [ranking.NumPlans][NumStages]time.Duration

// DefaultCosts returns the costs of a service whose baseline takes 8 ms.
func DefaultCosts() Costs {
	const us = time.Microsecond
	return Costs{
		ranking.Baseline:  {Upstream: 2000 * us, Feature: 1600 * us, Light: 4400 * us},
		ranking.Heavy:     {Heavy: 12800 * us},
		ranking.Deep:      {Upstream: 6000 * us, Feature: 4800 * us, Light: 13200 * us},
		ranking.DeepHeavy: {Upstream: 6000 * us, Feature: 4800 * us, Heavy: 51200 * us},
	}
}

// Stages returns the stages that each part of a plan calls, in order: those that
// its ranking needs, and any other that has a cost.
func (c *Costs) Stages(p ranking.Plan) []Stage {
	var called []Stage
	for s := range NumStages {
		fetches := s < Light && p != ranking.Heavy
		if fetches || s == scoringStage(p) || c[p][s] > 0 {
			called = append(called, s)
		}
	}
	return called
}
