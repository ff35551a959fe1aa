package load

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
)

// BenchmarkLag reports how late each way of waiting is, at 1,500 sends a second.
func BenchmarkLag(b *testing.B) {
	for _, way := range []struct {
		name string
		wait func(mono.Time)
	}{
		{"timer", func(until mono.Time) { time.Sleep(until.Sub(mono.Now())) }},
		{"nanosleep", func(until mono.Time) { Wait(until, false) }},
		{"spin", func(until mono.Time) { Wait(until, true) }},
	} {
		b.Run(way.name, func(b *testing.B) {
			var lags []time.Duration
			for due := mono.Now(); b.Loop(); {
				due = due.Add(time.Second / 1500)
				way.wait(due)
				lags = append(lags, mono.Now().Sub(due))
			}
			slices.Sort(lags)
			b.ReportMetric(float64(lags[len(lags)/2].Microseconds()), "p50-us")
			b.ReportMetric(float64(lags[len(lags)*99/100].Microseconds()), "p99-us")
		})
	}
}
