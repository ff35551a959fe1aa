package transport

import (
	"errors"
	"syscall"
	"unsafe"
)

const canUnwatch = true

func rawRead(fd uintptr, p []byte) (int, syscall.Errno) {
	if raceDetector {
		return watchedRead(fd, p)
	}
	return rawCall(syscall.SYS_READ, fd, p)
}

func watchedRead(fd uintptr, p []byte) (int, syscall.Errno) {
	n, err := syscall.Read(int(fd), p)
	errno, _ := errors.AsType[syscall.Errno](err)
	return max(n, 0), errno
}

// rawWrite returns how much of p the kernel took without waiting.
func rawWrite(fd uintptr, p []byte) int {
	if raceDetector {
		return writeNow(fd, p)
	}
	n, _ := rawCall(syscall.SYS_WRITE, fd, p)
	return n
}

// rawWritev is rawWrite for several parts.
func rawWritev(fd uintptr, parts [][]byte) int {
	const mostParts = 16
	vectors, room := make([]syscall.Iovec, 0, mostParts), 2*maxUnwatched
	for _, p := range parts[:min(len(parts), mostParts)] {
		v := syscall.Iovec{Base: unsafe.SliceData(p)}
		v.SetLen(min(len(p), room))
		vectors, room = append(vectors, v), max(room-len(p), 0)
	}
	n, _, _ := syscall.RawSyscall(syscall.SYS_WRITEV, fd, uintptr(unsafe.Pointer(unsafe.SliceData(vectors))), uintptr(len(vectors)))
	return max(int(n), 0)
}

func rawCall(call, fd uintptr, p []byte) (int, syscall.Errno) {
	for {
		n, _, errno := syscall.RawSyscall(call, fd, uintptr(unsafe.Pointer(unsafe.SliceData(p))), uintptr(len(p)))
		if errno != syscall.EINTR {
			return max(int(n), 0), errno
		}
	}
}
