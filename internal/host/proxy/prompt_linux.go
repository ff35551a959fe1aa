package proxy

import (
	"os"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

// WakePromptly asks for the shortest time slices, which takes no privilege and no more of the CPU. Where the proxy shares
// a core with its backend, an answer is then passed on before the backend has logged it. Linux ignores this before 6.12.
func WakePromptly() {
	threads, _ := os.ReadDir("/proc/self/task") // Later ones inherit it.
	for _, thread := range threads {
		id, _ := strconv.Atoi(thread.Name())
		if attr, err := unix.SchedGetAttr(id, 0); err == nil && attr.Policy == unix.SCHED_NORMAL {
			attr.Runtime = uint64(100 * time.Microsecond)
			_ = unix.SchedSetAttr(id, attr, 0)
		}
	}
}
