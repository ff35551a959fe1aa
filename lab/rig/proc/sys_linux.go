package proc

import (
	"errors"
	"io"
	"os"
	"os/exec"
	"runtime"
	"strconv"
	"sync"
	"syscall"
	"time"
	"unsafe"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// command runs this very build, even if its file has since been replaced. The
// child has its own process group, so that Ctrl-C reaches only the parent.
func command(args []string) *exec.Cmd {
	return &exec.Cmd{
		Path:        "/proc/self/exe",
		Args:        append([]string{os.Args[0]}, args...),
		SysProcAttr: &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL},
	}
}

// startOn starts cmd from the calling thread, whose affinity the child inherits.
func startOn(cmd *exec.Cmd, cores []int) error {
	if err := unix.SchedSetaffinity(0, coreSet(cores)); err != nil {
		return err
	}
	return cmd.Start()
}

func coreSet(cores []int) *unix.CPUSet {
	var set unix.CPUSet
	for _, core := range cores {
		set.Set(core)
	}
	return &set
}

// allowed is read once, since PinSelf changes it. A container's CPU quota shows
// only in GOMAXPROCS.
var allowed = sync.OnceValues(func() (set unix.CPUSet, usable int) {
	_ = unix.SchedGetaffinity(0, &set) // If it fails, there are no cores.
	return set, min(set.Count(), runtime.GOMAXPROCS(0))
})

// Cores lists the cores that this process may fill.
func Cores() ([]int, error) {
	set, usable := allowed()
	var cores []int
	for core := 0; len(cores) < usable; core++ {
		if set.IsSet(core) {
			cores = append(cores, core)
		}
	}
	if usable == 0 {
		return nil, errors.New("cannot read which cores this process may use")
	}
	return cores, nil
}

// PinSelf moves every thread of this process to the given cores, until unpin.
func PinSelf(cores []int) (unpin func()) {
	was, _ := allowed()
	pinThreads(coreSet(cores))
	return func() { pinThreads(&was) }
}

func pinThreads(set *unix.CPUSet) {
	eachThread(func(id int) error { return unix.SchedSetaffinity(id, set) })
}

// eachThread goes round twice, for threads that begin during the first round.
func eachThread(change func(id int) error) {
	for range 2 {
		threads, _ := os.ReadDir("/proc/self/task") // Without /proc no child can start, which is reported.
		for _, thread := range threads {
			id, _ := strconv.Atoi(thread.Name())
			_ = change(id) // The thread may have ended.
		}
	}
}

// LowerPriority gives this process the least weight on its cores. Without root, that is how another gets ahead of it.
func LowerPriority() {
	const nicest = 19
	eachThread(func(id int) error { return unix.Setpriority(unix.PRIO_PROCESS, id, nicest) })
}

// PushInOn pins the calling thread to a core, and asks for the shortest time slice, so that it runs as soon as it wakes.
func PushInOn(core int) error {
	shortest := &unix.SchedAttr{Policy: unix.SCHED_NORMAL, Runtime: uint64(100 * time.Microsecond)}
	return errors.Join(unix.SchedSetaffinity(0, coreSet([]int{core})), unix.SchedSetAttr(0, shortest, 0))
}

// Freeze stops the child with its connections open.
func (p *Process) Freeze() { _ = p.cmd.Process.Signal(syscall.SIGSTOP) }

// Thaw lets a frozen child run again.
func (p *Process) Thaw() { _ = p.cmd.Process.Signal(syscall.SIGCONT) }

// Footprint reads the child's use of the machine from outside, at no cost to it.
func (p *Process) Footprint() (f Footprint, err error) {
	child, err := procfs.NewProc(p.cmd.Process.Pid)
	if err != nil {
		return f, err
	}
	stat, err := child.Stat()
	if err != nil {
		return f, err
	}
	const tick = 10 * time.Millisecond
	f.CPU, f.RSSBytes = time.Duration(stat.UTime+stat.STime)*tick, uint64(stat.ResidentMemory())
	f.Files, err = child.FileDescriptorsLen()
	return f, err
}

func newSpool() (*Spool, error) {
	fd, err := unix.MemfdCreate("ebb-lab-spool", unix.MFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("memfd_create", err)
	}
	return &Spool{file: os.NewFile(uintptr(fd), "spool")}, nil
}

// Output is a child's end of its Spool.
var Output io.Writer = output{}

type output struct{}

// Write never blocks, since a Spool is in memory. It is raw, or each row would wake Go's monitor thread
// and slow the work that is being measured.
func (output) Write(p []byte) (int, error) {
	n, _, errno := unix.RawSyscall(unix.SYS_WRITE, uintptr(unix.Stdout), uintptr(unsafe.Pointer(unsafe.SliceData(p))), uintptr(len(p)))
	if errno != 0 {
		n = 0
	} else if int(n) == len(p) {
		return len(p), nil
	}
	rest, err := os.Stdout.Write(p[n:])
	return int(n) + rest, err
}

// release frees a range that has been read. If it fails, Close frees it.
func release(f *os.File, offset, length int64) {
	_ = unix.Fallocate(int(f.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, offset, length)
}

// RunOnlyWhenIdle puts the calling thread in the kernel's idle class.
func RunOnlyWhenIdle() error {
	return unix.SchedSetAttr(0, &unix.SchedAttr{Policy: unix.SCHED_IDLE}, 0)
}

// GiveWay lets any other thread that waits for this core have it.
func GiveWay() { _, _, _ = unix.RawSyscall(unix.SYS_SCHED_YIELD, 0, 0, 0) }
