package proc

import (
	"bytes"
	"os"
	"os/exec"
	"strconv"
	"syscall"
	"time"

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

// Cores lists the cores that the calling thread may run on.
func Cores() ([]int, error) {
	var set unix.CPUSet
	if err := unix.SchedGetaffinity(0, &set); err != nil {
		return nil, err
	}
	var cores []int
	for core := 0; len(cores) < set.Count(); core++ {
		if set.IsSet(core) {
			cores = append(cores, core)
		}
	}
	return cores, nil
}

// PinSelf moves every thread of this process to the given cores.
func PinSelf(cores []int) error {
	threads, err := os.ReadDir("/proc/self/task")
	for _, thread := range threads {
		id, _ := strconv.Atoi(thread.Name())
		_ = unix.SchedSetaffinity(id, coreSet(cores)) // The thread may have ended.
	}
	return err
}

// Freeze stops the child with its connections open.
func (p *Process) Freeze() { _ = p.cmd.Process.Signal(syscall.SIGSTOP) }

// Thaw lets a frozen child run again.
func (p *Process) Thaw() { _ = p.cmd.Process.Signal(syscall.SIGCONT) }

// Footprint reads the child's use of the machine from outside, at no cost to it.
func (p *Process) Footprint() (f Footprint, err error) {
	dir := "/proc/" + strconv.Itoa(p.cmd.Process.Pid)
	stat, err := os.ReadFile(dir + "/stat")
	if err != nil {
		return f, err
	}
	// These are positions after the command's name, which may hold spaces. See proc(5).
	const userTicks, systemTicks, residentPages, tick = 11, 12, 21, 10 * time.Millisecond
	fields := bytes.Fields(stat[bytes.LastIndexByte(stat, ')')+1:])
	number := func(i int) int {
		n, _ := strconv.Atoi(string(fields[i]))
		return n
	}
	f.CPU = time.Duration(number(userTicks)+number(systemTicks)) * tick
	f.RSSBytes = uint64(number(residentPages) * os.Getpagesize())
	files, err := os.ReadDir(dir + "/fd")
	f.Files = len(files)
	return f, err
}

func newSpool() (*Spool, error) {
	fd, err := unix.MemfdCreate("ebb-lab-spool", unix.MFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("memfd_create", err)
	}
	return &Spool{file: os.NewFile(uintptr(fd), "spool")}, nil
}

// release frees a range that has been read. If it fails, Close frees it.
func release(f *os.File, offset, length int64) {
	_ = unix.Fallocate(int(f.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, offset, length)
}
