package ebb_test

import (
	"bytes"
	"context"
	"os"
	"os/exec"
	"testing"

	"github.com/lanternfeed/ebb"
	"github.com/lanternfeed/ebb/ebbtest"
)

// These tests are expected to fail. Each shows a limit that docs/guarantees.md states, and is skipped while it stands.

func expectedToFail(t *testing.T, failed bool, how string) {
	t.Helper()
	if failed {
		t.Skip("expected to fail: ", how)
	}
	t.Error("the limit is gone: make this an ordinary test, and change the documents")
}

func TestAPlanThatReturnsBeforeItsGoroutineHasCalledIsNotServed(t *testing.T) {
	replied := make(chan struct{})
	got := do(t, ebbtest.Enhanced(t, "better", slowStages{}), func(ctx context.Context) (string, error) {
		go func() {
			<-replied
			_ = ebb.Stage(ctx, "model").Invoke(ctx, "quick", nil, nil)
		}()
		return "partial", nil
	})
	close(replied)
	expectedToFail(t, got.Label == ebb.Enhanced, "a call that comes after the reply cannot be seen before it")
}

func TestAPanicOnAPlansOwnGoroutineIsContained(t *testing.T) {
	const child = "EBB_TEST_PANIC"
	if os.Getenv(child) != "" {
		do(t, ebbtest.Enhanced(t, "better", nil), func(ctx context.Context) (string, error) {
			go panic("the plan's own")
			<-ctx.Done()
			return "", nil
		})
		return
	}
	run := exec.CommandContext(t.Context(), os.Args[0], "-test.timeout=1m", "-test.run=^"+t.Name()+"$")
	run.Env = append(os.Environ(), child+"=1")
	out, _ := run.CombinedOutput()
	expectedToFail(t, bytes.Contains(out, []byte("panic: the plan's own")), "Go recovers a panic only on the goroutine that raised it")
}
