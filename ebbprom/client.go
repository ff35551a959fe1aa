// Package ebbprom exports a client's or a gate's figures to Prometheus. It is a package of its own so
// that the SDK does not import Prometheus. No label names a user or a host.
//
//	prometheus.MustRegister(ebbprom.Client(client), ebbprom.Gate(g))
//
// A process with several clients or gates tells them apart with prometheus.WrapRegistererWith.
package ebbprom

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/lanternfeed/ebb"
	"github.com/lanternfeed/ebb/internal/ops/promsink"
)

// Client collects the metrics of c.
func Client(c *ebb.Client) prometheus.Collector {
	return promsink.Fixed(func(s promsink.Sink) {
		stats := c.Stats()
		for _, count := range promsink.Rows(s, stats.Requests) {
			s.With("plan", count.Plan).With("label", string(count.Label)).With("reason", string(count.Reason)).
				Counter("ebb_client_requests_total", "Calls of Do, by how they ended.", float64(count.N))
		}
		for _, f := range promsink.Rows(s, stats.Failures) {
			s.With("plan", f.Plan).With("cause", string(f.Cause)).Counter("ebb_client_failures_total", "Plans that failed, by cause.", float64(f.N))
		}
		s.Counter("ebb_client_added_wait_seconds_total", "Time for which finished baselines were held for a plan.", stats.AddedWait.Seconds())
		for _, h := range promsink.Rows(s, stats.Holds) {
			s.With("plan", h.Plan).Histogram("ebb_client_request_added_wait_seconds", "Time for which each finished baseline was held for a plan.", h.N, h.Sum, h.AtMost)
		}
		s.Gauge("ebb_client_lease_age_seconds", "Time since the lease was renewed; 0 before the first.", stats.LeaseAge.Seconds())
		s.Gauge("ebb_client_lease_left_seconds", "What is left of the lease; 0 without one.", stats.LeaseLeft.Seconds())
		s.Gauge("ebb_client_records_pending", "Records that await the ledger's acknowledgement.", float64(stats.PendingRecords))
		s.Counter("ebb_client_records_dropped_total", "Outcomes given up unacknowledged, and replies that got no token for lack of room.", float64(stats.DroppedRecords))
		s.Flag("ebb_client_off", "Whether the local switch is off.", stats.Off)
	})
}
