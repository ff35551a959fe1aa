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
	var b strings.Builder
	fmt.Fprintf(&b, "pools:\n  %s: {kind: reserved}\n  %s: {kind: reserved, sharded: true}\n  %s: {kind: opportunistic}\n",
		ServingPool, FeaturePool, ReplicaPool)
	fmt.Fprintf(&b, "endpoints:\n  %s: {}\n", Endpoint)
	fmt.Fprintf(&b, "caps:\n  %s: %.0f/s\n", CandidatesCap, candidatesPerSecond)
	b.WriteString("plans:\n")
	for plan := ranking.Heavy; plan < ranking.NumPlans; plan++ {
		fmt.Fprintf(&b, "  %s:\n    mode: live\n    users: 100%%\n    stages:\n", plan)
		for _, stage := range costs.Stages(plan) {
			// No call is free, and Ebb refuses a stage that claims to be.
			cost := max(costs[plan][stage], 10*time.Microsecond)
			fmt.Fprintf(&b, "      - {name: %s, pool: %s, cost: %.3fms", stage, stage.Pool(), cost.Seconds()*1e3)
			switch {
			case stage == Upstream && plan.IsDeep():
				fmt.Fprintf(&b, ", draws: {%s: %d}", CandidatesCap, ExtraCandidates)
			case stage == Light && plan.IsDeep():
				fmt.Fprintf(&b, ", or: %s", ReplicaPool)
			}
			b.WriteString("}\n")
		}
	}
	return []byte(b.String())
}
