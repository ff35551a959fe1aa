package netpoll

import (
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// bell is a file that can be made readable. An eventfd is so anew at every write, and need never be read.
type bell struct{ syscall.RawConn }

func newBell() *bell {
	fd, err := unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	if err != nil {
		return nil
	}
	raw, _ := os.NewFile(uintptr(fd), "bell").SyscallConn() // It fails only for a nil file.
	return &bell{raw}
}

func (*bell) ring(fd uintptr) bool {
	one := uint64(1)
	_, _, errno := unix.RawSyscall(unix.SYS_WRITE, fd, uintptr(unsafe.Pointer(&one)), unsafe.Sizeof(one))
	return errno == 0
}

func (*bell) silence(uintptr) {}
