package gate

import "syscall"

// yieldCore lets another thread have this one's core, if one is waiting for it. The
// kernel often wakes a thread on a busy core while another is idle, and takes
// milliseconds to move it. It may be baseline's, or the one that reads the network.
func yieldCore() { _, _, _ = syscall.RawSyscall(syscall.SYS_SCHED_YIELD, 0, 0, 0) }
