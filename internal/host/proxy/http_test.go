package proxy

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/ebbhttp"
	"github.com/lanternfeed/ebb/internal/base/slowtest"
	"github.com/lanternfeed/ebb/internal/host/ration"
	"github.com/lanternfeed/ebb/transport"
)

// rawBackend hands each request, and its connection, to serve.
func rawBackend(t *testing.T, serve func(*http.Request, net.Conn)) *httpBackend {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = l.Close() })
	go func() {
		for conn, err := l.Accept(); err == nil; conn, err = l.Accept() {
			if r, err := http.ReadRequest(bufio.NewReader(conn)); err == nil {
				serve(r, conn)
			}
			_ = conn.Close()
		}
	}()
	return newHTTPBackend(transport.Config{}, l.Addr().String(), "/health")
}

func callExtra(b *httpBackend, method string, header http.Header) *httptest.ResponseRecorder {
	w, r := httptest.NewRecorder(), httptest.NewRequest(method, "/predict", nil)
	r.Header = header
	b.handler(func(ctx context.Context, _ ration.Route, call func(context.Context) error) error { return call(ctx) })(w, r)
	return w
}

func TestOnlyAnAnswerThatShowsItsEndIsPassedOn(t *testing.T) {
	const chunked = "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n5\r\nitems\r\n"
	for _, c := range []struct {
		method, says string
		status       int
		body         string
	}{
		{"GET", "HTTP/1.0 200 OK\r\nContent-Length: 5\r\n\r\nitems", 200, "items"},
		{"GET", chunked + "0\r\n\r\n", 200, "items"},
		{"GET", "HTTP/1.0 204 No Content\r\n\r\n", 204, ""},
		{"HEAD", "HTTP/1.0 200 OK\r\n\r\n", 200, ""},
		{"GET", "HTTP/1.0 500 Oops\r\n\r\nout of memory", 500, "out of memory"},
		{"GET", "HTTP/1.0 200 OK\r\n\r\nite", 502, "no Content-Length"},
		{"GET", "HTTP/1.1 200 OK\r\nConnection: close\r\n\r\n", 502, "no Content-Length"},
		{"GET", "HTTP/1.0 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n5\r\nite", 502, "no Content-Length"},
		{"GET", "HTTP/1.0 200 OK\r\nContent-Length: 5\r\n\r\nite", 502, "EOF"},
		{"GET", chunked, 502, "EOF"},
		{"GET", "HTTP/1.0 200 OK\r\n", 502, "EOF"},
	} {
		b := rawBackend(t, func(_ *http.Request, conn net.Conn) { fmt.Fprint(conn, c.says) })
		if w := callExtra(b, c.method, http.Header{}); w.Code != c.status || !strings.Contains(w.Body.String(), c.body) {
			t.Errorf("%q became %d %q, want %d and %q", c.says, w.Code, w.Body, c.status, c.body)
		}
	}
}

func TestAnAnswerToHEADKeepsItsLength(t *testing.T) {
	b := rawBackend(t, func(_ *http.Request, conn net.Conn) { fmt.Fprint(conn, "HTTP/1.1 200 OK\r\nContent-Length: 5\r\n\r\n") })
	if w := callExtra(b, "HEAD", http.Header{}); w.Code != http.StatusOK || w.Header().Get("Content-Length") != "5" {
		t.Errorf("got %d %v", w.Code, w.Header())
	}
}

func TestAProbeGoesByTheStatus(t *testing.T) {
	b := rawBackend(t, func(_ *http.Request, conn net.Conn) { fmt.Fprint(conn, "HTTP/1.0 200 OK\r\n\r\nfine") })
	if err := b.probe(t.Context()); err != nil {
		t.Error(err)
	}
}

