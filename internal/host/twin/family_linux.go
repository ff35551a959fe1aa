package twin

import (
	"bytes"
	"fmt"
	"os"
	"slices"
	"strconv"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/lanternfeed/ebb/internal/base/mono"
)

const (
	// A thread that has not run for restsAfter is read only in its turn, restingReads at each look.
	restsAfter, restingReads = time.Second, 4
)

// family is a process and its descendants. It reads only files that take no lock for which they could wait.
// The calls of a look are raw, since others would wake Go's monitor thread, which doubles its cost.
type family struct {
	processes map[int]*process
	// used is the core-time of all of them, since they were found.
	used time.Duration
	// runnable has the threads that had a core or wanted one, at the last look.
	runnable []*thread
	threads  []*thread
	turn     int
	text     [1024]byte
}

type process struct {
	pid   int
	tasks int    // its folder of threads, open
	links uint32 // of that folder, which counts them
	clock time.Duration
}

type thread struct {
	of *process
	id int
	// These files are open.
	stat, schedstat int
	// times is as of readWaits, and zero if it is not known.
	times
	status
	ranAt mono.Time
	// fenced is the last of the fence's moves that it has followed.
	fenced int
}

// status is part of what proc_pid_stat(5) says of a thread.
type status struct {
	state               byte
	ticks, core, policy int
}

func newFamily(pid int) (*family, error) {
	f := &family{processes: map[int]*process{}}
	return f, f.adopt(pid)
}

func (f *family) adopt(pid int) error {
	tasks, err := unix.Open(fmt.Sprintf("/proc/%d/task", pid), unix.O_RDONLY|unix.O_DIRECTORY|unix.O_CLOEXEC, 0)
	if err != nil {
		return err
	}
	p := &process{pid: pid, tasks: tasks}
	if p.clock, err = cpuClock(pid); err != nil {
		_ = unix.Close(tasks)
		return err
	}
	f.processes[pid] = p
	return nil
}

// adoptChildren finds the processes that have been started since the last call. The sidecar may be one, and is left out.
func (f *family) adoptChildren(now mono.Time) {
	for i := 0; i < len(f.threads); i++ { //nolint:intrange // They grow meanwhile.
		t := f.threads[i]
		for _, pid := range childrenOf(t.of.pid, t.id) {
			if pid != os.Getpid() && f.processes[pid] == nil && f.adopt(pid) == nil {
				f.listThreads(now, f.processes[pid])
			}
		}
	}
}

// readClocks returns the core-time used since the last call.
func (f *family) readClocks() (used time.Duration) {
	for _, p := range f.processes {
		if clock, err := cpuClock(p.pid); err == nil {
			used, p.clock = used+max(clock-p.clock, 0), clock
		}
	}
	f.used += used
	return used
}

// readThreads finds which are runnable.
func (f *family) readThreads(now mono.Time) {
	for _, p := range f.processes {
		if links := p.countLinks(); links <= 2 {
			_ = unix.Close(p.tasks)
			delete(f.processes, p.pid)
		} else if links != p.links {
			p.links = links
			f.listThreads(now, p)
		}
	}
	f.runnable, f.turn = f.runnable[:0], (f.turn+restingReads)%max(len(f.threads), 1)
	place, all := -f.turn-1, len(f.threads)
	f.threads = slices.DeleteFunc(f.threads, func(t *thread) (gone bool) {
		if place++; now.Sub(t.ranAt) > restsAfter && (place+all)%all >= restingReads {
			return false
		}
		if !t.read(now, f.text[:]) {
			t.close()
			t.of.links = 0 // Another may have come, and left the count as it was.
			return true
		}
		if t.state == 'R' {
			f.runnable = append(f.runnable, t)
		}
		return false
	})
}

// countLinks returns two more than the process has threads.
func (p *process) countLinks() uint32 {
	var (
		folder unix.Statx_t
		noName byte
	)
	_, _, _ = unix.RawSyscall6(unix.SYS_STATX, uintptr(p.tasks), uintptr(unsafe.Pointer(&noName)), unix.AT_EMPTY_PATH, unix.STATX_NLINK, uintptr(unsafe.Pointer(&folder)), 0)
	return folder.Nlink
}

