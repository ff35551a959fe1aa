//go:build unix

package pulse

import (
	"syscall"
	"testing"
	"time"
)

// BenchmarkIdle gives the share of a core that the pulse takes in a process that does nothing else. Run it with -benchtime 20x.
func BenchmarkIdle(b *testing.B) {
	cpu := func() time.Duration {
		var used syscall.Rusage
		_ = syscall.Getrusage(syscall.RUSAGE_SELF, &used)
		return time.Duration(used.Utime.Nano() + used.Stime.Nano())
	}
	for _, c := range []struct {
		name string
		ask  func()
	}{{"none", func() {}}, {"slow", Plan}, {"quick", Want}} {
		b.Run(c.name, func(b *testing.B) {
			before := cpu()
			for b.Loop() {
				c.ask()
				time.Sleep(window * 3 / 4)
			}
			b.ReportMetric(100*float64(cpu()-before)/float64(b.Elapsed()), "%core")
		})
	}
}
