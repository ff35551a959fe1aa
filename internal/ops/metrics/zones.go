package metrics

import (
	"github.com/lanternfeed/ebb/internal/control/advice"
	"github.com/lanternfeed/ebb/internal/ops/promsink"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// zones uses the label ebb_zone, since scrapers often give each target a label zone of its own.
func zones(sink promsink.Sink, all []*pb.ZoneStatus) {
	for _, z := range all {
		s := sink.With("ebb_zone", z.GetName())
		s.Gauge("ebb_zone_relays", "Relays in the zone that hold a lease.", float64(z.GetRelays()))
		s.Gauge("ebb_zone_clients", "Connected clients in the zone.", float64(z.GetClients()))
		s.Gauge("ebb_zone_gates", "Usable gates in the zone.", float64(z.GetGates()))
		s.Gauge("ebb_zone_cores", "Cores, or slots, behind those gates.", float64(z.GetCores()))
		s.Gauge("ebb_zone_cells", "Cells that Ebb has formed in the zone.", float64(z.GetCells()))
		s.Gauge("ebb_zone_borrowed_gates", "Gates from outside the zone that its cells use.", float64(z.GetBorrowedGates()))
	}
}

func zonePools(sink promsink.Sink, p *pb.PolicyStatus) {
	for _, z := range p.GetZonePools() {
		s := sink.With("pool", z.GetPool()).With("ebb_zone", z.GetZone())
		s.Gauge("ebb_zone_price", "Value per CPU-millisecond of the pool, for the zone's requests.", z.GetPrice())
		s.Gauge("ebb_zone_borrowed_cores", "The pool's cores in other zones that the zone's requests use.", z.GetBorrowedCores())
	}
	for _, a := range advice.Sorted(p.GetAdvice()) {
		s := sink.With("pool", a.GetPool()).With("ebb_zone", a.GetZone())
		s.Gauge("ebb_advised_cores", "The pool's cores that are worth having for the zone's requests. Scale replicas on this.", a.GetAdvisedCores())
		s.Gauge("ebb_next_core_value", "What one more of the pool's cores in the zone would earn in an hour.", advice.NextCore(a))
	}
}
