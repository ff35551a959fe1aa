//go:build linux

package main

import (
	"bytes"
	"cmp"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/base/slowtest"
)

const (
	// asEbb makes the test binary the ebb command, so that tests run real processes without a build.
	asEbb = "EBB_TEST_AS_COMMAND"
	// patience is how long a test waits for what must happen. It is no claim about speed.
	patience = 90 * time.Second
)

func TestMain(m *testing.M) {
	slowtest.AssumeCalm()
	if os.Getenv(asEbb) != "" {
		main()
	}
	// The tests mostly wait, so even two cores have room for four. A -parallel flag is parsed later, and wins.
	must(0, flag.Set("test.parallel", fmt.Sprint(max(4, runtime.GOMAXPROCS(0)))))
	slowtest.Overlap()
	os.Exit(m.Run())
}

// process is a child that ends with its test.
type process struct {
	t              testing.TB
	cmd            *exec.Cmd
	stdout, stderr lockedBuffer
	ended          chan struct{}
}

type lockedBuffer struct {
	mu  sync.Mutex
	buf bytes.Buffer
}

func (b *lockedBuffer) Write(p []byte) (int, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.buf.Write(p)
}

func (b *lockedBuffer) String() string {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.buf.String()
}

func spawn(t testing.TB, env []string, program string, args ...string) *process {
	t.Helper()
	return spawnCmd(t, env, exec.Command(program, args...))
}

// spawnCmd keeps the standard output and error that cmd has been given, if any.
func spawnCmd(t testing.TB, env []string, cmd *exec.Cmd) *process {
	t.Helper()
	p, args := &process{t: t, cmd: cmd, ended: make(chan struct{})}, cmd.Args[1:]
	p.cmd.Env = append(append(os.Environ(), "GORACE=atexit_sleep_ms=0"), env...)
	p.cmd.Stdout, p.cmd.Stderr = cmp.Or[io.Writer](cmd.Stdout, &p.stdout), cmp.Or[io.Writer](cmd.Stderr, &p.stderr)
	p.cmd.SysProcAttr = cmp.Or(cmd.SysProcAttr, new(syscall.SysProcAttr))
	p.cmd.SysProcAttr.Pdeathsig = syscall.SIGKILL
	if err := p.cmd.Start(); err != nil {
		t.Fatal(err)
	}
	go func() { _ = p.cmd.Wait(); close(p.ended) }()
	t.Cleanup(func() {
		p.end(syscall.SIGKILL)
		log := p.stderr.String()
		if strings.Contains(log, "DATA RACE") {
			t.Errorf("%v has a data race", args)
		}
		if t.Failed() && log != "" {
			t.Logf("%v said:\n%s", args, log[max(0, len(log)-4000):])
		}
	})
	return p
}

func spawnEbb(t testing.TB, args ...string) *process {
	t.Helper()
	return spawn(t, []string{asEbb + "=1"}, must(os.Executable()), args...)
}

// spawnPausable is spawnEbb for a process that the test will pause. A SIGCONT to the test's own group cannot wake it.
func spawnPausable(t testing.TB, args ...string) *process {
	t.Helper()
	cmd := exec.Command(must(os.Executable()), args...)
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	return spawnCmd(t, []string{asEbb + "=1"}, cmd)
}

// wait returns the exit status, which is -1 after a fatal signal.
func (p *process) wait() int {
	p.t.Helper()
	select {
	case <-p.ended:
	case <-time.After(patience):
		p.t.Fatalf("%v has not ended", p.cmd.Args)
	}
	return p.cmd.ProcessState.ExitCode()
}

func (p *process) end(signal syscall.Signal) int {
	p.t.Helper()
	_ = p.cmd.Process.Signal(signal) // it may have ended already
	return p.wait()
}

// firstJSON waits for the process's first result, and decodes it into out.
func (p *process) firstJSON(out any) {
	p.t.Helper()
	eventually(p.t, "a result from "+strings.Join(p.cmd.Args[1:], " "), func() bool {
		return json.NewDecoder(strings.NewReader(p.stdout.String())).Decode(out) == nil
	})
}

// expect runs one ebb command, checks its exit status and output, and returns its standard output.
func expect(t testing.TB, status int, words string, args ...string) string {
	t.Helper()
	p := spawnEbb(t, args...)
	if got, said := p.wait(), p.stdout.String()+p.stderr.String(); got != status || !strings.Contains(said, words) {
		t.Fatalf("ebb %s: exit status %d, want %d with %q:\n%s", strings.Join(args, " "), got, status, words, said)
	}
	return p.stdout.String()
}

func eventually(t testing.TB, what string, done func() bool) {
	t.Helper()
	for deadline := time.Now().Add(patience); !done(); time.Sleep(25 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("gave up waiting for %s", what)
		}
	}
}

func needProgram(t testing.TB, name string) string {
	t.Helper()
	path, err := exec.LookPath(name)
	if err != nil {
		t.Skipf("%s is not installed", name)
	}
	return path
}

// Several runs of these tests share a machine. Each keeps a block of ports to itself, by listening on the first.
const firstPort, portsInBlock, portBlocks = 20000, 200, 60

var ports struct {
	sync.Mutex
	claims    []net.Listener
	next, end int
}

// freeAddr is below the range of outgoing ports, so that it is still free when a server restarts.
func freeAddr() string {
	ports.Lock()
	defer ports.Unlock()
	for range 100 * portsInBlock {
		port, claiming := ports.next, ports.next == ports.end
		if claiming {
			port = firstPort + portsInBlock*rand.IntN(portBlocks)
		} else {
			ports.next++
		}
		l, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", port))
		switch {
		case err != nil:
		case claiming:
			ports.claims, ports.next, ports.end = append(ports.claims, l), port+1, port+portsInBlock
		default:
			l.Close()
			return l.Addr().String()
		}
	}
	panic("no port is free")
}

func writeFile(t testing.TB, name, text string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), name)
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

// fetch returns the status and body of the answer, or 0 and the error.
func fetch(client *http.Client, method, url string, body io.Reader) (int, string) {
	resp, err := client.Do(must(http.NewRequest(method, url, body)))
	if err != nil {
		return 0, err.Error()
	}
	defer resp.Body.Close()
	text, _ := io.ReadAll(resp.Body)
	return resp.StatusCode, string(text)
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}
