//go:build linux

package main

import (
	"flag"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"net"
	"reflect"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
	"github.com/lanternfeed/ebb/transport"
)

var frontRival = flag.String("front-rival", "", "the built bench/reverseproxy or bench/bytecopy, to measure beside ebb front")

var frontBefore = flag.String("front-before", "", "an older ebb binary, whose front is measured beside this one's")

var frontBytes = flag.Int("front-bytes", 1024, "the size of BenchmarkFrontOverhead's requests; answers are 1 KiB at most")

func quantileOf(times []time.Duration, q float64) time.Duration {
	return slices.Sorted(slices.Values(times))[int(q*float64(len(times)-1))]
}

// BenchmarkFrontOverhead is what a front with a lease adds to the median and p99 of a request that
// attempts nothing. Requests go one at a time, directly and through the front in random order.
func BenchmarkFrontOverhead(b *testing.B) {
	at := startPilot(b, writeFile(b, "ebb.yaml", strings.Replace(modelConfig, "mode: live", "mode: shadow", 1)), transport.Config{})
	for scheme, wire := range modelWires {
		b.Run(scheme, func(b *testing.B) {
			backend := wire.serve(b, func(request string) string { return request[:min(len(request), 1024)] })
			_, front := spawnFront(b, scheme+"://"+backend, at.Relay)
			awaitStatus(b, transport.Config{}, []string{at.Server}, "the front's lease", func(s *pb.ClusterStatus) bool { return s.GetClients() > 0 })
			ways := map[string]func(string, string) (scored, error){"direct": wire.dial(b, backend), "front": wire.dial(b, front.Listen)}
			if *frontRival != "" {
				addr := freeAddr()
				spawn(b, []string{"EBB_RELAYS=" + at.Relay}, *frontRival, addr, scheme+"://"+backend)
				eventually(b, "the rival", func() bool { conn, err := net.Dial("tcp", addr); return err == nil && conn.Close() == nil })
				ways["rival"] = wire.dial(b, addr)
			}
			if *frontBefore != "" {
				var before frontAddrs
				spawn(b, nil, *frontBefore, frontArgs(scheme+"://"+backend, at.Relay)...).firstJSON(&before)
				ways["before"] = wire.dial(b, before.Listen)
			}
			request, times := strings.Repeat("x", *frontBytes), map[string][]time.Duration{}
			order := slices.Collect(maps.Keys(ways))
			for b.Loop() {
				rand.Shuffle(len(order), reflect.Swapper(order))
				for _, name := range order {
					start := time.Now()
					must(ways[name](request, "user"))
					times[name] = append(times[name], time.Since(start))
				}
			}
			direct := quantileOf(times["direct"], 0.5)
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(direct.Seconds()*1e6, "direct-us")
			for name := range ways {
				b.ReportMetric(quantileOf(times[name], 0.99).Seconds()*1e6, name+"-p99-us")
				if name != "direct" {
					b.ReportMetric((quantileOf(times[name], 0.5)-direct).Seconds()*1e6, name+"-adds-us")
				}
			}
		})
	}
}

// BenchmarkFrontTail is promise 1: p99 through a front, over the p99 of the same requests sent
// directly at the same moments. Baseline takes about 20 ms and the plan 25. Every replica stalls
// for one second in four. An iteration is four seconds at 200 requests/s each way.
func BenchmarkFrontTail(b *testing.B) {
	const config = "pools: {model: {kind: opportunistic}}\nplans: {better: {uses: {model: 25ms}, mode: live}}\n"
	for scheme, wire := range modelWires {
		b.Run(scheme, func(b *testing.B) {
			at := startPilot(b, writeFile(b, "ebb.yaml", config), transport.Config{})
			light := wire.serve(b, func(request string) string { time.Sleep(must(time.ParseDuration(request))); return "baseline" })
			heavy := wire.serve(b, func(string) string { time.Sleep(25 * time.Millisecond); return "enhanced" })
			replicas := spawnReplicas(b, 2, scheme+"://"+heavy, at.Relay)
			_, front := spawnFront(b, scheme+"://"+light, at.Relay)
			ways := []func(string, string) (scored, error){wire.dial(b, light), wire.dial(b, front.Listen)}
			var (
				mu       sync.Mutex
				times    [2][]time.Duration
				enhanced atomic.Int64
				calls    sync.WaitGroup
			)
			random := rand.New(rand.NewPCG(1, 1))
			offer := func(seconds int) {
				tick := time.NewTicker(5 * time.Millisecond)
				defer tick.Stop()
				for range 200 * seconds {
					<-tick.C
					cost, user := time.Duration(20e6*math.Exp(0.4*random.NormFloat64())), fmt.Sprint(random.Int())
					for i, score := range ways {
						calls.Go(func() {
							start := time.Now()
							if must(score(cost.String(), user)).label == "enhanced" {
								enhanced.Add(1)
							}
							mu.Lock()
							defer mu.Unlock()
							times[i] = append(times[i], time.Since(start))
						})
					}
				}
				calls.Wait()
			}
			offer(12)
			times = [2][]time.Duration{}
			enhanced.Store(0)
			for b.Loop() {
				time.AfterFunc(time.Second, func() { signalAll(syscall.SIGSTOP, replicas...) })
				time.AfterFunc(2*time.Second, func() { signalAll(syscall.SIGCONT, replicas...) })
				offer(4)
			}
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(float64(enhanced.Load())/float64(len(times[1])), "enhanced-share")
			for name, q := range map[string]float64{"p50-ratio": 0.5, "p99-ratio": 0.99} {
				b.ReportMetric(quantileOf(times[1], q).Seconds()/quantileOf(times[0], q).Seconds(), name)
			}
		})
	}
}
