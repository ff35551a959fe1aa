package main

import (
	"runtime"

	"golang.org/x/sys/unix"
)

// useHugePages grows the heap by some bytes that the kernel may back with huge pages, and leaves
// them free. A large simulation touches its memory at random, and waits much on page tables without them.
func useHugePages(bytes int) {
	_ = unix.Madvise(make([]byte, bytes), unix.MADV_HUGEPAGE) // It is only advice.
	runtime.GC()
}
