package proxy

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
	b.spare = new(spare)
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

func TestAReplicasNextConnectionIsOpenedAheadAndSoonLeavesItsWorkerToOthers(t *testing.T) {
	b, accepted := oneWorker(t, always)
	if err := post(t.Context(), b, "x"); err != nil {
		t.Fatal(err)
	}
	for began := time.Now(); accepted.Load() < 2; time.Sleep(time.Millisecond) {
		if time.Since(began) > time.Minute {
			t.Fatal("no connection was opened ahead")
		}
	}
	if err := post(t.Context(), newHTTPBackend(transport.Config{}, b.addr, ""), "another's"); err != nil {
		t.Error(err)
	}
}

// A connection that carried two calls could give the second a late or repeated answer to the first.
func TestAReplicasConnectionCarriesOneCallAndHoldsNoWorkerThatACallWaitsFor(t *testing.T) {
	b, _ := oneWorker(t, func(_ net.Conn, nth int, _ string) bool {
		if nth > 0 {
			t.Error("a connection had a second call")
		}
		return true
	})
	var callers sync.WaitGroup
	for caller := range 3 {
		callers.Go(func() {
			for i := range 50 * (1 + caller) {
				if err := post(t.Context(), b, fmt.Sprint(caller, i, strings.Repeat("x", i%10/9*smallBody))); err != nil {
					t.Error(err)
				}
				time.Sleep(time.Duration(i%4) * spareAfter * 3)
			}
		})
	}
	callers.Wait()
}

func TestACallThatKillsItsWorkerIsNotSentAgain(t *testing.T) {
	var starts atomic.Int64
	b, _ := oneWorker(t, func(_ net.Conn, _ int, body string) bool { return body != "fatal" || starts.Add(1) == 0 })
	if err := post(t.Context(), b, "x"); err != nil {
		t.Fatal(err)
	}
	if err := post(t.Context(), b, "fatal"); err == nil || starts.Load() != 1 {
		t.Errorf("it was started %d times, and ended with %v", starts.Load(), err)
	}
}

func TestAnInterimAnswerIsSkipped(t *testing.T) {
	b, _ := oneWorker(t, func(conn net.Conn, _ int, _ string) bool {
		fmt.Fprint(conn, "HTTP/1.1 100 Continue\r\n\r\n")
		return true
	})
	for i := range 10 {
		if err := post(t.Context(), b, strings.Repeat("x", i)); err != nil {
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

// HTTP/1.1 has nothing that ties an answer to its call.
func TestASecondAnswerThatComesLateIsNotTakenForTheNextCalls(t *testing.T) {
	b, _ := oneWorker(t, func(conn net.Conn, nth int, _ string) bool {
		if nth == 1 {
			fmt.Fprint(conn, "HTTP/1.1 200 OK\r\nContent-Length: 5\r\n\r\nfirst")
		}
		return nth == 0
	})
	for _, body := range []string{"first", "second"} {
		if err := post(t.Context(), b, body); err != nil {
			t.Error(err)
		}
	}
}
