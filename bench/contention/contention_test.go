package contention

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/lanternfeed/ebb/internal/base/stripe"
)

// race reports the time that each caller pays for f.
func race(b *testing.B, name string, f func()) {
	b.Run(name, func(b *testing.B) {
		b.RunParallel(func(p *testing.PB) {
			for p.Next() {
				f()
			}
		})
		b.ReportMetric(float64(b.Elapsed())*float64(runtime.GOMAXPROCS(0))/float64(b.N), "ns/call")
	})
}

// BenchmarkNothingShared is the floor: arithmetic that keeps a core's units busy and touches no memory.
func BenchmarkNothingShared(b *testing.B) {
	race(b, "arithmetic", func() {
		w, x, y, z := uint64(1), uint64(2), uint64(3), uint64(4)
		for i := range uint64(100) {
			w, x, y, z = w^(w<<3+i), x^(x<<5+i), y^(y<<7+i), z^(z<<9+i)
		}
		if w+x+y+z == 0 {
			b.Log("rare")
		}
	})
}

type stripedCount struct{ stripe.Set[int] }

func (c *stripedCount) add(n int) {
	s := stripe.Lock(&c.Set)
	s.Value += n
	s.Unlock()
}

func (c *stripedCount) sum() (n int) {
	for v := range stripe.All(&c.Set) {
		n += *v
	}
	return n
}

// BenchmarkInFlight is one call's beginning and end. To know whether extra work
// must give way, a beginning needs the total.
func BenchmarkInFlight(b *testing.B) {
	var word atomic.Int64
	race(b, "one-word", func() { word.Add(1); word.Add(-1) })
	var count stripedCount
	race(b, "stripes-blind", func() { count.add(1); count.add(-1) })
	race(b, "stripes-summed", func() { count.add(1); count.sum(); count.add(-1) })
}

// BenchmarkQueue offers a token to a bounded queue, and counts it if there is no room.
func BenchmarkQueue(b *testing.B) {
	const limit = 8192
	var (
		mu      sync.Mutex
		tokens  []string
		dropped atomic.Int64
	)
	race(b, "mutex", func() {
		mu.Lock()
		defer mu.Unlock()
		if len(tokens) < limit {
			tokens = append(tokens, "token")
		} else {
			dropped.Add(1)
		}
	})

	queue := make(chan string, limit)
	defer close(queue)
	go func() {
		for range queue {
		}
	}()
	race(b, "channel-to-a-goroutine", func() {
		select {
		case queue <- "token":
		default:
			dropped.Add(1)
		}
	})
}
