package proxy

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/net/http2"

	"github.com/lanternfeed/ebb/gate"
	"github.com/lanternfeed/ebb/internal/base/knownbug"
	"github.com/lanternfeed/ebb/internal/host/ration"
)

// refusing is a proxy before a backend that takes two calls at once, and answers 503 past that.
type refusing struct {
	*Proxy
	t               *testing.T
	client          *http.Client
	inside, refused atomic.Int64
	turnedAway      atomic.Int64  // calls whose callers got the 503
	release         chan struct{} // ends one call of /block
}

func startRefusing(t *testing.T, slots int, http2 bool) *refusing {
	r := &refusing{t: t, release: make(chan struct{})}
	backend := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
		if r.inside.Add(1) > 2 {
			r.inside.Add(-1)
			r.refused.Add(1)
			if req.ProtoMajor == 1 {
				w.Header().Set("Connection", "close")
			}
			w.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		body, _ := io.ReadAll(req.Body)
		if req.URL.Path == "/block" {
			<-r.release
		}
		r.inside.Add(-1)
		_, _ = w.Write(body)
	}))
	var served, spoken http.Protocols
	served.SetHTTP1(true)
	served.SetUnencryptedHTTP2(true)
	spoken.SetHTTP1(!http2)
	spoken.SetUnencryptedHTTP2(http2)
	backend.Config.Protocols, r.client = &served, &http.Client{Transport: &http.Transport{Protocols: &spoken}}
	backend.Start()
	var err error
	r.Proxy, err = New(Config{
		Gate:    gate.Config{Pool: "model", Slots: slots, KeepFree: 1, Logger: slog.New(slog.DiscardHandler)},
		Backend: backend.URL, Baseline: "127.0.0.1:0", Warmup: Warmup{Target: "/block", Count: 1}, Timeout: time.Hour,
	})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { close(r.release); _ = r.Close(); backend.Close() })
	return r
}

// post reports whether a baseline call got its body back.
func (r *refusing) post(path string, body []byte) bool {
	resp, err := r.client.Post("http://"+r.BaselineAddr()+path, "", bytes.NewReader(body))
	if err != nil {
		return false
	}
	defer resp.Body.Close()
	echo, _ := io.ReadAll(resp.Body)
	if resp.StatusCode == http.StatusServiceUnavailable {
		r.turnedAway.Add(1)
	}
	return resp.StatusCode == http.StatusOK && bytes.Equal(echo, body)
}

// crowd makes a baseline call while another and a warm-up fill the backend, and lets those end once arrived holds.
func (r *refusing) crowd(size int, arrived func() bool) (served bool) {
	eventually(r.t, "an empty backend", func() bool { return r.inside.Load()+r.extra.Load() == 0 && r.baseline.calls.Open() == 0 })
	go func() { _ = r.warmUp(context.Background()) }()
	eventually(r.t, "the warm-up", func() bool { return r.inside.Load() == 1 })
	go r.post("/block", nil)
	eventually(r.t, "a full backend", func() bool { return r.inside.Load() == 2 })
	result := make(chan bool, 1)
	go func() { result <- r.post("/", bytes.Repeat([]byte("0123456"), size/7)) }()
	eventually(r.t, "the call", func() bool { return len(result) > 0 || arrived() })
	r.release <- struct{}{}
	r.release <- struct{}{}
	return <-result
}

// fill makes two baseline calls at once, and reports whether both were served.
func (r *refusing) fill() (served bool) {
	eventually(r.t, "an empty backend", func() bool { return r.inside.Load()+r.extra.Load() == 0 && r.baseline.calls.Open() == 0 })
	results := make(chan bool, 2)
	for range 2 {
		go func() { results <- r.post("/block", nil) }()
	}
	eventually(r.t, "a full backend", func() bool { return r.inside.Load() == 2 })
	r.release <- struct{}{}
	r.release <- struct{}{}
	first, second := <-results, <-results
	return first && second
}

// takesExtraWork reports whether a call of extra work would go to the backend now.
func (p *Proxy) takesExtraWork() bool {
	ended, end := context.WithCancel(context.Background())
	end()
	return !errors.Is(p.occupy(ended, 0, false, func(context.Context) error { return errDown }), errNoSlot)
}

func TestExtraWorkTakesNoSlotThatBaselineHasNeeded(t *testing.T) {
	t.Parallel()
	for _, http2 := range []bool{false, true} {
		r := startRefusing(t, 2, http2)
		if r.headroom.Size(time.Now(), 0) != 2 || !r.fill() {
			t.Fatal("an unused backend takes no extra work, or no baseline")
		}
		go func() { _ = r.warmUp(t.Context()) }()
		for range 10 {
			if r.takesExtraWork() || !r.fill() || r.refused.Load() > 0 {
				t.Fatalf("with HTTP/2 %t, extra work went in, a call failed or the backend refused %d", http2, r.refused.Load())
			}
		}
	}
}

