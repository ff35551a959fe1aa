//go:build linux

package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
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
// All but the first two need root, and the cgroups are those of version 1.
type places struct {
	baseline, twin []string
	made           []string
	err            error
}

func newPlaces(s setup) (*places, error) {
	p := &places{}
	pod := fmt.Sprintf("/sys/fs/cgroup/cpu/ebb-twin-%d", os.Getpid())
	switch s.place {
	case "same":
	case "session":
		p.twin = []string{"setsid"}
	case "realtime":
		p.baseline = []string{"chrt", "--rr", "1"}
	case "quota":
		p.baseline = p.cgroup(pod, "cpu.cfs_quota_us", 100_000*s.cores*s.hosts/2)
		p.twin = p.baseline
	case "apart", "idle", "equal":
		p.cgroup(pod, "cpu.shares", 1024*s.cores)
		p.baseline = p.cgroup(pod+"/baseline", "cpu.shares", 1024*s.cores)
		setting := map[string]struct {
			file  string
			value int
		}{"apart": {"cpu.shares", 2}, "idle": {"cpu.idle", 1}, "equal": {"cpu.shares", 1024 * s.cores}}[s.place]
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
		var periods, throttled float64
		_, _ = fmt.Sscanf(string(stat), "nr_periods %f\nnr_throttled %f", &periods, &throttled)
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
