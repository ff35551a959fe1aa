package front

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/net/netutil"
	"google.golang.org/protobuf/proto"

	"github.com/lanternfeed/ebb/ebbtest"
	"github.com/lanternfeed/ebb/internal/host/conduit"
)

const plainGet = "GET / HTTP/1.1\r\nHost: a\r\n\r\n"

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for began := time.Now(); !holds(); time.Sleep(time.Millisecond) {
		if time.Since(began) > patience {
			t.Fatal("it never happened: ", what)
		}
	}
}

// awaitIdle returns once so many of the backend's connections are idle.
func awaitIdle(t *testing.T, f *Front, idle int) {
	t.Helper()
	eventually(t, fmt.Sprint(idle, " idle connections"), func() bool {
		f.backends.mu.Lock()
		defer f.backends.mu.Unlock()
		return len(f.backends.idle) == idle
	})
}

// closing is a request that asks for its connection to be closed, as the front writes one.
func closing(request string) string {
	return strings.Replace(request, "Host: a\r\n", "Host: a\r\nConnection: close\r\n", 1)
}

func TestAHealthCheckTakesNothingFromAHold(t *testing.T) {
	for _, check := range []string{plainGet, closing(plainGet), closing(emptyPost)} {
		pool, open := gated()
		f, addr := startFront(t, numbering(t, ""), holding(t, time.Hour, pool))
		w := caller(t, addr).send(emptyPost)
		awaitHolds(t, f, 1)
		if _, _, body := caller(t, addr).send(strings.Replace(check, "Host", "Ebb-Size: bad\r\nHost", 1)).answer(t); body != "2" {
			t.Errorf("%q went on connection %s", check, body)
		}
		open()
		w.wantKept(t, "heavy:")
		w.send(plainGet).wantKept(t, "1")
	}
}

func TestWhileDialsFailNoHoldKeepsAWorkingConnectionFromItsPool(t *testing.T) {
	w := connect(t, holding(t, time.Hour, stuck), emptyPost) // The backend takes no second connection.
	w.expect(t, emptyPost)
	_, _ = io.WriteString(w.server, lightAnswer)
	awaitHolds(t, w.front, 1)
	caller(t, w.caller.RemoteAddr().String()).send(emptyPost)
	w.wantKept(t, "light")
	w.send(emptyPost).expect(t, emptyPost)
	_, _ = io.WriteString(w.server, lightAnswer)
	w.wantKept(t, "light")
}

func TestWhileDialsFailACallerKeepsItsWorkingConnection(t *testing.T) {
	w := connect(t, ebbtest.Baseline(t), order) // The backend takes no second connection.
	for range 3 {
		w.expect(t, order)
		_, _ = io.WriteString(w.server, "HTTP/1.1 401 No\r\nKeep-Alive: timeout=0\r\nContent-Length: 2\r\n\r\nno")
		w.wantKept(t, "no")
		w.send(order)
	}
}

func TestAHoldBringsNoRequestNearAnIdleTimeout(t *testing.T) {
	const ms = time.Millisecond
	now := time.Now()
	for _, c := range []struct {
		held, callerIdle time.Duration
		avoided          bool
	}{{40 * ms, ms, false}, {40 * ms, 900 * ms, false}, {0, 4500 * ms, false}, {40 * ms, 4500 * ms, true}, {40 * ms, 4955 * ms, true}, {40 * ms, 4990 * ms, true}, {0, 5001 * ms, false}, {time.Second, 0, true}} {
		conn := backendConn{answer: new(http1Message), used: now.Add(-c.held - c.callerIdle)}
		if conn.mayTimeOut(now, now.Add(-c.callerIdle)) != c.avoided {
			t.Errorf("want %+v", c)
		}
	}
}

func TestANameThatCannotBeLookedUpLeadsWhereItLastDid(t *testing.T) {
	backend := serveHTTP(t, func(w http.ResponseWriter, r *http.Request) { w.Header().Set("Connection", "close"); light(w, r) })
	var lookups atomic.Int64
	_, addr := startFront(t, "model.test:1", ebbtest.Baseline(t), func(f *Front) {
		f.backends.connect = func(v *visitor, addr string) (conduit.Dialed, error) {
			if addr != backend && lookups.Add(1) > 1 {
				return conduit.Dialed{}, &net.OpError{Err: new(net.DNSError)}
			}
			return v.connectTo(backend)
		}
	})
	w := caller(t, addr)
	for range 3 {
		w.send(emptyPost).wantKept(t, "light:")
	}
}

func TestABackendsCloseDuringAHoldFailsNoRequest(t *testing.T) {
	for _, answer := range []string{lightAnswer, "HTTP/1.0 200 OK\r\n\r\nlight", "HTTP/1.1 200 OK\r\nConnection: close\r\nContent-Length: 1\r\n\r\nl"} {
		closed := make(chan struct{}, 1)
		pool := func(ctx context.Context, method string, in, out proto.Message) error {
			<-closed
			return heavy(ctx, method, in, out)
		}
		_, addr := startFront(t, serveTCP(t, func(server *net.TCPConn) {
			_, _ = http.ReadRequest(bufio.NewReader(server))
			_, _ = io.WriteString(server, answer)
			server.Close()
			closed <- struct{}{}
		}), holding(t, time.Hour, pool))
		w := caller(t, addr)
		for range 20 {
			w.send(emptyPost).wantKept(t, "heavy:")
		}
	}
}

