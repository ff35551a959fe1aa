package alarm

import (
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// An Alarm is a kernel timer that is polled, and never read. A nil one does nothing.
type Alarm struct {
	fd   int
	file *os.File // closes fd once it is collected
}

var spare sync.Pool

// Set has the timers that are due within d fire no later than that. Stop is due. It returns nil if the process is out of files.
func Set(d time.Duration) *Alarm {
	a, _ := spare.Get().(*Alarm)
	if a == nil {
		fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
		if err != nil {
			return nil
		}
		a = &Alarm{fd, os.NewFile(uintptr(fd), "alarm")}
	}
	a.set(max(d, 1))
	return a
}

// Stop ends the alarm, which must not be used again.
func (a *Alarm) Stop() {
	if a != nil {
		a.set(0)
		spare.Put(a)
	}
}

func (a *Alarm) set(d time.Duration) {
	_ = unix.TimerfdSettime(a.fd, 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(d))}, nil) // It fails only for bad arguments.
}
