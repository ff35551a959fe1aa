package proxy

import (
	"context"
	"net"
	"sync"
	"testing"

	"github.com/lanternfeed/ebb/internal/base/slowtest"
)

func socketsAt(t *testing.T, addr string) sockets {
	t.Helper()
	s, err := socketsOf(addr)
	if err != nil {
		t.Fatal(err)
	}
	return s
}

// forsake listens on addr, and leaves that many calls in the queue at host.
func forsake(t *testing.T, addr, host string, calls int) (port string) {
	l, err := net.Listen("tcp", addr)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = l.Close() })
	_, port, _ = net.SplitHostPort(l.Addr().String())
	for range calls {
		call, err := net.Dial("tcp", net.JoinHostPort(host, port))
		if err != nil {
			t.Fatal(err)
		}
		_ = call.Close()
	}
	eventually(t, "the calls", func() bool { return len(socketsAt(t, net.JoinHostPort(host, port)).forsaken) >= calls })
	return port
}

// churn opens connections and resets them, until ctx ends.
func churn(ctx context.Context) {
	for ctx.Err() == nil {
		l, err := net.Listen("tcp", "127.0.3.1:0")
		if err != nil {
			continue
		}
		var conns []net.Conn
		for range 100 {
			if conn, err := net.Dial("tcp", l.Addr().String()); err == nil {
				conns = append(conns, conn)
			}
		}
		_ = l.Close()
		for _, conn := range conns {
			_ = conn.Close()
		}
	}
}

func TestForsakenCallsAreCountedOnceWhileOtherConnectionsComeAndGo(t *testing.T) {
	slowtest.Sweep(t)
	const calls = 20
	addr := "127.0.3.2:" + forsake(t, "127.0.3.2:0", "127.0.3.2", calls)
	var others sync.WaitGroup
	t.Cleanup(others.Wait)
	others.Go(func() { churn(t.Context()) })
	for range 100 {
		if s := socketsAt(t, addr); len(s.listeners) != 1 || len(s.forsaken) != calls {
			t.Fatalf("%d listeners and %d calls", len(s.listeners), len(s.forsaken))
		}
	}
}

func TestAnotherServerOnTheBackendsPortIsNotTheBackend(t *testing.T) {
	port := forsake(t, "127.0.3.3:0", "127.0.3.3", 1)
	forsake(t, "127.0.3.4:"+port, "127.0.3.4", 2)
	if s := socketsAt(t, "127.0.3.3:"+port); len(s.listeners) != 1 || len(s.forsaken) != 1 {
		t.Errorf("%d listeners and %d calls", len(s.listeners), len(s.forsaken))
	}
}

func TestABackendThatListensEverywhereIsFoundByEachOfItsNames(t *testing.T) {
	port := forsake(t, ":0", "127.0.0.1", 1)
	for _, host := range []string{"", "localhost", "0.0.0.0", "::", "127.0.0.1", "::ffff:127.0.0.1"} {
		if s := socketsAt(t, net.JoinHostPort(host, port)); len(s.listeners) != 1 || len(s.forsaken) == 0 {
			t.Errorf("%q: %d listeners and %d calls", host, len(s.listeners), len(s.forsaken))
		}
	}
}
