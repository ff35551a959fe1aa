package front

import (
	"bufio"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/base/slowtest"
	"github.com/lanternfeed/ebb/internal/host/conduit"

	"github.com/lanternfeed/ebb/internal/base/knownbug"
)

// Only the first request is held until the close, so the others race with it. The front must serve all that a direct caller is served.
func TestACloseRightBehindEachAnswerFailsNoMoreThanDirectly(t *testing.T) {
	const requests = 20
	for answer, servedDirectly := range map[string]int{
		lightAnswer:                    1, // Nothing tells the caller to reconnect.
		"HTTP/1.0 200 OK\r\n\r\nlight": requests,
		"HTTP/1.1 200 OK\r\nConnection: close\r\nContent-Length: 1\r\n\r\nl": requests,
	} {
		serve := func(closed func()) string {
			return serveTCP(t, func(server *net.TCPConn) {
				_, _ = http.ReadRequest(bufio.NewReader(server))
				_, _ = io.WriteString(server, answer)
				server.Close()
				closed()
			})
		}
		backend, served := serve(func() {}), 0
		for w := caller(t, backend); served < requests; served++ {
			resp, err := http.ReadResponse(bufio.NewReader(w.send(emptyPost).caller), nil)
			if err != nil {
				break
			}
			if resp.Body.Close(); resp.Close {
				w = caller(t, backend)
			}
		}
		if served != servedDirectly {
			t.Errorf("after %q, a direct caller was served %d times", answer, served)
		}
		pool, open := gated()
		_, addr := startFront(t, serve(open), holding(t, time.Hour, pool))
		w := caller(t, addr)
		for range served + 1 { // The close during the hold costs nothing.
			w.send(emptyPost).wantKept(t, "heavy:")
		}
	}
}

// reloading is a backend that closes all its connections without warning, and counts how often it runs each request.
type reloading struct {
	mu    sync.Mutex
	used  map[net.Conn]bool
	runs  map[string]int
	cross bool // The next reload comes just as a request has arrived.
}

func (b *reloading) reload() {
	for conn := range b.used {
		conn.Close()
	}
	clear(b.used)
}

func (b *reloading) serve(conn *net.TCPConn) {
	for in := bufio.NewReader(conn); ; {
		r, err := http.ReadRequest(in)
		if err != nil {
			return
		}
		_, _ = io.Copy(io.Discard, r.Body)
		b.mu.Lock()
		if b.runs[r.URL.RawQuery]++; b.cross {
			b.reload() // It lets a new connection have one answer.
			_, _ = io.WriteString(conn, strings.Replace(lightAnswer, "\r\n", "\r\nConnection: close\r\n", 1))
		} else {
			_, _ = io.WriteString(conn, lightAnswer)
		}
		b.used[conn], b.cross = true, false
		b.mu.Unlock()
	}
}

type fate struct {
	failed bool
	runs   int
}

// throughReloads has Go's clients, which retry a GET on a used connection and never a POST, follow a random script.
// Given the fates of a direct run, it repeats that through the front.
func throughReloads(t *testing.T, seed uint64, directFates []fate) (fates []fate) {
	direct := directFates == nil
	b := &reloading{used: map[net.Conn]bool{}, runs: map[string]int{}}
	addr := serveTCP(t, b.serve)
	if !direct {
		_, addr = startFront(t, addr, holding(t, time.Hour, heavy))
	}
	clients := []*http.Transport{{}, {}, {}}
	disconnect := func(but *http.Transport) {
		for _, c := range clients {
			if c != but {
				c.CloseIdleConnections()
			}
		}
	}
	defer disconnect(nil)
	rnd := rand.New(rand.NewPCG(seed, 0))
	for i := range 150 {
		client, kind, event := clients[rnd.IntN(len(clients))], rnd.IntN(5), rnd.IntN(8)
		before, crossing := event == 0, event == 1 || event == 2
		if rnd.IntN(4) == 0 {
			client.CloseIdleConnections()
		}
		time.Sleep(settleTime)
		b.mu.Lock()
		if b.cross = crossing; before {
			b.reload()
		}
		if b.mu.Unlock(); direct && before { // Direct callers are at their best, and notice a close at once.
			disconnect(nil)
		}
		url := fmt.Sprintf("http://%s/%s?%d", addr, []string{"", "", "predict", "predict", "order"}[kind], i)
		r := must(http.NewRequest(http.MethodGet, url, nil))
		if kind >= 2 {
			r = must(http.NewRequest(http.MethodPost, url, strings.NewReader("x")))
		}
		resp, err := client.RoundTrip(r)
		if err == nil {
			_, err = io.Copy(io.Discard, resp.Body)
			resp.Body.Close()
		}
		b.mu.Lock()
		fates = append(fates, fate{err != nil, b.runs[r.URL.RawQuery]})
		if b.mu.Unlock(); direct && crossing {
			disconnect(client)
		}
		if !direct && directFates[i].failed { // The runs stay comparable where the front has saved a request.
			client.CloseIdleConnections()
		}
	}
	return fates
}

