package front

import (
	"bufio"
	"bytes"
	"context"
	"io"
	"net"
	"net/http"
	"testing"
	"time"

	"golang.org/x/net/netutil"
	"google.golang.org/protobuf/proto"
)

// settled has holds keep their connections until a new one comes.
func settled(f *Front) { f.briefHold, f.churn.settle = briefHold, 0 }

// gated is a pool that answers once the returned function has been called.
func gated() (pool stage, open func()) {
	opened, open := context.WithCancel(context.Background())
	return func(ctx context.Context, method string, in, out proto.Message) error {
		select {
		case <-opened.Done():
			return heavy(ctx, method, in, out)
		case <-ctx.Done():
			return ctx.Err()
		}
	}, open
}

func TestANewConnectionGetsTheWorkerOfAHoldOnAReusedOne(t *testing.T) {
	for _, inPieces := range []bool{false, true} {
		l, server := listen(), &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			if inPieces {
				_ = http.NewResponseController(w).Flush()
				time.Sleep(3 * endWait)
			}
			_, _ = io.WriteString(w, "light")
		})}
		go func() { _ = server.Serve(netutil.LimitListener(l, 1)) }()
		t.Cleanup(func() { server.Close() })
		pool, open := gated()
		f, addr := startFront(t, l.Addr().String(), holding(t, time.Hour, pool), settled)
		served := func() wire {
			w := wire{caller: must(net.Dial("tcp", addr))}
			t.Cleanup(func() { w.caller.Close() })
			_ = w.caller.SetDeadline(time.Now().Add(patience))
			_, _ = io.WriteString(w.caller, "GET / HTTP/1.1\r\nHost: a\r\n\r\n")
			w.answer(t)
			return w
		}
		holder := served()
		_, _ = io.WriteString(holder.caller, emptyPost)
		awaitHold(t, f)
		served()
		open()
		if closing, h, body := holder.answer(t); !closing || body != "heavy:" {
			t.Errorf("in pieces %v: %v %q, and it says close: %v", inPieces, h, body, closing)
		}
	}
}

// awaitHold returns once a hold has begun to keep its connection.
func awaitHold(t *testing.T, f *Front) {
	t.Helper()
	for began, kept := time.Now(), false; !kept; time.Sleep(time.Millisecond) {
		if time.Since(began) > patience {
			t.Fatal("no hold kept its connection")
		}
		f.churn.mu.Lock()
		kept = f.churn.next != nil
		f.churn.mu.Unlock()
	}
}

func TestAHoldKeepsItsConnectionOnlyIfThePoolHasNotGrown(t *testing.T) {
	for _, grows := range []bool{false, true} {
		pool, open := gated()
		w := connect(t, holding(t, time.Hour, pool), emptyPost, settled)
		w.expect(t, emptyPost)
		_, _ = io.WriteString(w.server, lightAnswer)
		if awaitHold(t, w.front); grows {
			other := must(net.Dial("tcp", w.caller.RemoteAddr().String()))
			_, _ = io.WriteString(other, emptyPost)
			_, _ = w.server.Read(make([]byte, 1)) // until the front closes it
			other.Close()
		}
		open()
		if closing, h, body := w.answer(t); closing != grows || body != "heavy:" {
			t.Errorf("grown %v: %v %q, and it says close: %v", grows, h, body, closing)
		}
	}
}

func TestTheBackendsOtherClientsGetTheWorkerOfAHold(t *testing.T) {
	l, server := listen(), &http.Server{Handler: http.HandlerFunc(light)}
	go func() { _ = server.Serve(netutil.LimitListener(l, 1)) }()
	t.Cleanup(func() { server.Close() })
	_, addr := startFront(t, l.Addr().String(), holding(t, time.Hour, stuck), func(f *Front) { f.briefHold, f.churn.settle = briefHold, time.Hour })
	for _, to := range []string{addr, l.Addr().String()} {
		w := wire{caller: must(net.Dial("tcp", to))}
		defer w.caller.Close()
		_ = w.caller.SetDeadline(time.Now().Add(patience))
		_, _ = io.WriteString(w.caller, "GET / HTTP/1.1\r\nHost: a\r\n\r\n")
		w.answer(t)
		_, _ = io.WriteString(w.caller, emptyPost)
	}
}

func TestARequestPipelinedBehindAClosedHoldIsRunOnce(t *testing.T) {
	backend := listen()
	defer backend.Close()
	_, addr := startFront(t, backend.Addr().String(), holding(t, time.Hour, stuck), func(f *Front) { f.briefHold, f.churn.settle = briefHold, time.Hour })
	w := wire{caller: must(net.Dial("tcp", addr))}
	defer w.caller.Close()
	deadline := time.Now().Add(patience)
	_, _ = w.caller.SetDeadline(deadline), backend.(*net.TCPListener).SetDeadline(deadline)
	for i := range 2 {
		_, _ = io.WriteString(w.caller, emptyPost)
		w.server = must(backend.Accept())
		defer w.server.Close()
		w.expect(t, emptyPost)
		if _, _ = io.WriteString(w.server, lightAnswer); i == 0 {
			_, _ = w.server.Read(make([]byte, 1)) // until the front closes it
		}
	}
	answers := bufio.NewReader(w.caller)
	for _, why := range []string{"", errPipelined.Error()} {
		resp, err := http.ReadResponse(answers, nil)
		if err != nil {
			t.Fatal(err)
		}
		if body := must(io.ReadAll(resp.Body)); string(body) != "light" || resp.Close || resp.Header.Get(errorHeader) != why {
			t.Errorf("%v %q, and it says close: %v", resp.Header, body, resp.Close)
		}
		resp.Body.Close()
	}
}

// This test is expected to fail. It shows a limit that docs/front.md states, and is skipped while that stands.
func TestARequestPipelinedBehindAnAnswerThatHasLeftIsServed(t *testing.T) {
	backend := listen()
	defer backend.Close()
	pool, open := gated()
	_, addr := startFront(t, backend.Addr().String(), holding(t, time.Hour, pool), func(f *Front) { f.briefHold, f.churn.settle = briefHold, time.Hour })
	w := wire{caller: must(net.Dial("tcp", addr))}
	defer w.caller.Close()
	_ = w.caller.SetDeadline(time.Now().Add(patience))
	_, _ = io.WriteString(w.caller, emptyPost)
	w.server = must(backend.Accept())
	defer w.server.Close()
	w.expect(t, emptyPost)
	_, _ = io.WriteString(w.server, lightAnswer)
	_, _ = w.server.Read(make([]byte, 1)) // until the front closes it
	go func() { _ = http.Serve(backend, http.HandlerFunc(light)) }()
	open()
	_, _ = w.caller.Read(make([]byte, 1)) // until the answer has left
	_, _ = io.WriteString(w.caller, "GET / HTTP/1.1\r\nHost: a\r\nConnection: close\r\n\r\n")
	if rest, _ := io.ReadAll(w.caller); !bytes.Contains(rest, []byte("light:")) {
		t.Skip("expected to fail: the answer has said that the connection closes, so its caller may send the request again")
	}
	t.Error("the limit is gone: make this an ordinary test, and change the documents")
}
