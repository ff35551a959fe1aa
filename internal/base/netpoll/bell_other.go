//go:build unix && !linux

package netpoll

import (
	"os"
	"syscall"
)

// bell is a file that can be made readable.
type bell struct {
	syscall.RawConn
	w   *os.File
	buf [1]byte
}

func newBell() *bell {
	r, w, err := os.Pipe()
	if err != nil {
		return nil
	}
	raw, _ := r.SyscallConn() // It fails only for a nil file.
	return &bell{RawConn: raw, w: w}
}

func (b *bell) ring(uintptr) bool {
	_, err := b.w.Write(b.buf[:])
	return err == nil
}

func (b *bell) silence(fd uintptr) { _, _ = syscall.Read(int(fd), b.buf[:]) }
