//go:build linux

package main

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/lanternfeed/ebb/internal/base/slowtest"
)

func TestAPythonPlanLeavesBaselineItsInterpreter(t *testing.T) {
	slowtest.RealTime(t)
	const config = "pools: {here: {kind: local}}\nplans: {heavy: {mode: live, uses: {here: 3ms}}}\n"
	relay, agent := freeAddr(), freeAddr()
	spawnEbb(t, "server", "--bootstrap", "--config", writeFile(t, "ebb.yaml", config), "--data", t.TempDir(), "--listen", freeAddr(), "--relay-listen", relay, "--http", freeAddr())
	spawnEbb(t, "agent", "--relay", relay, "--listen", agent, "--http", freeAddr())
	app := exec.Command(needProgram(t, "python3"), "-B", "../../clients/python/tests/shared_interpreter.py")
	app.Env, app.Stderr = append(os.Environ(), "EBB_AGENT="+agent, "PYTHONPATH=../../clients/python/src"), t.Output()
	printed, err := app.Output()
	if err != nil {
		t.Fatal(err)
	}
	var ratio, null float64
	must(fmt.Sscan(string(printed), &ratio, &null))
	t.Logf("p99 is %.3f times that with no plan, and %.3f between two sets with none", ratio, null)
	if ratio > 1.1 {
		t.Fail()
	}
}

func TestTheAgentsSpanJoinsTheApplicationsTraceAndIsSentBeforeItEnds(t *testing.T) {
	const trace, parent = "sixteen bytes id", "8 bytes."
	exports := make(chan string, 8)
	collector := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { exports <- string(must(io.ReadAll(r.Body))) }))
	defer collector.Close()
	at := freeAddr()
	agent := spawn(t, []string{asEbb + "=1", "OTEL_EXPORTER_OTLP_ENDPOINT=" + collector.URL, "OTEL_TRACES_SAMPLER=parentbased_always_off"},
		must(os.Executable()), "agent", "--relay", freeAddr(), "--listen", at, "--http", freeAddr())
	app := spawn(t, []string{"EBB_AGENT=" + at, "PYTHONPATH=../../clients/python/src"}, needProgram(t, "python3"), "-B", "-c", fmt.Sprintf(`import ebb, time
with ebb.Client() as client:
    while client.do(ebb.Request(endpoint="home", traceparent="00-%x-%x-01"), lambda: time.sleep(0.02), {}).reason == "no_agent":
        pass`, trace, parent))
	if app.wait() != 0 || agent.end(syscall.SIGTERM) != 0 || len(exports) == 0 {
		t.Fatal("a process has failed, or no span was sent")
	}
	export := <-exports
	for _, want := range []string{trace, parent, "ebb-agent", "ebb.Do", "home", "no_lease"} {
		if !strings.Contains(export, want) {
			t.Errorf("%q lacks %q", export, want)
		}
	}
}

func TestTheAgentsMetricsCountTheRequestsThatItRefuses(t *testing.T) {
	t.Parallel()
	at, web := freeAddr(), freeAddr()
	spawnEbb(t, "agent", "--relay", freeAddr(), "--listen", at, "--http", web, "--max-requests", "1")
	spawn(t, []string{"EBB_AGENT=" + at, "PYTHONPATH=../../clients/python/src"}, needProgram(t, "python3"), "-B", "-c", `import ebb, time
with ebb.Client() as client:
    def do(baseline):
        return client.do(ebb.Request(endpoint="home"), baseline, {})
    while True:
        do(lambda: do(lambda: time.sleep(0.02)))`)
	counted := regexp.MustCompile(`(?m)^ebb_agent_refused_requests_total [1-9]`)
	eventually(t, "a refusal to be counted", func() bool {
		_, metrics := fetch(http.DefaultClient, http.MethodGet, "http://"+web+"/metrics", nil)
		return counted.MatchString(metrics)
	})
}

// The variables make it log a warning before it is ready.
func TestTheAgentOutlivesItsLogsReaderAndBadVariablesOfOpenTelemetry(t *testing.T) {
	t.Parallel()
	reader, log, err := os.Pipe()
	must(0, err)
	reader.Close()
	defer log.Close()
	for _, setting := range []string{"OTEL_EXPORTER_OTLP_PROTOCOL=grpc", "OTEL_RESOURCE_ATTRIBUTES=team=feed,"} {
		web := freeAddr()
		cmd := exec.Command(must(os.Executable()), "agent", "--relay", freeAddr(), "--listen", freeAddr(), "--http", web)
		cmd.Stderr = log
		agent := spawnCmd(t, []string{asEbb + "=1", "OTEL_EXPORTER_OTLP_ENDPOINT=http://" + freeAddr(), setting}, cmd)
		eventually(t, "the agent to be ready", func() bool {
			select {
			case <-agent.ended:
				t.Fatalf("with %s it ended with %v", setting, cmd.ProcessState)
			default:
			}
			status, _ := fetch(http.DefaultClient, http.MethodGet, "http://"+web+"/readyz", nil)
			return status == http.StatusOK
		})
	}
}
