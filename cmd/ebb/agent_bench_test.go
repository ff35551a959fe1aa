//go:build linux

package main

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/gate"
	"github.com/lanternfeed/ebb/transport"
)

// BenchmarkCoverageByClient gives every client the same requests at the same time, 100 a second each, at the default cutoff.
// Baseline takes 15 ms, and 38 at p99. The plan takes 22. An iteration is a second.
func BenchmarkCoverageByClient(b *testing.B) {
	for _, padding := range []int{1 << 10, 256 << 10} {
		b.Run(fmt.Sprint(padding>>10, "KiB"), func(b *testing.B) {
			at := startPilot(b, writeFile(b, "ebb.yaml", "pools: {model: {kind: opportunistic}}\nplans: {grpc: {uses: {model: 22ms}, mode: live}}\n"), transport.Config{})
			g := must(gate.New(gate.Config{Pool: "model", NoInterceptors: true, Slots: 32, Relays: []string{at.Relay}, Logger: quiet}))
			defer g.Close()
			g.HandleOpaque(func(context.Context, string, []byte) ([]byte, error) {
				time.Sleep(22 * time.Millisecond)
				return nil, nil
			})
			// One agent would see each baseline's time three times in a row, and take a few quick ones for a fall of the cutoff.
			drivers := startDrivers(b, at.Relay, func() string {
				agent := freeAddr()
				spawnEbb(b, "agent", "--relay", at.Relay, "--listen", agent, "--http", freeAddr())
				return agent
			})
			random := rand.New(rand.NewPCG(1, 1))
			var mu sync.Mutex
			var calls sync.WaitGroup
			replies := map[string][]driven{}
			offer := func(seconds int, counts bool) {
				for range 100 * seconds {
					time.Sleep(time.Duration(random.ExpFloat64() * 10e6))
					user := fmt.Sprintf("u%d:%.0f:%d", random.Int(), 15e3*math.Exp(0.4*random.NormFloat64()), padding)
					for name, drive := range drivers {
						calls.Go(func() {
							if got := drive("grpc", user); counts {
								mu.Lock()
								defer mu.Unlock()
								replies[name] = append(replies[name], got)
							}
						})
					}
				}
			}
			for offer(25, false); b.Loop(); {
				offer(1, true)
			}
			calls.Wait()
			b.ReportMetric(0, "ns/op")
			for name, all := range replies {
				times, cutoffs, counts := []time.Duration{}, []time.Duration{}, map[string]int{}
				for _, got := range all {
					times, cutoffs = append(times, got.took), append(cutoffs, got.why.Cutoff)
					counts[got.reason]++
				}
				b.Log(name, counts, "cutoff at p10 and p50:", quantileOf(cutoffs, 0.1), quantileOf(cutoffs, 0.5))
				b.ReportMetric(float64(counts["enhanced"])/float64(len(all)), name+"-enhanced")
				b.ReportMetric(quantileOf(times, 0.5).Seconds()*1e3, name+"-p50-ms")
				b.ReportMetric(quantileOf(times, 0.99).Seconds()*1e3, name+"-p99-ms")
			}
		})
	}
}
