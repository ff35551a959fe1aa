package conduit

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"syscall"
	"testing"
	"time"

	"go.uber.org/goleak"

	"github.com/lanternfeed/ebb/internal/base/slowtest"
	"github.com/lanternfeed/ebb/internal/host/busy"
	"github.com/lanternfeed/ebb/internal/host/conduit/difftest"
)

func TestMain(m *testing.M) {
	slowtest.Overlap()
	goleak.VerifyTestMain(m)
}

type slot struct{}

func (slot) End()     {}
func (slot) Discard() {}

func newCounter() *busy.Counter {
	return busy.NewCounter(func() busy.Slot { return slot{} }, time.Hour)
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func eventually(t *testing.T, what string, done func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !done(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("gave up waiting for %s", what)
		}
	}
}

func start(t *testing.T, backend string) (*Conduit, net.Listener) {
	c, l := New(backend, newCounter(), func() {}), must(net.Listen("tcp", "127.0.0.1:0"))
	go c.Serve(l)
	t.Cleanup(c.Close)
	return c, l
}

func TestNeitherEndCanTell(t *testing.T) {
	slowtest.Sweep(t)
	difftest.Run(t, func(t *testing.T, backend string, _ bool) string {
		c, l := start(t, backend)
		t.Cleanup(func() {
			eventually(t, "every call to end", func() bool { return c.calls.Open() == 0 && c.calls.Working() == 0 })
		})
		return l.Addr().String()
	})
}

// web starts a backend with a conduit, and returns a client that speaks only the one version of HTTP.
func web(t *testing.T, h2 bool, handler http.HandlerFunc) (*Conduit, net.Listener, *http.Client) {
	backend := httptest.NewUnstartedServer(handler)
	backend.Config.Protocols = new(http.Protocols)
	backend.Config.Protocols.SetHTTP1(!h2)
	backend.Config.Protocols.SetUnencryptedHTTP2(h2)
	backend.Start()
	t.Cleanup(backend.Close)
	c, l := start(t, backend.Listener.Addr().String())
	return c, l, &http.Client{Transport: &http.Transport{Protocols: backend.Config.Protocols}}
}

func overBothVersions(t *testing.T, test func(t *testing.T, h2 bool)) {
	t.Run("http1", func(t *testing.T) { test(t, false) })
	t.Run("http2", func(t *testing.T) { test(t, true) })
}

func fetch(client *http.Client, l net.Listener, header http.Header) string {
	r := must(http.NewRequest(http.MethodPost, "http://"+l.Addr().String(), strings.NewReader("body")))
	r.Header = header
	resp, err := client.Do(r)
	if err != nil {
		return err.Error()
	}
	defer resp.Body.Close()
	return string(must(io.ReadAll(resp.Body)))
}

func TestOnlyEbbsHeadersAreTakenOut(t *testing.T) {
	overBothVersions(t, func(t *testing.T, h2 bool) {
		_, l, client := web(t, h2, func(w http.ResponseWriter, r *http.Request) {
			fmt.Fprint(w, r.Header["Ebb-Extra"], r.Header["Kept"], string(must(io.ReadAll(r.Body))))
		})
		// The same values recur, so that HTTP/2 sends them from its table, and the long one needs several frames.
		for i, kept := range []string{"a", "b", "a", "a", strings.Repeat("long", 20_000), "b", "a", "c"} {
			header := http.Header{"Kept": {kept}}
			if i%3 == 2 {
				header["eBB-extra"] = []string{"1"}
			}
			if got := fetch(client, l, header); got != "[] ["+kept+"]body" {
				t.Errorf("request %d arrived as %.100q", i, got)
			}
		}
	})
}

func TestCallsCountUntilAnsweredAndIdleStreamsDoNot(t *testing.T) {
	slowtest.Sweep(t)
	overBothVersions(t, func(t *testing.T, h2 bool) {
		answer := make(chan struct{})
		c, l, client := web(t, h2, func(w http.ResponseWriter, r *http.Request) {
			_ = http.NewResponseController(w).Flush()
			<-answer
			fmt.Fprint(w, "event")
			_ = http.NewResponseController(w).Flush()
			<-r.Context().Done()
		})
		var bodies []io.Closer
		for range 5 {
			bodies = append(bodies, must(client.Get("http://"+l.Addr().String())).Body) //nolint:bodyclose // below
		}
		if time.Sleep(2 * busy.Lull); c.calls.Working() != 5 {
			t.Errorf("%d of 5 unanswered calls count", c.calls.Working())
		}
		close(answer)
		eventually(t, "five idle streams", func() bool { return c.calls.Working() == 0 && c.calls.Open() == 5 })
		for _, body := range bodies {
			_ = body.Close()
		}
		eventually(t, "their end", func() bool { return c.calls.Open() == 0 })
	})
}

func TestDrainingLetsCallsEndAndClosesIdleConnections(t *testing.T) {
	overBothVersions(t, func(t *testing.T, h2 bool) {
		answer, got := make(chan struct{}), make(chan string)
		c, l, client := web(t, h2, func(w http.ResponseWriter, _ *http.Request) { <-answer; fmt.Fprint(w, "whole") })
		idle := must(net.Dial("tcp", l.Addr().String()))
		defer idle.Close()
		go func() { got <- fetch(client, l, http.Header{}) }()
		eventually(t, "the call", func() bool { return c.calls.Working() == 1 })
		go func() { _, _ = io.ReadAll(idle); close(answer) }()
		_ = l.Close()
		c.Drain(context.Background())
		c.Close()
		if body := <-got; body != "whole" {
			t.Errorf("got %q", body)
		}
	})
}

func TestACallerOfADeadBackendIsReset(t *testing.T) {
	dead := must(net.Listen("tcp", "127.0.0.1:0"))
	_, l := start(t, dead.Addr().String())
	_ = dead.Close()
	conn, err := net.Dial("tcp", l.Addr().String())
	if err == nil {
		defer conn.Close()
		_, err = conn.Read(make([]byte, 1))
	}
	if !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("got %v", err)
	}
}

// HTTP/2 callers send window updates and pings as they read. HTTP/1's may send their next request.
func TestDrainingDeliversAnAnswerToACallerThatGoesOnSending(t *testing.T) {
	const size = 256 << 10 // More than the caller's socket takes, and less than the conduit's.
	// The conduit's count cannot tell that the call has begun, since it takes a slow dial for one.
	called := make(chan struct{}, 1)
	c, l, _ := web(t, false, func(w http.ResponseWriter, _ *http.Request) {
		called <- struct{}{}
		_, _ = w.Write(make([]byte, size))
	})
	conn := must(net.Dial("tcp", l.Addr().String()))
	defer conn.Close()
	fmt.Fprint(conn, "GET / HTTP/1.1\r\nHost: model\r\n\r\n")
	eventually(t, "the answer to leave the backend", func() bool { return len(called) == 1 && c.calls.Open() == 0 })
	_ = l.Close()
	drained := make(chan struct{})
	go func() { c.Drain(context.Background()); c.Close(); close(drained) }()
	time.Sleep(20 * drainPoll)
	fmt.Fprint(conn, "GET")
	resp := must(http.ReadResponse(bufio.NewReader(conn), nil)) //nolint:bodyclose // below
	defer resp.Body.Close()
	if body, err := io.ReadAll(resp.Body); err != nil || len(body) != size {
		t.Errorf("got %d of %d bytes: %v", len(body), size, err)
	}
	<-drained
}
