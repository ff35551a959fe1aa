package statusview

import (
	"cmp"
	"fmt"

	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

func zones(s *pb.ClusterStatus) Table {
	t := Table{Title: "Zones", Columns: []string{"zone", "relays", "clients", "gates", "cores", "formed cells", "borrowed gates"}}
	for _, z := range s.GetZones() {
		row := []string{cmp.Or(z.GetName(), "(none)")}
		for _, n := range []uint32{z.GetRelays(), z.GetClients(), z.GetGates(), z.GetCores(), z.GetCells(), z.GetBorrowedGates()} {
			row = append(row, fmt.Sprint(n))
		}
		t.add(row...)
	}
	return t
}
