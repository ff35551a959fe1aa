package alarm

import (
	"slices"
	"testing"
	"time"
)

func BenchmarkLateness(b *testing.B) {
	for _, name := range []string{"plain", "alarm"} {
		b.Run(name, func(b *testing.B) {
			var late []time.Duration
			for i := range b.N {
				d := 2*time.Millisecond + time.Duration(i*137%1000)*time.Microsecond
				due, timer := time.Now().Add(d), time.NewTimer(d)
				var a *Alarm
				if name == "alarm" {
					a = Set(d)
				}
				<-timer.C
				late = append(late, time.Since(due))
				a.Stop()
			}
			slices.Sort(late)
			b.ReportMetric(float64(late[len(late)/2].Microseconds()), "p50-µs")
			b.ReportMetric(float64(late[len(late)*9/10].Microseconds()), "p90-µs")
		})
	}
}
