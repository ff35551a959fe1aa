package place

import (
	"cmp"
	"sync/atomic"
	"time"

	"github.com/lanternfeed/ebb/internal/choose"
)

// Directory is the gates that a client can use now. Once in use, it only learns their distance.
type Directory[G comparable] map[Site]Gates[G]

// Site is a pool, or one shard of it.
type Site struct{ Pool, Shard string }

// Gates is the gates of one Site.
type Gates[G comparable] struct {
	List          []G
	Opportunistic bool
	cores         int           // of all in List
	roundTrip     *atomic.Int64 // lately, in nanoseconds; a lost update does no harm
}

func (g Gates[G]) observe(roundTrip time.Duration) {
	if g.roundTrip != nil {
		old := time.Duration(g.roundTrip.Load())
		// A rise counts only so far, since one busy gate is not distance.
		g.roundTrip.Store(int64(old + (min(roundTrip, 2*old+tripRise)-old)/4))
	}
}

// hop is how long one part's messages take: its ticket and offer, then its payload and reply.
func (g Gates[G]) hop() time.Duration {
	if g.roundTrip == nil {
		return leastHop
	}
	return max(leastHop, 2*time.Duration(g.roundTrip.Load())-leastHop)
}

// fanout is how many gates get a ticket for one part. A reserved host with several
// cores is likelier to have one free, and each ticket wakes a thread there that the
// kernel may put on baseline's core. So those count for as many gates as they have cores.
func (g Gates[G]) fanout() int {
	if g.Opportunistic || g.cores == 0 {
		return fanout
	}
	return (fanout*len(g.List) + g.cores - 1) / g.cores
}

// Add lists a gate.
func (d Directory[G]) Add(site Site, gate G, opportunistic bool, cores int) {
	d[site] = Gates[G]{append(d[site].List, gate), opportunistic, d[site].cores + max(cores, 1), new(atomic.Int64)}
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
		if len(d.of(st, shard).List)+len(d[Site{Pool: st.Or}].List) == 0 {
			return false
		}
	}
	return true
}

// of returns the gates of a stage's own pool, or of its shard there.
func (d Directory[G]) of(st *choose.Stage, shard string) Gates[G] {
	if !st.Sharded {
		shard = ""
	}
	return d[Site{st.Pool, shard}]
}
