package gate

import (
	"context"
	"runtime"
	"sync/atomic"
	"testing"

	"golang.org/x/sys/unix"
)

// The kernel's threads that carry packets are such neighbors.
func TestExtraWorkOnOneCoreLetsAWaitingThreadRun(t *testing.T) {
	const yields = 200
	var core unix.CPUSet
	here, _ := whereRunning()
	core.Set(here)
	pin := func() error { // The thread ends with its goroutine.
		runtime.LockOSThread()
		return unix.SchedSetaffinity(0, &core)
	}

	var turns, given atomic.Int64
	procs := runtime.GOMAXPROCS(1)
	defer runtime.GOMAXPROCS(procs)
	g := leasedGate(t, func(ctx context.Context) error {
		err := pin()
		for i := 0; i < yields && err == nil; i++ {
			before := turns.Load()
			if err = Yield(ctx); turns.Load() > before {
				given.Add(1)
			}
		}
		return err
	})
	runtime.GOMAXPROCS(4) // The gate still takes there to be one, and the neighbor need not wait for a P.
	pinned := make(chan error)
	go func() {
		for pinned <- pin(); t.Context().Err() == nil; yieldCore() {
			turns.Add(1)
		}
	}()
	if err := <-pinned; err != nil {
		t.Fatal(err)
	}
	c := connect(t, g)
	c.start(1)
	if r := c.reply(); string(r.Payload) != "work" || given.Load() < yields/4 {
		t.Errorf("the neighbor ran during %d of %d calls of Yield (%v)", given.Load(), yields, r)
	}
}
