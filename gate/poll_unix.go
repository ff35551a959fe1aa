//go:build unix

package gate

import (
	"os"
	"runtime"
	"sync"
	"syscall"
	"time"

	"github.com/lanternfeed/ebb/internal/mono"
)

// Go reads the network only when a P has nothing to run, or every 10 ms. So
// while work fills every P, a baseline call lies unread, and runtime.Gosched does
// not help: the scheduler finds the yielding goroutine before it polls. Waiting
// on a pipe that is already readable makes the scheduler poll at once, with no
// thread switch.
var poller struct {
	sync.Mutex
	last mono.Time
	r    syscall.RawConn
	w    *os.File
	rung bool
	buf  [1]byte
}

// pollNetwork lets every goroutine whose socket or timer is ready run, unless
// that was done within the last interval.
func pollNetwork(now mono.Time, interval time.Duration) {
	p := &poller
	if !p.TryLock() {
		// The goroutine that is polling may be waiting for this P.
		runtime.Gosched()
		return
	}
	due := now.Sub(p.last) >= interval && openPoller()
	if due {
		p.last, p.rung = now, false
		_ = p.r.Read(ringThenRead)
	}
	p.Unlock()
	if due {
		runtime.Gosched() // The others that were ready queue behind this goroutine.
	}
}

func ringThenRead(fd uintptr) (done bool) {
	p := &poller
	if !p.rung {
		p.rung = true
		_, err := p.w.Write(p.buf[:])
		return err != nil
	}
	_, _ = syscall.Read(int(fd), p.buf[:])
	return true
}

// openPoller fails only while the process is out of files.
func openPoller() bool {
	p := &poller
	if p.r != nil {
		return true
	}
	r, w, err := os.Pipe()
	if err == nil {
		p.w = w
		p.r, err = r.SyscallConn()
	}
	return err == nil
}
