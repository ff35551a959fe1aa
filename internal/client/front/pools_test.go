package front

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/net/netutil"

	"github.com/lanternfeed/ebb/ebbtest"
	"github.com/lanternfeed/ebb/internal/base/knownbug"
	"github.com/lanternfeed/ebb/internal/base/slowtest"
	"github.com/lanternfeed/ebb/internal/host/conduit"
)

// awaitHolds waits for their plans too. Baseline may answer before its plan begins, and only then does a hold give way.
func awaitHolds(t *testing.T, f *Front, holds int) {
	t.Helper()
	eventually(t, "the holds", func() bool {
		f.pools.mu.Lock()
		defer f.pools.mu.Unlock()
		return len(f.pools.holds) == holds && !slices.ContainsFunc(f.pools.holds, func(x *exchange) bool { return !x.call.planned.Load() })
	})
}

func TestAPoolThatHoldsHaveGrownNeedsNoMoreWorkers(t *testing.T) {
	served := make(chan struct{}, 1)
	l, server := listen(), &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { served <- struct{}{}; light(w, r) })}
	go func() { _ = server.Serve(netutil.LimitListener(l, 1)) }()
	t.Cleanup(func() { server.Close() })
	plans, open := gated()
	f, addr := startFront(t, l.Addr().String(), holding(t, time.Hour, plans))
	var pool []wire
	for range 5 {
		pool = append(pool, caller(t, addr).send(emptyPost))
		eventually(t, "baseline on a new connection", func() bool { return len(served) > 0 })
		<-served
		awaitHolds(t, f, 1)
	}
	open()
	for i, w := range pool {
		if closing, _, body := w.answer(t); body != "heavy:" || closing != (i < len(pool)-1) {
			t.Errorf("connection %d got %q, and it says close: %v", i, body, closing)
		}
	}
	pool[len(pool)-1].send(order).wantKept(t, "light:")
}

func TestAConnectionThatBeginsOffTheRoutesTakesAHoldsPlaceOnceItIsKept(t *testing.T) {
	plans, open := gated()
	f, addr := startFront(t, numbering(t, ""), holding(t, time.Hour, plans))
	held := caller(t, addr).send(emptyPost)
	awaitHolds(t, f, 1)
	other := caller(t, addr)
	for range 2 {
		other.send(order).wantKept(t, "2")
	}
	awaitIdle(t, f, 1)
	open()
	if closing, _, body := held.answer(t); body != "heavy:" || !closing {
		t.Errorf("%q, and it says close: %v", body, closing)
	}
}

func TestPlansRestOnlyWhileReconnectsMakeBaselineLate(t *testing.T) {
	const usual = 100 * time.Millisecond
	var p pools
	now, on := time.Now(), new(route)
	pass := func(calls int, took time.Duration, reconnected bool) (resting bool) {
		for range calls {
			p.answered(on, now, took, reconnected, false)
		}
		return p.resting(now)
	}
	if pass(300, usual, false) || pass(300, usual, true) {
		t.Error("plans rest though reconnects make no request later")
	}
	if !pass(5, 2*usual, true) {
		t.Error("plans go on though reconnects reach p99")
	}
	if pass(400, usual, false) {
		t.Error("the rest does not end")
	}
}

func TestTheLongestIdleCallerThatTheBackendHasClosedMakesRoom(t *testing.T) {
	f, addr := startFront(t, serveHTTP(t, func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPost {
			w.Header().Set("Connection", "close")
		}
	}), ebbtest.Baseline(t), func(f *Front) { f.idlers.limit = 2 })
	var callers []wire
	for _, request := range []string{plainGet, order, order} {
		w := caller(t, addr).send(request)
		w.wantKept(t, "")
		callers = append(callers, w)
		eventually(t, "an idle caller", func() bool {
			f.idlers.mu.Lock()
			defer f.idlers.mu.Unlock()
			return f.idlers.callers.Len() == len(callers)
		})
	}
	defer must(net.Dial("tcp", addr)).Close()
	if _, err := io.ReadAll(callers[1].caller); err != nil {
		t.Error("it was not closed:", err)
	}
	callers[0].send(plainGet).wantKept(t, "")
}

