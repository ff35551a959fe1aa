package ebb_test

import (
	"bytes"
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/lanternfeed/ebb"
	"github.com/lanternfeed/ebb/ebbtest"
	"github.com/lanternfeed/ebb/internal/base/knownbug"
)

// These tests are expected to fail. Each shows a limit that docs/guarantees.md states, and is skipped while it stands.

func TestAPlanThatReturnsBeforeItsGoroutineHasCalledIsNotServed(t *testing.T) {
	replied := make(chan struct{})
	got := do(t, ebbtest.Enhanced(t, "better", slowStages{}), func(ctx context.Context) (string, error) {
		go func() {
			<-replied
			callStage(ctx)
		}()
		return "partial", nil
	})
	close(replied)
	knownbug.Shows(t, got.Label == ebb.Enhanced, "a call that comes after the reply cannot be seen before it")
}

func TestAPlanThatReturnsBeforeAWorkerHasCalledIsNotServed(t *testing.T) {
	tasks, replied := make(chan context.Context, 1), make(chan struct{})
	go func() {
		ctx := <-tasks
		<-replied
		callStage(ctx)
	}()
	got := do(t, ebbtest.Enhanced(t, "better", slowStages{}), func(ctx context.Context) (string, error) {
		tasks <- ctx
		return "partial", nil
	})
	close(replied)
	knownbug.Shows(t, got.Label == ebb.Enhanced, "a call that comes after the reply, from a goroutine that the plan did not start, cannot be seen before it")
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
	knownbug.Shows(t, bytes.Contains(out, []byte("panic: the plan's own")), "Go recovers a panic only on the goroutine that raised it")
}

func TestAReadThatHidesItsOwnErrorFailsItsPlan(t *testing.T) {
	got := do(t, ebbtest.Enhanced(t, "better", nil), func(ctx context.Context) (string, error) {
		return ebb.Read(ctx, "rows", func(context.Context) (string, error) {
			if _, err := os.ReadFile(filepath.Join(t.TempDir(), "rows")); err != nil {
				return "partial", nil //nolint:nilerr // That is the mistake.
			}
			return "whole", nil
		})
	})
	knownbug.Shows(t, got.Value == "partial", "a function that returns no error looks like one that had none")
}
