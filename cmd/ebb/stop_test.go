//go:build linux

package main

import (
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/lanternfeed/ebb/internal/trialca/catest"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
	"github.com/lanternfeed/ebb/transport"
)

func TestStopHoldsThroughFailoverConfigurationAndRestart(t *testing.T) {
	t.Parallel()
	issue := catest.New(t)
	server, operator := issue(transport.Server), issue(transport.Operator)
	addrs, relays := []string{freeAddr(), freeAddr(), freeAddr()}, []string{freeAddr(), freeAddr(), freeAddr()}
	all := strings.Join(addrs, ",")
	dirs, nodes := []string{t.TempDir(), t.TempDir(), t.TempDir()}, make([]*process, 3)
	start := func(i int) {
		nodes[i] = spawnEbb(t, "server", "--certs", server.CertDir, "--data", dirs[i], "--controllers", all, "--ledgers", all,
			"--listen", addrs[i], "--relay-listen", relays[i], "--http", freeAddr())
	}
	operate := func(words string, args ...string) {
		t.Helper()
		expect(t, 0, words, append(args, "--certs", operator.CertDir, "--server", all, "--timeout", patience.String())...)
	}
	for i := range nodes {
		start(i)
	}
	for range 2 {
		expect(t, 0, "exists", "bootstrap", "--certs", operator.CertDir, "--controllers", all, "--ledgers", all)
	}
	operate("Change 1", "config", "apply", writeFile(t, "ebb.yaml", modelConfig), "--reason", "first")
	model := startReplica(t, issue(transport.Gate), relays...)
	front := startService(t, issue(transport.Client), callOverHTTP, relays...)
	awaitMore(t, "enhanced replies", &front.enhanced, 20)

	operate("Confirmed at every gate (1)", "stop", "--wait", "--reason", "p99 is up")
	// What the gate had admitted before it confirmed may still reach its handler.
	eventually(t, "admitted work to end", func() bool {
		s := model.Stats()
		return s.Finished+s.Abandoned >= model.calls.Load()
	})
	calls := model.calls.Load()
	// stillStopped counts only time in which work could flow: a leader, a leased gate and a leased client.
	stillStopped := func(when string) (leader int) {
		t.Helper()
		status := awaitStatus(t, operator, addrs, "everybody to be back", func(s *pb.ClusterStatus) bool {
			return s.GetGates() == 1 && s.GetClients() > 0 && front.Stats().LeaseLeft > 0
		})
		awaitMore(t, "requests", &front.requests, 400)
		if extra := model.calls.Load() - calls; extra != 0 || status.GetControls().GetStop().GetWhy() != "p99 is up" {
			t.Fatalf("%s: %d calls of extra work, with controls %v", when, extra, status.GetControls())
		}
		return slices.Index(addrs, status.GetLeader())
	}

	leader := stillStopped("after the stop")
	nodes[leader].end(syscall.SIGKILL)
	operate("still stopped", "config", "apply", writeFile(t, "ebb.yaml", strings.Replace(modelConfig, "v1", "v2", 1)))
	operate("unreachable", "members")
	stillStopped("after a failover and a new configuration")

	for _, node := range nodes {
		node.end(syscall.SIGKILL)
	}
	for i := range nodes {
		start(i)
	}
	stillStopped("after every server restarted")
	operate(`STOPPED by "[operator]"`, "status")

	operate("resumed", "resume")
	awaitMore(t, "enhanced replies after the resume", &front.enhanced, 20)
}