func TestHoldsCostAPoolThatDoesNotGrowNoConnection(t *testing.T) {
	f, addr := startFront(t, numbering(t, ""), holding(t, 10*time.Millisecond, stuck))
	var pool []wire
	for i := range 8 {
		pool = append(pool, caller(t, addr))
		for range 2 {
			pool[i].send(plainGet).wantKept(t, fmt.Sprint(i+1))
		}
	}
	for range 5 {
		for _, w := range pool {
			w.send(emptyPost)
		}
		for _, w := range pool {
			if closing, _, _ := w.answer(t); closing {
				t.Fatal("a hold has cost a connection")
			}
		}
		awaitIdle(t, f, len(pool))
	}
}

func TestPlansRestWhenTheConnectionsThatHoldsAddAreSlowToSetUp(t *testing.T) {
	var setup atomic.Int64
	f, addr := startFront(t, serveTCP(t, func(server *net.TCPConn) {
		time.Sleep(time.Duration(setup.Load()))
		for in := bufio.NewReader(server); ; {
			if _, err := http.ReadRequest(in); err != nil {
				return
			}
			_, _ = io.WriteString(server, lightAnswer)
		}
	}), holding(t, time.Hour, stuck))
	w := caller(t, addr)
	for range 50 {
		began := time.Now()
		w.send(order).wantKept(t, "light")
		setup.Store(max(setup.Load(), int64(2*time.Since(began))))
	}
	w.send(emptyPost)
	awaitHolds(t, f, 1)
	caller(t, addr).send(emptyPost)
	eventually(t, "a rest", func() bool {
		caller(t, addr).send(order).wantKept(t, "light")
		setup.Add(int64(time.Millisecond))
		return f.pools.resting(time.Now())
	})
	for range 3 { // The rest must outlast the requests that are yet to be counted.
		caller(t, addr).send(order).wantKept(t, "light")
	}
	if _, h, _ := caller(t, addr).send(emptyPost).answer(t); h.Get(reasonHeader) != "crowded" {
		t.Errorf("%v", h)
	}
}

func TestWhileHoldsGiveWayTheBackendGetsNoFurtherConnection(t *testing.T) {
	plans, open := gated()
	f, addr := startFront(t, numbering(t, ""), holding(t, time.Hour, plans))
	first := caller(t, addr).send(emptyPost)
	awaitHolds(t, f, 1)
	second := caller(t, addr).send(emptyPost)
	eventually(t, "a hold that gives way", func() bool { return f.pools.churning(time.Now()) })
	open()
	second.wantKept(t, "heavy:")
	must(io.ReadAll(first.caller))
	first.caller.Close()
	// The first did not leave of its own accord, so it says nothing of how callers treat their connections.
	for number := 3; number < 6; number++ {
		w := caller(t, addr)
		for range 2 {
			w.send(plainGet).wantKept(t, fmt.Sprint(number))
		}
		if idle := f.backends.idleCount(); idle > 1 && f.pools.churning(time.Now()) {
			t.Fatalf("the backend has %d connections", idle)
		}
	}
}

func TestARequestThatAHoldMadeReconnectOutlastsAClosedListener(t *testing.T) {
	var refusals atomic.Int64
	f, addr := startFront(t, numbering(t, ""), holding(t, time.Hour, stuck), func(f *Front) {
		f.backends.connect = func(v *visitor, addr string) (conduit.Dialed, error) {
			if refusals.Add(-1) >= 0 {
				return conduit.Dialed{}, syscall.ECONNREFUSED
			}
			return v.connectTo(addr)
		}
	})
	caller(t, addr).send(emptyPost)
	awaitHolds(t, f, 1)
	refusals.Store(3)
	caller(t, addr).send(order).wantKept(t, "2")
}

// This test is expected to fail: see journal/bugs/bug-hold-needs-connection-that-backend-refuses.md.
func TestARequestThatAHoldMadeReconnectIsServedThoughTheListenerStaysClosed(t *testing.T) {
	slowtest.Sweep(t)
	t.Parallel()
	l, server := listen(), &http.Server{Handler: http.HandlerFunc(light)}
	go func() { _ = server.Serve(l) }()
	t.Cleanup(func() { server.Close() })
	f, addr := startFront(t, l.Addr().String(), holding(t, time.Hour, stuck))
	caller(t, addr).send(emptyPost)
	awaitHolds(t, f, 1)
	l.Close()
	got, _ := io.ReadAll(caller(t, addr).send(closing(plainGet)).caller)
	knownbug.Shows(t, len(got) == 0, "only the held connection could serve it, and none is lent")
}
