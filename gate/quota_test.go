package gate

import (
	"fmt"
	"log/slog"
	"math"
	"os"
	"runtime"
	"testing"
	"testing/fstest"

	"github.com/lanternfeed/ebb/internal/base/owncpu"
)

// Making a real quota needs root; bench/quota does.
func TestCoresUnderAQuota(t *testing.T) {
	type files = map[string]string
	const v2, v1 = "0::/pod/app\n", "3:cpuset:/\n2:cpu,cpuacct:/docker/id\n0::/\n"
	for _, c := range []struct {
		name, cgroups       string
		files               files
		procs, given        int
		cores, forExtraWork int
	}{
		{"no cgroups", "", nil, 8, 0, 8, 7},
		{"one core", v2, files{"pod/app/cpu.max": "max 100000\n"}, 1, 0, 1, 1},
		{"one core, and a quota that it cannot use up", v2, files{"pod/app/cpu.max": "100000 100000\n"}, 1, 0, 1, 1},
		{"whole", v2, files{"pod/app/cpu.max": "400000 100000\n"}, 4, 0, 4, 3},
		{"fractional", v2, files{"pod/app/cpu.max": "250000 100000\n"}, 3, 0, 2, 1},
		{"the parent's", v2, files{"pod/app/cpu.max": "800000 100000\n", "pod/cpu.max": "75000 50000\n"}, 8, 0, 1, 1},
		{"too small", v2, files{"pod/app/cpu.max": "100000 100000\n"}, 2, 0, 1, 0},
		{"overridden", v2, files{"pod/app/cpu.max": "50000 100000\n"}, 2, 4, 4, 3},
		{"v1, mounted as the root", v1, files{"cpu/cpu.cfs_quota_us": "350000\n", "cpu/cpu.cfs_period_us": "100000\n"}, 4, 0, 3, 2},
		{"v1, unlimited", v1, files{"cpu/cpu.cfs_quota_us": "-1\n", "cpu/cpu.cfs_period_us": "100000\n"}, 4, 0, 4, 3},
	} {
		root := fstest.MapFS{"proc/self/cgroup": {Data: []byte(c.cgroups)}}
		for name, text := range c.files {
			root["sys/fs/cgroup/"+name] = &fstest.MapFile{Data: []byte(text)}
		}
		host := (&Config{Cores: c.given}).host(0, c.procs, owncpu.Quota(root))
		if host.Cores != c.cores || host.Cores-host.KeepFree != c.forExtraWork {
			t.Errorf("%s: got %+v, want %d cores and %d of them for extra work", c.name, host, c.cores, c.forExtraWork)
		}
	}
}

func TestCoresFollowTheRuntimesLimitAndNotTheHost(t *testing.T) {
	limit := min(3, max(runtime.NumCPU()-1, 1))
	if owncpu.Quota(os.DirFS("/")) < float64(limit) {
		t.Skip("this process's own quota is lower")
	}
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(limit))
	g, err := New(Config{Pool: "p", Logger: slog.New(slog.DiscardHandler)})
	if err != nil {
		t.Fatal(err)
	}
	defer g.Close()
	if cores := g.Stats().Cores; cores != limit {
		t.Errorf("the gate counts %d cores, with a limit of %d on a host of %d", cores, limit, runtime.NumCPU())
	}
}

func TestAGateCountsNoMoreCoresThanItMayRunOn(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(runtime.NumCPU() + 3))
	g, err := New(Config{Pool: "p", Logger: slog.New(slog.DiscardHandler)})
	if err != nil {
		t.Fatal(err)
	}
	defer g.Close()
	if cores := g.Stats().Cores; cores > runtime.NumCPU() {
		t.Errorf("the gate counts %d cores of %d", cores, runtime.NumCPU())
	}
}

// podOf is a container with no limit that requests so many thousandths of a CPU, under an older runtime or a newer one.
func podOf(millis int, newer bool) fstest.MapFS {
	shares := millis * 1024 / 1000
	weight := 1 + (shares-2)*9999/262142
	if l := math.Log2(float64(shares)); newer {
		weight = int(math.Ceil(math.Pow(10, (l*l+125*l)/612-7.0/34) - 1e-9))
	}
	return fstest.MapFS{"proc/self/cgroup": {Data: []byte("0::/\n")}, "sys/fs/cgroup/cpu.weight": {Data: fmt.Appendln(nil, weight)}}
}

func TestEveryRequestOfACPUOrMoreHasExtraWorkAndNoneTakesANeighborsUnawares(t *testing.T) {
	for _, newer := range []bool{false, true} {
		for millis := 50; millis <= 16_000; millis += 50 {
			has := cpusIn(podOf(millis, newer), true)
			host := new(Config).host(0, 64, has.given)
			cores, works := host.Cores, host.Cores > host.KeepFree
			switch {
			case millis >= 1000 && !works:
				t.Errorf("%dm (newer: %t) has no extra work", millis, newer)
			case works && cores > millis/1000 && !has.borrowed:
				t.Errorf("%dm (newer: %t) takes %d cores as its own", millis, newer, cores)
			case millis >= 1000 && millis <= 8000 && millis%500 == 0 && cores != millis/1000:
				t.Errorf("%dm (newer: %t) has %d cores", millis, newer, cores)
			case millis <= 250 && works:
				t.Errorf("%dm (newer: %t) has extra work", millis, newer)
			}
		}
	}
}
