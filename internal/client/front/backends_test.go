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
)

const plainGet = "GET / HTTP/1.1\r\nHost: a\r\n\r\n"

// awaitIdle returns once so many of the backend's connections are idle.
func awaitIdle(t *testing.T, f *Front, idle int) {
	t.Helper()
	for began, there := time.Now(), false; !there; time.Sleep(time.Millisecond) {
		if time.Since(began) > patience {
			t.Fatalf("there never were %d idle connections", idle)
		}
		f.backends.mu.Lock()
		there = len(f.backends.idle) == idle
		f.backends.mu.Unlock()
	}
}

func TestAHoldClosesNothingAndLendsItsConnection(t *testing.T) {
	pool, open := gated()
	w := connect(t, holding(t, time.Hour, pool), emptyPost) // The backend takes no second connection.
	w.expect(t, emptyPost)
	_, _ = io.WriteString(w.server, lightAnswer)
	awaitIdle(t, w.front, 1)

	probe := caller(t, w.caller.RemoteAddr().String()).send(strings.Replace(plainGet, "Host", "Connection: close\r\nHost", 1))
	w.expect(t, plainGet)
	_, _ = io.WriteString(w.server, lightAnswer)
	must(io.ReadAll(probe.caller))

	open()
	w.wantKept(t, "heavy:")
	w.send(emptyPost).expect(t, emptyPost)
}

func TestWhileDialsFailARequestWaitsForAWorkingConnection(t *testing.T) {
	failed, fail := context.WithCancel(t.Context())
	w := connect(t, ebbtest.Baseline(t), emptyPost, func(f *Front) {
		f.backends.connect = func(ctx context.Context, network, addr string) (conn net.Conn, err error) {
			if conn, err = f.Transport.DialBackend(ctx, network, addr); err != nil {
				fail()
			}
			return conn, err
		}
	})
	w.expect(t, emptyPost)
	second := caller(t, w.caller.RemoteAddr().String()).send(emptyPost)
	<-failed.Done()
	_, _ = io.WriteString(w.server, lightAnswer)
	w.expect(t, emptyPost)
	_, _ = io.WriteString(w.server, lightAnswer)
	w.wantKept(t, "light")
	second.wantKept(t, "light")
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
		f.backends.connect = func(ctx context.Context, network, addr string) (net.Conn, error) {
			if addr != backend && lookups.Add(1) > 1 {
				return nil, &net.OpError{Err: new(net.DNSError)}
			}
			return f.Transport.DialBackend(ctx, network, backend)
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

func TestARequestWithSideEffectsTakesNoConnectionThatAnotherCallerHasUsed(t *testing.T) {
	dialing, dials := make(chan struct{}, 9), make(chan struct{}, 1)
	f, addr := startFront(t, numbering(t, ""), ebbtest.Baseline(t), func(f *Front) {
		f.backends.connect = func(ctx context.Context, network, addr string) (net.Conn, error) {
			dialing <- struct{}{}
			<-dials
			return f.Transport.DialBackend(ctx, network, addr)
		}
	})
	first, second := caller(t, addr), caller(t, addr)
	dials <- struct{}{}
	first.send(plainGet).wantKept(t, "1")
	<-dialing
	second.send(order)
	<-dialing
	first.send(plainGet).wantKept(t, "1") // Its connection is freed while the second dials.
	awaitSettled(t, f, 1)
	close(dials)
	second.wantKept(t, "2")
	first.send(plainGet).wantKept(t, "1")
	second.send(order).wantKept(t, "2")

	awaitSettled(t, f, 2)
	third := caller(t, addr)
	third.send(plainGet).wantKept(t, "3") // It takes the place of the second's.
	awaitSettled(t, f, 2)
	second.send(order).wantKept(t, "4")
	awaitSettled(t, f, 2)
	third.send(plainGet).wantKept(t, "4")
	awaitSettled(t, f, 2)
	second.send(order).wantKept(t, "5")
}

// awaitSettled is awaitIdle, for connections that may be lent.
func awaitSettled(t *testing.T, f *Front, idle int) {
	t.Helper()
	awaitIdle(t, f, idle)
	time.Sleep(settleTime)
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
