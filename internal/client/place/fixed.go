package place

import (
	"math"
	"slices"
	"time"

	"github.com/lanternfeed/ebb/internal/client/choose"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// fewestParts is for stages of which the dispatcher has found one dear to call. Each further part then takes a replica
// from another request, so it returns the fewest that would end in the time left, and no more than can run at once.
func (o *Order) fewestParts(left time.Duration, most int, stages []choose.Stage) (parts int, dear bool) {
	var divided time.Duration
	all, first := o.batchCosts.GetDear(), slices.IndexFunc(o.Plan.Stages, func(st choose.Stage) bool { return st.Name == stages[0].Name })
	for i, st := range o.Plan.Stages[first:] {
		at := slices.IndexFunc(all, func(d *pb.DearCall) bool { return d.Plan == o.Plan.Name && d.Stage == st.Name })
		if at < 0 {
			divided += scale(st.Cost, o.Size)
			continue
		}
		left, divided = left-time.Duration(all[at].FixedNs), divided+scale(time.Duration(all[at].PerUnitNs), o.Size)
		if i < len(stages) {
			most, dear = min(most, int(all[at].Cores)), true
		}
	}
	return int(max(1, min(math.Ceil(float64(divided)/float64(max(left, 1))), float64(most)))), dear
}
