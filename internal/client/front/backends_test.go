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

	"github.com/lanternfeed/ebb/ebbtest"
)

const plainGet = "GET / HTTP/1.1\r\nHost: a\r\n\r\n"

// awaitPool returns once so many connections are idle, and so many requests wait for one.
func awaitPool(t *testing.T, f *Front, idle, waiting int) {
	t.Helper()
	for began, there := time.Now(), false; !there; time.Sleep(time.Millisecond) {
		if time.Since(began) > patience {
			t.Fatalf("the pool never had %d idle and %d waiting", idle, waiting)
		}
		f.backends.mu.Lock()
		there = len(f.backends.idle) == idle && len(f.backends.waiting) == waiting
		f.backends.mu.Unlock()
	}
}

func TestAHoldClosesNothingAndLendsItsConnection(t *testing.T) {
	pool, open := gated()
	w := connect(t, holding(t, time.Hour, pool), emptyPost) // The backend takes no second connection.
	w.expect(t, emptyPost)
	_, _ = io.WriteString(w.server, lightAnswer)
	awaitPool(t, w.front, 1, 0)

	probe := caller(t, w.caller.RemoteAddr().String()).send(strings.Replace(plainGet, "Host", "Connection: close\r\nHost", 1))
	w.expect(t, plainGet)
	_, _ = io.WriteString(w.server, lightAnswer)
	must(io.ReadAll(probe.caller))

	open()
	w.wantKept(t, "heavy:")
	w.send(emptyPost).expect(t, emptyPost)
}

func TestWhileDialsFailARequestWaitsForAWorkingConnection(t *testing.T) {
	w := connect(t, ebbtest.Baseline(t), emptyPost)
	w.expect(t, emptyPost)
	second := caller(t, w.caller.RemoteAddr().String()).send(emptyPost)
	awaitPool(t, w.front, 0, 1)
	_, _ = io.WriteString(w.server, lightAnswer)
	w.expect(t, emptyPost)
	_, _ = io.WriteString(w.server, lightAnswer)
	w.wantKept(t, "light")
	second.wantKept(t, "light")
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
		pool, open := gated()
		_, addr := startFront(t, serveTCP(t, func(server *net.TCPConn) {
			_, _ = http.ReadRequest(bufio.NewReader(server))
			_, _ = io.WriteString(server, answer)
			server.Close()
			open()
		}), holding(t, time.Hour, pool))
		w := caller(t, addr)
		for range 20 {
			w.send(emptyPost).wantKept(t, "heavy:")
		}
	}
}

func TestOnlyARequestWithNoSideEffectsIsSentAgainAndOnlyOnce(t *testing.T) {
	body := strings.Repeat("x", 3*bufferSize)
	large := fmt.Sprintf("POST /predict HTTP/1.1\r\nHost: a\r\nContent-Length: %d\r\n\r\n%s", len(body), body)
	chunked := fmt.Sprintf("POST /predict HTTP/1.1\r\nHost: a\r\nTransfer-Encoding: chunked\r\n\r\n%x\r\n%s\r\n0\r\n\r\n", len(body), body)
	for _, c := range []struct {
		request, want  string
		closes, copies int64
	}{
		{emptyPost, "0", 1, 2}, {plainGet, "0", 1, 2}, {large, fmt.Sprint(len(body)), 1, 2}, {chunked, fmt.Sprint(len(body)), 1, 2},
		{emptyPost, "", 9, 2}, {strings.Replace(emptyPost, "predict", "order", 1), "", 1, 1},
	} {
		var copies atomic.Int64
		_, addr := startFront(t, serveTCP(t, func(server *net.TCPConn) {
			for in := bufio.NewReader(server); ; {
				r, err := http.ReadRequest(in)
				if err != nil || r.URL.Path != "/first" && copies.Add(1) <= c.closes {
					return
				}
				size := fmt.Sprint(must(io.Copy(io.Discard, r.Body)))
				fmt.Fprintf(server, "HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n%s", len(size), size)
			}
		}), ebbtest.Baseline(t))
		w := caller(t, addr)
		w.send(strings.Replace(plainGet, "/", "/first", 1)).wantKept(t, "0")
		if w.send(c.request); c.want != "" {
			w.wantKept(t, c.want)
		} else if got, _ := io.ReadAll(w.caller); len(got) > 0 {
			t.Errorf("%.20q got %q", c.request, got)
		}
		if copies.Load() != c.copies {
			t.Errorf("%.20q was sent %d times", c.request, copies.Load())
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
			awaitPool(t, f, 1, 0)
			f.backends.mu.Lock()
			f.backends.idle[0].used = f.backends.idle[0].used.Add(-idleFor)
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
	dials := make(chan struct{}, 1)
	f, addr := startFront(t, numbering(t, ""), ebbtest.Baseline(t), func(f *Front) {
		f.backends.connect = func(ctx context.Context, network, addr string) (net.Conn, error) {
			<-dials
			return f.Transport.DialBackend(ctx, network, addr)
		}
	})
	first, second := caller(t, addr), caller(t, addr)
	dials <- struct{}{}
	first.send(plainGet).wantKept(t, "1")
	second.send(order)
	awaitPool(t, f, 1, 1)
	first.send(plainGet).wantKept(t, "1") // Its connection is freed while the second waits.
	close(dials)
	second.wantKept(t, "2")
	first.send(plainGet).wantKept(t, "1")
	second.send(order).wantKept(t, "2")

	caller(t, addr).send(plainGet).wantKept(t, "2")
	second.send(order).wantKept(t, "3")
}

func TestARequestWithSideEffectsHeedsTheBackendsKeepAliveTimeout(t *testing.T) {
	for hint, want := range map[string]string{"timeout=1": "2", "max=9, Timeout=1": "2", "timeout=600, max=1": "1", "timeout=soon": "1"} {
		t.Run(hint, func(t *testing.T) {
			t.Parallel()
			f, addr := startFront(t, numbering(t, "Keep-Alive: "+hint+"\r\n"), ebbtest.Baseline(t))
			w := caller(t, addr)
			w.send(order).wantKept(t, "1")
			awaitPool(t, f, 1, 0)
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
	awaitPool(t, f, 1, 0)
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
	awaitPool(t, w.front, 0, 0)
}
