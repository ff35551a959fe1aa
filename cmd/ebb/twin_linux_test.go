package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
	"google.golang.org/grpc"
	"google.golang.org/grpc/health"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"

	"github.com/lanternfeed/ebb"
	"github.com/lanternfeed/ebb/internal/base/slowtest"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
	"github.com/lanternfeed/ebb/transport"
)

// asModel makes the test binary a model server, on the addresses in it. It hangs while the file in hangsWhile exists.
const asModel, hangsWhile = "EBB_TEST_AS_MODEL", "EBB_TEST_HANGS_WHILE"

// modelKind makes that server speak "grpc", or compute without end after its first call, as a pool that "spins" does. One that "repeats" answers twice.
const modelKind = "EBB_TEST_MODEL_KIND"

func init() {
	addrs := strings.Fields(os.Getenv(asModel))
	if len(addrs) == 0 {
		return
	}
	sharing := net.ListenConfig{Control: func(_, _ string, c syscall.RawConn) error {
		return c.Control(func(fd uintptr) { must(0, unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_REUSEPORT, 1)) })
	}}
	spin := sync.OnceFunc(func() {
		go func() {
			for os.Getpid() > 0 {
			}
		}()
	})
	for _, addr := range addrs {
		l := must(sharing.Listen(context.Background(), "tcp", addr))
		if os.Getenv(modelKind) == "grpc" {
			server := grpc.NewServer()
			healthpb.RegisterHealthServer(server, health.NewServer())
			go server.Serve(l) //nolint:errcheck // It is killed.
			continue
		}
		if os.Getenv(modelKind) == "repeats" {
			go serveAndRepeat(l)
			continue
		}
		go http.Serve(l, http.HandlerFunc(func(http.ResponseWriter, *http.Request) { //nolint:errcheck // The same.
			if os.Getenv(modelKind) == "spins" {
				spin()
			}
			if _, err := os.Stat(os.Getenv(hangsWhile)); err == nil {
				select {}
			}
		}))
	}
	select {}
}

// pair is a baseline and its twin. The copy is the child of a shell, as a server's workers are children of its master.
type pair struct {
	t                 *testing.T
	pilot             serverAddrs
	baseline, sidecar *process
	baselineAddr      string
	hang, pidFile     string
	addrs             proxyAddrs
	// kind is the copy's modelKind.
	kind string
	// program is the test binary, and user is nil for the test's own.
	program string
	user    *syscall.Credential
	// cgroup, if set, is the folder of the one for the next process.
	cgroup string
	// inside, if set, is a command that runs that process.
	inside []string
}

// startBaseline is for tests that wait for the idle class, which gets next to nothing on a machine that other tests fill.
func startBaseline(t *testing.T) *pair { return startBaselineAs(t, nil) }

var nobody = &syscall.Credential{Uid: 65534, Gid: 65534}

func startBaselineAs(t *testing.T, user *syscall.Credential) *pair {
	slowtest.Alone(t)
	dir := t.TempDir()
	p := &pair{t: t, baselineAddr: freeAddr(), hang: dir + "/hang", pidFile: dir + "/pid", program: must(os.Executable()), user: user}
	if user != nil {
		must(0, errors.Join(os.Chmod(filepath.Dir(dir), 0o755), os.Chmod(dir, 0o777), os.WriteFile(dir+"/program", must(os.ReadFile(p.program)), 0o755)))
		p.program = dir + "/program"
	}
	p.pilot = startPilot(t, writeFile(t, "ebb.yaml", strings.Replace(modelConfig, "opportunistic", "reserved", 1)), transport.Config{})
	p.baseline = p.spawn(asModel + "=" + p.baselineAddr)
	return p
}

func (p *pair) spawn(env string, args ...string) *process {
	args = slices.Concat(p.inside, []string{p.program}, args)
	cmd := exec.Command(args[0], args[1:]...)
	if p.cgroup != "" { // It waits to be moved, since its user may not move it.
		cmd = exec.Command("sh", append([]string{"-c", `until grep -qx $$ "$0/cgroup.procs"; do sleep 0.05; done; exec "$@"`, p.cgroup}, cmd.Args...)...)
	}
	cmd.Dir, cmd.SysProcAttr = filepath.Dir(p.pidFile), &syscall.SysProcAttr{Credential: p.user}
	started := spawnCmd(p.t, []string{env}, cmd)
	if p.cgroup != "" {
		setIn(p.cgroup, "cgroup.procs", strconv.Itoa(cmd.Process.Pid))
	}
	return started
}

