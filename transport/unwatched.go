package transport

import (
	"io"
	"net"
	"os"
	"syscall"

	"github.com/lanternfeed/ebb/internal/base/pulse"
)

// maxUnwatched is the most that one unwatched system call moves, since the garbage collector must wait for it.
const maxUnwatched = 256 << 10

// Unwatch keeps the reads and writes of a connection from Dial or Listen from Go's runtime. They never
// block, so it need not know of them. Each one that it does know of wakes its monitor thread, if the
// process has been idle, and that costs more than the call. In return, a goroutine that the connection
// wakes in an idle process cannot be preempted until the process's next timer is due.
func Unwatch(conn net.Conn) {
	if c := beneath(conn); c != nil {
		c.unwatched.Store(canUnwatch)
	}
}

// UnwatchDuringPulse is Unwatch for a process that runs its user's code. It holds only while the pulse is quick, or none
// of that code awaits Ebb, so a goroutine that never yields is preempted as soon as it would be in a busy process.
func UnwatchDuringPulse(conn net.Conn) {
	if c := beneath(conn); c != nil {
		c.followsPulse.Store(canUnwatch)
	}
}

func (c *nonblocking) isUnwatched() bool {
	return c.unwatched.Load() || c.followsPulse.Load() && pulse.Covers()
}

// reading is a Read in progress.
type reading struct {
	p     []byte
	n     int
	errno syscall.Errno
}

func (c *nonblocking) Read(p []byte) (int, error) {
	if !c.isUnwatched() || len(p) == 0 {
		return c.Conn.Read(p)
	}
	c.readMu.Lock()
	defer c.readMu.Unlock()
	c.reading.p = p[:min(len(p), maxUnwatched)]
	err := c.raw.Read(c.tryRead)
	r := c.reading
	switch c.reading = (reading{}); {
	case err != nil:
		return 0, err
	case r.errno != 0:
		return 0, os.NewSyscallError("read", r.errno)
	case r.n == 0:
		return 0, io.EOF
	}
	return r.n, nil
}

func (c *nonblocking) readOnce(fd uintptr) (done bool) {
	r := &c.reading
	if c.isUnwatched() { // That may have changed while it waited.
		r.n, r.errno = rawRead(fd, r.p)
	} else {
		r.n, r.errno = watchedRead(fd, r.p)
	}
	return r.errno != syscall.EAGAIN
}
