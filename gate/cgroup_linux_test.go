package gate

import (
	"bufio"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/base/slowtest"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"

	"github.com/lanternfeed/ebb/internal/base/owncpu"
)

// These tests put a gate in a real cgroup, under the folder in EBB_TEST_CGROUP. That needs root.
const cgroupVariable, podVariable = "EBB_TEST_CGROUP", "EBB_TEST_POD"

// runPod is the process in the cgroup: a replica with endless extra work. It prints its cores and its use of CPU twice a second.
func runPod(t *testing.T) {
	g := leasedGateOf(t, 0, func(ctx context.Context) (err error) {
		for start := owncpu.Used(); err == nil && owncpu.Used()-start < 10*time.Millisecond; err = Yield(ctx) {
			for slice := time.Now(); time.Since(slice) < 50*time.Microsecond; {
				runtime.KeepAlive(slice)
			}
		}
		return err
	})
	go func() {
		const every = 500 * time.Millisecond
		for used := owncpu.Used(); ; used = owncpu.Used() {
			time.Sleep(every)
			g.report()
			fmt.Println(g.Stats().Cores, float64(owncpu.Used()-used)/float64(every))
		}
	}()
	for c, id := connect(t, g), uint64(1); ; id++ {
		if c.start(id); c.await(func(m *pb.FromGate) bool { return m.Job == id }).News == pb.JobNews_JOB_NEWS_REFUSED {
			time.Sleep(10 * time.Millisecond)
		}
	}
}

type testPod struct {
	t     *testing.T
	dir   string
	lines *bufio.Reader
}

// startPod runs the calling test again as runPod, in a new cgroup and under the given command.
func startPod(t *testing.T, under ...string) testPod {
	if os.Getenv(podVariable) != "" {
		runPod(t)
	}
	if os.Getenv(cgroupVariable) == "" {
		t.Skip("set " + cgroupVariable + " to a folder in which CPU cgroups can be made, such as /sys/fs/cgroup/cpu")
	}
	dir, err := os.MkdirTemp(os.Getenv(cgroupVariable), "ebb-test")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = os.Remove(dir) })
	script := `echo $$ > "$0/cgroup.procs" && ` + podVariable + `=1 exec ` + strings.Join(under, " ") + ` "$@"`
	return testPod{t, dir, startProcess(t, "sh", "-c", script, dir, os.Args[0], "-test.run=^"+t.Name()+"$")}
}

func startProcess(t *testing.T, args ...string) *bufio.Reader {
	cmd := exec.CommandContext(t.Context(), args[0], args[1:]...)
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	out, _ := cmd.StdoutPipe()
	if err := cmd.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = cmd.Wait() })
	return bufio.NewReader(out)
}

// set writes whichever of the files of cgroup v1 and v2 exists.
func (p testPod) set(v1, text1, v2, text2 string) {
	if _, err := os.Stat(filepath.Join(p.dir, v1)); err != nil {
		v1, text1 = v2, text2
	}
	if err := os.WriteFile(filepath.Join(p.dir, v1), []byte(text1), 0o600); err != nil {
		p.t.Fatal(err)
	}
}

// await returns once three lines in a row have matched.
func (p testPod) await(what string, matches func(cores int, cpu float64) bool) {
	for line, run := 0, 0; run < 3; line++ {
		var cores int
		var cpu float64
		if _, err := fmt.Fscanln(p.lines, &cores, &cpu); err != nil || line > 30 {
			p.t.Fatalf("waiting for %s, the gate has %d cores and uses %.2f (%v)", what, cores, cpu, err)
		}
		if run++; !matches(cores, cpu) {
			run = 0
		}
		p.t.Logf("%s: %d cores, %.2f used", what, cores, cpu)
	}
}

func TestAGateInACgroupFollowsItsRequestAndItsQuota(t *testing.T) {
	p := startPod(t, "env", "GOMAXPROCS=8", "KUBERNETES_SERVICE_HOST=127.0.0.1")
	for _, step := range []struct {
		cores int
		files [4]string
	}{
		{4, [4]string{"cpu.shares", "4096", "cpu.weight", "157"}},
		{6, [4]string{"cpu.cfs_quota_us", "600000", "cpu.max", "600000"}},
		{2, [4]string{"cpu.cfs_quota_us", "250000", "cpu.max", "250000"}},
	} {
		p.set(step.files[0], step.files[1], step.files[2], step.files[3])
		p.await(step.files[0]+" "+step.files[1], func(cores int, _ float64) bool { return cores == min(step.cores, runtime.NumCPU()) })
	}
}

func TestAGateThatWasGivenNoCPULeavesItToANeighborInAnotherCgroup(t *testing.T) {
	core, _ := whereRunning()
	// In this test's session, the neighbor would share its weight with other tests, and their pauses would leave the core idle.
	p := startPod(t, "setsid", "env", "GOMAXPROCS=8", "taskset", "-c", strconv.Itoa(core))
	startProcess(t, "setsid", "taskset", "-c", strconv.Itoa(core), "sh", "-c", "while :; do :; done")
	p.await("the gate to give way", func(_ int, cpu float64) bool { return cpu < 0.15 })
}

// Each session is a scheduling group of its own, as a pod is, and making one needs no root.
func TestAGateThatWasGivenNoCPULeavesItToANeighborInAnotherSession(t *testing.T) {
	slowtest.Sweep(t)
	if os.Getenv(podVariable) != "" {
		runPod(t)
	}
	if on, _ := os.ReadFile("/proc/sys/kernel/sched_autogroup_enabled"); string(on) != "1\n" {
		t.Skip("this kernel does not group processes by session")
	}
	core, _ := whereRunning()
	apart := func(args ...string) *bufio.Reader {
		return startProcess(t, append([]string{"setsid", "taskset", "-c", strconv.Itoa(core)}, args...)...)
	}
	p := testPod{t: t, lines: apart("env", "GOMAXPROCS=8", podVariable+"=1", os.Args[0], "-test.run=^"+t.Name()+"$")}
	apart("sh", "-c", "while :; do :; done")
	p.await("the gate to give way", func(_ int, cpu float64) bool { return cpu < 0.15 })
}
