package main

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/lanternfeed/ebb/internal/base/slowtest"
)

func TestLabSim(t *testing.T) {
	slowtest.Sweep(t)
	t.Parallel()
	file := writeFile(t, "short.yaml", "schema: 1\nname: short\nstory: No faults.\nseed: 1\nduration_s: 8\nwarmup_s: 4\n")
	out := filepath.Join(t.TempDir(), "out")
	sim := func(status int, words string, flags ...string) {
		t.Helper()
		expect(t, status, words, append([]string{"lab", "sim", "--out", out, "--hosts", "6", "--pairs", "1", file}, flags...)...)
	}

	sim(exitBadInput, "hosts", "--hosts", "2")
	sim(exitBadInput, "--pairs", "--pairs", "0")
	sim(exitBadInput, "--random-faults", "--random-faults=-1")
	sim(exitBadInput, "--duration", "--random-faults", "1", "--duration", "0.5")
	sim(exitBadInput, "round trip", "--round-trip=-1ms")
	sim(exitBadInput, "share the folder", file)
	sim(exitBadInput, "nowhere", "nowhere")
	if _, err := os.Stat(out); err == nil {
		t.Error("bad input made the output folder")
	}

	sim(0, "simulated")
	expect(t, 0, "PASS", "lab", "check", out)
	sim(exitBadInput, "already holds runs")
	sim(0, "2 of 2", "--overwrite", "--random-faults", "2", "--duration", "6")

	greedy := writeFile(t, "greedy.yaml", "schema: 1\nname: greedy\nseed: 1\nduration_s: 8\nwarmup_s: 4\nexpect: {harvest_min: 1}\n")
	sim(4, "greedy missed: harvest", greedy, "--round-trip", "2ms")
	expect(t, 0, "PASS", "lab", "check", filepath.Join(out, "short"))
}
