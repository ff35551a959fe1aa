package gate

import (
	"context"
	"log/slog"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

type lineLog chan string

func (l lineLog) Write(p []byte) (int, error) {
	l <- string(p)
	return len(p), nil
}

func TestFailuresAreCountedByCauseAndLoggedOnce(t *testing.T) {
	var calls atomic.Int32
	g := leasedGate(t, func(context.Context) error {
		if calls.Add(1)%2 == 0 {
			panic("boom")
		}
		return status.Error(codes.NotFound, "no model")
	})
	log := make(lineLog, 100)
	g.cfg.Logger = slog.New(slog.NewTextHandler(log, nil))
	c := connect(t, g)
	for id := range uint64(4) {
		c.start(id + 1)
		c.reply()
	}
	counted := func() bool {
		return slices.EqualFunc(g.Failures(), []string{"not_found", "panic"}, func(f Failure, cause string) bool { return string(f.Cause) == cause && f.N == 2 })
	}
	for end := time.Now().Add(time.Minute); !counted(); time.Sleep(time.Millisecond) {
		if time.Now().After(end) {
			t.Fatalf("the gate counted %+v", g.Failures())
		}
	}
	if said := <-log + <-log; len(log) > 0 || !strings.Contains(said, "no model") || !strings.Contains(said, "boom") {
		t.Errorf("the log has %s, and %d more lines", said, len(log))
	}
}
