package ebbprom

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/lanternfeed/ebb/gate"
	"github.com/lanternfeed/ebb/internal/ops/promsink"
)

// Gate collects the metrics of g.
func Gate(g *gate.Gate) prometheus.Collector {
	return promsink.Fixed(func(s promsink.Sink) {
		stats := g.Stats()
		s.Gauge("ebb_gate_cores", "Cores, or slots.", float64(stats.Cores))
		s.Counter("ebb_gate_baseline_calls_total", "Baseline calls.", float64(stats.BaselineCalls))
		s.Counter("ebb_gate_baseline_busy_seconds_total", "Core-time that baseline alone has used. Autoscale on its rate over ebb_gate_cores.", stats.BaselineBusy.Seconds())
		for ending, calls := range map[string]int64{"finished": stats.Finished, "abandoned": stats.Abandoned, "refused": stats.Refused} {
			s.With("ending", ending).Counter("ebb_gate_extra_calls_total", "Calls of extra work, by how they ended.", float64(calls))
		}
		for _, f := range promsink.Rows(s, g.Failures()) {
			s.With("plan", f.Plan).With("cause", string(f.Cause)).Counter("ebb_gate_failures_total", "Calls of extra work whose handler failed, by cause.", float64(f.N))
		}
		s.Counter("ebb_gate_extra_cpu_seconds_total", "Core-time of extra work.", stats.ExtraCPU.Seconds())
		s.Counter("ebb_gate_wasted_cpu_seconds_total", "Core-time of extra work that was abandoned.", stats.WastedCPU.Seconds())
		s.Gauge("ebb_gate_budget_ratio", "The share of spare capacity that extra work may use now.", stats.Share)
		s.Gauge("ebb_gate_lease_left_seconds", "What is left of the lease; 0 without one.", stats.LeaseLeft.Seconds())
		s.Flag("ebb_gate_reclaiming", "Whether the gate has withdrawn itself.", stats.Reclaiming)
		s.Flag("ebb_gate_off", "Whether the local switch is off.", stats.Off)
	})
}
