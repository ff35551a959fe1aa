package sim

import (
	"testing"

	"github.com/lanternfeed/ebb/internal/base/slowtest"
)

func TestAHiddenStoreIsRelievedInItsOwnCellAlone(t *testing.T) {
	slowtest.Sweep(t)
	t.Parallel()
	rep := mustRun(t, Options{ExactPairs: true, Scenario: parse(t, `duration_s: 32
warmup_s: 18
fleet: {hosts: 50}
service:
  feature_hosts: hidden
  cost:
    baseline:   {upstream: 0.3, feature: 0.04, light: 0.66, heavy: 0}
    heavy:      {upstream: 0,   feature: 0,    light: 0,    heavy: 1.6}
    deep:       {upstream: 0.4, feature: 0.2,  light: 0.8,  heavy: 0}
    deep_heavy: {upstream: 0.4, feature: 0.2,  light: 0,    heavy: 6.4}
traffic: {load: 0.7}
groups:
  sick: {pool: feature, fraction: 1, cells: 1}
events:
  - {at_s: 20, kind: slow, target: [sick], speed: 0.2}
expect:
  checks:
    - {metric: failures, window_s: [0, 32], max: 0, why: the cell is cut before its requests time out}`)})
	if !rep.Checks[0].OK || len(rep.Guards) == 0 {
		t.Errorf("the check is %+v, and the guards are %+v", rep.Checks[0], rep.Guards)
	}
	for _, g := range rep.Guards {
		if g.Where != "cell cell-0, endpoint home" && g.Where != "cell cell-0" { // The trial's cuts hold on every endpoint.
			t.Errorf("a guard acted elsewhere: %+v", g)
		}
	}
}
