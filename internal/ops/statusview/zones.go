package statusview

import (
	"cmp"
	"fmt"

	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

func zones(s *pb.ClusterStatus) Table {
	t := Table{Title: "Zones", Columns: []string{"zone", "relays", "clients", "gates", "cores", "formed cells", "borrowed gates"}}
	for _, z := range s.GetZones() {
		row := []string{zoneName(z.GetName())}
		for _, n := range []uint32{z.GetRelays(), z.GetClients(), z.GetGates(), z.GetCores(), z.GetCells(), z.GetBorrowedGates()} {
			row = append(row, fmt.Sprint(n))
		}
		t.add(row...)
	}
	return t
}

func zoneName(name string) string { return cmp.Or(Printable(name), "(none)") }

func zonePools(p *pb.PolicyStatus) Table {
	t := Table{Title: "Prices by zone", Columns: []string{"pool", "zone", "cores in use", "borrowed", "price"}}
	for _, z := range p.GetZonePools() {
		cost := price(z.GetPrice())
		if z.GetClosed() {
			cost = "closed"
		}
		t.add(z.GetPool(), zoneName(z.GetZone()), cores(z.GetCores()), cores(z.GetBorrowedCores()), cost)
	}
	return t
}

// ExplainedZones has a row for each zone of an explanation.
func ExplainedZones(e *pb.Explanation) Table {
	t := Table{Columns: []string{"zone", "requests", "target", "enhanced", "most are kept out because"}}
	for _, z := range e.GetZones() {
		t.add(zoneName(z.GetZone()), rate(z.GetRequestsPerS()), Percent(z.GetTarget()), Percent(z.GetCoverage()), z.GetConstraint().GetDetail())
	}
	return t
}
