package front

import (
	"io"
	"net"
	"net/http"
	"testing"
	"time"

	"golang.org/x/net/netutil"

	"github.com/lanternfeed/ebb/ebbtest"
)

func awaitHolds(t *testing.T, f *Front, holds int) {
	t.Helper()
	eventually(t, "the holds", func() bool {
		f.pools.mu.Lock()
		defer f.pools.mu.Unlock()
		return len(f.pools.holds) == holds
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
	const held = 100 * time.Millisecond
	var p pools
	now, on := time.Now(), new(route)
	pass := func(calls int, took time.Duration, reconnected bool) (resting bool) {
		for range calls {
			p.answered(on, now, took, reconnected)
		}
		return p.resting(now)
	}
	if pass(300, held, false) || pass(300, held, true) {
		t.Error("plans rest though no request is later than a held one")
	}
	if !pass(5, 2*held, true) {
		t.Error("plans go on though reconnects reach p99")
	}
	if pass(400, held, false) {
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
