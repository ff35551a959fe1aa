package check

import (
	"fmt"
	"testing"

	"github.com/lanternfeed/ebb/lab/raw"
	"github.com/lanternfeed/ebb/scenarios"
)

// BenchmarkDir judges one pair of mass-reclaim from its files.
func BenchmarkDir(b *testing.B) {
	text, _ := scenarios.Text("mass-reclaim")
	for _, c := range []struct {
		hosts int
		mode  raw.Mode
	}{{25, raw.Burn}, {300, raw.Simulated}} {
		b.Run(fmt.Sprintf("%s/hosts=%d", c.mode, c.hosts), func(b *testing.B) {
			pair, out := newToy(b, string(text), c.hosts, 0, c.mode).pair(), b.TempDir()
			for _, run := range []*raw.Recording{pair.Control, pair.Treated} {
				if err := run.Save(out); err != nil {
					b.Fatal(err)
				}
			}
			for b.Loop() {
				r, err := Dir(out)
				if err != nil {
					b.Fatal(err)
				}
				b.ReportMetric(float64(r.Requests), "requests")
			}
		})
	}
}
