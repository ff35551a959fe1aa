//go:build linux

package main

import (
	"bufio"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lanternfeed/ebb/internal/host/conduit"
)

func TestACallSurvivesAnIdleCloseThatTheProxyHasYetToPassOn(t *testing.T) {
	t.Parallel()
	const pauses = 10 // A proxy that goes on may read either the close or the call first.
	served := make(chan net.Conn, 2*pauses)
	backend := httptest.NewUnstartedServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	backend.Config.ConnState = func(c net.Conn, state http.ConnState) {
		if state == http.StateIdle {
			served <- c
		}
	}
	backend.Start()
	t.Cleanup(backend.Close)
	var addrs proxyAddrs
	proxy := spawnPausable(t, "proxy", "--json", "--pool", "model", "--backend", backend.URL, "--slots", "2",
		"--baseline", freeAddr(), "--relay", freeAddr(), "--http", freeAddr())
	proxy.firstJSON(&addrs)
	defer signalAll(syscall.SIGCONT, proxy)
	caller := must(net.Dial("tcp", addrs.Baseline))
	defer caller.Close()
	answers := bufio.NewReader(caller)
	send := func() {
		must(0, caller.SetDeadline(time.Now().Add(patience)))
		must(io.WriteString(caller, "POST / HTTP/1.1\r\nHost: model\r\nContent-Length: 0\r\n\r\n"))
	}
	receive := func() {
		resp, err := http.ReadResponse(answers, nil)
		if err != nil {
			t.Fatal(err)
		}
		resp.Body.Close()
	}
	send()
	receive()
	for range pauses {
		signalAll(syscall.SIGSTOP, proxy)
		eventually(t, "the pause", func() bool {
			return unix.Waitid(unix.P_PID, proxy.cmd.Process.Pid, new(unix.Siginfo), unix.WSTOPPED, nil) == nil
		})
		idle := <-served
		must(0, idle.(*net.TCPConn).CloseWrite()) // A direct caller would see this, and connect again.
		send()
		eventually(t, "both to reach the proxy", func() bool { return !conduit.Undelivered(idle) && !conduit.Undelivered(caller) })
		signalAll(syscall.SIGCONT, proxy)
		receive()
	}
	if <-served; len(served) > 0 {
		t.Error("a call was run twice")
	}
}
