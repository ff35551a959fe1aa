//go:build linux

package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

// places has the wrappers that start baseline's copy and the twin where a set-up wants them:
//
//	same      both in the benchmark's own cgroup and session
//	session   the twin in a session of its own, and so in another autogroup
//	realtime  baseline under SCHED_RR
//	apart     a cgroup each, and the twin's has the least weight, as a container with no CPU request does
//	idle      the same, and the twin's has cpu.idle
//	equal     a cgroup each, of equal weight
//	quota     one cgroup for both, with a quota of half the cores. The load is a share of all cores still.
//
// All but the first two need root. The cgroups are of whichever version has the CPU controller.
type places struct {
	baseline, twin []string
	made           []string
	err            error
}

func newPlaces(s setup) (*places, error) {
	p := &places{}
	root, weight, core, least, quota := "/sys/fs/cgroup/cpu", "cpu.shares", 1024, 2, "cpu.cfs_quota_us"
	_, err := os.Stat("/sys/fs/cgroup/cgroup.controllers")
	version2 := err == nil
	if version2 {
		root, weight, core, least, quota = "/sys/fs/cgroup", "cpu.weight", 40, 1, "cpu.max"
	}
	pod := fmt.Sprintf("%s/ebb-twin-%d", root, os.Getpid())
	switch s.place {
	case "same":
	case "session":
		p.twin = []string{"setsid"}
	case "realtime":
		p.baseline = []string{"chrt", "--rr", "1"}
	case "quota":
		p.baseline = p.cgroup(pod, quota, 100_000*s.cores*s.hosts/2)
		p.twin = p.baseline
	case "apart", "idle", "equal":
		if p.cgroup(pod, weight, core*s.cores); version2 {
			p.err = errors.Join(p.err, os.WriteFile(pod+"/cgroup.subtree_control", []byte("+cpu"), 0o644))
		}
		p.baseline = p.cgroup(pod+"/baseline", weight, core*s.cores)
		setting := map[string]struct {
			file  string
			value int
		}{"apart": {weight, least}, "idle": {"cpu.idle", 1}, "equal": {weight, core * s.cores}}[s.place]
		p.twin = p.cgroup(pod+"/twin", setting.file, setting.value)
	default:
		p.err = fmt.Errorf("no place is called %q", s.place)
	}
	return p, p.err
}

func (p *places) cgroup(dir, file string, value int) (wrapper []string) {
	p.made = append(p.made, dir)
	p.err = errors.Join(p.err, os.Mkdir(dir, 0o755), os.WriteFile(filepath.Join(dir, file), fmt.Append(nil, value), 0o644))
	return []string{"sh", "-c", `echo $$ > "$0/cgroup.procs" && exec "$@"`, dir}
}

// throttles is how many periods a quota has ended early.
func (p *places) throttles() (n float64) {
	for _, dir := range p.made {
		stat, _ := os.ReadFile(filepath.Join(dir, "cpu.stat"))
		var throttled float64
		_, count, _ := strings.Cut(string(stat), "nr_throttled")
		_, _ = fmt.Sscan(count, &throttled)
		n += throttled
	}
	return n
}

// remove waits for a twin's copy, which ends a moment after its sidecar.
func (p *places) remove() {
	for _, dir := range slices.Backward(p.made) {
		for tries := 0; os.Remove(dir) != nil && tries < 100; tries++ {
			time.Sleep(20 * time.Millisecond)
		}
	}
}