// Python's http.server does this with HTTP/1.1, for a handler that states no length.
func TestAnAnswerEndsThoughItsServerWaitsForAnotherRequest(t *testing.T) {
	b := rawBackend(t, func(_ *http.Request, conn net.Conn) {
		fmt.Fprint(conn, "HTTP/1.1 200 OK\r\n\r\nfine")
		_, _ = io.Copy(io.Discard, conn)
	})
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if err := errors.Join(b.probe(ctx), b.warm(ctx, Warmup{Target: "/warm"})); err != nil {
		t.Fatal(err)
	}
	if w := callExtra(b, "GET", http.Header{}); w.Code != http.StatusBadGateway || !strings.Contains(w.Body.String(), "no Content-Length") {
		t.Errorf("got %d %q", w.Code, w.Body)
	}
}

// Each body is more than the sockets hold, so the proxy has read the answer's head before the upload can end.
func TestAnAnswerThatStatesNoEndDoesNotCutItsUpload(t *testing.T) {
	body := make([]byte, 16<<20)
	got := make(chan error, 1)
	b := rawBackend(t, func(r *http.Request, conn net.Conn) {
		fmt.Fprint(conn, "HTTP/1.1 200 OK\r\n\r\n")
		_, _ = conn.Write(body)
		_, err := io.Copy(io.Discard, r.Body)
		got <- err
		_, _ = io.Copy(io.Discard, conn)
	})
	for _, length := range []int{len(body), -1} {
		r := httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/predict", bytes.NewReader(body))
		r.ContentLength = int64(length)
		_, err := b.exchange(r)
		if cut := <-got; err != nil || cut != nil {
			t.Errorf("with a length of %d, the backend got %v, and the proxy %v", length, cut, err)
		}
	}
}

func TestExtraWorkCannotSwitchProtocols(t *testing.T) {
	b := rawBackend(t, func(r *http.Request, conn net.Conn) {
		if h := r.Header; h["Upgrade"] != nil || h["Connection"] != nil || h["Hop"] != nil || h["User-Agent"] != nil || h["Kept"] == nil || h[ebbhttp.ExtraHeader] == nil {
			t.Errorf("the backend got %v", h)
		}
		fmt.Fprint(conn, "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n\r\n")
		_, _ = io.Copy(io.Discard, conn)
	})
	w := callExtra(b, "GET", http.Header{"Connection": {"upgrade, hop", "ebb-extra"}, "Upgrade": {"websocket"}, "Hop": {"1"}, "Kept": {"1"}, ebbhttp.ExtraHeader: {"1"}})
	if w.Code != http.StatusBadGateway {
		t.Errorf("got %d %q", w.Code, w.Body)
	}
}

// The backend has one worker, which stays with a connection until that closes.
func TestNoIdleConnectionHoldsAWorker(t *testing.T) {
	b := rawBackend(t, func(_ *http.Request, conn net.Conn) {
		fmt.Fprint(conn, "HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n")
		if n, _ := conn.Read(make([]byte, 1)); n > 0 {
			t.Error("a connection was kept for another call")
		}
	})
	for range 2 {
		if err := b.probe(t.Context()); err != nil {
			t.Error(err)
		}
		if w := callExtra(b, "GET", http.Header{}); w.Code != http.StatusOK {
			t.Errorf("got %d %q", w.Code, w.Body)
		}
	}
}

func TestAnAnswerOverTheLimitKeepsItsSlotToItsEnd(t *testing.T) {
	slowtest.Sweep(t)
	const size = 32 * ebbhttp.MaxBody // more than sockets hold
	wrote := make(chan error, 1)
	b := rawBackend(t, func(_ *http.Request, conn net.Conn) {
		fmt.Fprintf(conn, "HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n", size)
		_, err := conn.Write(make([]byte, size))
		wrote <- err
	})
	if w := callExtra(b, "GET", http.Header{}); w.Body.Len() != ebbhttp.MaxBody+1 {
		t.Errorf("%d bytes were kept", w.Body.Len())
	}
	if err := <-wrote; err != nil {
		t.Errorf("the proxy hung up on a backend at work: %v", err)
	}
}
