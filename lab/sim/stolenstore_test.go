package sim

import (
	"fmt"
	"testing"

	"github.com/lanternfeed/ebb/internal/base/slowtest"
	"github.com/lanternfeed/ebb/lab/scenario"
)

// Even a 50th of the work overfills the store, so each needless return of it fails hundreds of requests.
func TestAPlanThatSwampsAHiddenStoreFailsFewRequestsWhileHostsLoseTime(t *testing.T) {
	slowtest.Sweep(t)
	t.Parallel()
	for _, c := range []struct {
		seed   int
		stolen float64
	}{{1, 0.02}, {3, 0.02}, {1, 0.08}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			t.Parallel()
			s, err := scenario.Parse(fmt.Appendf(nil, `
schema: 1
name: swamped-store
seed: %d
duration_s: 70
warmup_s: 15
service:
  feature_hosts: hidden
  cost:
    baseline:   {upstream: 0.3, feature: 0.04, light: 0.66, heavy: 0}
    heavy:      {upstream: 0,   feature: 0,    light: 0,    heavy: 1.6}
    deep:       {upstream: 0.4, feature: 0.12, light: 0.8,  heavy: 0}
    deep_heavy: {upstream: 0.4, feature: 0.12, light: 0,    heavy: 6.4}
traffic: {load: 0.6}
events:
  - {at_s: 25, kind: cost, plans: [deep, deep_heavy], resource: feature, factor: 60, ramp_s: 1}
  - {at_s: 0, kind: steal, target: [serving], share: %g, burst_ms: 2}`, c.seed, c.stolen))
			if err != nil {
				t.Fatal(err)
			}
			rep := mustRun(t, Options{Scenario: s, Shape: scenario.Shape{Hosts: scenario.StandardHosts}, Costs: Measured, ExactPairs: true})
			// That is half a second's requests, and it takes longer to stop the work.
			if t.Logf("%d failed", rep.Failures.OnlyTreated); rep.Failures.OnlyTreated > 450 {
				t.Errorf("%d requests failed only with extra work", rep.Failures.OnlyTreated)
			}
		})
	}
}
