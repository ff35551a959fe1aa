package metrics

import (
	"github.com/lanternfeed/ebb/internal/ops/promsink"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

func services(s promsink.Sink, status *pb.ClusterStatus) {
	s.Gauge("ebb_scoped_controls", "The stops and limits in force on single plans and zones.", float64(len(status.GetControls().GetScoped())))
	for _, each := range status.GetServices() {
		own := s.With("service_name", each.GetName()) // The Prometheus Operator overwrites the label service.
		own.Gauge("ebb_service_requests_per_second", "Requests that the service's clients report.", each.GetRequestsPerS())
		own.Gauge("ebb_service_coverage_ratio", "The share of the service's requests answered enhanced.", each.GetCoverage())
		for pool, part := range each.GetPortions() {
			own.With("pool", pool).Gauge("ebb_service_pool_ratio", "The service's part of a pool that it shares.", part)
		}
	}
}
