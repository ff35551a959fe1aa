package main

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/lanternfeed/ebb/ebbhttp"
	"github.com/lanternfeed/ebb/transport"
)

// serveAndRepeat answers a connection's first call. Its second answer to that is so late that it crosses any other.
func serveAndRepeat(l net.Listener) {
	for {
		conn := must(l.Accept())
		go func() {
			defer conn.Close()
			requests := bufio.NewReader(conn)
			for _, status := range []string{"200 OK", "202 Accepted"} {
				r, err := http.ReadRequest(requests)
				if err != nil {
					return
				}
				_, _ = io.Copy(io.Discard, r.Body)
				fmt.Fprintf(conn, "HTTP/1.1 %s\r\nContent-Length: 0\r\n\r\n", status)
			}
		}()
	}
}

func TestACopyThatAnswersTwiceGivesNoCallAnothersAnswer(t *testing.T) {
	p := startBaseline(t)
	p.kind = "repeats"
	p.startTwin("", "--slots", "1")
	var strays atomic.Int64
	front := startService(t, transport.Config{}, func(ctx context.Context) error {
		resp, err := ebbhttp.Stage("model").RoundTrip(must(http.NewRequestWithContext(ctx, http.MethodPost, "http://model/predict", nil)))
		if err != nil {
			return err
		}
		if resp.StatusCode == http.StatusAccepted {
			strays.Add(1)
		}
		return resp.Body.Close()
	}, p.pilot.Relay)
	awaitMore(t, "enhanced replies", &front.enhanced, 20)
	if n := strays.Load(); n > 0 {
		t.Errorf("%d calls got the answer to an earlier one", n)
	}
}

// startScript starts a twin whose copy is a script. In that, SERVE becomes the server.
func (p *pair) startScript(script string, flags ...string) {
	own := freeAddr()
	args := append([]string{"twin", "--json", "--pool", "model", "--beside", strconv.Itoa(p.baseline.cmd.Process.Pid), "--backend", "http://" + own, "--relay", p.pilot.Relay, "--http", freeAddr()}, flags...)
	script = strings.ReplaceAll(script, "SERVE", fmt.Sprintf(`echo $$ > pid; %s=%s exec "$0"`, asModel, own))
	p.sidecar = p.spawn(asEbb+"=1", append(args, "--", "sh", "-c", script, p.program)...)
	p.sidecar.firstJSON(&p.addrs)
}

// awaitPID reads a file that the script writes.
func (p *pair) awaitPID(file string) (pid int) {
	eventually(p.t, "the copy to write "+file, func() bool {
		text, _ := os.ReadFile(filepath.Join(filepath.Dir(p.pidFile), file))
		pid, _ = strconv.Atoi(strings.TrimSpace(string(text)))
		return pid > 0
	})
	return pid
}

const startDaemon = `(setsid sh -c 'echo $$ > daemon; exec sleep 300' >&- 2>&- &); `

func TestACopysDaemonIsFrozenWithItAndEndsWithTheSidecar(t *testing.T) {
	p := startBaseline(t)
	p.startScript(startDaemon + "SERVE")
	daemon := p.awaitPID("daemon")
	expect(t, 0, "", "stop", "--wait", "--server", p.pilot.Server, "--timeout", patience.String())
	p.awaitState("the daemon to freeze", daemon, "T")
	p.sidecar.end(syscall.SIGKILL)
	p.awaitState("the daemon to end", daemon, "gone")
	p.checkBaseline()
}

func TestACopyThatCrashesLeavesNoProcess(t *testing.T) {
	p := startBaseline(t)
	p.startScript(`[ -s daemon ] || { ` + startDaemon + `until [ -s daemon ]; do sleep 0.01; done; exit 3; }; SERVE`)
	p.awaitPID("pid")
	if state := statOf(p.awaitPID("daemon")).State; state != "gone" {
		t.Errorf("the last copy's daemon is in the state %s", state)
	}
	eventually(t, "the log to say why it ended", func() bool {
		return strings.Contains(p.sidecar.stderr.String()+p.sidecar.stdout.String(), "exit status 3")
	})
}

func TestACopyThatHangsBeforeItListensIsReplaced(t *testing.T) {
	p := startBaseline(t)
	p.startScript(`[ -s hung ] || { echo $$ > hung; exec sleep 300; }; SERVE`, "--timeout", "200ms")
	p.awaitState("the copy to end", p.awaitPID("hung"), "gone")
}

func TestACopyWhoseServerDiesUnderAWrapperIsReplaced(t *testing.T) {
	p := startBaseline(t)
	p.startScript(`[ -s wrapper ] || echo $$ > wrapper; sh -c 'SERVE' "$0"; exec sleep 300`, "--timeout", "1s")
	eventually(t, "the copy to be ready", func() bool {
		code, _ := fetch(http.DefaultClient, http.MethodGet, p.addrs.HTTP+"/readyz", nil)
		return code == http.StatusOK
	})
	must(0, syscall.Kill(p.copyPID(), syscall.SIGKILL))
	p.awaitState("the wrapper to end", p.awaitPID("wrapper"), "gone")
}

func coresOf(pid int) int {
	var cores unix.CPUSet
	_ = unix.SchedGetaffinity(pid, &cores) // One that has ended has none.
	return cores.Count()
}

func TestACopyThatLoadsUnderASharedQuotaHasOnlyTheCoresThatThisCouldFill(t *testing.T) {
	p := startBaseline(t)
	all := coresOf(p.baseline.cmd.Process.Pid)
	if all == 1 {
		t.Skip("it needs two cores")
	}
	p.cgroup, _ = newPod(t)
	if strings.HasPrefix(p.cgroup, version1) {
		setIn(p.cgroup, "cpu.cfs_quota_us", "100000")
	} else {
		setIn(p.cgroup, "cpu.max", "100000")
	}
	setIn(p.cgroup, "cgroup.procs", strconv.Itoa(p.baseline.cmd.Process.Pid))
	p.startScript(`echo $$ > loader; until [ -e hang ]; do sleep 0.05; done; SERVE`)
	loader := p.awaitPID("loader")
	if n := coresOf(loader); n != 1 {
		t.Errorf("it loads on %d cores", n)
	}
	must(0, os.WriteFile(p.hang, nil, 0o600))
	eventually(t, "the loaded copy to have all cores", func() bool { return coresOf(loader) == all })
	p.sidecar.end(syscall.SIGKILL)
	p.baseline.end(syscall.SIGKILL)
}
