package metrics

import (
	"github.com/lanternfeed/ebb/internal/ops/promsink"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

func store(s promsink.Sink, st *pb.StoreStatus) {
	s.Gauge("ebb_store_limit_plans", "How many plans may be reading the store at once, over all cells.", st.GetLimit())
	s.Gauge("ebb_store_in_flight_plans", "How many plans are reading the store, on average.", st.GetInFlight())
	s.Gauge("ebb_store_read_p50_seconds", "The median of each plan's slowest read.", st.GetReadP50Ms()*secondsPerMilli)
	s.Gauge("ebb_store_read_p99_seconds", "The p99 of each plan's slowest read.", st.GetReadP99Ms()*secondsPerMilli)
	s.Gauge("ebb_store_slow_read_seconds", "A read that takes longer than this lowers the limit.", st.GetSlowReadMs()*secondsPerMilli)
	s.Gauge("ebb_store_admitted_per_second", "Plans admitted to the store.", st.GetAdmittedPerS())
	s.Gauge("ebb_store_refused_ratio", "The share of plans that were refused at the limit.", st.GetRefused())
	s.Gauge("ebb_store_price", "Value per millisecond of a plan's reading.", st.GetPrice())
}
