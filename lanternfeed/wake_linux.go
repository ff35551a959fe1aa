package lanternfeed

import (
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// alarm is a kernel timer that the runtime's poller watches. Nobody reads it.
type alarm struct {
	fd   int
	file *os.File // closes fd when the alarm is collected
}

var alarms sync.Pool

// wakeRuntime makes the runtime look at its timers after d, and returns a function
// to call afterwards. An idle Go process sleeps in whole milliseconds, which
// would add about one to every stage of a timed host.
func wakeRuntime(d time.Duration) (done func()) {
	a, ok := alarms.Get().(*alarm)
	if !ok {
		fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
		if err != nil {
			return func() {}
		}
		a = &alarm{fd: fd, file: os.NewFile(uintptr(fd), "alarm")}
	}
	// If this fails the Go timer still fires, only later.
	_ = unix.TimerfdSettime(a.fd, 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(d))}, nil)
	return func() { alarms.Put(a) }
}
