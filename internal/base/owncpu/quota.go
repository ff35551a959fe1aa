package owncpu

import (
	"fmt"
	"io/fs"
	"iter"
	"math"
	"path"
	"slices"
	"strings"
)

// Cgroups yields the folders that may describe the process's CPU cgroup, and then those of its parents.
func Cgroups(root fs.FS) iter.Seq[string] {
	return func(yield func(string) bool) {
		for line := range strings.Lines(ReadFile(root, "proc/self/cgroup")) {
			_, rest, _ := strings.Cut(strings.TrimSpace(line), ":")
			controllers, dir, _ := strings.Cut(rest, ":")
			mount := "sys/fs/cgroup"
			if slices.Contains(strings.Split(controllers, ","), "cpu") {
				mount += "/cpu"
			} else if controllers != "" {
				continue
			}
			// Going up also finds a container's own cgroup where that is mounted as the root.
			for dir, done := path.Clean("/"+dir), false; !done; dir, done = path.Dir(dir), dir == "/" {
				if !yield(path.Join(mount, dir)) {
					return
				}
			}
		}
	}
}

// Quota returns how many CPUs the process's cgroups allow it, or infinity. The
// runtime knows, but tells only GOMAXPROCS, which is rounded up and at least 2.
func Quota(root fs.FS) float64 {
	least := math.Inf(1)
	for dir := range Cgroups(root) {
		limit := ReadFile(root, dir, "cpu.max") + ReadFile(root, dir, "cpu.cfs_quota_us") + ReadFile(root, dir, "cpu.cfs_period_us")
		var quota, period float64
		if _, err := fmt.Sscan(limit, &quota, &period); err == nil && quota > 0 {
			least = min(least, quota/period)
		}
	}
	return least
}

// ReadFile returns the text of one of the kernel's files, which is empty if there is none.
func ReadFile(root fs.FS, elem ...string) string {
	text, _ := fs.ReadFile(root, path.Join(elem...))
	return string(text)
}
