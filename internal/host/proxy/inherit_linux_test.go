package proxy

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http/httptrace"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/gate"
	"github.com/lanternfeed/ebb/internal/base/extra"
	"github.com/lanternfeed/ebb/internal/base/knownbug"
	"github.com/lanternfeed/ebb/internal/base/slowtest"
	"github.com/lanternfeed/ebb/transport"
)

// restart is a backend in which a proxy has left a call, and the proxy after that one.
type restart struct {
	*Proxy
	backend net.Listener
	call    net.Conn // the backend's end
}

// restartWithACall has the first proxy end as if it were killed, once it has marked the call, unless timeout is an hour.
func restartWithACall(t *testing.T, timeout time.Duration, backendCloses bool) restart {
	return restartOn(t, "127.0.0.1", timeout, backendCloses)
}

func restartOn(t *testing.T, host string, timeout time.Duration, backendCloses bool) restart {
	backend, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = backend.Close() })
	marks := t.TempDir()
	start := func() *Proxy {
		p, err := New(Config{
			Gate:    gate.Config{Pool: "model", Slots: 4, KeepFree: 2, Logger: slog.New(slog.DiscardHandler), Transport: transport.Config{Insecure: true}},
			Backend: "http://" + strings.Replace(backend.Addr().String(), "127.0.0.1", host, 1), Warmup: Warmup{Target: "/", Count: 1}, Timeout: timeout, Marks: marks,
		})
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = p.Close() })
		return p
	}
	first := start()
	if timeout > time.Second {
		go func() { _ = first.warmUp(context.Background()) }()
	} else {
		_ = first.warmUp(context.Background())
	}
	call, err := backend.Accept()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = call.Close() })
	_, err = call.Read(make([]byte, 1))
	if timeout < time.Hour {
		eventually(t, "the mark", func() bool { left, _ := os.ReadDir(marks); return len(left) == 1 })
	}
	for _ = first.Close(); err == nil; {
		_, err = call.Read(make([]byte, 1<<10))
	}
	if backendCloses {
		_ = call.Close()
	}
	second := start()
	second.inherit()
	return restart{second, backend, call}
}

