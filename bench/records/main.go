//go:build linux

// Command records measures what Record costs the process that calls it. It starts a pilot from
// the given binary, runs its callers once without Record and once with it, and prints the difference.
package main

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"log"
	"log/slog"
	"math/rand/v2"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"github.com/lanternfeed/ebb/internal/base/wait"
	"github.com/lanternfeed/ebb/internal/client/choose"
	"github.com/lanternfeed/ebb/internal/control/meter"
	"github.com/lanternfeed/ebb/internal/control/peer"
	"github.com/lanternfeed/ebb/internal/value/token"
)

var (
	binary  = flag.String("ebb", "ebb", "the binary that runs the server")
	clients = flag.Int("clients", 28, "clients in this process")
	rate    = flag.Float64("rate", 6, "records a second from each client, at random times")
	workers = flag.Int("workers", 0, "if set, this many callers on each client record one after another, and -rate is ignored")
	think   = flag.Duration("think", 0, "a worker's pause between records")
	length  = flag.Duration("for", 20*time.Second, "length of each phase")
)

func must[T any](v T, err error) T {
	if err != nil {
		log.Panic(err)
	}
	return v
}

// usage is microseconds of CPU, writes, reads and allocations.
type usage [4]float64

func used() usage {
	var cpu syscall.Rusage
	must(0, syscall.Getrusage(syscall.RUSAGE_SELF, &cpu))
	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)
	io := must(must(procfs.Self()).IO())
	return usage{float64(cpu.Utime.Nano()+cpu.Stime.Nano()) / 1e3, float64(io.SyscW), float64(io.SyscR), float64(memory.Mallocs)}
}

// phase has each client call record, and returns what that used and how long each call took.
func phase(all []*peer.Client, record func(*peer.Client, string)) (cost usage, took []time.Duration) {
	ctx, cancel := context.WithTimeout(context.Background(), *length)
	defer cancel()
	var mu sync.Mutex
	var callers sync.WaitGroup
	call := func(c *peer.Client) {
		signed, began := c.Signer().Issue(token.Assignment{Issued: time.Now().Unix(), SampleRate: 1}, "user"), time.Now()
		record(c, signed)
		mu.Lock()
		defer mu.Unlock()
		took = append(took, time.Since(began))
	}
	before := used()
	for _, c := range all {
		for range *workers {
			callers.Go(func() {
				for wait.Sleep(ctx, *think) {
					call(c)
				}
			})
		}
		callers.Go(func() {
			for next := time.Now(); *workers == 0 && ctx.Err() == nil; time.Sleep(time.Until(next)) {
				callers.Go(func() { call(c) })
				next = next.Add(time.Duration(rand.ExpFloat64() / *rate * float64(time.Second)))
			}
		})
	}
	callers.Wait()
	for i, after := range used() {
		cost[i] = after - before[i]
	}
	return cost, slices.Sorted(slices.Values(took))
}

func main() {
	flag.Parse()
	dir := must(os.MkdirTemp("", "records"))
	defer os.RemoveAll(dir)
	const anyPort = "127.0.0.1:0"
	server := exec.Command(*binary, "server", "--json", "--bootstrap", "--data", dir, "--listen", anyPort, "--relay-listen", anyPort, "--http", anyPort)
	out := must(server.StdoutPipe())
	must(0, server.Start())
	defer func() { _, _ = server.Process.Kill(), server.Wait() }()
	var addrs struct{ Relay string }
	must(0, json.NewDecoder(out).Decode(&addrs))

	var all []*peer.Client
	for i := range uint64(*clients) {
		all = append(all, peer.StartClient(peer.ClientConfig{Relays: []string{addrs.Relay}, Chooser: choose.NewChooser(i), Meter: meter.NewClient(i), Logger: slog.New(slog.DiscardHandler)}))
	}
	for slices.ContainsFunc(all, func(c *peer.Client) bool { return c.Signer() == nil }) {
		time.Sleep(time.Second)
	}
	var idle usage
	if *workers == 0 {
		idle, _ = phase(all, func(*peer.Client, string) {})
	}
	cost, took := phase(all, func(c *peer.Client, signed string) { must(0, c.Record(context.Background(), signed, 1)) })
	each := func(i int) float64 { return (cost[i] - idle[i]) / float64(len(took)) }
	fmt.Printf("%.0f records/s; each %.1f us, %.2f writes, %.2f reads, %.1f allocations; p50 %v, p99 %v\n", float64(len(took))/length.Seconds(),
		each(0), each(1), each(2), each(3), took[len(took)/2].Round(time.Millisecond), took[len(took)*99/100].Round(time.Millisecond))
}
