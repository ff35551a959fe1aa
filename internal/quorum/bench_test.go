package quorum

import (
	"context"
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/lanternfeed/ebb/internal/quorum/raftlog"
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

// forgetful is a state machine that stores nothing, so that only the log takes room.
type forgetful struct{}

func (forgetful) Load(pebble.Reader) error { return nil }

func (forgetful) Apply(pebble.Reader, *pebble.Batch, []byte) ([]byte, error) { return nil, nil }

// BenchmarkHeldLog hangs a follower's disk while 3.75 GiB are written, and then 4.5 GiB. The leader must
// hold all of the first for it, and only 4 GiB of the second. It needs 9 GiB free, on a disk of 16 GiB or more.
func BenchmarkHeldLog(b *testing.B) {
	const limit, slack = 4 << 30, 64 << 20 // The log is cut by whole segments.
	var hung sync.Map
	root := b.TempDir()
	c := startCluster(b, 3, shippedTiming, onDisk(root), func(cfg *Config) {
		cfg.StateMachine, cfg.FS = forgetful{}, errorfs.Wrap(cfg.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if until, ok := hung.Load(cfg.Addr); ok && op.Kind == errorfs.OpFileSyncData {
				<-until.(context.Context).Done()
			}
			return nil
		}))
	})
	data := make([]byte, 1<<20)
	for b.Loop() {
		for _, written := range []uint64{limit - 256<<20, limit + 512<<20} {
			leader := c.leader()
			behind, log := c.except(leader)[0], leader.node().latest().folder.log
			hanging, release := context.WithCancel(b.Context())
			hung.Store(behind.addr, hanging)
			var held uint64 // at most, since the leader lets go once the follower needs a copy anyway
			for range written >> 20 {
				must(leader.node().Propose(b.Context(), data))
				held = max(held, raftlog.FolderBytes(vfs.Default, filepath.Join(root, leader.addr, logDir)))
			}
			reaches := log.Base() <= behind.node().latest().folder.log.Last().Index
			release()
			if want := min(written, limit); held < want || held > want+slack || reaches != (written < limit) {
				b.Errorf("of %d MiB, the leader holds %d; they reach back to the follower: %v", written>>20, held>>20, reaches)
			}
			c.heal()
			b.ReportMetric(float64(held>>20), fmt.Sprintf("MiB-held-of-%d", written>>20))
		}
	}
}