func TestACallInTheListenQueueIsFoundForsaken(t *testing.T) {
	backend, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer backend.Close()
	call, err := net.Dial("tcp", backend.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	_ = call.Close()
	eventually(t, "the call", func() bool { return len(socketsAt(t, backend.Addr().String()).forsaken) == 1 })
}

func TestACallThatHangsInMidAnswerIsFoundForsaken(t *testing.T) {
	backend, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer backend.Close()
	addr := backend.Addr().String()
	ctx, hangUp := context.WithCancel(t.Context())
	ended := make(chan error)
	go func() {
		trace := &httptrace.ClientTrace{GotFirstResponseByte: hangUp}
		ended <- newHTTPBackend(transport.Config{}, addr, "").warm(httptrace.WithClientTrace(ctx, trace), Warmup{Target: "/"})
	}()
	call, err := backend.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer call.Close()
	_, _ = call.Read(make([]byte, 1))
	_, _ = io.WriteString(call, "HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\n[")
	if <-ended == nil {
		t.Fatal("half an answer passed")
	}
	_, _ = io.Copy(io.Discard, call)
	eventually(t, "the call", func() bool { return len(socketsAt(t, addr).forsaken) == 1 })
}

func TestAHungCallKeepsItsSlotAcrossARestart(t *testing.T) {
	t.Parallel()
	p := restartWithACall(t, time.Millisecond, false)
	if p.room() != 1 {
		t.Errorf("there is room for %d", p.room())
	}
	_ = p.call.Close()
	eventually(t, "the slot", func() bool { return p.room() == 2 })
}

func TestAHungCallWhoseBackendHangsUpKeepsItsSlotAcrossARestart(t *testing.T) {
	t.Parallel()
	p := restartWithACall(t, time.Millisecond, true)
	if p.room() != 1 {
		t.Errorf("there is room for %d", p.room())
	}
	_ = p.backend.Close()
	eventually(t, "the slot", func() bool { return p.room() == 2 })
}

// In capitals, the name is not known to be on loopback, so the kernel is not asked about it.
func TestAHungCallOnAnotherHostKeepsItsSlotUntilThatBackendEnds(t *testing.T) {
	slowtest.Sweep(t)
	t.Parallel()
	p := restartOn(t, "LOCALHOST", time.Second, true)
	if p.room() != 1 {
		t.Errorf("there is room for %d", p.room())
	}
	_ = p.backend.Close()
	eventually(t, "the slot", func() bool { return p.room() == 2 })
	if left, _ := os.ReadDir(p.cfg.Marks); len(left) > 0 {
		t.Errorf("%v would count against the next backend", left)
	}
}

func TestAnInheritedHungCallCountsAgainstAStopUntilItEnds(t *testing.T) {
	t.Parallel()
	p := restartWithACall(t, time.Millisecond, true)
	if !p.holdsUpStop() {
		t.Error("a stop would be confirmed")
	}
	_ = p.backend.Close()
	eventually(t, "the count to fall", func() bool { return !p.holdsUpStop() })
}

func TestAnotherCallsEndLeavesTheMarkOfOneThatHangs(t *testing.T) {
	t.Parallel()
	r := restartWithACall(t, time.Millisecond, false)
	_ = r.Close()
	caller, err := net.Dial("tcp", r.addr)
	if err != nil {
		t.Fatal(err)
	}
	_ = caller.Close()
	baseline, err := r.backend.Accept()
	if err != nil {
		t.Fatal(err)
	}
	eventually(t, "both calls", func() bool { return len(socketsAt(t, r.addr).forsaken) == 2 })
	p, _ := hangingProxy(t, 2, func(cfg *Config) { cfg.Backend, cfg.Marks = r.cfg.Backend, r.cfg.Marks })
	p.inherit()
	_ = baseline.Close()
	eventually(t, "baseline's slot", func() bool { return p.room() == 1 })
	if len(p.marksOf(socketsAt(t, p.addr))) != 1 {
		t.Error("the mark is gone")
	}
}

func TestAnOverdueCallKeepsItsSlotThoughItsProxyIsKilledBeforeTheTimeout(t *testing.T) {
	t.Parallel()
	if p := restartWithACall(t, 70*time.Second, true); p.room() != 1 { // longer than eventually waits
		t.Errorf("there is room for %d", p.room())
	}
}

func TestAnOverdueCallThatEndsLeavesNoMark(t *testing.T) {
	slowtest.Sweep(t)
	t.Parallel()
	port := forsake(t, "127.0.3.5:0", "127.0.3.5", 0)
	p, h := hangingProxy(t, 2, func(cfg *Config) {
		cfg.Backend, cfg.Timeout, cfg.Marks = "http://127.0.3.5:"+port, 30*time.Second, t.TempDir()
	})
	marks := func() int { return len(p.marksOf(socketsAt(t, p.addr))) }
	ended, first := make(chan error), p.overdue()
	go func() { ended <- p.warmUp(t.Context()) }()
	eventually(t, "the mark", func() bool { return marks() == 1 })
	close(h.answer)
	if err := <-ended; err != nil || marks() != 0 || p.overdue() < 2*first {
		t.Errorf("%v, with %d marks, and the next is overdue after %v", err, marks(), p.overdue())
	}
}

func TestAProxyThatLeavesFirstLearnsWhetherItsCallsHang(t *testing.T) {
	t.Parallel()
	backend, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer backend.Close()
	p, err := New(Config{
		Gate:    gate.Config{Pool: "model", Slots: 4, KeepFree: 2, Logger: slog.New(slog.DiscardHandler)},
		Backend: "http://" + backend.Addr().String(), Warmup: Warmup{Target: "/", Count: 1}, Timeout: 200 * time.Millisecond, Marks: t.TempDir(),
	})
	if err != nil {
		t.Fatal(err)
	}
	defer p.Close()
	go func() { _ = p.warmUp(t.Context()) }()
	eventually(t, "the call", func() bool { return p.room() < 2 })
	ctx, leave := context.WithCancel(t.Context())
	leave()
	if p.Run(ctx); len(p.marksOf(socketsAt(t, p.addr))) != 1 {
		t.Error("the proxy left no mark")
	}
}

// This test is expected to fail. It shows a limit that docs/guarantees.md states, and is skipped while that stands.
func TestACallThatHangsJustBeforeItsProxyIsKilledKeepsItsSlot(t *testing.T) {
	knownbug.Shows(t, restartWithACall(t, time.Hour, true).room() == 2, "nothing tells such a call from one that has since ended")
}

func TestAReplicasHungCallKeepsItsSlotAndHoldsUpAStopAcrossARestart(t *testing.T) {
	t.Parallel()
	port, marks := forsake(t, "127.0.3.6:0", "127.0.3.6", 0), t.TempDir()
	replica := func(cfg *Config) { cfg.Backend, cfg.Marks = "http://127.0.3.6:"+port, marks }
	p, h := hangingProxy(t, 0, replica)
	defer close(h.answer)
	var strays extra.Strays
	err := p.guard(extra.With(t.Context(), extra.Mark{Strays: &strays}), 0, func(ctx context.Context) error { return h.warm(ctx, Warmup{}) })
	if !errors.Is(err, errHung) || len(strays.Plans()) != 1 || p.room() != 3 {
		t.Errorf("%v, with %d counted and room for %d", err, len(strays.Plans()), p.room())
	}
	_ = p.Close()
	next, _ := hangingProxy(t, 0, replica)
	if next.inherit(); !next.holdsUpStop() || next.room() != 3 {
		t.Errorf("the next proxy has room for %d, and holds up a stop: %v", next.room(), next.holdsUpStop())
	}
}

func TestOnlyTheUsersOwnFilesAreMarks(t *testing.T) {
	t.Parallel()
	port := forsake(t, "127.0.3.7:0", "127.0.3.7", 0)
	p, _ := hangingProxy(t, 2, func(cfg *Config) { cfg.Backend, cfg.Marks = "http://127.0.3.7:"+port, t.TempDir() })
	name := filepath.Join(p.cfg.Marks, markPrefix+socketsAt(t, p.addr).listeners[0])
	err := errors.Join(os.Mkdir(name+"-1", 0o700), os.Symlink(os.Args[0], name+"-2"))
	if os.Geteuid() == 0 { // Only root can give a file away.
		err = errors.Join(err, os.WriteFile(name+"-3", nil, 0o600), os.Chown(name+"-3", 65534, 65534))
	} else if !isForeign("/etc/passwd") {
		t.Error("root's file passes for this user's")
	}
	if p.inherit(); err != nil || p.holdsUpStop() || p.room() != 2 {
		t.Errorf("%v, with room for %d, and a stop is held up: %v", err, p.room(), p.holdsUpStop())
	}
}
