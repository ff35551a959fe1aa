package front

import (
	"io"
	"net"
	"os"
	"syscall"
	"unsafe"
)

// socket reads and writes without telling the scheduler of a system call, which is safe since
// none can block. Telling it wakes the runtime's monitor thread, on each request to an idle process.
// See journal/front-reads-along.md.
type socket struct {
	raw syscall.RawConn
}

func quickly(conn net.Conn) io.ReadWriter {
	if tcp, ok := conn.(*net.TCPConn); ok {
		if raw, err := tcp.SyscallConn(); err == nil {
			return socket{raw}
		}
	}
	return conn
}

func transfer(when func(func(uintptr) bool) error, call uintptr, p []byte) (int, error) {
	var n uintptr
	var errno syscall.Errno
	err := when(func(fd uintptr) bool {
		for errno = syscall.EINTR; errno == syscall.EINTR; {
			n, _, errno = syscall.RawSyscall(call, fd, uintptr(unsafe.Pointer(unsafe.SliceData(p))), uintptr(len(p)))
		}
		return errno != syscall.EAGAIN
	})
	if err == nil && errno != 0 {
		err = os.NewSyscallError("socket", errno)
	}
	if err != nil {
		return 0, err
	}
	return int(n), nil
}

func (s socket) Read(p []byte) (int, error) {
	n, err := transfer(s.raw.Read, syscall.SYS_READ, p)
	if n == 0 && err == nil && len(p) > 0 {
		err = io.EOF
	}
	return n, err
}

func (s socket) Write(p []byte) (sent int, err error) {
	for sent < len(p) && err == nil {
		var n int
		n, err = transfer(s.raw.Write, syscall.SYS_WRITE, p[sent:])
		sent += n
	}
	return sent, err
}
