package proxy

import (
	"context"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/gate"
)

// model is a running proxy and its backend, whose warm-up calls get the status in warmStatus, or no answer while that is 0.
type model struct {
	shared
	warmStatus, warmups, probes atomic.Int64
	sick                        atomic.Bool
}

// startModel waits for no readiness. Two of four slots are kept free, unless adjust says otherwise.
func startModel(t *testing.T, warmStatus int64, adjust func(*Config)) *model {
	m := new(model)
	m.warmStatus.Store(warmStatus)
	backend := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch status := int(m.warmStatus.Load()); r.URL.Path {
		case "/health":
			if m.probes.Add(1); m.sick.Load() {
				w.WriteHeader(http.StatusServiceUnavailable)
			}
		case "/warm":
			if m.warmups.Add(1); status != 0 {
				w.WriteHeader(status)
				return
			}
			select {
			case <-r.Context().Done():
			case <-t.Context().Done():
			}
		}
	}))
	t.Cleanup(backend.Close)
	cfg := Config{
		Gate:    gate.Config{Pool: "model", Slots: 4, KeepFree: 2, Logger: slog.New(slog.DiscardHandler)},
		Backend: backend.URL, Health: "/health", Warmup: Warmup{Target: "/warm", Count: 4}, Timeout: 300 * time.Millisecond,
	}
	adjust(&cfg)
	p, err := New(cfg)
	if err != nil {
		t.Fatal(err)
	}
	ctx, stop := context.WithCancel(t.Context())
	m.shared = shared{p, stop, make(chan struct{})}
	go func() { p.Run(ctx); close(m.stopped) }()
	t.Cleanup(func() { _ = p.Close(); <-m.stopped })
	return m
}

func withBaseline(cfg *Config) { cfg.Baseline = "127.0.0.1:0" }

func withPatience(cfg *Config) { cfg.Baseline, cfg.Timeout = "127.0.0.1:0", time.Hour }

func (m *model) await(t *testing.T, count *atomic.Int64, more int64) {
	t.Helper()
	more += count.Load()
	eventually(t, "the proxy's calls", func() bool { m.Check(); return count.Load() >= more })
}

func TestABackendThatDropsCallsWhileItLoadsGetsExtraWork(t *testing.T) {
	t.Parallel()
	m := startModel(t, 0, withBaseline)
	m.await(t, &m.warmups, 5)
	m.warmStatus.Store(http.StatusOK)
	eventually(t, "an offer", m.watcher.offering)
}

func TestAReplicaThatDropsCallsAtItsSecondStartGetsExtraWorkAgain(t *testing.T) {
	t.Parallel()
	m := startModel(t, http.StatusOK, func(cfg *Config) { cfg.Gate.KeepFree = 0 })
	eventually(t, "readiness", m.Ready)
	m.sick.Store(true)
	eventually(t, "the restart", func() bool { return !m.Ready() })
	m.await(t, &m.probes, 2)
	m.warmStatus.Store(0)
	m.sick.Store(false)
	m.await(t, &m.warmups, 5)
	m.warmStatus.Store(http.StatusOK)
	eventually(t, "readiness", m.Ready)
}

func TestWarmUpsThatHangKeepNoBaselineAway(t *testing.T) {
	t.Parallel()
	eventually(t, "readiness for baseline that passes the proxy by", startModel(t, 0, func(*Config) {}).Ready)
	m := startModel(t, 0, withBaseline)
	if err := m.get("/"); err != nil {
		t.Fatal(err)
	}
	eventually(t, "readiness once baseline has come", m.Ready)
}

func TestAFailedHealthCheckIsSeenDuringAWarmUp(t *testing.T) {
	t.Parallel()
	m := startModel(t, http.StatusOK, withPatience)
	eventually(t, "readiness", m.Ready)
	m.warmStatus.Store(0)
	before := m.warmups.Load()
	m.watcher.condemn(errHung)
	eventually(t, "a second warm-up", func() bool { return m.warmups.Load() > before })
	m.sick.Store(true)
	eventually(t, "the failed probe", func() bool { return !m.Ready() })
}

func TestABackendThatFailsItsWarmUpsIsNotReadyOnceNoneCanRun(t *testing.T) {
	t.Parallel()
	for _, status := range []int64{http.StatusInternalServerError, 0} {
		m := startModel(t, status, withBaseline)
		m.await(t, &m.warmups, 5)
		m.gate.SetOff(true) // A lost lease bars warm-ups in the same way.
		if m.await(t, &m.probes, 5); m.Ready() {
			t.Errorf("with warm-ups of status %d it is ready", status)
		}
	}
}

func TestAProxyThatIsLeavingIsNotResumed(t *testing.T) {
	t.Parallel()
	m := startModel(t, http.StatusOK, withPatience)
	eventually(t, "readiness", m.Ready)
	m.stop()
	eventually(t, "the notice", func() bool { return !m.Ready() })
	if m.Resume(); m.Ready() || m.watcher.offering() {
		t.Error("it takes work again")
	}
}
