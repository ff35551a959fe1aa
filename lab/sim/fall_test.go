package sim

import (
	"testing"

	"github.com/lanternfeed/ebb/internal/base/slowtest"
	"github.com/lanternfeed/ebb/lab/scenario"
)

// Under a light load the cutoff has little margin, and many replies are held nearly to it.
func TestLatencyHoldsWhenHostsGetQuickerAtOnce(t *testing.T) {
	slowtest.Sweep(t)
	t.Parallel()
	mustPass(t, mustRun(t, Options{Shape: scenario.Shape{Hosts: scenario.StandardHosts}, ExactPairs: true, Scenario: parse(t, `duration_s: 23
warmup_s: 10
traffic: {load: 0.25}
events: [{at_s: 0, kind: slow, target: [serving, feature], speed: 0.6, ramp_s: 0, for_s: 18}]
expect: {harvest_min: 0.3}`)}))
}

// Its traffic starts from nothing, while the fleet's cutoff comes from the zones that took it over.
func TestAZoneThatReturnsKeepsItsLowerP99(t *testing.T) {
	slowtest.Sweep(t)
	t.Parallel()
	mustPass(t, mustRun(t, Options{Shape: scenario.Shape{Hosts: 75}, ExactPairs: true, Scenario: parse(t, `duration_s: 36
warmup_s: 10
fleet: {cells: formed, zones: {a: {}, b: {}, c: {}}}
traffic: {load: 0.7}
events: [{at_s: 0, kind: crash, target: ["zone:b"], failover_s: 3, for_s: 25}]
expect: {harvest_min: 0.3, latency_slices: [each_zone]}`)}))
}
