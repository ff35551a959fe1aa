// Package slowtest marks the tests that a plain go test leaves to .ci/run, so as to end within 3 minutes on 2 cores.
package slowtest

import (
	"flag"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/lanternfeed/ebb/internal/base/virtual"
)

// Sweep skips a test that computes or waits for long, unless EBB_TEST_SWEEPS is set.
func Sweep(t *testing.T) {
	t.Helper()
	if os.Getenv("EBB_TEST_SWEEPS") == "" {
		t.Skip("it takes long: set EBB_TEST_SWEEPS")
	}
}

// Seeds returns how many of a test's n seeds to run: one, unless EBB_TEST_SWEEPS is set.
func Seeds(n uint64) uint64 {
	if os.Getenv("EBB_TEST_SWEEPS") == "" {
		return min(n, 1)
	}
	return n
}

// Alone skips a test that fills several cores with real processes, unless EBB_TEST_ALONE is set.
func Alone(t *testing.T) {
	t.Helper()
	if os.Getenv("EBB_TEST_ALONE") == "" {
		t.Skip("it waits for minutes on cores that other tests fill: set EBB_TEST_ALONE")
	}
}

// RealTime skips a claim about real milliseconds, which only a quiet machine can judge. bench/realtime runs those.
func RealTime(t *testing.T) {
	t.Helper()
	if os.Getenv(realTime) == "" {
		t.Skip("it needs a quiet machine: run bench/realtime")
	}
}

const realTime = "EBB_TEST_REAL_TIME"

// AssumeCalm is virtual.AssumeCalm, except for benchmarks and bench/realtime. Call it first in TestMain of a package that tests wiring.
func AssumeCalm() {
	if slices.ContainsFunc(os.Args, func(arg string) bool { return strings.HasPrefix(arg, "-test.bench") }) {
		_ = os.Setenv(realTime, "1") // The processes that it starts must know too.
	}
	if os.Getenv(realTime) == "" {
		virtual.AssumeCalm()
	}
}

// Race reports whether the race detector is on.
func Race() bool {
	info, _ := debug.ReadBuildInfo()
	return slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
}

// Overlap lets eight parallel tests run at once on fewer cores. Call it in TestMain of a package whose tests mostly wait.
// It does nothing when the long tests run, since they fill the cores. A -parallel flag is parsed later, and wins.
func Overlap() {
	if os.Getenv("EBB_TEST_SWEEPS") != "" {
		return
	}
	if err := flag.Set("test.parallel", strconv.Itoa(max(8, runtime.GOMAXPROCS(0)))); err != nil {
		panic(err)
	}
}
