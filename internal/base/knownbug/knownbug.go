// Package knownbug marks the tests that are expected to fail, because their bug is still open.
package knownbug

import "testing"

// Shows ends the test of an open bug. It skips the test while the bug shows, and fails it once the bug is gone,
// so that the test becomes an ordinary one and the bug leaves the known issues.
func Shows(t testing.TB, shows bool, how string) {
	t.Helper()
	if shows {
		t.Skip("expected to fail: ", how)
	}
	t.Fatal("this known bug no longer shows, so assert that it is gone and delete its known issue: ", how)
}

// MayShow is Shows for a bug that shows only if a race or a close count goes its way. A run that misses it proves nothing.
func MayShow(t testing.TB, shows bool, how string) {
	t.Helper()
	if !shows {
		t.Skip("expected to fail, but it did not show in this run: ", how)
	}
	Shows(t, true, how)
}
