package place

import (
	"cmp"
	"slices"
	"time"

	"github.com/lanternfeed/ebb/internal/base/extra"
	"github.com/lanternfeed/ebb/internal/base/spelling"
	"github.com/lanternfeed/ebb/internal/client/choose"
)

// Hop is ebb.Hop, which documents the fields.
type Hop struct {
	Pool, Shard string
	Cost        time.Duration
}

// Order returns the order for one call that the marked work makes. Its only stage stands for those
// of the plan's that run on the hop's pool. A hop cannot say which of them it is, so
// it has the name of the first, draws on each cap as much as any of them does, and may go to another
// pool only if all of them may.
func (h Hop) Order(mark extra.Mark, stages []choose.Stage) Order {
	size := cmp.Or(mark.Units, 1)
	hop := choose.Stage{Pool: h.Pool, Sharded: h.Shard != "", Cost: scale(h.Cost, 1/size)}
	for _, st := range stages {
		if !spelling.Same(st.Pool, h.Pool) && !spelling.Same(st.Or, h.Pool) {
			continue
		}
		if hop.Name == "" && spelling.Same(st.Pool, h.Pool) {
			hop.Or, hop.Price, hop.OrPrice = st.Or, st.Price, st.OrPrice
		} else if !spelling.Same(st.Or, hop.Or) {
			hop.Or, hop.Price, hop.OrPrice = "", 0, 0
		}
		hop.Name = cmp.Or(hop.Name, st.Name)
		for _, d := range st.Draws {
			if i := slices.IndexFunc(hop.Draws, func(have choose.Draw) bool { return have.Cap == d.Cap }); i >= 0 {
				hop.Draws[i].PerSize = max(hop.Draws[i].PerSize, d.PerSize)
			} else {
				hop.Draws = append(hop.Draws, d)
			}
		}
	}
	hop.Name = cmp.Or(hop.Name, h.Pool)
	return Order{
		Plan: &choose.Plan{Name: mark.Plan, Stages: []choose.Stage{hop}}, Size: size, Shard: h.Shard, Zone: mark.Zone,
		Value: mark.Priority * h.Cost.Seconds() * 1e3, Cutoff: mark.FinishBy, Begun: true, Served: mark.Served,
	}
}
