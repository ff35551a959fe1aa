package front

import (
	"bufio"
	"context"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
)

func TestHoldsTakeNoRequestAcrossAShortTimeoutThatHasBeenSeenTwice(t *testing.T) {
	t.Parallel()
	for range 10 {
		turns := make(chan struct{}, 1)
		// The backend closes at once after a call with a query, and otherwise just as the next one arrives.
		f, addr := startFront(t, serveTCP(t, func(server *net.TCPConn) {
			defer server.Close()
			in := bufio.NewReader(server)
			if r, err := http.ReadRequest(in); err == nil {
				if _, _ = io.WriteString(server, lightAnswer); r.URL.RawQuery == "" {
					_, _ = http.ReadRequest(in)
				}
			}
		}), holding(t, time.Hour, func(ctx context.Context, method string, in, out proto.Message) error {
			select {
			case <-turns:
			case <-ctx.Done():
			}
			return heavy(ctx, method, in, out)
		}))
		w, quick := caller(t, addr), true
		hold := func(request string) {
			w.send(request)
			awaitHolds(t, f, 1)
			time.Sleep(2 * settleTime)
			turns <- struct{}{}
			w.wantKept(t, "heavy:")
		}
		for range 2 {
			began := time.Now()
			hold(strings.Replace(emptyPost, "/predict", "/predict?seen", 1))
			awaitIdle(t, f, 0)
			quick = quick && time.Since(began) < time.Second
		}
		if quick { // or else the machine has stalled, and the closes may be of a longer timeout
			for range 5 {
				hold(emptyPost)
			}
			return
		}
	}
	t.Skip("the machine stalled at every try")
}

func TestOnlyClosesThatRecurMakeHoldsCostConnections(t *testing.T) {
	for name, c := range map[string]struct {
		rest                          time.Duration
		events, together, holds, want int
	}{
		"a restart":                {time.Millisecond, 1, 100, 0, 0},
		"a restart now and then":   {time.Millisecond, 5, 100, waryFor, 0},
		"a timeout of a second":    {time.Second, 5, 1, 1, 0},
		"a timeout under a second": {100 * time.Millisecond, 5, 1, 1, 3 + waryFor},
	} {
		var s shortTimeout
		now, dials := time.Unix(0, 0), 0
		hold := func(n int) {
			for range n {
				if s.afterHold() {
					dials++
				}
			}
		}
		for range c.events {
			now = now.Add(time.Minute)
			for range c.together {
				s.closed(now, now.Add(-c.rest))
			}
			hold(c.holds)
		}
		if hold(1000); dials != c.want {
			t.Errorf("%s cost %d connections, want %d", name, dials, c.want)
		}
	}
}

func TestATimeoutIsSeenHoweverManyHoldsOverlap(t *testing.T) {
	const timeout = 100 * time.Millisecond
	var s shortTimeout
	for at := time.Duration(0); at < time.Second; at += 100 * time.Microsecond {
		if now := time.Unix(0, 0).Add(at); at%time.Millisecond == 0 {
			s.closed(now, now.Add(-timeout))
		} else if !s.afterHold() && at > 2*timeout {
			t.Fatalf("after %v a connection is reused", at)
		}
	}
}
