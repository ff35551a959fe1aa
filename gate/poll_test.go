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

	"github.com/lanternfeed/ebb/internal/base/knownbug"
	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/base/netpoll"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// BenchmarkWakeBehindWork is how long a message lies unread while work in slices
// of 50 µs fills the only P, for each way of giving way between slices.
func BenchmarkWakeBehindWork(b *testing.B) {
	for name, giveWay := range map[string]func(){
		"nothing": func() {},
		"Gosched": runtime.Gosched,
		"poll":    func() { netpoll.Poll(mono.Now(), extraPoll) },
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
		netpoll.Poll(mono.Now(), 0)
	}
}

func TestAJobWhoseGoroutinesFillEveryProcessorPolls(t *testing.T) {
	const procs = 2
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(procs))
	began, polled := mono.Now(), make(chan struct{}, procs)
	hasPolled := func() bool { return netpoll.Last() > began }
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

func TestAJobWithMoreGoroutinesThanProcessorsLetsAPollEnd(t *testing.T) { expectPromptPolls(t, 4) }

func TestAPollDoesNotWaitForASliceOfEachOfHundredsOfGoroutines(t *testing.T) {
	expectPromptPolls(t, 400)
}

func expectPromptPolls(t *testing.T, goroutines int) {
	const slice = 20 * time.Microsecond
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

func TestManyGoroutinesThatComputeBeforeTheyYieldCountAsALongSlice(t *testing.T) {
	const goroutines, jobs = 200, 60 // enough for two of the guard's windows
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	g := leasedGate(t, func(ctx context.Context) error {
		var workers sync.WaitGroup
		for range goroutines {
			workers.Go(func() {
				spin(time.Now(), usualSlice)
				_ = Yield(ctx)
			})
		}
		workers.Wait()
		return nil
	})
	c, share := connect(t, g), 1.0
	for id := uint64(1); id <= jobs && share == 1; id++ {
		g.Baseline().End()
		c.start(id)
		c.await(func(m *pb.FromGate) bool { return m.Job == id })
		g.step(func(now mono.Time) { share = g.sched.Share(now) })
	}
	if share == 1 {
		t.Error("the gate did not hold back")
	}
}

// This test is expected to fail.
func TestGoroutinesThatComputeBeforeTheyYieldLeaveNoMessageUnread(t *testing.T) {
	const goroutines, jobs, most = 100, 50, 20
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	from, to, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer from.Close()
	defer to.Close()
	waited := make(chan int64, 1) // in slices
	c := connect(t, leasedGate(t, func(ctx context.Context) error {
		var computed atomic.Int64
		var workers sync.WaitGroup
		defer workers.Wait()
		for range goroutines {
			workers.Go(func() {
				if computed.Add(1) == 1 {
					_, _ = to.Write([]byte{0})
				}
				spin(time.Now(), usualSlice/2)
				_ = Yield(ctx)
			})
		}
		_, err := from.Read([]byte{0})
		waited <- computed.Load()
		return err
	}))
	unread := false
	for id := uint64(1); id <= jobs && !unread; id++ {
		c.start(id)
		c.reply()
		unread = <-waited > most
	}
	knownbug.MayShow(t, unread, "nothing can hold back a goroutine that has yet to call Yield")
}
