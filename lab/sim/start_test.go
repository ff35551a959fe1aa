package sim

import (
	"testing"

	"github.com/lanternfeed/ebb/lab/scenario"
)

// This is the traffic of package rig's tests, which cannot hold real processes to a time.
func TestExtraWorkStartsSoonInThinTraffic(t *testing.T) {
	t.Parallel()
	rep := mustRun(t, Options{Shape: scenario.Shape{Hosts: 6}, ExactPairs: true, Scenario: parse(t, `duration_s: 9
service: {timeout_ms: 20000, baseline_cpu_ms: 30}
traffic: {load: 0.15}
segments:
  all: {share: 1, users: 1, user_sigma: 1, deadline_ms: 2000, outcome_base: 5, uplift: {heavy: 1, deep: 1, deep_heavy: 2}}
events:
  - {at_s: 1, kind: crash, target: [value_store], how: power_loss, for_s: 0.3}
  - {at_s: 2, kind: reclaim, target: [opportunistic], how: silent, for_s: 0.5}
  - {at_s: 3, kind: network, target: [opportunistic], delay_ms: 2, for_s: 0.5}
expect:
  checks:
    - {metric: attempts, window_s: [5, 6], min: 1, why: the first cutoff takes 5 s}`)})
	if !rep.Checks[0].OK || !(rep.Coverage > 0) || rep.Records.Acknowledged == 0 {
		t.Errorf("coverage is %v, with %d records acknowledged: %+v", rep.Coverage, rep.Records.Acknowledged, rep.Checks)
	}
}
