package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/lab/raw"
	"github.com/lanternfeed/ebb/lab/scenario"
)

// BenchmarkHealthyStarts reports how many starts have under 0.8 of the median's enhanced replies from 21 to 26 s.
// Those that have also never had that much in any 5 s were held back. The others met a probe. Run it with -benchtime 600x.
func BenchmarkHealthyStarts(b *testing.B) {
	s := parse(b, "duration_s: 26\nwarmup_s: 15")
	var last, best []float64
	for b.Loop() {
		w, err := newWorld(&Options{Scenario: s, Shape: scenario.Shape{Hosts: scenario.StandardHosts}, Seed: s.Seed, progress: &progress{}}, 1+len(last), raw.Treated, nil)
		if err != nil {
			b.Fatal(err)
		}
		recording, err := w.simulate(b.Context())
		if err != nil {
			b.Fatal(err)
		}
		var until [32]float64 // enhanced replies in the five seconds that end with each
		if err := recording.Requests.Each(func(r *raw.Request) {
			for i := 0; i < 5 && r.Label == raw.Enhanced; i++ {
				until[int(r.Scheduled/time.Second)+i]++
			}
		}); err != nil {
			b.Fatal(err)
		}
		last, best = append(last, until[25]), append(best, slices.Max(until[:]))
	}
	slices.Sort(last)
	slices.Sort(best)
	for name, counts := range map[string][]float64{"low": last, "held": best} {
		under, _ := slices.BinarySearch(counts, 0.8*last[len(last)/2])
		b.ReportMetric(float64(under), name)
	}
}
