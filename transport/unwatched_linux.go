package transport

import (
	"syscall"
	"unsafe"
)

const canUnwatch = true

func rawRead(fd uintptr, p []byte) (int, syscall.Errno) { return rawCall(syscall.SYS_READ, fd, p) }

// rawWrite returns how much of p the kernel took without waiting.
func rawWrite(fd uintptr, p []byte) int {
	n, _ := rawCall(syscall.SYS_WRITE, fd, p)
	return n
}

func rawCall(call, fd uintptr, p []byte) (int, syscall.Errno) {
	for {
		n, _, errno := syscall.RawSyscall(call, fd, uintptr(unsafe.Pointer(unsafe.SliceData(p))), uintptr(len(p)))
		if errno != syscall.EINTR {
			return max(int(n), 0), errno
		}
	}
}