func (p *pair) startTwin(alsoListens string, flags ...string) {
	own, scheme := freeAddr(), "http://"
	if p.kind == "grpc" {
		scheme = "grpc://"
	}
	_, port, _ := net.SplitHostPort(p.baselineAddr)
	script := fmt.Sprintf(`%s="%s %s" %s=%s %s=%s "$0" & echo $! > %s; wait`, asModel, alsoListens, own, hangsWhile, p.hang, modelKind, p.kind, p.pidFile)
	args := append([]string{"twin", "--json", "--pool", "model", "--beside", ":" + port, "--backend", scheme + own, "--relay", p.pilot.Relay, "--http", freeAddr()}, flags...)
	p.sidecar = p.spawn(asEbb+"=1", append(args, "--", "sh", "-c", script, p.program)...)
	p.sidecar.firstJSON(&p.addrs)
}

// serving returns a pair that serves extra work, and its front end.
func serving(t *testing.T, flags ...string) (*pair, *service) {
	p := startBaseline(t)
	p.startTwin("", flags...)
	front := startService(t, transport.Config{}, callOverHTTP, p.pilot.Relay)
	awaitMore(t, "enhanced replies", &front.enhanced, 10)
	return p, front
}

func (p *pair) copyPID() int {
	text, _ := os.ReadFile(p.pidFile)
	pid, _ := strconv.Atoi(strings.TrimSpace(string(text)))
	return pid
}

func statOf(pid int) procfs.ProcStat {
	proc, _ := procfs.NewProc(pid)
	stat, err := proc.Stat()
	if err != nil || stat.State == "Z" {
		return procfs.ProcStat{State: "gone"}
	}
	return stat
}

func (p *pair) awaitState(what string, pid int, state string) {
	p.t.Helper()
	eventually(p.t, what, func() bool { return statOf(pid).State == state })
}

func (p *pair) checkBaseline() {
	p.t.Helper()
	if code, body := fetch(http.DefaultClient, http.MethodGet, "http://"+p.baselineAddr, nil); code != http.StatusOK {
		p.t.Errorf("baseline answers %d: %s", code, body)
	}
}

func TestATwinAndItsCopyStepBackAndBaselineIsLeftAlone(t *testing.T) {
	p, _ := serving(t)
	for pid, steppedBack := range map[int]bool{p.sidecar.cmd.Process.Pid: true, p.copyPID(): true, p.baseline.cmd.Process.Pid: false} {
		for _, thread := range must(procfs.AllThreads(pid)) {
			if policy := must(thread.Stat()).Policy; policy == unix.SCHED_IDLE != steppedBack {
				t.Errorf("a thread of %d has the policy %d", pid, policy)
			}
		}
		if score := string(must(os.ReadFile(fmt.Sprintf("/proc/%d/oom_score_adj", pid)))); steppedBack && score != "1000\n" {
			t.Errorf("%d is not the first to go: %s", pid, score)
		}
	}
	_, page := fetch(http.DefaultClient, http.MethodGet, p.addrs.HTTP+"/metrics", nil)
	guide := string(must(os.ReadFile("../../docs/twin.md")))
	for _, name := range regexp.MustCompile(`ebb_twin_\w+`).FindAllString(page, -1) {
		if !strings.Contains(guide, name) {
			t.Errorf("docs/twin.md does not name %s", name)
		}
	}
}

func TestANoticeAStopAndTheEndOfALeaseFreezeTheCopy(t *testing.T) {
	p, front := serving(t)
	post := func(path string) func() {
		return func() { fetch(http.DefaultClient, http.MethodPost, p.addrs.HTTP+path, nil) }
	}
	must(0, os.WriteFile(p.hang, nil, 0o600)) // A stop must not wait for calls that a frozen copy cannot answer.
	expect(t, 0, "", "stop", "--wait", "--server", p.pilot.Server, "--timeout", patience.String())
	p.awaitState("a stop to freeze the copy", p.copyPID(), "T")
	must(0, os.Remove(p.hang))
	expect(t, 0, "", "resume", "--server", p.pilot.Server)
	awaitMore(t, "enhanced replies after a stop", &front.enhanced, 10)
	for what, turn := range map[string][2]func(){"a notice": {post("/reclaim"), post("/resume")}, "the switch": {post("/off"), post("/on")}} {
		turn[0]()
		p.awaitState(what+" to freeze the copy", p.copyPID(), "T")
		turn[1]()
		awaitMore(t, "enhanced replies after "+what, &front.enhanced, 10)
	}

	p.pilot.Relay = freeAddr()
	p.sidecar.end(syscall.SIGTERM)
	p.startTwin("")
	eventually(t, "a copy with no lease to be frozen", func() bool {
		_, page := fetch(http.DefaultClient, http.MethodGet, p.addrs.HTTP+"/metrics", nil)
		return strings.Contains(page, "ebb_twin_freezes_total 1")
	})
}

