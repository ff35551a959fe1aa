package place

import (
	"cmp"

	"github.com/lanternfeed/ebb/internal/choose"
)

// Directory is the gates that a client can use now. It is not changed once in use.
type Directory[G comparable] map[Site]Gates[G]

// Site is a pool, or one shard of it.
type Site struct{ Pool, Shard string }

// Gates is the gates of one Site.
type Gates[G comparable] struct {
	List          []G
	Opportunistic bool
}

// Add lists a gate.
func (d Directory[G]) Add(site Site, gate G, opportunistic bool) {
	d[site] = Gates[G]{append(d[site].List, gate), opportunistic}
}

// Vet withdraws a decision's plan if one of its stages has no gate to go to.
func (d Directory[G]) Vet(decision *choose.Decision, shard string) {
	if plan := cmp.Or(decision.Plan, decision.Book); plan != nil && !d.reaches(plan, shard) {
		decision.Plan, decision.Book, decision.Reason = nil, nil, choose.NoCapacity
	}
}

func (d Directory[G]) reaches(plan *choose.Plan, shard string) bool {
	for i := range plan.Stages {
		st := &plan.Stages[i]
		site := Site{Pool: st.Pool}
		if st.Sharded {
			site.Shard = shard
		}
		if len(d[site].List)+len(d[Site{Pool: st.Or}].List) == 0 {
			return false
		}
	}
	return true
}
