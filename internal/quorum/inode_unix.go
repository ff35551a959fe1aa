//go:build unix

package quorum

import (
	"io/fs"
	"syscall"
)

// inode returns a file's number on its device, or zero if it has none.
func inode(info fs.FileInfo) uint64 {
	if stat, ok := info.Sys().(*syscall.Stat_t); ok {
		return stat.Ino
	}
	return 0
}