func TestThroughReloadsNoRequestFailsOrRunsTwiceUnlessItDoesDirectly(t *testing.T) {
	slowtest.Sweep(t)
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			direct := throughReloads(t, seed, nil)
			for i, got := range throughReloads(t, seed, direct) {
				if got.failed && !direct[i].failed || got.runs > direct[i].runs {
					t.Errorf("request %d: %+v, and directly %+v", i, got, direct[i])
				}
			}
		})
	}
}

// The backend's timer fires just as a request arrives. The caller's own pause is shorter, so directly it would be served.
func TestAHoldFailsNoRequestAtATimeoutThatIsNotWholeSeconds(t *testing.T) {
	t.Parallel()
	const timeout, hold = 1200 * time.Millisecond, 100 * time.Millisecond
	pool, open := gated()
	f, addr := startFront(t, serveTCP(t, func(server *net.TCPConn) {
		defer server.Close()
		for in, used := bufio.NewReader(server), time.Now(); ; used = time.Now() {
			if _, err := http.ReadRequest(in); err != nil || time.Since(used) > timeout {
				return
			}
			_, _ = io.WriteString(server, lightAnswer)
		}
	}), holding(t, time.Hour, pool))
	w := caller(t, addr).send(emptyPost)
	awaitHolds(t, f, 1) // The hold is timed from when the front has the answer.
	time.AfterFunc(hold, open)
	w.wantKept(t, "heavy:")
	time.Sleep(timeout - hold/2)
	w.send(emptyPost).wantKept(t, "heavy:")
}

// The front cannot see such a reload, so its callers must fare as direct ones do if it comes a moment sooner.
func TestAReloadBetweenADialAndItsAcceptCountsAsOneBeforeTheDial(t *testing.T) {
	twoReloads := func(reach func(b *reloading, addr string) string) (fates [2]fate) {
		b := &reloading{used: map[net.Conn]bool{}, runs: map[string]int{}}
		addr, client := reach(b, serveTCP(t, b.serve)), new(http.Transport)
		defer client.CloseIdleConnections()
		for i := range fates {
			resp, err := client.RoundTrip(must(http.NewRequest(http.MethodPost, fmt.Sprintf("http://%s/predict?%d", addr, i), strings.NewReader("x"))))
			if err == nil {
				_, err = io.Copy(io.Discard, resp.Body)
				resp.Body.Close()
			}
			b.mu.Lock()
			fates[i], b.cross = fate{err != nil, b.runs[fmt.Sprint(i)]}, true
			b.mu.Unlock()
		}
		return fates
	}
	direct := twoReloads(func(b *reloading, addr string) string { b.reload(); return addr })
	through := twoReloads(func(b *reloading, backend string) string {
		_, addr := startFront(t, backend, holding(t, time.Hour, heavy), func(f *Front) {
			f.backends.connect = func(v *visitor, addr string) (conduit.Dialed, error) {
				b.mu.Lock()
				defer b.mu.Unlock()
				defer b.reload()
				return v.connectTo(addr)
			}
		})
		return addr
	})
	if want := [2]fate{{false, 1}, {true, 1}}; direct != want || through != want {
		t.Errorf("%+v, and directly %+v", through, direct)
	}
}

// This test is expected to fail: see journal/bugs/bug-hold-meets-a-short-idle-timeout.md.
func TestAHoldTakesNoRequestAcrossAnUnstatedTimeoutUnderASecond(t *testing.T) {
	const timeout = 50 * time.Millisecond
	t.Parallel()
	_, addr := startFront(t, serveTCP(t, func(server *net.TCPConn) {
		var answered time.Time
		for in := bufio.NewReader(server); ; {
			if _, err := http.ReadRequest(in); err != nil || !answered.IsZero() && time.Since(answered) > timeout {
				return // Its close crosses the request.
			}
			answered = time.Now()
			_, _ = io.WriteString(server, lightAnswer)
		}
	}), holding(t, 6*timeout, stuck))
	w := caller(t, addr).send(emptyPost)
	w.wantKept(t, "light")
	got, _ := io.ReadAll(w.send(closing(order)).caller)
	knownbug.MayShow(t, len(got) == 0, "the front has yet to see a close, and so takes no timeout to be under a second")
}
