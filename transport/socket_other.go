//go:build !unix

package transport

// Go's sockets block here, so every write goes through the backlog and nothing can be peeked at.

func writeNow(uintptr, []byte) int { return 0 }

func readable(uintptr) bool { return false }

// OpenFiles stands in for a limit that this system does not have.
func OpenFiles() uint64 { return 4 * maxCrowd }
