package gate

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// These calls are raw, so that the goroutine keeps its P.

// yieldCore lets another thread have this one's core, if one is waiting for it. It
// may be baseline's, or the one that reads the network.
func yieldCore() { _, _, _ = unix.RawSyscall(unix.SYS_SCHED_YIELD, 0, 0, 0) }

func currentCore() int {
	var cpu uint32
	_, _, _ = unix.RawSyscall(unix.SYS_GETCPU, uintptr(unsafe.Pointer(&cpu)), 0, 0)
	return int(cpu)
}

func whereRunning() (core, thread int) { return currentCore(), unix.Gettid() }

// nap sleeps for the kernel's timer slack, which is 50 µs by default.
func nap() {
	least := unix.Timespec{Nsec: 1000}
	_, _, _ = unix.RawSyscall(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&least)), 0, 0)
}

// ownSet has the cores that the process may run on now. The program may have pinned its first thread, or the calling one.
func ownSet() *unix.CPUSet {
	var set, first unix.CPUSet
	_, _ = unix.SchedGetaffinity(0, &set), unix.SchedGetaffinity(unix.Getpid(), &first) // If they fail, there are none.
	for i := range set {
		set[i] |= first[i]
	}
	return &set
}

func ownCores() func(core int) bool { return ownSet().IsSet }

func countOwnCores() int { return ownSet().Count() }

func ownCoreNumbers() (numbers []int) {
	for set, core := ownSet(), 0; core < mostCores; core++ {
		if set.IsSet(core) {
			numbers = append(numbers, core)
		}
	}
	return numbers
}
