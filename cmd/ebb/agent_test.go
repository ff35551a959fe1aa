//go:build linux

package main

import (
	"os"
	"os/exec"
	"strconv"
	"strings"
	"testing"

	"github.com/lanternfeed/ebb/internal/base/slowtest"
)

func TestAPythonPlanLeavesBaselineItsInterpreter(t *testing.T) {
	slowtest.Alone(t)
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
	if ratio := must(strconv.ParseFloat(strings.TrimSpace(string(printed)), 64)); ratio > 1.1 {
		t.Errorf("p99 is %.2f times that with no plan", ratio)
	}
}
