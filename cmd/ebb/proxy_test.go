//go:build linux

package main

import (
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"regexp"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/health"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/lanternfeed/ebb"
	"github.com/lanternfeed/ebb/ebbhttp"
	"github.com/lanternfeed/ebb/internal/base/slowtest"
	"github.com/lanternfeed/ebb/internal/ops/trialca/catest"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
	"github.com/lanternfeed/ebb/transport"
)

func TestProxyHoldsSlotsUntilTheBackendAnswers(t *testing.T) {
	slowtest.Sweep(t)
	t.Parallel()
	var (
		extra, warmups atomic.Int64
		answer         = make(chan struct{})
	)
	backend := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		switch {
		case r.URL.Path == "/warm":
			warmups.Add(1)
		case r.Header.Get(ebbhttp.ExtraHeader) != "":
			if extra.Add(1); warmups.Load() < 5 {
				t.Error("work arrived before the warm-up had ended")
			}
			select { // deaf to the caller's cancellation
			case <-answer:
			case <-t.Context().Done():
			}
		}
	}))
	t.Cleanup(backend.Close)
	var plain transport.Config
	pilot := startPilot(t, writeFile(t, "ebb.yaml", modelConfig), plain)
	var addrs proxyAddrs
	spawnEbb(t, "proxy", "--json", "--pool", "model", "--backend", backend.URL, "--slots", "3", "--keep-free", "1", "--timeout", "10m",
		"--warmup", "/warm", "--warmup-count", "5", "--relay", pilot.Relay, "--http", freeAddr(), "--baseline", freeAddr()).firstJSON(&addrs)
	front := startService(t, plain, callOverHTTP, pilot.Relay)

	eventually(t, "the slots to fill", func() bool { return extra.Load() >= 2 })
	eventually(t, "their callers to give up, and more to try", func() bool {
		ended := map[ebb.Reason]uint64{}
		for _, count := range front.Stats().Requests {
			ended[count.Reason] += count.N
		}
		return ended["late"] >= 2 && ended["refused"] >= 10
	})
	if n := extra.Load(); n != 2 {
		t.Errorf("the backend has %d calls of extra work, with 2 slots for them", n)
	}
	forged := must(http.NewRequest(http.MethodPost, "http://"+addrs.Baseline, nil))
	forged.Header.Set(ebbhttp.ExtraHeader, "1")       // were it passed on, the backend would never answer
	forged.Header.Set("Sec-Fetch-Site", "cross-site") // for the backend to judge
	resp, err := (&http.Client{Timeout: patience}).Do(forged)
	if err != nil {
		t.Fatal(err)
	}
	if resp.Body.Close(); resp.StatusCode != http.StatusOK {
		t.Errorf("baseline, while extra work fills its slots: %s", resp.Status)
	}

	close(answer)
	awaitMore(t, "enhanced replies", &front.enhanced, 10)
}

func TestAStopHoldsBackAProxysWarmUp(t *testing.T) {
	slowtest.Sweep(t)
	t.Parallel()
	warmed, warm := context.WithCancel(t.Context())
	defer warm()
	backend := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { warm() }))
	t.Cleanup(backend.Close)
	pilot := startPilot(t, writeFile(t, "ebb.yaml", modelConfig), transport.Config{})
	expect(t, 0, "", "stop", "--server", pilot.Server)
	var addrs proxyAddrs
	spawnEbb(t, "proxy", "--json", "--pool", "model", "--backend", backend.URL, "--slots", "2", "--warmup", "/warm", "--relay", pilot.Relay, "--http", freeAddr()).firstJSON(&addrs)
	eventually(t, "readiness", func() bool {
		code, _ := fetch(http.DefaultClient, http.MethodGet, addrs.HTTP+"/readyz", nil)
		return code == http.StatusOK
	})
	if warmed.Err() != nil {
		t.Fatal("the proxy warmed up during a stop")
	}
	expect(t, 0, "", "resume", "--server", pilot.Server)
	eventually(t, "the warm-up", func() bool { return warmed.Err() != nil })
}

