package statusview

import (
	"github.com/lanternfeed/ebb/internal/control/advice"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// Advice has a row for each pool and zone.
func Advice(all []*pb.Advice) Table {
	t := Table{Columns: []string{"pool", "zone", "cores", "advised", "value/h", "value/h if advised", "next core/h", "cost/h"}}
	for _, a := range all {
		cost := unknown
		if a.GetCostPerHour() > 0 {
			cost = amount(a.GetCostPerHour())
		}
		t.add(a.GetPool(), zoneName(a.GetZone()), cores(a.GetCores()), cores(a.GetAdvisedCores()),
			amount(advice.ValueAt(a.GetCurve(), a.GetCores())), amount(advice.ValueAt(a.GetCurve(), a.GetAdvisedCores())), amount(advice.NextCore(a)), cost)
	}
	return t
}

// ValueCurves has a row for each point of each zone's curve.
func ValueCurves(all []*pb.Advice) Table {
	t := Table{Columns: []string{"pool", "zone", "with cores", "value/h", "each added core/h"}}
	for _, a := range all {
		var from *pb.ValuePoint
		for _, to := range a.GetCurve() {
			gain := (to.GetValuePerHour() - from.GetValuePerHour()) / (to.GetCores() - from.GetCores())
			t.add(a.GetPool(), zoneName(a.GetZone()), cores(to.GetCores()), amount(to.GetValuePerHour()), amount(gain))
			from = to
		}
	}
	return t
}
