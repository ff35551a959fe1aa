package proxy

import (
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/gate"
	"github.com/lanternfeed/ebb/internal/host/ration"
)

// The backend is like uvicorn with --limit-concurrency 4: it refuses any call while over three connections are open.
func TestABackendThatCountsIdleConnectionsRefusesNoBaselineOnceItHasRefusedExtraWork(t *testing.T) {
	t.Parallel()
	var open atomic.Int64
	r := &refusing{t: t, release: make(chan struct{}), client: &http.Client{Transport: &http.Transport{DisableKeepAlives: true}}}
	backend := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
		if open.Load() > 3 {
			w.Header().Set("Connection", "close")
			w.WriteHeader(http.StatusServiceUnavailable)
		} else if req.URL.Path == "/block" {
			r.inside.Add(1)
			<-r.release
		}
	}))
	backend.Config.ConnState = func(_ net.Conn, s http.ConnState) {
		open.Add(map[http.ConnState]int64{http.StateNew: 1, http.StateClosed: -1}[s])
	}
	backend.Start()
	var err error
	r.Proxy, err = New(Config{
		Gate:    gate.Config{Pool: "model", Slots: 3, KeepFree: 1, Logger: slog.New(slog.DiscardHandler)},
		Backend: backend.URL, Baseline: "127.0.0.1:0", Warmup: Warmup{Target: "/block", Count: 1}, Timeout: time.Hour,
	})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { close(r.release); _ = r.Close(); backend.Close() })

	var idle net.Conn
	for range 3 {
		if idle, err = net.Dial("tcp", r.BaselineAddr()); err != nil {
			t.Fatal(err)
		}
		defer idle.Close()
	}
	eventually(t, "three idle connections", func() bool { return open.Load() == 3 })
	began := time.Now()
	if r.warmUp(t.Context()) == nil {
		t.Fatal("the backend took a fourth connection")
	}
	eventually(t, "the refusal to count", func() bool { return r.headroom.Shortage(began) == ration.Refuses })
	_ = idle.Close()
	eventually(t, "two idle connections", func() bool { return open.Load() == 2 })
	if r.headroom.Size(began, 0) > 0 || !r.post("/", nil) {
		t.Error("extra work may take the last connection, or the call was refused")
	}
}
