// Package slowtest marks the tests that a plain go test leaves to .ci/run, so as to end within 5 minutes on 2 cores.
package slowtest

import (
	"os"
	"testing"
)

// Sweep skips a test that computes for long, unless EBB_TEST_SWEEPS is set.
func Sweep(t *testing.T) {
	t.Helper()
	if os.Getenv("EBB_TEST_SWEEPS") == "" {
		t.Skip("it computes for long: set EBB_TEST_SWEEPS")
	}
}

// Alone skips a test that waits for plans to end by the default cutoff, unless EBB_TEST_ALONE is set.
func Alone(t *testing.T) {
	t.Helper()
	if os.Getenv("EBB_TEST_ALONE") == "" {
		t.Skip("it waits for minutes on cores that other tests fill: set EBB_TEST_ALONE")
	}
}
