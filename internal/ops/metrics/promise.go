package metrics

import (
	"math"

	"github.com/lanternfeed/ebb/internal/ops/promsink"
	"github.com/lanternfeed/ebb/internal/ops/statusview"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

func promise(s promsink.Sink, found *pb.PromiseStatus) {
	for standing := range pb.PromiseStanding(len(pb.PromiseStanding_name)) {
		s.With("standing", statusview.Standing(standing)).Flag("ebb_endpoint_promise", "Whether this is the standing of the latency promise.", standing == found.GetStanding())
	}
	s.Gauge("ebb_endpoint_promise_span_seconds", "How far back the promise's figures look.", found.GetSpanS())
	slowdown(s, "ebb_endpoint_p99_ratio", "Replies' p99 over what it would be with no extra work, and its interval.", found.GetP99())
	slowdown(s, "ebb_endpoint_median_ratio", "Replies' median over what it would be with no extra work, and its interval.", found.GetMedian())
}

// slowdown gives NaN for what is not known, since a 0 would read as a measurement.
func slowdown(s promsink.Sink, name, help string, r *pb.Ratio) {
	if r == nil {
		r = &pb.Ratio{Estimate: math.NaN(), Low: math.NaN(), High: math.NaN()}
	}
	s.With("bound", "estimate").Gauge(name, help, r.Estimate)
	s.With("bound", "low").Gauge(name, help, r.Low)
	s.With("bound", "high").Gauge(name, help, r.High)
}
