package sim

import (
	"fmt"
	"regexp"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/base/slowtest"
	"github.com/lanternfeed/ebb/internal/harm"
	"github.com/lanternfeed/ebb/lab/raw"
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
	// It leaves out one slice that a routine toss may have turned off, which is a twentieth of 4 s.
	coverage := func(from, to scenario.Seconds) float64 {
		reclaim := demo.Events[0].AtS
		s, err := scenario.Parse(fmt.Appendf(nil, "%swarmup_s: %g\nduration_s: %g", calm, reclaim+from, reclaim+to))
		if err != nil {
			t.Fatal(err)
		}
		w, err := newWorld(&Options{Scenario: s, Shape: scenario.Shape{Hosts: scenario.StandardHosts}, Seed: s.Seed, progress: &progress{}}, 0, raw.Treated, nil)
		if err != nil {
			t.Fatal(err)
		}
		recording, err := w.simulate(t.Context())
		if err != nil {
			t.Fatal(err)
		}
		const bin = 50 * time.Millisecond
		requests, enhanced := make([]float64, s.DurationS.Duration()/bin+1), make([]float64, s.DurationS.Duration()/bin+1)
		if err := recording.Requests.Each(func(r *raw.Request) {
			if requests[r.Scheduled/bin]++; r.Label == raw.Enhanced {
				enhanced[r.Scheduled/bin]++
			}
		}); err != nil {
			t.Fatal(err)
		}
		var all, got float64
		for i, off := s.WarmupS.Duration()/bin, time.Duration(0); i < s.DurationS.Duration()/bin; i++ {
			if enhanced[i] == 0 && off < harm.Slice {
				off += bin
			} else {
				all, got = all+requests[i], got+enhanced[i]
			}
		}
		return got / all
	}
	if before, full := coverage(-4, 0), coverage(6, 14); before < 0.95*full {
		t.Errorf("coverage is %.3f before the reclaim, and would go on to %.3f", before, full)
	}
}