func (f *family) listThreads(now mono.Time, p *process) {
	known := map[int]bool{}
	for _, t := range f.threads {
		known[t.id] = true
	}
	for _, id := range threadsOf(p.pid) {
		if known[id] {
			continue
		}
		open := func(file string) int {
			fd, _ := unix.Openat(p.tasks, strconv.Itoa(id)+file, unix.O_RDONLY|unix.O_CLOEXEC, 0) // A thread that has ended fails to be read.
			return fd
		}
		f.threads = append(f.threads, &thread{of: p, id: id, stat: open("/stat"), schedstat: open("/schedstat"), ranAt: now})
	}
}

// readWaits returns how long the workers have waited for a core since the last call. The kernel counts a wait when it ends.
func (f *family) readWaits(now mono.Time) time.Duration {
	var spent []times
	for _, t := range f.threads {
		was := t.times
		if t.times = (times{}); now.Sub(t.ranAt) > restsAfter {
			continue
		}
		ran, rest, _ := bytes.Cut(readAll(t.schedstat, f.text[:]), []byte(" "))
		waited, _, _ := bytes.Cut(rest, []byte(" "))
		if t.times = (times{time.Duration(number(ran)), time.Duration(number(waited))}); was.ran > 0 && t.ran > 0 {
			spent = append(spent, times{t.ran - was.ran, t.waited - was.waited})
		}
	}
	return workersWaits(spent)
}

func (f *family) close() {
	for _, t := range f.threads {
		t.close()
	}
	for _, p := range f.processes {
		_ = unix.Close(p.tasks)
	}
	f.processes, f.threads, f.runnable = nil, nil, nil
}

func childrenOf(pid, thread int) (pids []int) {
	children, _ := os.ReadFile(fmt.Sprintf("/proc/%d/task/%d/children", pid, thread))
	for child := range bytes.FieldsSeq(children) {
		pids = append(pids, number(child))
	}
	return pids
}

func threadsOf(pid int) (ids []int) {
	entries, _ := os.ReadDir(fmt.Sprintf("/proc/%d/task", pid))
	for _, entry := range entries {
		id, _ := strconv.Atoi(entry.Name())
		ids = append(ids, id)
	}
	return ids
}

// read reports whether the thread still exists.
func (t *thread) read(now mono.Time, text []byte) bool {
	stat := readAll(t.stat, text)
	if stat == nil {
		return false
	}
	was := t.ticks
	if t.status = parseStatus(stat); t.state == 'R' || t.ticks != was {
		t.ranAt = now
	}
	return true
}

func (t *thread) close() {
	_, _ = unix.Close(t.stat), unix.Close(t.schedstat)
	t.stat, t.schedstat = -1, -1
}

// readAll returns nil if it fails.
func readAll(file int, into []byte) []byte {
	n, _, errno := unix.RawSyscall6(unix.SYS_PREAD64, uintptr(file), uintptr(unsafe.Pointer(&into[0])), uintptr(len(into)), 0, 0, 0)
	if errno != 0 {
		return nil
	}
	return into[:n]
}

func parseStatus(stat []byte) (s status) {
	const state, userTicks, systemTicks, processor, policy = 3, 14, 15, 39, 41
	field := state
	for value := range bytes.FieldsSeq(stat[bytes.LastIndexByte(stat, ')')+1:]) {
		switch field {
		case state:
			s.state = value[0]
		case userTicks, systemTicks:
			s.ticks += number(value)
		case processor:
			s.core = number(value)
		case policy:
			s.policy = number(value)
			return s
		}
		field++
	}
	return s
}

func number(digits []byte) int {
	n, _ := strconv.Atoi(string(digits))
	return n
}

// cpuClock is the core-time of a process, as clock_getcpuclockid(3) names it. Anyone may read it.
func cpuClock(pid int) (time.Duration, error) {
	const scheduled = 2
	var t unix.Timespec
	if _, _, errno := unix.RawSyscall(unix.SYS_CLOCK_GETTIME, uintptr(^pid<<3|scheduled), uintptr(unsafe.Pointer(&t)), 0); errno != 0 {
		return 0, errno
	}
	return time.Duration(t.Nano()), nil
}
