package fault

import (
	"os"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/lanternfeed/ebb/internal/base/mono"
)

// alarm is a kernel timer in the runtime's poller.
type alarm struct {
	file *os.File
	raw  syscall.RawConn
	ring func(fd uintptr) bool // bound once, so that a wait does not allocate
	at   mono.Time
}

// idleAlarms outlasts collections, as a sync.Pool would not.
var idleAlarms = make(chan *alarm, 256)

// awaitPoll returns at the process's first look at the network after a time. A Go timer
// would be up to 1 ms late in an idle process, and in a busy one early: it needs no such look.
func awaitPoll(at mono.Time) {
	if mono.Now() >= at {
		return
	}
	var a *alarm
	select {
	case a = <-idleAlarms:
	default:
		a = newAlarm()
	}
	a.at = at
	must(a.raw.Read(a.ring))
	select {
	case idleAlarms <- a:
	default:
		must(a.file.Close())
	}
}

func newAlarm() *alarm {
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	must(err)
	a := &alarm{file: os.NewFile(uintptr(fd), "alarm")}
	a.raw, err = a.file.SyscallConn()
	must(err)
	// Setting the timer also clears its last ring, so it is never read.
	a.ring = func(fd uintptr) bool {
		left := a.at.Sub(mono.Now())
		if left > 0 {
			must(unix.TimerfdSettime(int(fd), 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(left))}, nil))
		}
		return left <= 0
	}
	return a
}

// must ends a process that cannot keep its distance, since its run would be misjudged.
func must(err error) {
	if err != nil {
		panic(os.NewSyscallError("timerfd", err))
	}
}
