package gate

import (
	"bytes"
	"os"
	"runtime"

	"golang.org/x/sys/unix"

	"github.com/lanternfeed/ebb/internal/base/mono"
)

// linuxThreads moves a thread by narrowing its affinity for an instant. A thread moves only itself,
// since any thread or process that it started in that instant would keep the one core for good.
type linuxThreads struct {
	own unix.CPUSet
	// after is what a thread asks for once it has moved.
	after unix.CPUSet
}

// spreaderFor returns nil if there may be a seccomp filter, which might answer sched_setaffinity by killing the process.
func spreaderFor(numbers []int) *spreader {
	if status, _ := os.ReadFile("/proc/self/status"); !bytes.Contains(status, []byte("\nSeccomp:\t0\n")) {
		return nil
	}
	t := new(linuxThreads)
	for _, core := range numbers {
		t.own.Set(core)
	}
	// Linux remembers what a thread has asked for. One that asked for just its cpuset would not follow that as it grows.
	var all unix.CPUSet
	all.Fill()
	if t.after = t.own; grantedOf(&all) == t.own {
		t.after = all
	}
	return newSpreader(t, numbers)
}

// grantedOf returns the cores that a thread gets if it asks for some.
func grantedOf(asked *unix.CPUSet) (granted unix.CPUSet) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var before unix.CPUSet
	if unix.SchedGetaffinity(0, &before) != nil || unix.SchedSetaffinity(0, asked) != nil {
		return granted
	}
	if _ = unix.SchedGetaffinity(0, &granted); granted != before {
		_ = unix.SchedSetaffinity(0, &before)
	}
	return granted
}

func (*linuxThreads) now() mono.Time { return mono.Now() }
func (*linuxThreads) core() int      { return currentCore() }
func (*linuxThreads) yield()         { yieldCore() }

// move leaves alone a thread that the program or its operator has given other cores.
func (t *linuxThreads) move(core int) bool {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var set unix.CPUSet
	if unix.SchedGetaffinity(0, &set) != nil || set != t.own {
		return false
	}
	set.Zero()
	if set.Set(core); unix.SchedSetaffinity(0, &set) != nil {
		return false
	}
	moved := currentCore() == core
	_ = unix.SchedSetaffinity(0, &t.after) // It has the core that was just granted.
	return moved
}
