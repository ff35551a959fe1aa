package proxy

import (
	"bytes"
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/lanternfeed/ebb/gate"
	"github.com/lanternfeed/ebb/internal/base/knownbug"
	"github.com/lanternfeed/ebb/internal/host/admission"
	"github.com/lanternfeed/ebb/transport"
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

func (r *refusing) holdsACall() bool { return r.baseline.calls.Open() == 2 }

func TestACallWhoseSlotExtraWorkHasIsNotSentToBeRefused(t *testing.T) {
	t.Parallel()
	for _, http2 := range []bool{false, true} {
		r := startRefusing(t, 2, http2)
		for range 10 {
			if !r.crowd(100_000, r.holdsACall) || r.refused.Load() > 0 {
				t.Fatalf("with HTTP/2 %t, the call failed or the backend refused %d", http2, r.refused.Load())
			}
		}
	}
}

func TestARefusedHTTP1CallIsNotSentAgainAndDelaysNoOther(t *testing.T) {
	t.Parallel()
	r := startRefusing(t, 8, false)
	for i, size := range []int{0, 1000, 8 << 20} {
		calls := int64(i + 1)
		if r.crowd(size, func() bool { return r.refused.Load() >= calls }) || r.refused.Load() != calls {
			t.Fatalf("the backend got a call of %d bytes again after answering it", size)
		}
		// The backend closes during a large upload, so even a direct caller may get an error in place of its answer.
		if size <= 1000 && r.turnedAway.Load() != calls {
			t.Fatalf("a call of %d bytes did not get the backend's 503", size)
		}
	}
	r.slots.Probe()
	r.slots.Probe()
	eventually(t, "the calls' end", func() bool { return r.baseline.calls.Open() == 0 })
	if r.slots.Baseline().MustWait() {
		t.Error("a call waits while slots are free")
	}
}

func TestOneRefusalOverHTTP2TeachesTheBackendsLimit(t *testing.T) {
	t.Parallel()
	r := startRefusing(t, 8, true)
	r.crowd(0, func() bool { return false })
	for range 10 {
		if !r.crowd(0, r.holdsACall) {
			t.Fatal("a second call was refused")
		}
	}
}

// This test is expected to fail: journal/servers-that-refuse-when-full.md shows that no proxy can know of a limit
// before the first refusal. The backend stands for any that is full while slots are free.
func TestABackendThatIsFullBelowItsSlotsRefusesNoBaseline(t *testing.T) {
	t.Parallel()
	for name, http2 := range map[string]bool{"HTTP1": false, "HTTP2": true} {
		t.Run(name, func(t *testing.T) {
			r, patience := startRefusing(t, 8, http2), time.Now().Add(5*time.Second)
			served := r.crowd(0, func() bool { return time.Now().After(patience) })
			knownbug.Shows(t, !served, "a warm-up got a baseline call refused")
		})
	}
}

func TestAFullBackendIsProbedOnlyNowAndThen(t *testing.T) {
	t.Parallel()
	r := startRefusing(t, 2, false)
	began := time.Now()
	r.watcher.examine(t.Context())
	eventually(t, "the warm-up", func() bool { return r.inside.Load() == 1 })
	r.release <- struct{}{}
	eventually(t, "readiness", r.Ready)
	for range 2 {
		r.slots.Baseline().Wait(t.Context())
	}
	if err := r.probe(t.Context()); !errors.Is(err, errUnprobed) && time.Since(began) < 2*time.Second {
		t.Errorf("the probe went in: %v", err)
	}
	if r.watcher.examine(t.Context()); !r.Ready() {
		t.Error("a probe that was left out counts as failed")
	}
	eventually(t, "a probe of a backend that stays full", func() bool { r.slots.Baseline().Answered(); return r.probe(t.Context()) == nil })
}

func TestAStreamThatHasPausedStillCountsTowardAFullBackend(t *testing.T) {
	t.Parallel()
	more := make(chan struct{})
	s := startShared(t, Warmup{}, func(w http.ResponseWriter, r *http.Request) {
		for r.URL.Path == "/events" && r.Context().Err() == nil {
			_, _ = io.WriteString(w, ".")
			_ = http.NewResponseController(w).Flush()
			select {
			case <-more:
			case <-r.Context().Done():
			}
		}
	})
	resp, err := http.Get("http://" + s.BaselineAddr() + "/events")
	if err != nil {
		t.Fatal(err)
	}
	defer resp.Body.Close()
	for range 7 {
		if _, err := s.slots.Extra(t.Context()); err != nil {
			t.Fatal(err)
		}
	}
	mustWait := func() bool {
		call := s.slots.Baseline()
		defer call.End()
		return call.MustWait()
	}
	eventually(t, "the pause", func() bool { return s.baseline.calls.Working() == 0 })
	paused := mustWait()
	more <- struct{}{}
	if _, err := io.ReadFull(resp.Body, make([]byte, 2)); err != nil || !paused || !mustWait() {
		t.Errorf("a call is sent to be refused: during the pause %v, %v", !paused, err)
	}
	eventually(t, "another pause", func() bool { return s.baseline.calls.Working() == 0 })
	resp.Body.Close()
	eventually(t, "the stream's slot", func() bool { return !mustWait() })
}

func TestARefusedGRPCCallOfEbbsShowsThatIdleStreamsMayKeepTheirSlots(t *testing.T) {
	t.Parallel()
	slots := admission.New(2, nil)
	b := newGRPCBackend(transport.Config{}, "127.0.0.1:1", "", 2, slots)
	defer b.close()
	slots.Baseline().Rest()
	first, _ := slots.Extra(t.Context())
	defer first()
	second, _ := slots.Extra(t.Context())
	slots.Trial()() // The server seems to have run a third.
	second()
	mustWait := func() bool {
		call := slots.Baseline()
		defer call.End()
		return call.MustWait()
	}
	before := mustWait()
	_ = b.use(false, func(*grpc.ClientConn) error { return status.Error(codes.ResourceExhausted, "full") })
	if after := mustWait(); before || !after {
		t.Errorf("a call is held before the refusal: %t, and after it: %t", before, after)
	}
}

func TestTheConnectionOfAHeldCallDoesNotLookIdle(t *testing.T) {
	t.Parallel()
	const line, rest = "GET / HTTP/1.1\r\n", "Host: a\r\n\r\n"
	backend, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer backend.Close()
	p, _ := hangingProxy(t, 0, func(cfg *Config) {
		cfg.Gate.Slots, cfg.Backend, cfg.Baseline, cfg.Timeout = 1, "http://"+backend.Addr().String(), "127.0.0.1:0", time.Hour
	})
	leave, _ := p.slots.Extra(t.Context())
	caller, err := net.Dial("tcp", p.BaselineAddr())
	if err != nil {
		t.Fatal(err)
	}
	defer caller.Close()
	_, _ = io.WriteString(caller, line+rest)
	server, err := backend.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer server.Close()
	for _, want := range []string{line, rest} {
		got := make([]byte, 100)
		if n, err := server.Read(got); string(got[:n]) != want {
			t.Fatalf("the backend got %q, want %q: %v", got[:n], want, err)
		}
		if want == line {
			leave()
		}
	}
}

func TestAFewRefusalsOverHTTP1TeachTheBackendsLimit(t *testing.T) {
	t.Parallel()
	r := startRefusing(t, 8, false)
	for range 4 {
		r.crowd(0, func() bool { return false })
		time.Sleep(5 * slotLag)
	}
	eventually(t, "a call that is held and served", func() bool {
		began := time.Now()
		return r.crowd(0, func() bool { return time.Since(began) > 200*time.Millisecond })
	})
}