func TestAProxysReadinessIsItsBackendsCheck(t *testing.T) {
	t.Parallel()
	var draining atomic.Bool
	backend := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		if draining.Load() {
			w.WriteHeader(http.StatusServiceUnavailable)
		}
	}))
	t.Cleanup(backend.Close)
	var addrs proxyAddrs
	spawnEbb(t, "proxy", "--json", "--pool", "model", "--backend", backend.URL, "--slots", "2", "--health", "/health",
		"--relay", freeAddr(), "--http", freeAddr(), "--baseline", freeAddr()).firstJSON(&addrs)
	for _, want := range []int{http.StatusOK, http.StatusServiceUnavailable, http.StatusOK} {
		draining.Store(want != http.StatusOK)
		eventually(t, http.StatusText(want), func() bool {
			code, _ := fetch(http.DefaultClient, http.MethodGet, addrs.HTTP+"/readyz", nil)
			return code == want
		})
	}
}

const proxyUnheard = "Confirmed at 0 of 1 gates"

// stopThatNamesACall returns an `ebb stop --wait` that is waiting for a call at the only proxy, whose --http is web.
// A stop may end before that only as unheard, and only if the proxy's lease may have run out, as on a machine that stalls.
func stopThatNamesACall(t *testing.T, server, web string) *process {
	t.Helper()
	start := func() *process {
		return spawnEbb(t, "stop", "--wait", "--server", server, "--timeout", patience.String())
	}
	leasedUntil, lapsed := leaseEnd(web), false
	stop := start()
	eventually(t, "a stop to name the proxy", func() bool {
		said, renewed := stop.stdout.String(), leaseEnd(web)
		lapsed, leasedUntil = lapsed || time.Now().After(leasedUntil), renewed
		if lapsed && strings.Contains(said, proxyUnheard) {
			stop, lapsed = start(), false
		} else if strings.Contains(said, "Confirmed") {
			t.Fatalf("with a call in the backend: %s", said)
		}
		return strings.Contains(stop.stderr.String(), "A call has yet to end")
	})
	return stop
}

// leaseEnd returns a time until which a proxy surely has a lease. It is past if there is none.
func leaseEnd(web string) time.Time {
	asked := time.Now()
	_, page := fetch(http.DefaultClient, http.MethodGet, "http://"+web+"/metrics", nil)
	left := regexp.MustCompile(`(?m)^ebb_gate_lease_left_seconds\S* (\S+)$`).FindStringSubmatch(page)
	if left == nil {
		return asked
	}
	return asked.Add(time.Duration(must(strconv.ParseFloat(left[1], 64)) * float64(time.Second)))
}

func TestAStopWaitsForAProxysWarmUpCall(t *testing.T) {
	slowtest.Sweep(t)
	t.Parallel()
	begun, begin := context.WithCancel(t.Context())
	defer begin()
	answered, answer := context.WithCancel(t.Context())
	defer answer()
	backend := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { begin(); <-answered.Done() }))
	t.Cleanup(backend.Close)
	pilot := startPilot(t, writeFile(t, "ebb.yaml", modelConfig), transport.Config{})
	web := freeAddr()
	proxy := spawnPausable(t, "proxy", "--pool", "model", "--backend", backend.URL, "--slots", "2", "--warmup", "/warm", "--timeout", "1h", "--relay", pilot.Relay, "--http", web)
	defer signalAll(syscall.SIGCONT, proxy)
	eventually(t, "the warm-up", func() bool { return begun.Err() != nil })
	stop := stopThatNamesACall(t, pilot.Server, web)
	signalAll(syscall.SIGSTOP, proxy)
	if stop.wait(); !strings.Contains(stop.stdout.String(), proxyUnheard) {
		t.Fatalf("with a call behind a proxy that is paused: %s%s", stop.stdout.String(), stop.stderr.String())
	}
	signalAll(syscall.SIGCONT, proxy)
	stop = stopThatNamesACall(t, pilot.Server, web)
	if answer(); stop.wait() != 0 {
		t.Errorf("after the call: %s", stop.stderr.String())
	}
}

