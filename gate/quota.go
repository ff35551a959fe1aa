package gate

import (
	"fmt"
	"io/fs"
	"math"
	"path"
	"slices"
	"strings"
)

// cpuQuota returns how many CPUs the process's cgroups allow it, or infinity. The
// runtime knows, but tells only GOMAXPROCS, which is rounded up and at least 2.
func cpuQuota(root fs.FS) float64 {
	read := func(elem ...string) string {
		text, _ := fs.ReadFile(root, path.Join(elem...)) // A file that is missing sets no limit.
		return string(text)
	}
	least := math.Inf(1)
	for line := range strings.Lines(read("proc/self/cgroup")) {
		_, rest, _ := strings.Cut(strings.TrimSpace(line), ":")
		controllers, dir, _ := strings.Cut(rest, ":")
		// Going up also finds a container's own cgroup where that is mounted as the root.
		for dir, done := path.Clean("/"+dir), false; !done; dir, done = path.Dir(dir), dir == "/" {
			var limit string
			if controllers == "" {
				limit = read("sys/fs/cgroup", dir, "cpu.max")
			} else if slices.Contains(strings.Split(controllers, ","), "cpu") {
				limit = read("sys/fs/cgroup/cpu", dir, "cpu.cfs_quota_us") + read("sys/fs/cgroup/cpu", dir, "cpu.cfs_period_us")
			}
			var quota, period float64
			if _, err := fmt.Sscan(limit, &quota, &period); err == nil && quota > 0 {
				least = min(least, quota/period)
			}
		}
	}
	return least
}
