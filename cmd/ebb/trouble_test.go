//go:build linux

package main

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/lanternfeed/ebb"
	"github.com/lanternfeed/ebb/ebbhttp"
	"github.com/lanternfeed/ebb/gate"
	"github.com/lanternfeed/ebb/internal/base/slowtest"
	"github.com/lanternfeed/ebb/internal/ops/admin"
	"github.com/lanternfeed/ebb/internal/wire/lanewire"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
	"github.com/lanternfeed/ebb/transport"
)

// awaitCause waits until one kind of constraint keeps most requests from the plan, and quotes the words.
func awaitCause(t *testing.T, server, kind, words string) {
	t.Helper()
	cluster := must(admin.Dial(transport.Config{}, []string{server}))
	defer cluster.Close()
	var why *pb.Explanation
	defer func() { t.Log("explain last gave ", why) }()
	eventually(t, "explain to give "+words, func() bool {
		why, _ = cluster.Explain(t.Context(), "better")
		first := why.GetConstraints()
		return len(first) > 0 && first[0].Kind == kind && first[0].Share > 0.5 && strings.Contains(first[0].Detail, words)
	})
	t.Log(expect(t, 0, words, "explain", "--plan", "better", "--server", server))
	t.Log(expect(t, 0, words, "status", "--server", server))
}

// A cell would borrow a replica, but is lent no reserved host.
func TestACellThatHasLostItsGatesIsExplained(t *testing.T) {
	slowtest.Alone(t)
	t.Parallel()
	pilot := startPilot(t, writeFile(t, "ebb.yaml", strings.Replace(modelConfig, "opportunistic", "reserved", 1)), transport.Config{})
	relays, gates := []string{pilot.Relay}, map[string]*gate.Gate{}
	for _, cell := range []string{"east", "west"} {
		gates[cell] = must(gate.New(gate.Config{Pool: "model", NoInterceptors: true, Cell: cell, Slots: 32, Relays: relays, Logger: quiet}))
		defer gates[cell].Close()
		ebbhttp.Register(gates[cell], http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	}
	var fronts []*service
	for _, cell := range []string{"east", "east", "east", "west"} {
		fronts = append(fronts, startServiceOf(t, ebb.Config{Relays: relays, Cell: cell, Logger: quiet}, callOverHTTP))
	}
	for _, front := range fronts {
		awaitMore(t, "replies from each cell's gate", &front.enhanced, 20)
	}
	_ = gates["east"].Close()

	cluster := must(admin.Dial(transport.Config{}, []string{pilot.Server}))
	defer cluster.Close()
	count := func() (hostless, all float64) {
		for _, front := range fronts {
			for _, c := range front.Stats().Requests {
				if all += float64(c.N); c.Reason == "no_capacity" {
					hostless += float64(c.N)
				}
			}
		}
		return hostless, all
	}
	eventually(t, "explain to blame the gates for the requests that find no host", func() bool {
		hostlessBefore, allBefore := count()
		awaitMore(t, "requests", &fronts[0].requests, 300)
		hostless, all := count()
		share := (hostless - hostlessBefore) / (all - allBefore)
		why, _ := cluster.Explain(t.Context(), "better")
		t.Logf("%.2f of requests found no host, and explain gives %v", share, why)
		causes := why.GetConstraints()
		return share > 0.5 && len(causes) > 0 && causes[0].Kind == "gates" && strings.Contains(causes[0].Detail, "No host") && causes[0].Share > 0.75*share
	})
	t.Log(expect(t, 0, "No host", "explain", "--plan", "better", "--server", pilot.Server))
}

func TestAModelThatAnswers404ReadsAsThat(t *testing.T) {
	slowtest.Sweep(t)
	t.Parallel()
	var mended atomic.Bool
	backend := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/predict" && !mended.Load() {
			http.Error(w, "no model 100%s\x1b[2J\xff", http.StatusNotFound)
		}
	}))
	t.Cleanup(backend.Close)
	var plain transport.Config
	pilot := startPilot(t, writeFile(t, "ebb.yaml", modelConfig), plain)
	spawnEbb(t, "proxy", "--pool", "model", "--backend", backend.URL, "--slots", "8", "--relay", pilot.Relay, "--http", freeAddr())
	front := startService(t, plain, func(ctx context.Context) error {
		resp, err := ebbhttp.Stage("model").RoundTrip(must(http.NewRequestWithContext(ctx, http.MethodPost, "http://model/predict", nil)))
		if err != nil {
			return err
		}
		defer resp.Body.Close()
		if resp.StatusCode != http.StatusOK {
			return errors.New(resp.Status + ": " + string(must(io.ReadAll(resp.Body))))
		}
		return nil
	}, pilot.Relay)

	awaitCause(t, pilot.Server, "failure", `404 Not Found: no model 100%s\x1b[2J?`)
	if out := expect(t, 0, "404", "explain", "--plan", "better", "--server", pilot.Server); strings.Contains(out, "more valuable") {
		t.Errorf("explain blames other work, and there is none:\n%s", out)
	}
	if got := front.Stats().Failures; len(got) != 1 || got[0].Cause != "error" {
		t.Errorf("the client counted %+v", got)
	}
	for _, line := range []string{"ebb_dispatcher_cells 1\n", "ebb_dispatcher_clients 1\n", `ebb_dispatcher_verdicts_total{verdict="no_host"} `, `ebb_plan_failing_ratio{plan="better"} `} {
		eventually(t, "the metrics to give "+line, func() bool {
			_, page := fetch(http.DefaultClient, http.MethodGet, pilot.HTTP+"/metrics", nil)
			return strings.Contains(page, line) && !strings.Contains(page, line+"0\n")
		})
	}

	mended.Store(true)
	awaitStatus(t, plain, []string{pilot.Server}, "the failures to fade", func(s *pb.ClusterStatus) bool {
		troubles := s.GetPolicy().GetPlans()[0].GetTroubles()
		return len(troubles) == 0 || troubles[0].OfAttempts < 0.1
	})
}