func TestAStopWaitsForACallThatTheProxyHasTakenForHung(t *testing.T) {
	slowtest.Sweep(t)
	t.Parallel()
	answered, answer := context.WithCancel(t.Context())
	defer answer()
	backend := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { <-answered.Done() }))
	t.Cleanup(backend.Close)
	pilot := startPilot(t, writeFile(t, "ebb.yaml", modelConfig), transport.Config{})
	web := freeAddr()
	proxy := spawnEbb(t, "proxy", "--pool", "model", "--backend", backend.URL, "--slots", "1", "--timeout", "1s", "--relay", pilot.Relay, "--http", web)
	startService(t, transport.Config{}, callOverHTTP, pilot.Relay)
	eventually(t, "a hung call", func() bool { return strings.Contains(proxy.stderr.String(), "a hung call keeps its slot") })
	stop := stopThatNamesACall(t, pilot.Server, web)
	if answer(); stop.wait() != 0 {
		t.Errorf("after the call: %s", stop.stderr.String())
	}
}

func TestALongOutageLeavesNoHungReplicaReady(t *testing.T) {
	slowtest.Sweep(t)
	t.Parallel()
	server := spawnPausable(t, "server", "--json", "--bootstrap", "--config", writeFile(t, "ebb.yaml", modelConfig), "--data", t.TempDir(),
		"--listen", freeAddr(), "--relay-listen", freeAddr(), "--http", freeAddr())
	var pilot serverAddrs
	server.firstJSON(&pilot)
	defer signalAll(syscall.SIGCONT, server)
	startHung := func(more ...string) (ready func() bool) {
		var addrs proxyAddrs
		// A proxy that has had no lease for its first 3 s is excused from its warm-up, so such a start does not count.
		// Each try has its own backend, or it would inherit the last one's hung call.
		eventually(t, "a prompt start", func() bool {
			backend := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { <-t.Context().Done() }))
			t.Cleanup(backend.Close)
			began, web := time.Now(), freeAddr()
			proxy := spawnEbb(t, append([]string{"proxy", "--json", "--pool", "model", "--backend", backend.URL, "--slots", "2", "--warmup", "/warm",
				"--timeout", "300ms", "--relay", pilot.Relay, "--http", web}, more...)...)
			eventually(t, "its port", func() bool { // Those 3 s begin only once that is open.
				asked := time.Now()
				conn, err := net.Dial("tcp", web)
				if err != nil {
					began = asked
					return false
				}
				return conn.Close() == nil
			})
			proxy.firstJSON(&addrs)
			eventually(t, "a warm-up to hang", func() bool { return strings.Contains(proxy.stderr.String(), "had no answer") })
			if time.Since(began) < 3*time.Second {
				return true
			}
			proxy.end(syscall.SIGKILL)
			return false
		})
		return func() bool {
			code, _ := fetch(http.DefaultClient, http.MethodGet, addrs.HTTP+"/readyz", nil)
			return code == http.StatusOK
		}
	}
	aloneIsReady, sharedIsReady := startHung(), startHung("--baseline", "127.0.0.1:0")
	signalAll(syscall.SIGSTOP, server)
	time.Sleep(time.Minute) // That is how long a failed warm-up stands.
	eventually(t, "a shared backend to be given baseline again", sharedIsReady)
	for range 20 {
		if time.Sleep(100 * time.Millisecond); aloneIsReady() {
			t.Fatal("a hung replica with no baseline is ready")
		}
	}
	signalAll(syscall.SIGCONT, server)
	eventually(t, "the shared backend to be found hung", func() bool { return !sharedIsReady() })
}

