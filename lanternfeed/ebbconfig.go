package lanternfeed

import (
	"fmt"
	"strings"
	"time"

	"github.com/lanternfeed/ebb/lanternfeed/ranking"
)

// EbbConfig returns Ebb's configuration for a Lanternfeed with these costs, with
// every plan live. candidatesPerSecond is the operator's cap on extra candidates.
func EbbConfig(costs Costs, candidatesPerSecond float64) []byte {
	return Backends{}.EbbConfig(costs, 1, candidatesPerSecond)
}

// EbbConfig is the package's EbbConfig for these backends. It also lists the endpoints of other services.
func (b Backends) EbbConfig(costs Costs, shards int, candidatesPerSecond float64, otherEndpoints ...string) []byte {
	var text strings.Builder
	fmt.Fprintf(&text, "pools:\n  %s: {kind: reserved}\n", ServingPool)
	if kind, declared := map[FeatureHosts]string{Gated: "reserved, sharded: true", Store: "store"}[b.FeatureHosts]; declared {
		fmt.Fprintf(&text, "  %s: {kind: %s}\n", FeaturePool, kind)
	}
	fmt.Fprintf(&text, "  %s: {kind: opportunistic}\n", ReplicaPool)
	fmt.Fprintf(&text, "endpoints:\n  %s: {}\n", Endpoint)
	for _, name := range otherEndpoints {
		fmt.Fprintf(&text, "  %q: {}\n", name)
	}
	fmt.Fprintf(&text, "caps:\n  %s: %.0f/s\n", CandidatesCap, candidatesPerSecond)
	text.WriteString("plans:\n")
	for plan := ranking.Heavy; plan < ranking.NumPlans; plan++ {
		fmt.Fprintf(&text, "  %s:\n    mode: live\n    users: 100%%\n    stages:\n", plan)
		for _, stage := range costs.Stages(plan) {
			if stage == Feature && b.FeatureHosts == HiddenStore {
				continue
			}
			cost := b.declared(costs[plan][stage], stage, shards)
			fmt.Fprintf(&text, "      - {name: %s, pool: %s, cost: %.3fms", stage, stage.Pool(), cost.Seconds()*1e3)
			switch {
			case stage == Upstream && plan.IsDeep():
				fmt.Fprintf(&text, ", draws: {%s: %d}", CandidatesCap, ExtraCandidates)
			case stage == Feature && b.fansOutToGates():
				text.WriteString(", fan_out: all")
			case stage == Light && plan.IsDeep():
				fmt.Fprintf(&text, ", or: %s", ReplicaPool)
			}
			text.WriteString("}\n")
		}
	}
	return []byte(text.String())
}

// declared is what Ebb is told of a stage that takes so much CPU.
func (b Backends) declared(cpu time.Duration, stage Stage, shards int) time.Duration {
	switch {
	case stage == Heavy: // A call holds its slot for the whole batch.
		cpu += b.Batch.Fixed
	case stage == Feature && b.FeatureHosts == Store && b.FanOut: // A store's cost is the time that the reads take.
		cpu /= time.Duration(shards)
	}
	// No call is free, and Ebb refuses a stage that claims to be.
	return max(cpu, 10*time.Microsecond)
}
