package sim

import (
	"fmt"
	"regexp"
	"testing"

	"github.com/lanternfeed/ebb/internal/base/slowtest"
	"github.com/lanternfeed/ebb/lab/scenario"
)

func TestTheDemoIsAtFullCoverageBeforeItsReclaim(t *testing.T) {
	slowtest.Sweep(t)
	t.Parallel()
	demo, err := scenario.Load("../demo/demo.yaml")
	if err != nil {
		t.Fatal(err)
	}
	calm := regexp.MustCompile(`(?m)^((warmup|duration)_s:.*|events:(?s:.*))`).ReplaceAllString(demo.Source, "")
	// coverage is that of the largest demo with no events, between two times that count from the reclaim's.
	coverage := func(from, to scenario.Seconds) float64 {
		reclaim := demo.Events[0].AtS
		s, err := scenario.Parse(fmt.Appendf(nil, "%swarmup_s: %g\nduration_s: %g", calm, reclaim+from, reclaim+to))
		if err != nil {
			t.Fatal(err)
		}
		return float64(mustRun(t, Options{Scenario: s, Shape: scenario.Shape{Hosts: scenario.StandardHosts}, ExactPairs: true}).Coverage)
	}
	if before, full := coverage(-4, 0), coverage(6, 14); before < 0.95*full {
		t.Errorf("coverage is %.3f before the reclaim, and would go on to %.3f", before, full)
	}
}
