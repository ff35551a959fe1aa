package gate

import (
	"context"
	"io"
	"os/exec"
	"runtime"
	"slices"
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
