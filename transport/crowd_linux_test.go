package transport_test

import (
	"errors"
	"net"
	"syscall"
	"testing"

	"github.com/lanternfeed/ebb/transport"
)

func TestAPortKeepsToAQuarterOfTheFilesAndClosesItsStalestConnection(t *testing.T) {
	const files = 200
	var usual syscall.Rlimit
	if err := errors.Join(syscall.Getrlimit(syscall.RLIMIT_NOFILE, &usual), syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: files, Max: usual.Max})); err != nil {
		t.Fatal(err)
	}
	ports := []string{serveHTTP(t, transport.Config{}, answerOK), serveGRPC(t, transport.Config{})}
	if err := syscall.Setrlimit(syscall.RLIMIT_NOFILE, &usual); err != nil {
		t.Fatal(err)
	}
	for _, addr := range ports {
		var conns []net.Conn
		for range files / 4 {
			conn := greetHTTP2(t, transport.Config{}, addr)
			answersPing(conn) // so that it is written to no more
			conns = append(conns, conn)
		}
		answersPing(conns[0])
		newest := greetHTTP2(t, transport.Config{}, addr)
		if !ends(conns[1]) || !answersPing(conns[0]) || !answersPing(conns[2]) || !answersPing(newest) {
			t.Error("want only the stalest connection closed")
		}
	}
}
