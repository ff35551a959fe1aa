package advice

import (
	"cmp"
	"slices"

	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// Sorted returns a copy in the order of pools and zones.
func Sorted(all []*pb.Advice) []*pb.Advice {
	return slices.SortedFunc(slices.Values(all), func(a, b *pb.Advice) int { return cmp.Or(cmp.Compare(a.Pool, b.Pool), cmp.Compare(a.Zone, b.Zone)) })
}

// ValueAt reads a curve between its points.
func ValueAt(curve []*pb.ValuePoint, cores float64) float64 {
	var from *pb.ValuePoint
	for _, to := range curve {
		if cores < to.Cores {
			return from.GetValuePerHour() + (to.ValuePerHour-from.GetValuePerHour())*(cores-from.GetCores())/(to.Cores-from.GetCores())
		}
		from = to
	}
	return from.GetValuePerHour()
}

// NextCore is what one more core would earn in an hour.
func NextCore(a *pb.Advice) float64 { return ValueAt(a.Curve, a.Cores+1) - ValueAt(a.Curve, a.Cores) }
