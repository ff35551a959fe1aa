package sim

import (
	"testing"

	"github.com/lanternfeed/ebb/lab/raw"
	"github.com/lanternfeed/ebb/lab/scenario"
)

// BenchmarkSteady is one treated run of the standard size.
func BenchmarkSteady(b *testing.B) {
	s, _ := scenario.Load("steady")
	for b.Loop() {
		w, _ := newWorld(&Options{Scenario: s, Shape: scenario.Shape{Hosts: 25}, progress: &progress{}}, 0, raw.Treated, nil)
		w.simulate(b.Context())
	}
}
