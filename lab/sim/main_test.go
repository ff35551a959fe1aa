package sim

import (
	"runtime/debug"
	"testing"
)

// These tests make much garbage and keep little, so they trade memory for fewer collections.
func TestMain(m *testing.M) {
	debug.SetGCPercent(800)
	debug.SetMemoryLimit(1 << 30)
	m.Run()
}
