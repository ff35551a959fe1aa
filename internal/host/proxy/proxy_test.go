package proxy

import (
	"context"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/gate"
	"github.com/lanternfeed/ebb/internal/base/slowtest"
	"github.com/lanternfeed/ebb/internal/host/busy"
	"github.com/lanternfeed/ebb/internal/host/ration"
)

func eventually(t *testing.T, what string, done func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !done(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("gave up waiting for %s", what)
		}
	}
}

func mayRefuse(cfg *Config) { cfg.Queues = false }

// shared is a proxy before a backend of 8 slots and a queue that also serves baseline, with 4 kept free.
type shared struct {
	*Proxy
	stop    context.CancelFunc
	stopped chan struct{}
}

func startShared(t *testing.T, warmup Warmup, handler http.HandlerFunc) shared {
	return startSharedWith(t, time.Hour, warmup, handler)
}

func startSharedWith(t *testing.T, timeout time.Duration, warmup Warmup, handler http.HandlerFunc, adjust ...func(*Config)) shared {
	backend := httptest.NewServer(handler)
	t.Cleanup(backend.Close)
	cfg := Config{
		Gate:    gate.Config{Pool: "model", Slots: 8, KeepFree: 4, Logger: slog.New(slog.DiscardHandler)},
		Backend: backend.URL, Baseline: "127.0.0.1:0", Queues: true, Health: "/health", Warmup: warmup, Timeout: timeout,
	}
	for _, f := range adjust {
		f(&cfg)
	}
	p, err := New(cfg)
	if err != nil {
		t.Fatal(err)
	}
	ctx, stop := context.WithCancel(t.Context())
	s := shared{p, stop, make(chan struct{})}
	go func() { p.Run(ctx); close(s.stopped) }()
	t.Cleanup(func() { _ = p.Close(); <-s.stopped })
	eventually(t, "readiness", p.Ready)
	return s
}

// get makes a baseline request on a new connection.
func (s shared) get(path string) error {
	resp, err := (&http.Client{Transport: &http.Transport{DisableKeepAlives: true}}).Get("http://" + s.BaselineAddr() + path)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	_, err = io.ReadAll(resp.Body)
	return err
}

func TestWarmUpKeepsToExtraWorksSlotsAndSwitch(t *testing.T) {
	t.Parallel()
	var (
		sick                          atomic.Bool
		probes, warmups, warming, fit atomic.Int64
	)
	fit.Store(4)
	s := startShared(t, Warmup{Target: "/warm", Count: 8}, func(w http.ResponseWriter, r *http.Request) {
		switch r.URL.Path {
		case "/health":
			if probes.Add(1); sick.Swap(false) {
				w.WriteHeader(http.StatusServiceUnavailable)
			}
		case "/warm":
			if n := warming.Add(1); n > fit.Load() {
				t.Errorf("%d warm-up calls at once, with room for %d", n, fit.Load())
			}
			time.Sleep(20 * time.Millisecond)
			warming.Add(-1)
			warmups.Add(1)
		default:
			<-r.Context().Done()
		}
	})
	s.Gate().SetOff(true)
	fit.Store(0)
	sick.Store(true)
	from := probes.Load()
	eventually(t, "probes after the failed one", func() bool { s.Check(); return probes.Load() > from+3 })
	if !s.Ready() {
		t.Error("a warm-up that must wait keeps baseline away")
	}

	for range 3 {
		go func() { _ = s.get("/slow") }()
	}
	eventually(t, "baseline", func() bool { return s.baseline.calls.Working() == 3 })
	fit.Store(1)
	s.Gate().SetOff(false)
	eventually(t, "the second warm-up", func() bool { return warmups.Load() == 16 && s.watcher.offering() })
}

