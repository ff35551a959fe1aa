//go:build !race

package proxy

import (
	"io"
	"net"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// unwatched is a wire whose system calls are raw. They never block, and any other kind wakes Go's monitor thread,
// which then took a sixth of a twin's sidecar: see journal/a-twin-on-several-cores.md.
type unwatched struct{ raw syscall.RawConn }

func unwatch(conn net.Conn) wire {
	if tcp, ok := conn.(*net.TCPConn); ok {
		if raw, err := tcp.SyscallConn(); err == nil {
			return unwatched{raw}
		}
	}
	return watched{conn}
}

func move(call, fd uintptr, p []byte) (int, syscall.Errno) {
	n, _, errno := syscall.RawSyscall(call, fd, uintptr(unsafe.Pointer(unsafe.SliceData(p))), uintptr(len(p)))
	return max(int(n), 0), errno
}

// once waits until a read or a write has moved some bytes, or failed.
func once(await func(func(fd uintptr) bool) error, call uintptr, p []byte) (n int, err error) {
	var errno syscall.Errno
	if err := await(func(fd uintptr) bool {
		n, errno = move(call, fd, p)
		return errno != syscall.EAGAIN
	}); err != nil {
		return 0, err
	} else if errno != 0 {
		return 0, errno
	}
	return n, nil
}

func (c unwatched) Read(p []byte) (int, error) {
	n, err := once(c.raw.Read, syscall.SYS_READ, p)
	if n == 0 && err == nil && len(p) > 0 {
		return 0, io.EOF
	}
	return n, err
}

func (c unwatched) Write(p []byte) (sent int, err error) {
	for sent < len(p) {
		n, err := once(c.raw.Write, syscall.SYS_WRITE, p[sent:])
		if sent += n; err != nil {
			return sent, err
		}
	}
	return sent, nil
}

func (c unwatched) isSilent() bool {
	var errno syscall.Errno
	return c.raw.Control(func(fd uintptr) { _, errno = move(syscall.SYS_READ, fd, make([]byte, 1)) }) == nil && errno == syscall.EAGAIN
}

func (c unwatched) acknowledgeAtOnce() {
	on := int32(1)
	_ = c.raw.Control(func(fd uintptr) {
		_, _, _ = syscall.RawSyscall6(unix.SYS_SETSOCKOPT, fd, syscall.IPPROTO_TCP, syscall.TCP_QUICKACK, uintptr(unsafe.Pointer(&on)), unsafe.Sizeof(on), 0)
	})
}
