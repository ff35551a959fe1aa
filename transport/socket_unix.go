//go:build unix

package transport

import "syscall"

// writeNow returns how much of p the kernel took without waiting.
func writeNow(fd uintptr, p []byte) int {
	n, _ := syscall.Write(int(fd), p)
	return max(n, 0)
}

func readable(fd uintptr) bool {
	n, _, _ := syscall.Recvfrom(int(fd), make([]byte, 1), syscall.MSG_PEEK)
	return n > 0
}

// OpenFiles is the process's limit.
func OpenFiles() uint64 {
	var limit syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // It fails only for an unknown resource.
	return uint64(limit.Cur)                             //nolint:unconvert // It is signed on some systems.
}