func TestACopyThatDiesOrHangsIsReplaced(t *testing.T) {
	p, front := serving(t, "--timeout", "1s")
	for what, fault := range map[string]func(){
		"dies":  func() { must(0, syscall.Kill(p.copyPID(), syscall.SIGKILL)) },
		"hangs": func() { must(0, os.WriteFile(p.hang, nil, 0o600)) },
	} {
		old := p.copyPID()
		fault()
		p.awaitState("the end of a copy that "+what, old, "gone")
		_ = os.Remove(p.hang)
		p.checkBaseline()
		awaitMore(t, "enhanced replies after a copy that "+what, &front.enhanced, 20)
	}
}

func TestACopyNeverOutlivesItsSidecar(t *testing.T) {
	for _, signal := range []syscall.Signal{syscall.SIGKILL, syscall.SIGTERM} {
		t.Run(signal.String(), func(t *testing.T) {
			p, _ := serving(t)
			fetch(http.DefaultClient, http.MethodPost, p.addrs.HTTP+"/reclaim", nil)
			p.awaitState("the copy to freeze", p.copyPID(), "T")
			if status := p.sidecar.end(signal); signal == syscall.SIGTERM && status != 0 {
				t.Errorf("exit status %d", status)
			}
			p.awaitState("the copy to end", p.copyPID(), "gone")
			p.checkBaseline()
		})
	}
}

func TestATwinNeedsNoRoot(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("the other tests show it")
	}
	p := startBaselineAs(t, nobody)
	p.startTwin("")
	front := startService(t, transport.Config{}, callOverHTTP, p.pilot.Relay)
	awaitMore(t, "enhanced replies", &front.enhanced, 10)
	if policy := statOf(p.copyPID()).Policy; policy != unix.SCHED_IDLE {
		t.Errorf("the copy has the policy %d", policy)
	}
	fetch(http.DefaultClient, http.MethodPost, p.addrs.HTTP+"/reclaim", nil)
	p.awaitState("the copy to freeze", p.copyPID(), "T")
	p.sidecar.end(syscall.SIGKILL)
	p.awaitState("the copy to end", p.copyPID(), "gone")
	p.checkBaseline()
}

func TestACopyThatSpeaksGRPCServesAgainAfterAFreezeAndADeath(t *testing.T) {
	p := startBaseline(t)
	p.kind = "grpc"
	p.startTwin("")
	front := startService(t, transport.Config{}, func(ctx context.Context) error {
		_, err := healthpb.NewHealthClient(ebb.Stage(ctx, "model")).Check(ctx, &healthpb.HealthCheckRequest{})
		return err
	}, p.pilot.Relay)
	awaitMore(t, "enhanced replies", &front.enhanced, 10)
	fetch(http.DefaultClient, http.MethodPost, p.addrs.HTTP+"/reclaim", nil)
	p.awaitState("the copy to freeze", p.copyPID(), "T")
	fetch(http.DefaultClient, http.MethodPost, p.addrs.HTTP+"/resume", nil)
	awaitMore(t, "enhanced replies after a freeze", &front.enhanced, 20)
	old := p.copyPID()
	must(0, syscall.Kill(old, syscall.SIGKILL))
	p.awaitState("the copy to end", old, "gone")
	awaitMore(t, "enhanced replies after a death", &front.enhanced, 20)
}

func TestACopyThatSpinsIsFrozenWithAdvice(t *testing.T) {
	p := startBaseline(t)
	p.kind = "spins"
	p.startTwin("")
	var answered atomic.Bool
	startService(t, transport.Config{}, func(ctx context.Context) error {
		if answered.Load() { // Spinning shows only between calls.
			return nil
		}
		err := callOverHTTP(ctx)
		if err == nil {
			answered.Store(true)
		}
		return err
	}, p.pilot.Relay)
	eventually(t, "the advice", func() bool {
		return strings.Contains(p.sidecar.stderr.String()+p.sidecar.stdout.String(), "OMP_WAIT_POLICY")
	})
	p.awaitState("the copy to freeze", p.copyPID(), "T")
	if _, page := fetch(http.DefaultClient, http.MethodGet, p.addrs.HTTP+"/metrics", nil); !strings.Contains(page, `ebb_twin_held{reason="spinning"} 1`) {
		t.Error("the metrics do not give the reason")
	}
	awaitStatus(t, transport.Config{}, []string{p.pilot.Server}, "the leader to give it", func(s *pb.ClusterStatus) bool {
		return strings.Contains(s.String(), "OMP_WAIT_POLICY")
	})
}