func TestBaselineShowsAQueueOnlyForItsOwnRoute(t *testing.T) {
	t.Parallel()
	for _, http2 := range []bool{false, true} {
		var (
			served, spoken http.Protocols
			calls          sync.WaitGroup
		)
		served.SetHTTP1(true)
		served.SetUnencryptedHTTP2(true)
		spoken.SetHTTP1(!http2)
		spoken.SetUnencryptedHTTP2(http2)
		arrived, client := make(chan chan struct{}), &http.Client{Transport: &http.Transport{Protocols: &spoken}}
		backend := httptest.NewUnstartedServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
			answer := make(chan struct{})
			arrived <- answer
			<-answer
		}))
		backend.Config.Protocols = &served
		backend.Start()
		t.Cleanup(backend.Close)
		p, _ := hangingProxy(t, 2, func(cfg *Config) { cfg.Backend, cfg.Baseline, cfg.Timeout = backend.URL, "127.0.0.1:0", time.Hour })
		r, answers := &refusing{Proxy: p, client: client}, []chan struct{}{}
		for i := range 12 {
			calls.Go(func() { r.post(fmt.Sprint("/rank?user=", i), nil) })
			answers = append(answers, <-arrived)
		}
		for i, answer := range answers {
			close(answer)
			eventually(t, "its answer", func() bool { return p.baseline.calls.Open() == len(answers)-i-1 })
		}
		calls.Wait()
		if own, other := p.headroom.Size(time.Now(), postTo("/rank")), p.headroom.Size(time.Now(), postTo("/predict")); own == 0 || other > 0 {
			t.Errorf("with HTTP/2 %t, there is room for %d on its route and %d on another", http2, own, other)
		}
	}
}

func TestARefusedHTTP1CallIsNotSentAgain(t *testing.T) {
	t.Parallel()
	for _, size := range []int{0, 1000, 8 << 20} {
		r := startRefusing(t, 8, false)
		if r.crowd(size, func() bool { return r.refused.Load() > 0 }) || r.refused.Load() != 1 {
			t.Fatalf("the backend got a call of %d bytes again after answering it", size)
		}
		// The backend closes during a large upload, so even a direct caller may get an error in place of its answer.
		if size <= 1000 && r.turnedAway.Load() != 1 {
			t.Fatalf("a call of %d bytes did not get the backend's 503", size)
		}
	}
}

func TestABackendThatRefusesWhenItIsFullGetsNoMoreExtraWork(t *testing.T) {
	t.Parallel()
	for _, http2 := range []bool{false, true} {
		r, began := startRefusing(t, 8, http2), time.Now()
		r.crowd(0, func() bool { return false })
		eventually(t, "the refusal to count", func() bool { return r.headroom.Shortage(began) == ration.Refuses })
		if r.headroom.Size(began, 0) > 0 {
			t.Errorf("with HTTP/2 %t, it has room", http2)
		}
	}
}

// This test is expected to fail: journal/proxy-never-holds.md shows that no proxy can know of a limit before the first refusal.
func TestABackendThatRefusesWhenItIsFullRefusesNoBaselineAtANewPeak(t *testing.T) {
	t.Parallel()
	for name, http2 := range map[string]bool{"HTTP1": false, "HTTP2": true} {
		for _, slots := range []int{2, 8} {
			t.Run(fmt.Sprint(name, "/", slots), func(t *testing.T) {
				served := startRefusing(t, slots, http2).crowd(0, func() bool { return false })
				knownbug.MayShow(t, !served, "a warm-up got a baseline call refused")
			})
		}
	}
}

func TestAStreamThatHasPausedStillCountsTowardAFullBackend(t *testing.T) {
	t.Parallel()
	s, _ := stalling(t, mayRefuse)
	for range 8 {
		resp, err := http.Get("http://" + s.BaselineAddr() + "/events")
		if err != nil {
			t.Fatal(err)
		}
		defer resp.Body.Close()
	}
	eventually(t, "the pause", func() bool { return s.baseline.calls.Working() == 0 })
	if s.takesExtraWork() || s.headroom.Size(time.Now().Add(time.Hour), 0) > 0 {
		t.Error("extra work goes in")
	}
	eventually(t, "a withdrawal", func() bool { return s.Gate().Stats().Reclaiming })
}

// A call that was held back could outlast the backend's idle timeout. Here extra work never leaves the only slot.
func TestABaselineCallIsNeverHeld(t *testing.T) {
	t.Parallel()
	const getRoot = "\x82\x86\x84" // in HPACK
	opening := bytes.NewBufferString(http2.ClientPreface)
	_ = http2.NewFramer(opening, nil).WriteHeaders(http2.HeadersFrameParam{StreamID: 3, BlockFragment: []byte(getRoot), EndStream: true, EndHeaders: true})
	for _, call := range []string{"GET / HTTP/1.1\r\nHost: a\r\n\r\n", opening.String()} {
		backend, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		defer backend.Close()
		p, h := hangingProxy(t, 0, func(cfg *Config) {
			cfg.Gate.Slots, cfg.Backend, cfg.Baseline, cfg.Timeout = 1, "http://"+backend.Addr().String(), "127.0.0.1:0", time.Hour
		})
		defer close(h.answer)
		go func() { _ = p.warmUp(t.Context()) }()
		<-h.calls
		caller, err := net.Dial("tcp", p.BaselineAddr())
		if err != nil {
			t.Fatal(err)
		}
		defer caller.Close()
		_, _ = io.WriteString(caller, call)
		server, err := backend.Accept()
		if err != nil {
			t.Fatal(err)
		}
		defer server.Close()
		_ = server.SetReadDeadline(time.Now().Add(20 * time.Second))
		got := make([]byte, len(call))
		if n, err := io.ReadFull(server, got); string(got) != call {
			t.Errorf("the backend got %q, want %q: %v", got[:n], call, err)
		}
	}
}

func TestARefusalThatEndsOnlyWithItsConnectionCounts(t *testing.T) {
	t.Parallel()
	s, began := startShared(t, Warmup{}, func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/full" {
			conn, _, _ := http.NewResponseController(w).Hijack()
			_, _ = io.WriteString(conn, "HTTP/1.0 503 Service Unavailable\r\n\r\nfull")
			_ = conn.Close()
		}
	}), time.Now()
	s.headroom.Extra(began, 0)
	if err := s.get("/full"); err != nil {
		t.Fatal(err)
	}
	eventually(t, "the refusal to count", func() bool { return s.headroom.Shortage(began) == ration.Refuses })
}