func TestProxyInFrontOfGRPCUnderTLS(t *testing.T) {
	slowtest.Sweep(t)
	t.Parallel()
	// The health service stands in for a model too: the proxy reads no payload.
	model, marked := health.NewServer(), new(atomic.Int64)
	model.SetServingStatus("question", healthpb.HealthCheckResponse_NOT_SERVING)
	backend := grpc.NewServer(grpc.UnaryInterceptor(func(ctx context.Context, in any, _ *grpc.UnaryServerInfo, next grpc.UnaryHandler) (any, error) {
		if md, _ := metadata.FromIncomingContext(ctx); len(md.Get(ebbhttp.ExtraHeader)) == 1 && len(md.Get("trace")) == 1 {
			marked.Add(1)
		}
		_, _ = grpc.SetHeader(ctx, metadata.Pairs("version", "7")), grpc.SetTrailer(ctx, metadata.Pairs("cost", "1"))
		return next(ctx, in)
	}))
	healthpb.RegisterHealthServer(backend, model)
	l := must(net.Listen("tcp", "127.0.0.1:0"))
	go func() { _ = backend.Serve(l) }()
	t.Cleanup(backend.Stop)
	ask := func(ctx context.Context, conn grpc.ClientConnInterface, service string) error {
		ctx = metadata.AppendToOutgoingContext(ctx, "trace", "7")
		var header, trailer metadata.MD
		reply, err := healthpb.NewHealthClient(conn).Check(ctx, &healthpb.HealthCheckRequest{Service: service}, grpc.Header(&header), grpc.Trailer(&trailer), grpc.UseCompressor("gzip"))
		if err == nil && (reply.GetStatus() != healthpb.HealthCheckResponse_NOT_SERVING || len(header["version"]) != 1 || len(trailer["cost"]) != 1) {
			t.Errorf("the answer changed on its way: %v, %v, %v", header, reply, trailer)
		}
		return err
	}

	issue := catest.New(t)
	client, gate, viewer := issue(transport.Client), issue(transport.Gate), issue(transport.Viewer)
	pilot := startPilot(t, writeFile(t, "ebb.yaml", modelConfig), issue(transport.Server))
	var addrs proxyAddrs
	spawnEbb(t, "proxy", "--json", "--pool", "model", "--backend", "grpc://"+l.Addr().String(), "--slots", "8", "--certs", gate.CertDir,
		"--warmup", healthpb.Health_Check_FullMethodName, "--relay", pilot.Relay, "--http", freeAddr(), "--baseline", freeAddr()).firstJSON(&addrs)
	front := startService(t, client, func(ctx context.Context) error { return ask(ctx, ebb.Stage(ctx, "model"), "question") }, pilot.Relay)
	awaitMore(t, "enhanced replies", &front.enhanced, 10)
	if marked.Load() < 10 {
		t.Errorf("%d calls carried the caller's metadata and the mark", marked.Load())
	}

	through := must(client.GRPCClient(addrs.Baseline, transport.Gate))
	defer through.Close()
	if err := ask(t.Context(), through, "question"); err != nil {
		t.Errorf("baseline: %v", err)
	}
	if err := ask(t.Context(), through, "unknown"); status.Code(err) != codes.NotFound {
		t.Errorf("baseline's error: %v, want NotFound", err)
	}

	call := func(as transport.Config, method, path string, want int) {
		t.Helper()
		if got, body := fetch(webClient(viewer, as), method, addrs.HTTP+path, nil); got != want {
			t.Fatalf("%s %s with certificates %q: %d %s, want %d", method, path, as.CertDir, got, strings.TrimSpace(body), want)
		}
	}
	gates := func(n uint32) {
		t.Helper()
		awaitStatus(t, viewer, []string{pilot.Server}, "the number of gates", func(s *pb.ClusterStatus) bool { return s.GetGates() == n })
	}
	var anonymous transport.Config
	call(anonymous, http.MethodPost, "/reclaim", http.StatusForbidden)
	call(issue(everyRoleBut(transport.Gate, transport.Operator)...), http.MethodPost, "/reclaim", http.StatusForbidden)
	call(anonymous, http.MethodGet, "/readyz", http.StatusOK)
	call(gate, http.MethodPost, "/reclaim", http.StatusNoContent)
	call(anonymous, http.MethodGet, "/readyz", http.StatusServiceUnavailable)
	gates(0)
	call(gate, http.MethodPost, "/resume", http.StatusNoContent)
	gates(1)
	model.SetServingStatus("", healthpb.HealthCheckResponse_NOT_SERVING)
	gates(0)
}

// BenchmarkProxyBaseline times one 1 KiB request at a time, to the backend and through the proxy.
func BenchmarkProxyBaseline(b *testing.B) {
	backend := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { _, _ = w.Write(must(io.ReadAll(r.Body))) }))
	b.Cleanup(backend.Close)
	var addrs proxyAddrs
	spawnEbb(b, "proxy", "--json", "--pool", "model", "--backend", backend.URL, "--slots", "8", "--relay", freeAddr(),
		"--http", freeAddr(), "--baseline", freeAddr()).firstJSON(&addrs)
	body := strings.Repeat("x", 1024)
	for name, url := range map[string]string{"direct": backend.URL, "proxied": "http://" + addrs.Baseline} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				if _, echo := fetch(http.DefaultClient, http.MethodPost, url, strings.NewReader(body)); echo != body {
					b.Fatal(echo)
				}
			}
		})
	}
}