// The kernel can leave a process so, if it was being forked while the copy was frozen and thawed.
func TestACopyWhoseServerIsBornStoppedComesUp(t *testing.T) {
	p := startBaseline(t)
	own := freeAddr()
	_, port, _ := net.SplitHostPort(p.baselineAddr)
	script := fmt.Sprintf(`sleep 1; %s=%s sh -c 'kill -STOP $$; exec "$0"' "$0" & wait`, asModel, own)
	spawnEbb(t, "twin", "--pool", "model", "--beside", ":"+port, "--backend", "http://"+own, "--relay", p.pilot.Relay, "--http", freeAddr(),
		"--", "sh", "-c", script, must(os.Executable()))
	awaitMore(t, "enhanced replies", &startService(t, transport.Config{}, callOverHTTP, p.pilot.Relay).enhanced, 10)
}

func TestATwinEndsWithBaseline(t *testing.T) {
	p, _ := serving(t)
	p.baseline.end(syscall.SIGKILL)
	if status := p.sidecar.wait(); status == 0 || !strings.Contains(p.sidecar.stderr.String()+p.sidecar.stdout.String(), "has ended") {
		t.Errorf("exit status %d: %s", status, p.sidecar.stderr.String())
	}
}

func TestACopyThatSharesAPortWithBaselineIsEnded(t *testing.T) {
	p := startBaseline(t)
	p.startTwin(p.baselineAddr)
	if status := p.sidecar.wait(); status == 0 || !strings.Contains(p.sidecar.stderr.String()+p.sidecar.stdout.String(), "ports of its own") {
		t.Errorf("exit status %d: %s", status, p.sidecar.stderr.String())
	}
}

func TestACopyThatSharesAPortWithBaselineOnlyLaterIsEnded(t *testing.T) {
	p := startBaseline(t)
	own, trigger := freeAddr(), p.hang
	script := fmt.Sprintf(`%s=%s "$0" & until [ -e %s ]; do sleep 0.1; done; %[1]s=%[4]s "$0"`, asModel, own, trigger, p.baselineAddr)
	sidecar := spawnEbb(t, "twin", "--pool", "model", "--beside", strconv.Itoa(p.baseline.cmd.Process.Pid), "--backend", "http://"+own, "--relay", p.pilot.Relay, "--http", freeAddr(),
		"--", "sh", "-c", script, p.program)
	awaitMore(t, "enhanced replies", &startService(t, transport.Config{}, callOverHTTP, p.pilot.Relay).enhanced, 100)
	must(0, os.WriteFile(trigger, nil, 0o600))
	if status := sidecar.wait(); status == 0 || !strings.Contains(sidecar.stderr.String(), "ports of its own") {
		t.Errorf("exit status %d: %s", status, sidecar.stderr.String())
	}
}

func TestACopyThatHangsWithNoCallIsReplaced(t *testing.T) {
	p := startBaseline(t)
	p.startTwin("", "--health", "/", "--timeout", "1s")
	eventually(t, "the copy to be ready", func() bool {
		code, _ := fetch(http.DefaultClient, http.MethodGet, p.addrs.HTTP+"/readyz", nil)
		return code == http.StatusOK
	})
	old := p.copyPID()
	must(0, os.WriteFile(p.hang, nil, 0o600))
	p.awaitState("the copy to end", old, "gone")
}

func TestATwinRefusesWhatCannotWork(t *testing.T) {
	t.Parallel()
	taken := must(net.Listen("tcp", "127.0.0.1:0"))
	defer taken.Close()
	ended := exec.Command("true")
	must(0, ended.Run())
	self, free := strconv.Itoa(os.Getpid()), "http://"+freeAddr()
	for words, args := range map[string][]string{
		"want a process id": {"--beside", "ranker", "--backend", free, "--", "true"},
		"cannot be seen":    {"--beside", strconv.Itoa(ended.Process.Pid), "--backend", free, "--", "true"},
		"not found":         {"--beside", self, "--backend", free, "--", "no-such-server"},
		"a port of its own": {"--beside", self, "--backend", "http://" + taken.Addr().String(), "--", "true"},
		"want http://":      {"--beside", self, "--backend", "http://127.0.0.1:99999", "--", "true"},
		"<command>":         {"--beside", self, "--backend", free},
	} {
		expect(t, 2, words, append([]string{"twin", "--pool", "model"}, args...)...)
	}
}
