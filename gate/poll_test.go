package gate

import (
	"context"
	"io"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
)

// BenchmarkWakeBehindWork is how long a message lies unread while work in slices
// of 50 µs fills the only P, for each way of giving way between slices.
func BenchmarkWakeBehindWork(b *testing.B) {
	for name, giveWay := range map[string]func(){
		"nothing": func() {},
		"Gosched": runtime.Gosched,
		"poll":    func() { pollNetwork(mono.Now(), extraPoll) },
	} {
		b.Run(name, func(b *testing.B) {
			defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
			echo := exec.Command("cat")
			to, _ := echo.StdinPipe()
			from, _ := echo.StdoutPipe()
			if err := echo.Start(); err != nil {
				b.Skip(err)
			}
			var stop atomic.Bool
			go func() {
				const slice = 50 * time.Microsecond
				for ; !stop.Load(); giveWay() {
					for end := mono.Now().Add(slice); mono.Now() < end; {
					}
				}
			}()
			var waits []time.Duration
			for message := []byte{0}; b.Loop(); {
				sent := time.Now()
				_, _ = to.Write(message)
				if _, err := io.ReadFull(from, message); err != nil {
					b.Fatal(err)
				}
				waits = append(waits, time.Since(sent))
			}
			stop.Store(true)
			_ = to.Close()
			_ = echo.Wait()
			slices.Sort(waits)
			b.ReportMetric(float64(waits[len(waits)/2].Microseconds()), "p50-µs")
			b.ReportMetric(float64(waits[len(waits)*99/100].Microseconds()), "p99-µs")
		})
	}
}

func BenchmarkPoll(b *testing.B) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	for b.Loop() {
		pollNetwork(poller.last, 0)
	}
}

func TestAJobWhoseGoroutinesFillEveryProcessorPolls(t *testing.T) {
	const procs = 2
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(procs))
	began, polled := mono.Now(), make(chan struct{}, procs)
	hasPolled := func() bool {
		poller.Lock()
		defer poller.Unlock()
		return poller.last > began
	}
	g := leasedGateOf(t, procs, func(ctx context.Context) error {
		for range procs {
			go func() {
				for Yield(ctx) == nil && !hasPolled() {
				}
				polled <- struct{}{}
			}()
		}
		<-ctx.Done()
		return nil
	})
	connect(t, g).start(1)
	await(t, "a poll", polled)
}

func TestAJobWithMoreGoroutinesThanProcessorsLetsAPollEnd(t *testing.T) {
	const goroutines, slice = 4, 20 * time.Microsecond
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	from, to, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer from.Close()
	defer to.Close()
	var computed atomic.Int64
	var send atomic.Bool
	var workers sync.WaitGroup
	defer workers.Wait()
	g := leasedGateOf(t, 1, func(ctx context.Context) error {
		for range goroutines {
			workers.Go(func() {
				for ; Yield(ctx) == nil; computed.Add(1) {
					if send.Swap(false) {
						_, _ = to.Write([]byte{0})
					}
					for end := mono.Now().Add(slice); mono.Now() < end; {
					}
				}
			})
		}
		<-ctx.Done()
		return nil
	})
	defer g.Close()
	connect(t, g).start(1)
	waits := make([]int64, 11) // in slices, so that a busy machine does not count
	_ = from.SetReadDeadline(time.Now().Add(time.Minute))
	for i := range waits {
		sent := computed.Load()
		send.Store(true)
		if _, err := from.Read([]byte{0}); err != nil {
			t.Fatal(err)
		}
		waits[i] = computed.Load() - sent
	}
	if slices.Sort(waits); time.Duration(waits[len(waits)/2])*slice > 4*baselinePoll {
		t.Errorf("messages lay unread for %v slices", waits)
	}
}
