// Package metrics exports an `ebb server` process to Prometheus. docs/metrics.md lists the names.
package metrics

import (
	"context"
	"log/slog"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/lanternfeed/ebb/internal/control/relay"
	"github.com/lanternfeed/ebb/internal/ops/promsink"
	"github.com/lanternfeed/ebb/internal/ops/server"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

const (
	// statusTimeout keeps a stuck leader from failing the rest of its scrape.
	statusTimeout = 2 * time.Second
	secondsPerDay = 86400
)

// Server is what a process's metrics are read from.
type Server struct {
	Stats func() server.Stats
	// Status is called only while this process leads the controllers.
	Status func(context.Context) (*pb.ClusterStatus, error)
	// Seats is how many nodes each group is configured with.
	Seats map[string]int
	// Outcomes, if set, counts those that were posted over HTTP, by their answer.
	Outcomes func() map[string]uint64
}

// Collector reads everything afresh at each scrape.
func (m Server) Collector() prometheus.Collector {
	return promsink.Collector(func(s promsink.Sink) {
		stats := m.Stats()
		for group, member := range stats.Members {
			s := s.With("group", group)
			s.Flag("ebb_member_leader", "Whether this node leads its group.", member.State == "leader")
			s.Flag("ebb_member_voting", "Whether this node votes in its group.", votes(member.State))
			s.Gauge("ebb_member_term", "This node's Raft term. It rises at each election.", float64(member.Term))
			s.Gauge("ebb_member_applied_index", "The last Raft entry that this node has applied.", float64(member.Applied))
			s.Gauge("ebb_group_seats", "How many nodes this node was told that its group has.", float64(max(m.Seats[group], 1)))
		}
		if stats.Relay != nil {
			relayStats(s, stats.Relay)
		}
		if stats.Ledger != nil {
			ledger(s, stats.Ledger)
		}
		if m.Outcomes != nil {
			for answer, n := range m.Outcomes() {
				s.With("answer", answer).Counter("ebb_http_outcomes_total", "Outcomes that were posted to this server, by their answer.", float64(n))
			}
		}
		if stats.Leader {
			m.leader(s)
		}
	})
}

// Ready reports whether the process votes in each of its groups. A rolling update that waits for it
// takes one voter away at a time. It does not need a leader, which may be waiting for that update.
func (m Server) Ready() bool {
	for _, member := range m.Stats().Members {
		if !votes(member.State) {
			return false
		}
	}
	return true
}

func votes(state string) bool { return state == "leader" || state == "follower" }

func (m Server) leader(s promsink.Sink) {
	ctx, cancel := context.WithTimeout(context.Background(), statusTimeout)
	defer cancel()
	status, err := m.Status(ctx)
	if err != nil {
		slog.Warn("this scrape lacks the cluster's metrics", "error", err)
		return
	}
	cluster(s, status)
}

func relayStats(s promsink.Sink, r *relay.Stats) {
	s.Gauge("ebb_relay_clients", "Connected clients.", float64(r.Clients))
	s.Gauge("ebb_relay_gates", "Connected gates.", float64(r.Gates))
	s.Gauge("ebb_relay_lease_left_seconds", "What is left of the relay's lease; 0 without one.", r.LeaseLeft.Seconds())
	s.Gauge("ebb_relay_records_queued", "Records that await a batch.", float64(r.QueuedRecords))
	s.Counter("ebb_relay_records_shed_total", "Records turned away unacknowledged. Clients send outcomes again.", float64(r.ShedRecords))

	d := r.Dispatcher
	s.Gauge("ebb_dispatcher_cells", "Cells that this relay dispatches for.", float64(d.Cells))
	s.Gauge("ebb_dispatcher_clients", "Clients that it dispatches for.", float64(d.Clients))
	s.Gauge("ebb_dispatcher_held_bytes", "Calls and answers that it holds.", float64(d.HeldBytes))
	s.Counter("ebb_dispatcher_orders_total", "Orders that clients have sent.", float64(d.Orders))
	for verdict, n := range d.Verdicts {
		s.With("verdict", strings.ToLower(strings.TrimPrefix(verdict.String(), "VERDICT_"))).
			Counter("ebb_dispatcher_verdicts_total", "Orders that the dispatcher ended, by its verdict.", float64(n))
	}
}

func ledger(s promsink.Sink, l *pb.LedgerInfo) {
	s.Gauge("ebb_ledger_assignments", "Assignments in this node's copy.", float64(l.GetAssignments()))
	s.Gauge("ebb_ledger_outcomes", "Outcomes in this node's copy.", float64(l.GetOutcomes()))
	s.Gauge("ebb_ledger_disk_used_bytes", "The size of this node's copy.", float64(l.GetDiskUsedBytes()))
	s.Gauge("ebb_ledger_disk_free_bytes", "Free space on its disk.", float64(l.GetDiskFreeBytes()))
	s.Flag("ebb_ledger_full", "Whether new records are refused for lack of space.", l.GetFull())
	if l.DaysLeft != nil {
		s.Gauge("ebb_ledger_disk_left_seconds", "How long the disk lasts at the recent rate; absent while the ledger is not growing.", l.GetDaysLeft()*secondsPerDay)
	}
}
