package twin

import (
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/lanternfeed/ebb/internal/base/owncpu"
)

// lightShare is the most of baseline's weight that the twin's cgroup may have, unless it has the least that there is.
const lightShare = 0.01

// cgroup is a process's place among those that share out the CPU.
type cgroup struct {
	root  fs.FS
	mount string
	// path is from the root of this process's namespace, and so may begin with "..".
	path []string
	// mounted is the path of what is at the mount. A container may have only its own cgroup there.
	mounted []string
}

func cgroupOf(root fs.FS, pid string) cgroup {
	c := cgroup{root: root}
	for line := range strings.Lines(owncpu.ReadFile(root, "proc", pid, "cgroup")) {
		_, rest, _ := strings.Cut(strings.TrimSpace(line), ":")
		controllers, dir, _ := strings.Cut(rest, ":")
		names := strings.FieldsFunc(dir, func(r rune) bool { return r == '/' })
		if slices.Contains(strings.Split(controllers, ","), "cpu") {
			return cgroup{root: root, mount: "sys/fs/cgroup/cpu", path: names}
		} else if controllers == "" {
			c.mount, c.path = "sys/fs/cgroup", names
		}
	}
	// In version 2, a cgroup counts only if its parent has given it the controller.
	for len(c.path) > 0 && c.read("cgroup.controllers") != "" && c.read("cpu.weight") == "" {
		c.path = c.path[:len(c.path)-1]
	}
	return c
}

func (c cgroup) read(file string) string {
	depth := len(c.mounted)
	if slices.Contains(c.path, "..") || len(c.path) < depth || !slices.Equal(c.path[:depth], c.mounted) {
		return ""
	}
	return strings.TrimSpace(owncpu.ReadFile(c.root, c.mount, path.Join(c.path[depth:]...), file))
}

func (c cgroup) at(depth int) cgroup { return cgroup{c.root, c.mount, c.path[:depth], c.mounted} }

func (c cgroup) String() string { return "/" + strings.Join(c.path, "/") }

// weight is zero if it is not known.
func (c cgroup) weight() (weight float64, least bool) {
	if _, err := fmt.Sscan(c.read("cpu.weight"), &weight); err == nil {
		least = weight <= 1
	} else if _, err := fmt.Sscan(c.read("cpu.shares"), &weight); err == nil {
		least = weight <= 2
	}
	return weight, least || c.read("cpu.idle") == "1"
}

// limit returns a cgroup's own quota, which is zero if it has none.
func (c cgroup) limit() (quota, period time.Duration) {
	if _, err := fmt.Sscan(c.read("cpu.max")+c.read("cpu.cfs_quota_us")+" "+c.read("cpu.cfs_period_us"), &quota, &period); err != nil || quota < 0 {
		return 0, 0
	}
	return quota * time.Microsecond, period * time.Microsecond
}

// throttles is how many periods have ended early.
func (c cgroup) throttles() (n int64) {
	_, count, _ := strings.Cut(c.read("cpu.stat"), "nr_throttled")
	_, _ = fmt.Sscan(count, &n)
	return n
}

// tightest returns the one with the least quota, of a cgroup and its parents.
func (c cgroup) tightest() (found cgroup, cpus float64) {
	for depth := range len(c.path) + 1 {
		if quota, period := c.at(depth).limit(); quota > 0 && (cpus == 0 || float64(quota)/float64(period) < cpus) {
			found, cpus = c.at(depth), float64(quota)/float64(period)
		}
	}
	return found, cpus
}

// place is where the twin runs, and where baseline does.
type place struct {
	own, baseline cgroup
	// apart is set if the two are in different autogroups, and the kernel heeds those.
	apart bool
}

func placeOf(root fs.FS, baseline int) place {
	pid := fmt.Sprint(baseline)
	autogroup := func(pid string) string { return owncpu.ReadFile(root, "proc", pid, "autogroup") }
	p := place{
		own: cgroupOf(root, "self"), baseline: cgroupOf(root, pid),
		apart: strings.HasPrefix(owncpu.ReadFile(root, "proc/sys/kernel/sched_autogroup_enabled"), "1") && autogroup("self") != autogroup(pid),
	}
	if _, err := fs.Stat(root, path.Join(p.own.mount, path.Join(p.own.path...))); err != nil {
		p.own.mounted, p.baseline.mounted = p.own.path, p.own.path
	}
	return p
}

// shared is the deepest cgroup that holds both, if this process can see it.
func (p place) shared() (c cgroup, seen bool) {
	depth := 0
	for depth < min(len(p.own.path), len(p.baseline.path)) && p.own.path[depth] == p.baseline.path[depth] {
		depth++
	}
	return p.own.at(depth), !slices.Contains(p.baseline.path, "..")
}

// check says why the idle class would not protect baseline. The kernel heeds that class only within a group.
func (p place) check() error {
	const advice = "run it in baseline's cgroup, or in one beside that with cpu.idle or the least weight (in Kubernetes, a container of baseline's pod that requests no CPU)"
	shared, seen := p.shared()
	depth := len(shared.path)
	var own, theirs cgroup
	switch {
	case !seen && slices.Contains(p.baseline.path[1:], ".."):
		return errors.New("baseline's cgroup is not beside the twin's: " + advice)
	case !seen:
		own, theirs = p.own.at(0), p.baseline
	case depth < len(p.own.path):
		own, theirs = p.own.at(depth+1), p.baseline.at(min(depth+1, len(p.baseline.path)))
	case depth > 0 || !p.inRoot():
		return nil
	case p.apart:
		return errors.New("the twin is in another session than baseline, and the kernel gives each session an equal share (autogroup): start both from one shell or script, or in one cgroup")
	case len(p.baseline.path) > 0:
		return fmt.Errorf("the twin is in no cgroup, and baseline is in %v: %s", p.baseline, advice)
	default:
		return nil
	}
	weight, least := own.weight()
	if other, _ := theirs.weight(); least || weight > 0 && weight <= lightShare*other {
		return nil
	}
	return fmt.Errorf("the twin's cgroup %v has weight %v against baseline's %v, so the idle class would not protect baseline: %s", own, weight, theirs, advice)
}

// inIdleCgroup reports whether the kernel takes all of the twin's cgroup for idle work, against baseline's.
func (p place) inIdleCgroup() bool {
	shared, seen := p.shared()
	depth := 0
	if seen {
		depth = len(shared.path) + 1
	}
	return depth <= len(p.own.path) && p.own.at(depth).read("cpu.idle") == "1" && p.check() == nil
}

// inRoot reports whether what this process sees as the root is the machine's. Only there do autogroups count.
func (p place) inRoot() bool {
	top := p.own.at(0)
	_, err := fs.Stat(top.root, path.Join(top.mount, "release_agent"))
	return err == nil || top.read("cpu.weight")+top.read("cpu.shares") == ""
}