func TestAGateThatNoDispatcherReachesIsExplained(t *testing.T) {
	slowtest.Sweep(t)
	t.Parallel()
	pilot := startPilot(t, writeFile(t, "ebb.yaml", modelConfig), transport.Config{})
	g := must(gate.New(gate.Config{Pool: "model", NoInterceptors: true, Slots: 4, Advertise: freeAddr(), Relays: []string{pilot.Relay}, Logger: quiet}))
	defer g.Close()
	startService(t, transport.Config{}, callOverHTTP, pilot.Relay)
	awaitCause(t, pilot.Server, "dispatcher", "reaches none of the cell's gates")
}

func TestAClientWithNoDispatcherIsExplained(t *testing.T) {
	slowtest.Sweep(t)
	t.Parallel()
	pilot := startPilot(t, writeFile(t, "ebb.yaml", modelConfig), transport.Config{})
	startReplica(t, transport.Config{}, pilot.Relay)
	// The connection for the lease is the only one that does not open with a dispatcher's hello.
	front := startService(t, transport.Config{Wrap: func(conn net.Conn, _ string) net.Conn { return &noDispatch{Conn: conn} }}, callOverHTTP, pilot.Relay)
	awaitCause(t, pilot.Server, "dispatcher", "a firewall")
	var reasons []ebb.Reason
	for _, count := range front.Stats().Requests {
		reasons = append(reasons, count.Reason)
	}
	if !slices.Contains(reasons, "no_dispatcher") {
		t.Errorf("the client's reasons are %v", reasons)
	}
}

type noDispatch struct {
	net.Conn
	passed, barred atomic.Bool
}

func (c *noDispatch) Write(p []byte) (int, error) {
	if !c.passed.Swap(true) && p[4] == lanewire.DispatchHello {
		c.barred.Store(true)
		return 0, c.Close()
	}
	return c.Conn.Write(p)
}

func (c *noDispatch) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if c.barred.Load() {
		return 0, errors.New("a firewall")
	}
	return n, err
}
