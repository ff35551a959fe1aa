package gate

import (
	"log/slog"
	"runtime"
	"testing"
)

// The runtime sets GOMAXPROCS from a container's CPU quota. Making a real quota needs root.
func TestCoresFollowTheRuntimesLimitAndNotTheHost(t *testing.T) {
	limit := 3
	if runtime.NumCPU() == limit {
		limit = 2
	}
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(limit))
	g, err := New(Config{Pool: "p", Logger: slog.New(slog.DiscardHandler)})
	if err != nil {
		t.Fatal(err)
	}
	defer g.Close()
	if cores := g.Stats().Cores; cores != limit {
		t.Errorf("the gate counts %d cores, with a limit of %d on a host of %d", cores, limit, runtime.NumCPU())
	}
}
