package gate

import (
	"context"
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/control/meter"
)

// BenchmarkBaseline is what the gate adds to a baseline call, when callers make calls
// of the given length without a pause. ns/call is the time that each spends in
// Baseline and End, with two readings of the clock.
func BenchmarkBaseline(b *testing.B) {
	for _, host := range []struct {
		name           string
		jobs           int
		cores, callers float64 // for each processor
	}{
		{"alone", 0, 1, 1},
		{"roomy", 1, 4, 1},
		{"full", 1, 1, 1},
		{"waking", 1, 0.25, 0.25}, // The dispatcher is needed, and its thread is asleep.
	} {
		for _, work := range []time.Duration{0, 5 * time.Microsecond, 25 * time.Microsecond, time.Millisecond} {
			b.Run(fmt.Sprintf("%s/%v", host.name, work), func(b *testing.B) {
				count := func(each float64) int { return max(1, int(each*float64(runtime.GOMAXPROCS(0)))) }
				started := make(chan struct{})
				g := leasedGateOf(b, count(host.cores), func(ctx context.Context) (err error) {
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
				timeCalls(b, g, count(host.callers), work)
			})
		}
	}
}

func timeCalls(b *testing.B, g *Gate, callers int, work time.Duration) {
	var (
		came  atomic.Int32
		mu    sync.Mutex
		total time.Duration
		times meter.Sketch // times 1,000, since a sketch starts at a microsecond
	)
	b.ReportAllocs()
	b.ResetTimer()
	b.RunParallel(func(p *testing.PB) {
		if int(came.Add(1)) > callers {
			return
		}
		var spent time.Duration
		var mine meter.Sketch
		for origin := time.Now(); p.Next(); {
			before := time.Since(origin)
			call := g.Baseline()
			began := time.Since(origin)
			done := spin(origin, began+work)
			call.End()
			took := began - before + time.Since(origin) - done
			spent += took
			mine.Add(1000 * took)
		}
		mu.Lock()
		defer mu.Unlock()
		total += spent
		times.Merge(&mine)
	})
	b.ReportMetric(float64(total)/float64(b.N), "ns/call")
	b.ReportMetric(float64(times.Quantile(0.5)/1000), "p50-ns")
	b.ReportMetric(float64(times.Quantile(0.99)/1000), "p99-ns")
}

// spin computes until a time after origin, and returns the time.
func spin(origin time.Time, until time.Duration) time.Duration {
	for {
		if now := time.Since(origin); now >= until {
			return now
		}
	}
}

// BenchmarkYield is what a job on a wide host pays between two slices.
func BenchmarkYield(b *testing.B) {
	for _, host := range []string{"replica", "beside baseline"} {
		b.Run(host, func(b *testing.B) {
			g := leasedGateOf(b, runtime.GOMAXPROCS(0), func(ctx context.Context) (err error) {
				for i := 0; i < b.N && err == nil; i++ {
					err = Yield(ctx)
				}
				return err
			})
			if host != "replica" {
				g.Baseline().End()
			}
			c := connect(b, g)
			b.ResetTimer()
			c.start(1)
			c.reply()
		})
	}
}
