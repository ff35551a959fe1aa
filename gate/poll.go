package gate

import (
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/lanternfeed/ebb/internal/mono"
)

const (
	// extraPoll bounds how long a baseline call can lie unread behind extra work.
	extraPoll = 80 * time.Microsecond
	// baselinePoll is how often the gate reads its lanes when no baseline call can be
	// waiting on it: behind baseline, or on a host that serves none.
	baselinePoll = 400 * time.Microsecond
)

// pollingGate is the gate for which baseline's Yield polls. It is global because the network poller is.
var pollingGate atomic.Pointer[Gate]

// keepPolling has baseline's Yield poll until the lease ends. It polls less often on a
// host with little idle time, where the same cost would lengthen baseline's queue more.
func (g *Gate) keepPolling(idleCores float64) {
	const roomy, least = 0.35, 0.01
	tight := max(1, roomy/max(idleCores, least))
	g.pollEvery.Store(int64(float64(baselinePoll) * tight * tight))
	g.pollUntil.Store(int64(g.expires))
	if pollingGate.Load() != g {
		pollingGate.Store(g)
	}
}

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
