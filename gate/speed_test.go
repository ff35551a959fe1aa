package gate

import (
	"context"
	"fmt"
	"runtime"
	"sync/atomic"
	"testing"
	"time"
)

// BenchmarkBaseline is what the gate adds to a baseline call, when every processor
// makes calls of the given length without a pause. ns/call is the time that each
// caller spends in Baseline and End, with two readings of the clock.
func BenchmarkBaseline(b *testing.B) {
	for _, host := range []struct {
		name              string
		jobs, coresPerCPU int
	}{{"alone", 0, 1}, {"roomy", 1, 4}, {"full", 1, 1}} {
		for _, work := range []time.Duration{0, 5 * time.Microsecond, 25 * time.Microsecond, time.Millisecond} {
			b.Run(fmt.Sprintf("%s/%v", host.name, work), func(b *testing.B) {
				started := make(chan struct{})
				g := leasedGateOf(b, host.coresPerCPU*runtime.GOMAXPROCS(0), func(ctx context.Context) (err error) {
					for close(started); err == nil; err = Yield(ctx) {
						spin(time.Now(), 50*time.Microsecond)
						time.Sleep(time.Millisecond) // The callers need the processor.
					}
					return err
				})
				if host.jobs > 0 {
					connect(b, g).start(1)
					<-started
				}
				timeCalls(b, g, work)
			})
		}
	}
}

func timeCalls(b *testing.B, g *Gate, work time.Duration) {
	var total atomic.Int64
	b.ReportAllocs()
	b.ResetTimer()
	b.RunParallel(func(p *testing.PB) {
		var spent time.Duration
		for origin := time.Now(); p.Next(); {
			before := time.Since(origin)
			call := g.Baseline()
			began := time.Since(origin)
			done := spin(origin, began+work)
			call.End()
			spent += began - before + time.Since(origin) - done
		}
		total.Add(int64(spent))
	})
	b.ReportMetric(float64(total.Load())/float64(b.N), "ns/call")
}

// spin computes until a time after origin, and returns the time.
func spin(origin time.Time, until time.Duration) time.Duration {
	for {
		if now := time.Since(origin); now >= until {
			return now
		}
	}
}