func TestBaselineOutlivesTheNotice(t *testing.T) {
	slowtest.Sweep(t)
	t.Parallel()
	answer, slow := make(chan struct{}), make(chan error)
	s := startShared(t, Warmup{}, func(_ http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/slow" {
			<-answer
		}
	})
	go func() { slow <- s.get("/slow") }()
	eventually(t, "baseline", func() bool { return s.baseline.calls.Working() == 1 })
	s.stop()
	select {
	case <-s.stopped:
		t.Error("the proxy stopped under a baseline call")
	case <-time.After(stragglers + time.Second):
	}
	if err := s.get("/late"); err != nil || s.Ready() {
		t.Errorf("a late request: %v, with readiness %t", err, s.Ready())
	}
	close(answer)
	if err := <-slow; err != nil {
		t.Error(err)
	}
	<-s.stopped
}

func TestBaselineIsServedWhileALeavingProxyWaitsForExtraWork(t *testing.T) {
	slowtest.Sweep(t)
	t.Parallel()
	s := startShared(t, Warmup{}, func(http.ResponseWriter, *http.Request) {})
	s.extra.Store(1)
	s.stop()
	select {
	case <-s.stopped:
		t.Error("the proxy stopped under a call of extra work")
	case <-time.After(stragglers + time.Second):
	}
	if err := s.get("/late"); err != nil {
		t.Error(err)
	}
}

func TestExtraWorkRestsOnceItHasKeptBaselineWaiting(t *testing.T) {
	t.Parallel()
	arrived, answer := make(chan struct{}), make(chan struct{})
	s := startShared(t, Warmup{}, func(_ http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/burst" {
			arrived <- struct{}{}
			<-answer
		}
	})
	s.extra.Store(4)
	for i := range 5 {
		go func() { _ = s.get("/burst") }()
		<-arrived // A call is counted a moment before its wait is judged.
		eventually(t, "baseline", func() bool { return s.baseline.calls.Working() == i+1 })
	}
	close(answer)
	// One that ended among the calm calls would be judged late, and lengthen the rest.
	eventually(t, "the burst's end", func() bool { return s.baseline.calls.Open() == 0 })
	eventually(t, "a withdrawal", func() bool { return s.Gate().Stats().Reclaiming })
	s.extra.Store(0)
	if !s.Ready() {
		t.Error("the rest keeps baseline away too")
	}
	for range ration.CallsPerWait {
		if err := s.get("/calm"); err != nil {
			t.Fatal(err)
		}
	}
	eventually(t, "the return", func() bool { return !s.Gate().Stats().Reclaiming })
}

func TestAWaitOnAStreamIsRationed(t *testing.T) {
	t.Parallel()
	s := startShared(t, Warmup{}, func(http.ResponseWriter, *http.Request) {})
	s.extra.Store(4)
	var streams []*busy.Call
	for range 5 {
		stream := s.baseline.calls.Begin()
		stream.Pause(func() {}) // It has been idle.
		stream.Asked()
		streams = append(streams, stream)
	}
	for _, stream := range streams {
		stream.Answered()
	}
	eventually(t, "a withdrawal", func() bool { return s.Gate().Stats().Reclaiming })
	for _, stream := range streams {
		stream.End()
	}
	if s.extra.Store(0); s.room() > 0 {
		t.Error("a warm-up may run during the rest")
	}
}

func TestBaselineThatIsSlowerBesideExtraWorkBringsARest(t *testing.T) {
	t.Parallel()
	s := startShared(t, Warmup{}, func(http.ResponseWriter, *http.Request) {})
	for range ration.MostKnown {
		s.baseline.pace.Judge(time.Nanosecond, false)
	}
	s.extra.Store(1)
	if err := s.get("/"); err != nil {
		t.Fatal(err)
	}
	eventually(t, "a withdrawal", func() bool { return s.Gate().Stats().Reclaiming })
}

func TestBaselineThatKeepsComingPassesForTwiceTheTimeout(t *testing.T) {
	t.Parallel()
	const timeout = 500 * time.Millisecond
	s := startSharedWith(t, timeout, Warmup{}, func(http.ResponseWriter, *http.Request) {})
	began := time.Now()
	s.stop()
	eventually(t, "the drain's end", func() bool { return s.get("/") != nil })
	if passed := time.Since(began); passed < 2*timeout {
		t.Errorf("baseline was refused after %v", passed)
	}
}
