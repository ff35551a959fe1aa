package front

import (
	"context"
	"io"
	"net"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/net/netutil"
	"google.golang.org/protobuf/proto"
)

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
		started, done := make(chan struct{}), make(chan struct{})
		_, addr := startFront(t, l.Addr().String(), holding(t, time.Hour, func(ctx context.Context, method string, in, out proto.Message) error {
			close(started)
			select {
			case <-done:
			case <-ctx.Done():
				return ctx.Err()
			}
			return heavy(ctx, method, in, out)
		}), func(f *Front) { f.firstHold = longFirstHold })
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
		<-started
		served()
		close(done)
		// Only an answer that had not been read to its end loses its plan.
		if closing, h, body := holder.answer(t); !closing || body != "heavy:" && (!inPieces || body != "light") {
			t.Errorf("in pieces %v: %v %q, and it says close: %v", inPieces, h, body, closing)
		}
	}
}

func TestWhichHoldsANewConnectionCloses(t *testing.T) {
	const ms, holds = time.Millisecond, 4
	for name, c := range map[string]struct {
		replaces    bool
		takes, hold time.Duration
		want        int
	}{
		"answered at once":                   {false, 9 * ms, time.Second, 0},
		"one more than was ever served":      {false, 50 * ms, time.Second, 1},
		"a reconnect":                        {true, 50 * ms, time.Second, 0},
		"a reconnect that is unusually slow": {true, 70 * ms, time.Second, 1},
		"the first worker went to another":   {false, 200 * ms, time.Second, 2},
		"the holds end within its grace":     {false, 50 * ms, 5 * ms, 1},
	} {
		synctest.Test(t, func(t *testing.T) {
			ws, ended, closed := newWorkers(), make(chan struct{}), make(chan bool, holds)
			ws.took(50 * ms)
			time.AfterFunc(c.hold, func() { close(ended) })
			for range holds {
				ws.ask(longFirstHold).answers()
				go func() { closed <- ws.needed(time.Hour, ended) }()
			}
			if c.replaces {
				old := ws.ask(longFirstHold)
				old.answers()
				old.free()
			}
			synctest.Wait()
			time.AfterFunc(c.takes, ws.ask(longFirstHold).answers)
			got := 0
			for range holds {
				if <-closed {
					got++
				}
			}
			if time.Sleep(c.takes); got != c.want {
				t.Errorf("%s: closed %d, want %d", name, got, c.want)
			}
		})
	}
}
