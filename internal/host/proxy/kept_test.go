package proxy

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/lanternfeed/ebb/internal/base/knownbug"
	"github.com/lanternfeed/ebb/transport"
)

// oneWorker serves one connection at a time, until its caller closes that, as a simple server does.
// It echoes each body. reply may write something else first, and says whether to go on.
func oneWorker(t *testing.T, reply func(conn net.Conn, nth int, body string) (goOn bool)) (*httpBackend, *atomic.Int64) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	var accepted atomic.Int64
	go func() {
		for conn, err := l.Accept(); err == nil; conn, err = l.Accept() {
			accepted.Add(1)
			for requests, nth := bufio.NewReader(conn), 0; ; nth++ {
				r, err := http.ReadRequest(requests)
				if err != nil {
					break
				}
				body, _ := io.ReadAll(r.Body)
				if !reply(conn, nth, string(body)) {
					break
				}
				fmt.Fprintf(conn, "HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n%s", len(body), body)
			}
			conn.Close()
		}
	}()
	b := newHTTPBackend(transport.Config{}, l.Addr().String(), "")
	b.kept = &kept{allowed: func() bool { return true }}
	t.Cleanup(func() { b.close(); l.Close() })
	return b, &accepted
}

func always(net.Conn, int, string) bool { return true }

func post(ctx context.Context, b *httpBackend, body string) error {
	r, _ := http.NewRequestWithContext(ctx, http.MethodPost, "/", strings.NewReader(body))
	got, err := b.exchange(r)
	if err == nil && got.doubt != nil {
		return got.doubt
	} else if err == nil && string(got.body) != body {
		return fmt.Errorf("asked %.20q, and got %.20q", body, got.body)
	}
	return err
}

func TestAKeptConnectionServesCallsInTurn(t *testing.T) {
	b, accepted := oneWorker(t, func(conn net.Conn, _ int, _ string) bool {
		fmt.Fprint(conn, "HTTP/1.1 100 Continue\r\n\r\n")
		return true
	})
	for i := range 10 {
		if err := post(t.Context(), b, strings.Repeat("x", i)); err != nil {
			t.Fatal(err)
		}
	}
	if err := b.probe(t.Context()); err != nil || accepted.Load() != 1 {
		t.Errorf("%d connections, and the probe says %v", accepted.Load(), err)
	}
}

func TestAKeptConnectionNeverHoldsTheWorkerThatACallWaitsFor(t *testing.T) {
	b, _ := oneWorker(t, always)
	var callers sync.WaitGroup
	for caller := range 4 {
		callers.Go(func() {
			for i := range 50 {
				if err := post(t.Context(), b, fmt.Sprint(caller, i, strings.Repeat("x", i%10/9*smallBody))); err != nil {
					t.Error(err)
				}
			}
		})
	}
	callers.Wait()
}

func TestOverlappingCallsKeepTheirConnectionsToABackendThatServesThemAll(t *testing.T) {
	var accepted atomic.Int64
	arrived := make(chan chan struct{})
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
		answer := make(chan struct{})
		arrived <- answer
		<-answer
	}))
	server.Config.ConnContext = func(ctx context.Context, _ net.Conn) context.Context { accepted.Add(1); return ctx }
	server.Start()
	defer server.Close()
	b := newHTTPBackend(transport.Config{}, server.Listener.Addr().String(), "")
	b.kept = &kept{allowed: func() bool { return true }}
	defer b.close()
	begin := func() (end func()) {
		done := make(chan error)
		go func() { done <- post(t.Context(), b, "") }()
		answer := <-arrived
		return func() {
			if close(answer); <-done != nil {
				t.Error("a call failed")
			}
		}
	}
	// Up to three calls overlap, and end in any order.
	var ends []func()
	for r, calls := rand.New(rand.NewPCG(1, 1)), 0; calls < 500; {
		if len(ends) == 0 || len(ends) < 3 && r.IntN(2) == 0 {
			if ends, calls = append(ends, begin()), calls+1; calls == 250 {
				accepted.Store(0)
			}
			continue
		}
		i := r.IntN(len(ends))
		ends[i]()
		ends = slices.Delete(ends, i, i+1)
	}
	for _, end := range ends {
		end()
	}
	if accepted.Load() > 0 {
		t.Errorf("the later half of the calls opened %d connections", accepted.Load())
	}
}

func TestACallThatCrossesAnIdleCloseIsSentAgain(t *testing.T) {
	b, _ := oneWorker(t, func(_ net.Conn, nth int, _ string) bool { return nth == 0 })
	for range 3 {
		if err := post(t.Context(), b, "x"); err != nil {
			t.Fatal(err)
		}
	}
}

func TestNoCallGetsWhatAnEarlierOneLeftOnItsConnection(t *testing.T) {
	ctx, giveUp := context.WithCancel(t.Context())
	givenUp := make(chan struct{})
	b, _ := oneWorker(t, func(conn net.Conn, _ int, body string) bool {
		switch body {
		case "slow":
			giveUp()
			<-givenUp
		case "cut":
			fmt.Fprint(conn, "HTTP/1.1 200 OK\r\nContent-Length: 3\r\n\r\nc")
			return false
		case "unended":
			fmt.Fprint(conn, "HTTP/1.0 200 OK\r\n\r\nunended")
			return false
		}
		return true
	})
	err := post(ctx, b, "slow")
	close(givenUp)
	for what, err := range map[string]error{"slow": err, "cut": post(t.Context(), b, "cut"), "unended": post(t.Context(), b, "unended")} {
		if err == nil {
			t.Errorf("the %s answer was served", what)
		}
	}
	if err := post(t.Context(), b, "next"); err != nil {
		t.Error(err)
	}
}

// This test is expected to fail. HTTP/1.1 has nothing that ties an answer to its call.
func TestASecondAnswerThatComesLateIsNotTakenForTheNextCalls(t *testing.T) {
	b, _ := oneWorker(t, func(conn net.Conn, nth int, _ string) bool {
		if nth == 1 {
			fmt.Fprint(conn, "HTTP/1.1 200 OK\r\nContent-Length: 5\r\n\r\nfirst")
		}
		return nth == 0
	})
	if err := post(t.Context(), b, "first"); err != nil {
		t.Fatal(err)
	}
	knownbug.Shows(t, post(t.Context(), b, "second") != nil, "the second call gets the first one's answer")
}

func TestABackendThatHasAnsweredUnaskedKeepsNoConnectionAgain(t *testing.T) {
	conns := make(chan net.Conn, 10)
	b, accepted := oneWorker(t, func(conn net.Conn, _ int, _ string) bool { conns <- conn; return true })
	for i := range 4 {
		if err := post(t.Context(), b, "x"); err != nil {
			t.Fatal(err)
		}
		if conn := <-conns; i == 0 {
			fmt.Fprint(conn, "HTTP/1.1 200 OK\r\n\r\n")
			for b.kept.isOpen() {
			}
		}
	}
	if accepted.Load() != 4 {
		t.Errorf("%d connections", accepted.Load())
	}
}
