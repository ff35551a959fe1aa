//go:build linux

package main

import (
	"context"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/ebbhttp"
	"github.com/lanternfeed/ebb/internal/base/slowtest"
	"github.com/lanternfeed/ebb/internal/ops/trialca/catest"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
	"github.com/lanternfeed/ebb/transport"
)

// trio is three servers under TLS, each with every role, and modelConfig in force.
type trio struct {
	t                   testing.TB
	issue               func(...transport.Role) transport.Config
	server, operator    transport.Config
	addrs, relays, dirs []string
	nodes               [3]*process
}

func startTrio(t testing.TB) *trio {
	c := &trio{t: t, issue: catest.New(t)}
	c.server, c.operator = c.issue(transport.Server), c.issue(transport.Operator)
	for range c.nodes {
		c.addrs, c.relays, c.dirs = append(c.addrs, freeAddr()), append(c.relays, freeAddr()), append(c.dirs, t.TempDir())
	}
	c.start()
	all := strings.Join(c.addrs, ",")
	for range 2 {
		expect(t, 0, "exists", "bootstrap", "--certs", c.operator.CertDir, "--controllers", all, "--ledgers", all)
	}
	c.operate("Change 1", "config", "apply", writeFile(t, "ebb.yaml", modelConfig), "--reason", "first")
	return c
}

func (c *trio) start() {
	all := strings.Join(c.addrs, ",")
	for i := range c.nodes {
		c.nodes[i] = spawnEbb(c.t, "server", "--certs", c.server.CertDir, "--data", c.dirs[i], "--controllers", all, "--ledgers", all,
			"--listen", c.addrs[i], "--relay-listen", c.relays[i], "--http", freeAddr())
	}
}

// operate runs a command that must succeed and say words.
func (c *trio) operate(words string, args ...string) {
	c.t.Helper()
	expect(c.t, 0, words, append(args, "--certs", c.operator.CertDir, "--server", strings.Join(c.addrs, ","), "--timeout", patience.String())...)
}

func TestStopHoldsThroughFailoverConfigurationAndRestart(t *testing.T) {
	slowtest.Sweep(t)
	t.Parallel()
	c := startTrio(t)
	model := startReplica(t, c.issue(transport.Gate), c.relays...)
	front := startService(t, c.issue(transport.Client), callOverHTTP, c.relays...)
	awaitMore(t, "enhanced replies", &front.enhanced, 20)

	c.operate("Confirmed at every gate (1)", "stop", "--wait", "--reason", "p99 is up")
	calls := model.calls.Load()
	// stillStopped counts only time in which work could flow: a leader, a leased gate and a leased client.
	stillStopped := func(when string) (leader int) {
		t.Helper()
		status := awaitStatus(t, c.operator, c.addrs, "everybody to be back", func(s *pb.ClusterStatus) bool {
			return s.GetGates() == 1 && s.GetClients() > 0 && front.Stats().LeaseLeft > 0
		})
		awaitMore(t, "requests", &front.requests, 400)
		if extra := model.calls.Load() - calls; extra != 0 || status.GetControls().GetStop().GetWhy() != "p99 is up" {
			t.Fatalf("%s: %d calls of extra work, with controls %v", when, extra, status.GetControls())
		}
		return slices.Index(c.addrs, status.GetLeader())
	}

	leader := stillStopped("after the stop")
	c.nodes[leader].end(syscall.SIGKILL)
	c.operate("still stopped", "config", "apply", writeFile(t, "ebb.yaml", strings.Replace(modelConfig, "v1", "v2", 1)))
	c.operate("unreachable", "members")
	stillStopped("after a failover and a new configuration")

	for _, node := range c.nodes {
		node.end(syscall.SIGKILL)
	}
	c.start()
	stillStopped("after every server restarted")
	c.operate(`STOPPED by "[operator]"`, "status")

	c.operate("resumed", "resume")
	awaitMore(t, "enhanced replies after the resume", &front.enhanced, 20)
}

func TestStopIsNotConfirmedWhileAHandlerRuns(t *testing.T) {
	slowtest.Sweep(t)
	t.Parallel()
	pilot := startPilot(t, writeFile(t, "ebb.yaml", modelConfig), transport.Config{})
	var entered atomic.Int64
	held, release := context.WithCancel(t.Context())
	defer release()
	ebbhttp.Register(startReplica(t, transport.Config{}, pilot.Relay).Gate, http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
		entered.Add(1)
		<-held.Done() // It heeds neither its context nor gate.Yield.
	}))
	startService(t, transport.Config{}, callOverHTTP, pilot.Relay)
	eventually(t, "a handler to start", func() bool { return entered.Load() > 0 })

	// Longer than a lease: the gate is in touch, so its old lease's end settles nothing.
	expect(t, exitFailed, "1 of 1 gates", "stop", "--wait", "--server", pilot.Server, "--timeout", "6s")
	expect(t, exitFailed, `of pool "model". If it is hung, restart`, "stop", "--wait", "--server", pilot.Server, "--timeout", "2s")
	release()
	expect(t, 0, "Confirmed at every gate (1)", "stop", "--wait", "--server", pilot.Server, "--timeout", patience.String())
}

// BenchmarkStop times `ebb stop --wait` from the start of its process: until the last extra work
// starts at any of 50 gates, and until it returns. Run it with -benchtime 10x.
func BenchmarkStop(b *testing.B) {
	c := startTrio(b)
	var (
		mu       sync.Mutex
		lastWork time.Time
	)
	asGate := c.issue(transport.Gate)
	for range 50 {
		ebbhttp.Register(startReplica(b, asGate, c.relays...).Gate, http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
			mu.Lock()
			defer mu.Unlock()
			lastWork = time.Now()
		}))
	}
	front := startService(b, c.issue(transport.Client), callOverHTTP, c.relays...)
	var worstWork, worstConfirm time.Duration
	for b.Loop() {
		awaitMore(b, "enhanced replies", &front.enhanced, 100)
		began := time.Now()
		c.operate("Confirmed at every gate (50)", "stop", "--wait")
		worstConfirm = max(worstConfirm, time.Since(began))
		time.Sleep(time.Second)
		mu.Lock()
		worstWork = max(worstWork, lastWork.Sub(began))
		mu.Unlock()
		c.operate("resumed", "resume")
	}
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(float64(worstWork.Milliseconds()), "worst-last-work-ms")
	b.ReportMetric(float64(worstConfirm.Milliseconds()), "worst-confirmed-ms")
}
