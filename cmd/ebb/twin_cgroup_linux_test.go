package main

import (
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/lanternfeed/ebb/internal/base/slowtest"
	"github.com/lanternfeed/ebb/transport"
)

const version1 = "/sys/fs/cgroup/cpu"

// newPod makes a cgroup with two others in it, in whichever version has the CPU controller.
func newPod(t *testing.T) (baseline, twin string) {
	if os.Geteuid() != 0 {
		t.Skip("it needs root")
	}
	root, version2 := version1, false
	if given, _ := os.ReadFile("/sys/fs/cgroup/cgroup.subtree_control"); strings.Contains(" "+strings.TrimSpace(string(given))+" ", " cpu ") {
		root, version2 = "/sys/fs/cgroup", true
	}
	pod := fmt.Sprintf("%s/ebb-test-%d", root, os.Getpid())
	for _, dir := range []string{pod, pod + "/baseline", pod + "/twin"} {
		if err := os.Mkdir(dir, 0o755); err != nil {
			t.Skip("it needs cgroups of its own:", err)
		}
		t.Cleanup(func() { eventually(t, "the cgroup to empty", func() bool { return os.Remove(dir) == nil }) })
		if version2 && dir == pod {
			setIn(pod, "cgroup.subtree_control", "+cpu")
		}
	}
	if _, err := os.Stat(pod + "/cpu.idle"); err != nil {
		t.Skip("it needs Linux 5.15")
	}
	return pod + "/baseline", pod + "/twin"
}

func setIn(cgroup, file, value string) { must(0, os.WriteFile(cgroup+"/"+file, []byte(value), 0o600)) }

// normalThreads counts those of a process that are not in the idle class.
func normalThreads(pid int) (n int) {
	for _, thread := range must(procfs.AllThreads(pid)) {
		if stat, err := thread.Stat(); err == nil && stat.Policy != unix.SCHED_IDLE {
			n++
		}
	}
	return n
}

func TestATwinsSidecarIsInTheNormalClassOnlyWhileItsCgroupIsIdle(t *testing.T) {
	slowtest.Alone(t)
	baseline, twin := newPod(t)
	p := startBaselineAs(t, nobody)
	setIn(baseline, "cgroup.procs", strconv.Itoa(p.baseline.cmd.Process.Pid))
	setIn(twin, "cpu.idle", "1")
	p.cgroup = twin
	p.startTwin("")
	front, sidecar := startService(t, transport.Config{}, callOverHTTP, p.pilot.Relay), p.sidecar.cmd.Process.Pid
	awaitMore(t, "enhanced replies", &front.enhanced, 10)
	if own, copied := normalThreads(sidecar), normalThreads(p.copyPID()); own == 0 || copied > 0 {
		t.Errorf("the normal class has %d threads of the sidecar's, and %d of the copy's", own, copied)
	}

	setIn(twin, "cpu.idle", "0") // which gives it baseline's weight
	eventually(t, "the sidecar to step back", func() bool { return normalThreads(sidecar) == 0 })
	p.awaitState("the copy to freeze", p.copyPID(), "T")
	if _, page := fetch(http.DefaultClient, http.MethodGet, p.addrs.HTTP+"/metrics", nil); !strings.Contains(page, `ebb_twin_held{reason="misplaced"} 1`) {
		t.Error("the metrics do not give the reason")
	}
	setIn(twin, "cpu.idle", "1")
	awaitMore(t, "enhanced replies once it is idle again", &front.enhanced, 20)
	p.sidecar.end(syscall.SIGKILL)
}

// A container sees only its own cgroup, as the root. This is the place that the pod example gives a twin.
func TestATwinInAContainerWorksOnlyWithTheLeastWeight(t *testing.T) {
	slowtest.Alone(t)
	baseline, twin := newPod(t)
	unshare := exec.Command("unshare", "--cgroup", "--mount", "true")
	if unshare.Run() != nil {
		t.Skip("it needs namespaces")
	}
	mount, weight, least := "-t cgroup2 none /sys/fs/cgroup", "cpu.weight", "1"
	if strings.HasPrefix(twin, version1) {
		mount, weight, least = "--bind "+twin+" "+version1, "cpu.shares", "2"
	}
	p := startBaseline(t)
	setIn(baseline, "cgroup.procs", strconv.Itoa(p.baseline.cmd.Process.Pid))
	p.cgroup, p.inside = twin, []string{unshare.Path, "--cgroup", "--mount", "sh", "-c", `umount /sys/fs/cgroup 2>&-; mount ` + mount + ` && exec "$@"`, "sh"}
	p.startTwin("")
	eventually(t, "the advice", func() bool {
		return strings.Contains(p.sidecar.stderr.String()+p.sidecar.stdout.String(), "requests no CPU")
	})
	if p.copyPID() != 0 {
		t.Error("the copy was started")
	}
	setIn(twin, weight, least)
	awaitMore(t, "enhanced replies", &startService(t, transport.Config{}, callOverHTTP, p.pilot.Relay).enhanced, 10)
	if n := normalThreads(p.sidecar.cmd.Process.Pid); n > 0 {
		t.Errorf("the normal class has %d threads of the sidecar's", n)
	}
}
