// Package gctest speeds up tests that make much garbage and keep little.
package gctest

import (
	"runtime/debug"
	"testing"
)

// Main runs a package's tests, trading memory for fewer collections.
func Main(m *testing.M) {
	debug.SetGCPercent(800)
	debug.SetMemoryLimit(1 << 30)
	m.Run()
}
