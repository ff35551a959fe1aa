//go:build linux

package main

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternfeed/ebb"
	"github.com/lanternfeed/ebb/ebbhttp"
	"github.com/lanternfeed/ebb/gate"
	"github.com/lanternfeed/ebb/internal/ops/admin"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
	"github.com/lanternfeed/ebb/transport"
)

// modelConfig waits long for the plan, so that a busy machine still enhances some replies.
const modelConfig = `
pools: {model: {kind: opportunistic}}
endpoints: {home: {cutoff: 500ms, allow_slower_p99: true}}
plans: {better: {version: v1, uses: {model: 2ms}, draws: {rows: 1}, mode: live, users: 100%}}
caps: {rows: 100000/s}
`

var quiet = slog.New(slog.DiscardHandler)

// startPilot runs one server with every role.
func startPilot(t testing.TB, configFile string, as transport.Config) (addrs serverAddrs) {
	t.Helper()
	spawnEbb(t, "server", "--json", "--bootstrap", "--config", configFile, "--data", t.TempDir(), "--certs", as.CertDir,
		"--listen", freeAddr(), "--relay-listen", freeAddr(), "--http", freeAddr()).firstJSON(&addrs)
	logStatusOnFailure(t, as, addrs.Server)
	return addrs
}

func logStatusOnFailure(t testing.TB, as transport.Config, server string) {
	t.Cleanup(func() {
		if t.Failed() {
			status := spawnEbb(t, "status", "--server", server, "--certs", as.CertDir)
			status.wait()
			t.Log(status.stdout.String())
		}
	})
}

// awaitStatus waits for the leader's status to be as wanted.
func awaitStatus(t testing.TB, as transport.Config, servers []string, what string, wanted func(*pb.ClusterStatus) bool) (status *pb.ClusterStatus) {
	t.Helper()
	cluster := must(admin.Dial(as, servers))
	defer cluster.Close()
	eventually(t, what, func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		var err error
		status, err = cluster.Status(ctx)
		return err == nil && wanted(status)
	})
	return status
}

// replica is a gate of the pool "model" that counts the extra work it is given.
type replica struct {
	*gate.Gate
	calls atomic.Int64
}

func startReplica(t testing.TB, as transport.Config, relays ...string) *replica {
	r := &replica{Gate: must(gate.New(gate.Config{Pool: "model", NoInterceptors: true, Slots: 4, Relays: relays, Transport: as, Logger: quiet}))}
	t.Cleanup(func() { r.Close() })
	ebbhttp.Register(r.Gate, http.HandlerFunc(func(http.ResponseWriter, *http.Request) { r.calls.Add(1) }))
	return r
}

// service is a client under steady load until its test ends.
type service struct {
	*ebb.Client
	requests, enhanced atomic.Int64
	token              atomic.Pointer[string]
}

func callOverHTTP(ctx context.Context) error {
	resp, err := ebbhttp.Stage("model").RoundTrip(must(http.NewRequestWithContext(ctx, http.MethodPost, "http://model/predict", nil)))
	if err != nil {
		return err
	}
	return resp.Body.Close()
}

func startService(t testing.TB, as transport.Config, call func(context.Context) error, relays ...string) *service {
	return startServiceOf(t, ebb.Config{Relays: relays, Transport: as, Logger: quiet}, call)
}

func startServiceOf(t testing.TB, cfg ebb.Config, call func(context.Context) error) *service {
	s := &service{Client: must(ebb.New(cfg))}
	baseline := func(context.Context) (ebb.Label, error) { time.Sleep(20 * time.Millisecond); return ebb.Baseline, nil }
	plans := ebb.Plans[ebb.Label]{"better": func(ctx context.Context) (ebb.Label, error) { return ebb.Enhanced, call(ctx) }}
	var callers sync.WaitGroup
	for range 6 {
		callers.Go(func() {
			for t.Context().Err() == nil {
				res, err := ebb.Do(context.Background(), s.Client, ebb.Request{Endpoint: "home", User: fmt.Sprint(rand.Int())}, baseline, plans)
				if err != nil || res.Value != res.Label {
					t.Errorf("reply %+v, error %v", res, err)
					return
				}
				s.requests.Add(1)
				if res.Label == ebb.Enhanced {
					s.enhanced.Add(1)
				}
				if res.Token != "" {
					s.token.Store(&res.Token)
				}
			}
		})
	}
	t.Cleanup(func() { callers.Wait(); s.Close() })
	return s
}

// awaitMore waits for a counter to rise by n.
func awaitMore(t testing.TB, what string, counter *atomic.Int64, n int64) {
	t.Helper()
	goal := counter.Load() + n
	eventually(t, what, func() bool { return counter.Load() >= goal })
}

// webClient checks servers as curl would, with trust's CA, and presents as's certificate if it has one.
func webClient(trust, as transport.Config) *http.Client {
	secure := &tls.Config{RootCAs: x509.NewCertPool()}
	secure.RootCAs.AppendCertsFromPEM(must(os.ReadFile(filepath.Join(trust.CertDir, transport.CAFile))))
	if as.CertDir != "" {
		secure.Certificates = []tls.Certificate{must(tls.LoadX509KeyPair(filepath.Join(as.CertDir, transport.CertFile), filepath.Join(as.CertDir, transport.KeyFile)))}
	}
	return &http.Client{Transport: &http.Transport{TLSClientConfig: secure, DisableKeepAlives: true}, Timeout: patience}
}
