package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/lanternfeed/ebb/ebbprom"
	"github.com/lanternfeed/ebb/internal/base/wait"
	"github.com/lanternfeed/ebb/internal/host/twin"
	"github.com/lanternfeed/ebb/internal/ops/promsink"
)

func (c *twinCmd) Run(ctx context.Context, out *console) error {
	backend, err := c.config()
	if err != nil {
		return badInput(err)
	}
	if c.Slots < 0 || c.Cores < 0 {
		return badInput(errors.New("--slots and --cores must not be negative"))
	}
	backend.Gate.Slots, backend.Gate.Cores = c.Slots, c.Cores
	pid, err := c.findBaseline(ctx)
	if err != nil || ctx.Err() != nil {
		return err
	}
	t, err := twin.New(twin.Config{Proxy: backend, Beside: pid, Command: c.Command, Output: os.Stderr})
	if err != nil {
		return badInput(err)
	}
	defer t.Close()
	return c.serve(ctx, out, gateRoutes(t, ebbprom.Gate(t.Gate()), twinMetrics(t)), proxyAddrs{Gate: t.Gate().Addr()}, t.Run)
}

// findBaseline waits for a port's listener, since the two copies are often started together.
func (c *twinCmd) findBaseline(ctx context.Context) (pid int, err error) {
	digits, isPort := strings.CutPrefix(strings.TrimSpace(c.Beside), ":")
	n, err := strconv.Atoi(digits)
	if err != nil || n < 1 || isPort && n > 65535 {
		return 0, badInput(fmt.Errorf("--beside %q: want a process id, or a port as in :8000", c.Beside))
	}
	if !isPort {
		return n, nil
	}
	for tries := 0; ; tries++ {
		if pid = twin.Listener(n); pid != 0 || !wait.Sleep(ctx, time.Second) {
			return pid, nil
		}
		if tries%60 == 1 {
			slog.Warn("waiting for baseline to listen. It must run as the twin's user, and in a pod that needs shareProcessNamespace", "port", n)
		}
	}
}

func twinMetrics(t *twin.Twin) prometheus.Collector {
	return promsink.Fixed(func(s promsink.Sink) {
		stats := t.Stats()
		for _, reason := range twin.Reasons {
			s.With("reason", string(reason)).Flag("ebb_twin_held", "Whether the twin does no extra work for this reason.", stats.Held == reason)
		}
		for extra, spells := range map[string]twin.Spells{"on": stats.With, "off": stats.Without} {
			arm := s.With("extra", extra)
			arm.Counter("ebb_twin_spell_seconds_total", "Time in which the guard's coin had extra work off, or on. Spells with it on are weighted, so that the two compare.", spells.Span.Seconds())
			arm.Counter("ebb_twin_spell_cpu_seconds_total", "Baseline's core-time in those spells.", spells.Baseline.Seconds())
			arm.Counter("ebb_twin_spell_wait_seconds_total", "How long baseline's threads waited for a core in those spells.", spells.Waited.Seconds())
		}
		s.Gauge("ebb_twin_free_cores", "Cores that baseline leaves, and the guard has extra work leave too.", float64(stats.Free))
		s.Counter("ebb_twin_freezes_total", "Times that the copy was frozen.", float64(stats.Freezes))
		s.Counter("ebb_twin_restarts_total", "Times that the copy ended, or could not be started.", float64(stats.Restarts))
	})
}
