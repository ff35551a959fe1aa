package gate

import (
	"context"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lanternfeed/ebb/internal/base/mono"
)

// besideNeighbor starts one job on a one-core gate. A thread on the same core calls turn until the test ends.
func besideNeighbor(t *testing.T, turn func(), job func(context.Context) error) (*Gate, caller) {
	return besideNeighborOn(t, 1, turn, job)
}

// besideNeighborOn is besideNeighbor for a gate that has a P for each of its cores, and keeps none free.
func besideNeighborOn(t *testing.T, cores int, turn func(), job func(context.Context) error) (*Gate, caller) {
	var core unix.CPUSet
	here, _ := whereRunning()
	core.Set(here)
	pin := func() error { // The thread ends with its goroutine.
		runtime.LockOSThread()
		return unix.SchedSetaffinity(0, &core)
	}
	procs := runtime.GOMAXPROCS(cores)
	t.Cleanup(func() { runtime.GOMAXPROCS(procs) })
	g := leasedGateOf(t, cores, func(ctx context.Context) error {
		if err := pin(); err != nil {
			return err
		}
		return job(ctx)
	})
	g.resize(cores, cpus{given: float64(cores), alone: float64(cores)})
	runtime.GOMAXPROCS(4) // The gate still takes there to be fewer, and the neighbor need not wait for a P.
	pinned := make(chan error)
	go func() {
		for pinned <- pin(); t.Context().Err() == nil; {
			turn()
		}
	}()
	if err := <-pinned; err != nil {
		t.Fatal(err)
	}
	c := connect(t, g)
	c.start(1)
	return g, c
}

// The kernel's threads that carry packets are such neighbors.
func TestExtraWorkOnOneCoreLetsAWaitingThreadRun(t *testing.T) {
	const yields = 200
	var turns, given atomic.Int64
	_, c := besideNeighbor(t, func() { turns.Add(1); yieldCore() }, func(ctx context.Context) (err error) {
		for i := 0; i < yields && err == nil; i++ {
			before := turns.Load()
			if err = Yield(ctx); turns.Load() > before {
				given.Add(1)
			}
		}
		return err
	})
	if r := c.reply(); string(r.Payload) != "work" || given.Load() < yields/4 {
		t.Errorf("the neighbor ran during %d of %d calls of Yield (%v)", given.Load(), yields, r)
	}
}

func TestAOneCoreGateBacksOffFromABusyNeighbor(t *testing.T) { expectBackOff(t, 1) }

func TestAWideGateBacksOffFromABusyNeighborThatKeepsItsLastP(t *testing.T) { expectBackOff(t, 2) }

// expectBackOff has baseline on all cores but the job's.
func expectBackOff(t *testing.T, cores int) {
	g, _ := besideNeighborOn(t, cores, func() {}, func(ctx context.Context) (err error) {
		for err == nil && t.Context().Err() == nil {
			err = Yield(ctx)
		}
		return err
	})
	if cores > 1 { // A job has the last P only until it is paused, unless no core is kept free.
		g.step(func(now mono.Time) { g.size.beside.KeepFree = 0; g.fitLocked(now) })
	}
	for range cores - 1 {
		defer g.Baseline().End()
	}
	for start := time.Now(); time.Since(start) < 20*time.Second; time.Sleep(10 * time.Millisecond) {
		g.Baseline().End()
		if share := g.Stats().Share; share > 0 && share < 1 {
			return
		}
	}
	t.Error("the gate kept its whole share")
}
