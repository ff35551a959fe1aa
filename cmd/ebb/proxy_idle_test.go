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

	"github.com/lanternfeed/ebb/internal/base/knownbug"
)

// This test is expected to fail: see journal/bugs/bug-call-crosses-idle-close-behind-proxy.md.
func TestACallSurvivesAnIdleCloseThatTheProxyHasYetToPassOn(t *testing.T) {
	t.Parallel()
	backend := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	t.Cleanup(backend.Close)
	var addrs proxyAddrs
	proxy := spawnEbb(t, "proxy", "--json", "--pool", "model", "--backend", backend.URL, "--slots", "2",
		"--baseline", freeAddr(), "--relay", freeAddr(), "--http", freeAddr())
	proxy.firstJSON(&addrs)
	defer signalAll(syscall.SIGCONT, proxy)
	caller := must(net.Dial("tcp", addrs.Baseline))
	defer caller.Close()
	must(0, caller.SetDeadline(time.Now().Add(patience)))
	answers := bufio.NewReader(caller)
	send := func() { must(io.WriteString(caller, "POST / HTTP/1.1\r\nHost: model\r\nContent-Length: 0\r\n\r\n")) }
	receive := func() error {
		resp, err := http.ReadResponse(answers, nil)
		if err != nil {
			return err
		}
		return resp.Body.Close()
	}
	send()
	if err := receive(); err != nil {
		t.Fatal(err)
	}
	signalAll(syscall.SIGSTOP, proxy)
	eventually(t, "the pause", func() bool {
		return unix.Waitid(unix.P_PID, proxy.cmd.Process.Pid, new(unix.Siginfo), unix.WSTOPPED, nil) == nil
	})
	backend.CloseClientConnections() // A direct caller would see this, and connect again.
	send()
	signalAll(syscall.SIGCONT, proxy)
	knownbug.Shows(t, receive() != nil, "the proxy gives a caller's connection only one to the backend")
}
