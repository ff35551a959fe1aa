package node

import (
	"os"
	"runtime"
	"runtime/debug"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

// How much garbage a process makes between collections, each of which delays
// requests on its one core. Clients make the most, and have the most to mark.
const (
	hostGarbage    = 64 << 20
	clientsGarbage = 256 << 20
	// usualClients is about how many share a core. A process with fewer makes less garbage.
	usualClients = 25
)

// ballast counts as live heap, but is never touched and so takes no memory.
var ballast atomic.Pointer[[]byte]

// collectAfter makes the collector wait for at least that many bytes of garbage.
func collectAfter(garbage int) {
	ballast.Store(new(make([]byte, garbage/2)))
	debug.SetGCPercent(200)
	runtime.GC()
}

func ballastBytes() uint64 {
	if b := ballast.Load(); b != nil {
		return uint64(len(*b))
	}
	return 0
}

// reserveFiles grows the kernel's table of open files ahead of need. Each doubling
// of it stops the calling thread for tens of milliseconds.
func reserveFiles() {
	const files = 8191
	if fd, err := unix.FcntlInt(os.Stderr.Fd(), unix.F_DUPFD_CLOEXEC, files); err == nil {
		_ = unix.Close(fd)
	}
}
