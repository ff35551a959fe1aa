package twin

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"slices"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

func makeIdle(thread int) error {
	return unix.SchedSetAttr(thread, &unix.SchedAttr{Policy: unix.SCHED_IDLE, Nice: 19}, 0)
}

// onIdleThread runs f on a thread in the idle class, which ends with it. What f starts is born in that class.
func onIdleThread(f func() error) error {
	ended := make(chan error)
	go func() {
		runtime.LockOSThread()
		err := makeIdle(0)
		if err == nil {
			err = f()
		}
		ended <- err
	}()
	return <-ended
}

// stepBack puts this process, and so all that it starts, on the given cores, first in line when memory is short, and if asked in the idle class.
func stepBack(cores *unix.CPUSet, idle bool) error {
	// A thread that is being started may have copied its parent's class already, so the list must stand twice.
	for done, same := []int(nil), 0; same < 2; same++ {
		for _, id := range threadsOf(os.Getpid()) {
			if slices.Contains(done, id) {
				continue
			}
			err := unix.SchedSetaffinity(id, cores)
			if err == nil && idle {
				err = makeIdle(id)
			}
			if err != nil && !errors.Is(err, unix.ESRCH) {
				return fmt.Errorf("entering the idle class on baseline's cores: %w", err)
			}
			done, same = append(done, id), 0
		}
	}
	return os.WriteFile("/proc/self/oom_score_adj", []byte("1000"), 0)
}

// tether signals a process group through pipes that it owns. Unlike its number, those can never come to mean another group.
type tether struct {
	// Whichever end of deadly is closed first has the kernel kill the group, as happens however this process ends.
	deadly, bell [2]int
}

func newTether(group int) (t tether, err error) {
	t = tether{[2]int{-1, -1}, [2]int{-1, -1}}
	err = errors.Join(unix.Pipe2(t.deadly[:], unix.O_CLOEXEC), unix.Pipe2(t.bell[:], unix.O_CLOEXEC))
	for _, end := range []int{t.deadly[0], t.deadly[1], t.bell[0]} {
		for _, set := range [][2]int{{unix.F_SETOWN, -group}, {unix.F_SETSIG, int(unix.SIGKILL)}, {unix.F_SETFL, unix.O_ASYNC}} {
			if err == nil {
				_, err = unix.FcntlInt(uintptr(end), set[0], set[1])
			}
		}
	}
	if err != nil {
		t.cut()
	}
	return t, err
}

func (t tether) signal(signal syscall.Signal) {
	ring := []byte{0}
	if _, err := unix.FcntlInt(uintptr(t.bell[0]), unix.F_SETSIG, int(signal)); err == nil {
		if n, _ := unix.Write(t.bell[1], ring); n > 0 {
			_, _ = unix.Read(t.bell[0], ring)
		}
	}
}

func (t tether) cut() {
	for _, end := range []int{t.deadly[0], t.deadly[1], t.bell[0], t.bell[1]} {
		_ = unix.Close(end)
	}
}

// alarm is a timer that is exact, where Go's may be a millisecond late. Its calls are raw, since others would wake Go's monitor thread.
type alarm struct {
	file *os.File
	raw  syscall.RawConn
}

func newAlarm() (*alarm, error) {
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC|unix.TFD_NONBLOCK)
	if err != nil {
		return nil, err
	}
	file := os.NewFile(uintptr(fd), "alarm")
	raw, err := file.SyscallConn()
	return &alarm{file, raw}, err
}

func (a *alarm) set(after time.Duration) {
	_ = a.raw.Control(func(fd uintptr) { // It fails only once it is closed.
		_ = unix.TimerfdSettime(int(fd), 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(max(after, 1)))}, nil)
	})
}

// wait returns false once the alarm is closed.
func (a *alarm) wait() bool {
	return a.raw.Read(func(fd uintptr) bool {
		var rings uint64
		_, _, errno := unix.RawSyscall(unix.SYS_READ, fd, uintptr(unsafe.Pointer(&rings)), unsafe.Sizeof(rings))
		return errno == 0
	}) == nil
}
