package quorum

import (
	"context"
	"crypto/rand"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// The benchmarks use the shipped timing, with three nodes in one process.

func shippedTiming(cfg *Config) { cfg.tick = defaultTick }

// onDisk puts each node on the real file system, under root.
func onDisk(root string) func(*Config) {
	return func(cfg *Config) {
		cfg.FS, cfg.Dir = vfs.Default, filepath.Join(root, cfg.Addr)
		cfg.Tune = func(o *pebble.Options) { o.MemTableSize = 64 << 20 }
	}
}

func reportTimes(b *testing.B, times []time.Duration) {
	slices.Sort(times)
	for unit, share := range map[string]float64{"p50-ms": 0.5, "p99-ms": 0.99, "max-ms": 1} {
		b.ReportMetric(times[int(share*float64(len(times)-1))].Seconds()*1e3, unit)
	}
	b.ReportMetric(0, "ns/op")
}

// batchSize is 200 records of 100 bytes.
const batchSize = 20_000

// fill proposes count incompressible batches from that many callers, and returns how long each took.
func (c *cluster) fill(count, callers int) []time.Duration {
	leader, times := c.leader().node(), make([]time.Duration, count)
	var next atomic.Int64
	var running sync.WaitGroup
	for range callers {
		running.Go(func() {
			data := make([]byte, batchSize)
			for i := next.Add(1) - 1; i < int64(count); i = next.Add(1) - 1 {
				must(rand.Read(data))
				from := time.Now()
				must(leader.Propose(c.Context(), data))
				times[i] = time.Since(from)
			}
		})
	}
	running.Wait()
	return times
}

func BenchmarkAlone(b *testing.B) {
	c := startCluster(b, 1, shippedTiming, onDisk(b.TempDir()))
	b.ResetTimer()
	reportTimes(b, c.fill(b.N, 1))
	b.StopTimer()
}

func BenchmarkPropose(b *testing.B) {
	for name, callers := range map[string]int{"1 caller": 1, "64 callers": 64} {
		b.Run(name, func(b *testing.B) {
			c := startCluster(b, 3, shippedTiming, onDisk(b.TempDir()))
			b.SetBytes(batchSize)
			b.ResetTimer()
			reportTimes(b, c.fill(b.N, callers))
			b.StopTimer()
		})
	}
}

func BenchmarkConfirmLeader(b *testing.B) {
	leader := startCluster(b, 3, shippedTiming).leader().node()
	for b.Loop() {
		must(leader.ConfirmLeader(b.Context()))
	}
}

// BenchmarkFailover times from the leader's kill to the next acknowledgement.
func BenchmarkFailover(b *testing.B) {
	c := startCluster(b, 3, shippedTiming)
	var times []time.Duration
	for b.Loop() {
		c.write(1)
		old, from := c.leader(), time.Now()
		kill(old)
		c.write(1)
		times = append(times, time.Since(from))
		start(old)
		c.heal()
	}
	reportTimes(b, times)
}

// BenchmarkSlowSync counts the elections while every sync takes 250 ms.
func BenchmarkSlowSync(b *testing.B) {
	c := startCluster(b, 3, shippedTiming)
	before := c.leader().node().Status().Term
	for _, h := range c.hosts {
		h.syncDelay.Store(int64(250 * time.Millisecond))
	}
	reportTimes(b, c.fill(b.N, 16))
	b.ReportMetric(float64(c.leader().node().Status().Term-before), "elections")
}

// BenchmarkRejoin times an emptied node from its start until it votes, with b.N batches to fetch.
func BenchmarkRejoin(b *testing.B) {
	root := b.TempDir()
	c := startCluster(b, 3, shippedTiming, onDisk(root))
	c.fill(b.N, 64)
	h := c.except(c.leader())[0]
	kill(h)
	must(0, os.RemoveAll(filepath.Join(root, h.addr)))
	from := time.Now()
	start(h)
	must(0, h.node().CatchUp(context.Background()))
	c.heal()
	b.ReportMetric(time.Since(from).Seconds(), "s")
	b.ReportMetric(float64(b.N)*batchSize/1e6, "MB")
	b.ReportMetric(0, "ns/op")
}
