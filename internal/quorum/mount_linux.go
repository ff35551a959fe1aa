package quorum

import "golang.org/x/sys/unix"

// isMountRoot also knows a bind mount within one file system, from Linux 5.8 on.
func isMountRoot(dir string) bool {
	var info unix.Statx_t
	return unix.Statx(unix.AT_FDCWD, dir, 0, 0, &info) == nil && info.Attributes&unix.STATX_ATTR_MOUNT_ROOT != 0
}
