package gate

import (
	"runtime"
	"testing"

	"golang.org/x/sys/unix"
)

// onOwnThread runs f on a thread that has the first two of the process's cores.
func onOwnThread(t *testing.T, f func(kernel threads, cores []int, both unix.CPUSet)) {
	cores := ownCoreNumbers()
	if len(cores) < 2 || spreaderFor(cores) == nil {
		t.Skip("this process has one core, or a seccomp filter")
	}
	var both unix.CPUSet
	both.Set(cores[0])
	both.Set(cores[1])
	done := make(chan struct{})
	go func() {
		defer close(done)
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		defer func(all *unix.CPUSet) { _ = unix.SchedSetaffinity(0, all) }(ownSet())
		if err := unix.SchedSetaffinity(0, &both); err != nil {
			t.Error(err)
			return
		}
		f(spreaderFor(cores[:2]).threads, cores, both)
	}()
	<-done
}

func affinity() (set unix.CPUSet) {
	_ = unix.SchedGetaffinity(0, &set)
	return set
}

func TestAThreadThatHasMovedHasExactlyItsCoresAgain(t *testing.T) {
	onOwnThread(t, func(kernel threads, cores []int, both unix.CPUSet) {
		for i := range 4 {
			if to := cores[i%2]; !kernel.move(to) || affinity() != both {
				t.Errorf("it did not move to core %d, or was left with other cores", to)
			}
		}
	})
}

func TestAThreadThatTheProgramHasPinnedIsNotMoved(t *testing.T) {
	onOwnThread(t, func(kernel threads, cores []int, _ unix.CPUSet) {
		var first unix.CPUSet
		first.Set(cores[0])
		if unix.SchedSetaffinity(0, &first) != nil || kernel.move(cores[1]) || affinity() != first {
			t.Error("it was moved")
		}
	})
}

func TestThreadsMoveThemselvesOnlyWithAPForEachCore(t *testing.T) {
	cores := ownCoreNumbers()
	if len(cores) < 2 || spreaderFor(cores) == nil {
		t.Skip("this process has one core, or a seccomp filter")
	}
	if followCores(len(cores)); spreading.Load() == nil {
		t.Error("they do not, with one for each")
	}
	if followCores(len(cores) - 1); spreading.Load() != nil {
		t.Error("they do, though an idle core may be a neighbor's")
	}
}
