package ebb_test

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"strings"
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/lanternfeed/ebb"
	"github.com/lanternfeed/ebb/ebbtest"
)

// heldLog takes a line only when the test reads it.
type heldLog chan string

func (l heldLog) Write(p []byte) (int, error) {
	l <- string(p)
	return len(p), nil
}

func TestFailuresAreCountedByCauseAndLoggedOnceWithoutHoldingAReply(t *testing.T) {
	c, log := ebbtest.Enhanced(t, "better", nil), make(heldLog)
	c.SetLogger(slog.New(slog.NewTextHandler(log, nil)))
	for range 20 {
		do(t, c, func(context.Context) (string, error) { return "", status.Error(codes.NotFound, "no model") })
		do(t, c, func(context.Context) (string, error) { panic("boom") })
	}
	_, _ = ebb.Do(t.Context(), c, ebb.Request{}, func(context.Context) (string, error) { return "", errors.New("baseline broke") },
		ebb.Plans[string]{"better": answer("more")})

	want := []ebb.Failure{{Plan: "better", Cause: "baseline", N: 1}, {Plan: "better", Cause: "not_found", N: 20}, {Plan: "better", Cause: "panic", N: 20}}
	if got := c.Stats().Failures; !slices.Equal(got, want) {
		t.Errorf("got %+v", got)
	}
	// The writer of any further line would stay blocked, and fail the package's check for leaks.
	if said := <-log + <-log; !strings.Contains(said, "no model") || !strings.Contains(said, "boom") || !strings.Contains(said, "trouble_test.go") {
		t.Errorf("the log has %s", said)
	}
}
