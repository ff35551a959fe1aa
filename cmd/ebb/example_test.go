//go:build linux

package main

import (
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime/debug"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/lanternfeed/ebb/internal/base/slowtest"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
	"github.com/lanternfeed/ebb/transport"
)

const exampleDir = "../../examples/triage/"

// buildExample builds with the test's own -race setting, so that it reuses what is already compiled.
func buildExample(t *testing.T) string {
	if lines := strings.Count(string(must(os.ReadFile(exampleDir+"main.go"))), "\n"); lines >= 150 {
		t.Errorf("the example has %d lines, and is meant to have under 150", lines)
	}
	info, _ := debug.ReadBuildInfo()
	race := slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
	binary := filepath.Join(t.TempDir(), "triage")
	if out, err := exec.Command("go", "build", "-race="+strconv.FormatBool(race), "-o", binary, exampleDir).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	return binary
}

func TestExampleFailsNoRequestWhenItsModelServersDie(t *testing.T) {
	slowtest.Sweep(t)
	t.Parallel()
	python := needProgram(t, "python3")
	var plain transport.Config
	pilot := startPilot(t, exampleDir+"ebb.yaml", plain)

	startModel := func(addr string) *process {
		_, port, _ := net.SplitHostPort(addr)
		return spawn(t, nil, python, exampleDir+"model_server.py", "--port", port)
	}
	startProxy := func(addr string) *process {
		return spawnEbb(t, "proxy", "--pool", "model", "--backend", "http://"+addr, "--slots", "8", "--relay", pilot.Relay,
			"--health", "/healthz", "--warmup", "/predict", "--warmup-body", exampleDir+"warmup.json", "--http", freeAddr())
	}
	firstAddr, secondAddr, serviceAddr := freeAddr(), freeAddr(), freeAddr()
	firstModel, firstProxy := startModel(firstAddr), startProxy(firstAddr)
	secondModel, secondProxy := startModel(secondAddr), startProxy(secondAddr)
	spawn(t, []string{"EBB_RELAYS=" + pilot.Relay}, buildExample(t), "-listen", serviceAddr)

	// served waits for 20 more requests that match the labels.
	served := func(labels string) {
		t.Helper()
		pattern := regexp.MustCompile(`(?m)^ebb_client_requests_total\{` + labels + `.*\} (\d+)$`)
		count := func() (n int) {
			_, text := fetch(http.DefaultClient, http.MethodGet, "http://"+serviceAddr+"/metrics", nil)
			for _, match := range pattern.FindAllStringSubmatch(text, -1) {
				n += must(strconv.Atoi(match[1]))
			}
			return n
		}
		goal := count() + 20
		eventually(t, "requests with "+labels, func() bool { return count() >= goal })
	}
	gates := func(n uint32) {
		t.Helper()
		awaitStatus(t, plain, []string{pilot.Server}, "the number of gates", func(s *pb.ClusterStatus) bool { return s.GetGates() == n })
	}
	const enhanced, baseline = `label="enhanced"`, `label="baseline"`

	eventually(t, "the service", func() bool {
		code, _ := fetch(http.DefaultClient, http.MethodGet, "http://"+serviceAddr+"/metrics", nil)
		return code == http.StatusOK
	})
	gates(2)
	load := spawn(t, nil, python, exampleDir+"send_tickets.py", "--service", "http://"+serviceAddr, "--ebb", pilot.HTTP, "--seconds", "600")
	served(enhanced)

	t.Log("a pod is reclaimed: SIGTERM for the model server and its proxy")
	firstModel.end(syscall.SIGTERM)
	if status := firstProxy.end(syscall.SIGTERM); status != 0 {
		t.Errorf("the proxy's exit status after SIGTERM is %d", status)
	}
	gates(1)
	served(enhanced)

	t.Log("the last model server is killed, and comes back")
	secondModel.end(syscall.SIGKILL)
	gates(0)
	served(baseline)
	startModel(secondAddr)
	served(enhanced)

	t.Log("its proxy is killed")
	secondProxy.end(syscall.SIGKILL)
	gates(0)
	served(baseline)

	status := load.end(syscall.SIGTERM)
	var got map[string]int
	load.firstJSON(&got)
	t.Log(got)
	if status != 0 || got["failed"] != 0 {
		t.Errorf("%d requests failed; exit status %d", got["failed"], status)
	}
	// The model routes every sample ticket rightly, and keywords do not.
	if got["enhanced_right"] != got["enhanced"] || got["baseline_right"] >= got["baseline"] {
		t.Errorf("the labels do not match the answers: %v", got)
	}
	if got["tokens"] == 0 || got["recorded"] != got["tokens"] {
		t.Errorf("%d of %d outcomes were recorded", got["recorded"], got["tokens"])
	}
}