func TestNoRequestIsSentTwice(t *testing.T) {
	for _, request := range []string{emptyPost, plainGet, order} {
		var copies atomic.Int64
		_, addr := startFront(t, serveTCP(t, func(server *net.TCPConn) {
			for in := bufio.NewReader(server); ; {
				if r, err := http.ReadRequest(in); err != nil || r.URL.Path != "/first" && copies.Add(1) == 1 {
					return
				}
				_, _ = io.WriteString(server, lightAnswer)
			}
		}), ebbtest.Baseline(t))
		w := caller(t, addr)
		w.send(strings.Replace(plainGet, "/", "/first", 1)).wantKept(t, "light")
		// The caller sees the close as it would directly, so its own rule for retries applies.
		if got, err := io.ReadAll(w.send(request).caller); len(got) > 0 || err != nil || copies.Load() != 1 {
			t.Errorf("%.20q was sent %d times, and got %q, %v", request, copies.Load(), got, err)
		}
	}
}

func TestARequestWithSideEffectsAvoidsAConnectionThatTheBackendMayBeClosing(t *testing.T) {
	const refusal = "HTTP/1.1 401 No\r\nContent-Length: 5\r\n\r\nlight"
	for answer, idleFor := range map[string]time.Duration{refusal: 0, lightAnswer: time.Hour} {
		f, addr := startFront(t, serveTCP(t, func(server *net.TCPConn) {
			in := bufio.NewReader(server)
			_, _ = http.ReadRequest(in)
			_, _ = io.WriteString(server, answer)
			_, _ = in.Peek(1) // Its close crosses the next request.
		}), ebbtest.Baseline(t))
		w := caller(t, addr)
		for range 3 {
			w.send(strings.Replace(emptyPost, "predict", "order", 1)).wantKept(t, "light")
			awaitIdle(t, f, 1)
			f.backends.mu.Lock()
			for _, conn := range f.backends.idle {
				conn.used = conn.used.Add(-idleFor)
			}
			f.backends.mu.Unlock()
		}
	}
}

const order = "POST /order HTTP/1.1\r\nHost: a\r\nContent-Length: 0\r\n\r\n"

// numbering is a backend that answers with the given headers, and with the number of the connection.
func numbering(t *testing.T, headers string) string {
	var conns atomic.Int64
	return serveTCP(t, func(server *net.TCPConn) {
		number := sync.OnceValue(func() int64 { return conns.Add(1) })
		for in := bufio.NewReader(server); ; {
			if _, err := http.ReadRequest(in); err != nil {
				return
			}
			fmt.Fprintf(server, "HTTP/1.1 200 OK\r\n%sContent-Length: 1\r\n\r\n%d", headers, number())
		}
	})
}

func TestARequestWithSideEffectsHeedsTheBackendsKeepAliveTimeout(t *testing.T) {
	for hint, want := range map[string]string{"timeout=1": "2", "max=9, Timeout=1": "2", "timeout=600, max=1": "1", "timeout=soon": "1"} {
		t.Run(hint, func(t *testing.T) {
			t.Parallel()
			f, addr := startFront(t, numbering(t, "Keep-Alive: "+hint+"\r\n"), ebbtest.Baseline(t))
			w := caller(t, addr)
			w.send(order).wantKept(t, "1")
			awaitIdle(t, f, 1)
			time.Sleep(time.Second - safeIdle)
			w.send(order).wantKept(t, want)
		})
	}
}

func TestHoldsKeepNoWorkerThatTheirCallersWouldHaveFreed(t *testing.T) {
	l, server := listen(), &http.Server{Handler: http.HandlerFunc(light)}
	go func() { _ = server.Serve(netutil.LimitListener(l, 1)) }()
	t.Cleanup(func() { server.Close() })
	f, addr := startFront(t, l.Addr().String(), holding(t, time.Hour, stuck))
	first := caller(t, addr).send(emptyPost)
	awaitIdle(t, f, 1)
	first.caller.Close()
	for range 3 {
		other := caller(t, l.Addr().String()).send(plainGet)
		other.wantKept(t, "light:")
		caller(t, addr).send(emptyPost)
		other.caller.Close()
	}
}

func TestAnIdleConnectionThatTheBackendClosesIsClosed(t *testing.T) {
	w := connect(t, ebbtest.Baseline(t), emptyPost)
	w.expect(t, emptyPost)
	_, _ = io.WriteString(w.server, lightAnswer)
	w.wantKept(t, "light")
	_ = w.server.(*net.TCPConn).CloseWrite()
	awaitIdle(t, w.front, 0)
}

func TestACallAvoidsTheConnectionOfARefusal(t *testing.T) {
	_, addr := startFront(t, serveTCP(t, func(server *net.TCPConn) {
		in := bufio.NewReader(server)
		_, _ = http.ReadRequest(in)
		_, _ = io.WriteString(server, "HTTP/1.1 401 No\r\nContent-Length: 2\r\n\r\nno")
		_, _ = in.Peek(1) // Its close crosses the next request.
	}), ebbtest.Baseline(t))
	w := caller(t, addr)
	for range 3 {
		w.send(emptyPost).wantKept(t, "no")
	}
}
