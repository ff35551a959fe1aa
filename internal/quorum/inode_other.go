//go:build !unix

package quorum

import "io/fs"

func inode(fs.FileInfo) uint64 { return 0 }
