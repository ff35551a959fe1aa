package policy

import (
	"slices"
	"time"

	"github.com/lanternfeed/ebb/internal/client/choose"
	"github.com/lanternfeed/ebb/internal/ops/config"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// spending is core-seconds: all that a plan used, and the part that reached a reply.
type spending struct{ used, delivered float64 }

func (s spending) wasted() float64 { return max(s.used-s.delivered, 0) }

// recentSpending is that of the last few seconds. Gates report what was used, and clients, up to
// a second later, what was delivered. So in a burst the difference alone would show waste where there is none.
type recentSpending struct {
	spending
	// lost is the work that did not finish. unserved is the most that can have finished for requests that were not enhanced by it.
	lost, unserved float64
}

func (s recentSpending) wasted() float64 {
	// A plan that calls a stage several times costs a multiple of what its stages say, served or not.
	most := max(s.unserved, (s.used-s.lost)*ratio(s.unserved, s.unserved+s.delivered))
	return min(max(s.spending.wasted(), s.lost), s.lost+most)
}

// coreShare is the core-seconds in a second of a pool's work. That is less than one where gates count
// slots that share a core, and nothing for the time that a plan waits for a store.
func (b *Brain) coreShare(name string) float64 {
	for _, p := range b.pools {
		if p.Name == name && p.Store {
			return 0
		} else if p.Name == name {
			return 1 - ratio(p.surplus, p.total)
		}
	}
	return 1
}

// spend counts what a plan cost in a step.
func (b *Brain) spend(p *plan, elapsed time.Duration, r *pb.Report) {
	var spent recentSpending
	var finished, finishedOnCores float64
	keep := fade(elapsed, statusMemory)
	p.forwarding.learn(keep, p, r)
	for _, pool := range r.GetPools() {
		on, _ := b.cfg.Pool(pool.Name)
		share := b.coreShare(pool.Name)
		for _, w := range pool.Gates.GetStages() {
			if w.Plan == p.Name {
				finished, finishedOnCores, spent.lost = finished+w.Seconds, finishedOnCores+share*w.Seconds, spent.lost+share*w.LostSeconds
				p.charge(on, share*(w.Seconds+w.LostSeconds)/3600)
			}
		}
	}
	spent.used = finishedOnCores + spent.lost
	p.onCores.follow(elapsed, stageWork{finished, finishedOnCores})
	share := ratio(p.onCores.seconds, p.onCores.units)
	perUnit := share * p.stagesMs() / 1e3 * (1 + p.forwarding.share())
	replies, served, unserved := p.sizesServed(b.cfg, r.GetClients())
	spent.delivered, spent.unserved, p.replies = served*perUnit, unserved*perUnit, p.replies+replies
	if p.Mode != pb.PlanMode_PLAN_MODE_LIVE {
		spent.unserved = spent.used
	}
	p.recent = recentSpending{
		spending{p.recent.used*keep + spent.used, p.recent.delivered*keep + spent.delivered},
		p.recent.lost*keep + spent.lost, p.recent.unserved*keep + spent.unserved,
	}
	p.total = spending{p.total.used + spent.used, p.total.delivered + spent.used*(1-ratio(p.recent.wasted(), p.recent.used))}
}

// sizesServed counts the replies that the plan enhanced. It sums their sizes, and those of the others that it may have worked for.
func (p *plan) sizesServed(cfg *config.Config, r *pb.ClientReport) (replies uint64, served, unserved float64) {
	var all float64
	for _, e := range r.GetEndings() {
		all += e.Size
		switch reason := choose.Reason(e.Reason); {
		case e.Plan != p.Name:
		case reason == choose.Enhanced:
			replies, served = replies+e.Count, served+e.Size
		case reason.Attempted() && reason != choose.Refused || reason == choose.StoreBusy:
			unserved += e.Size
		}
	}
	// A plan that gave way to a second choice half done is in no ending. It is counted among the refused attempts.
	givesWay := slices.ContainsFunc(cfg.Pools, func(on config.Pool) bool { return on.Sharded && p.runsOn(on.Name) })
	for _, a := range r.GetAttempts() {
		if a.Plan == p.Name && givesWay {
			unserved += float64(a.Refused) * ratio(all, float64(r.Requests))
		}
	}
	return replies, served, unserved
}
