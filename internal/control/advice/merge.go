package advice

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// Merge adds up the advice of several services, and sorts it by pool and zone.
func Merge(all []*pb.Advice) (merged []*pb.Advice) {
	byPlace := func(a, b *pb.Advice) int { return cmp.Or(cmp.Compare(a.Pool, b.Pool), cmp.Compare(a.Zone, b.Zone)) }
	for _, a := range slices.SortedStableFunc(slices.Values(all), byPlace) {
		if len(merged) == 0 || byPlace(a, merged[len(merged)-1]) != 0 {
			merged = append(merged, proto.CloneOf(a))
			continue
		}
		sum := merged[len(merged)-1]
		sum.Cores, sum.AdvisedCores, sum.CostPerHour = max(sum.Cores, a.Cores), sum.AdvisedCores+a.AdvisedCores, max(sum.CostPerHour, a.CostPerHour)
		sum.Curve = addCurves(sum.Curve, a.Curve)
	}
	return merged
}

// addCurves gives each further core to the curve that gains most from it.
func addCurves(curves ...[]*pb.ValuePoint) (sum []*pb.ValuePoint) {
	for _, curve := range curves {
		var from *pb.ValuePoint
		for _, to := range curve {
			sum, from = append(sum, &pb.ValuePoint{Cores: to.Cores - from.GetCores(), ValuePerHour: to.ValuePerHour - from.GetValuePerHour()}), to
		}
	}
	slices.SortStableFunc(sum, func(a, b *pb.ValuePoint) int { return cmp.Compare(b.ValuePerHour/b.Cores, a.ValuePerHour/a.Cores) })
	for i := 1; i < len(sum); i++ {
		sum[i].Cores, sum[i].ValuePerHour = sum[i].Cores+sum[i-1].Cores, sum[i].ValuePerHour+sum[i-1].ValuePerHour
	}
	return sum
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
