package policy

import (
	"cmp"
	"slices"
	"time"

	"github.com/lanternfeed/ebb/internal/base/spelling"
	"github.com/lanternfeed/ebb/internal/control/governor"
	"github.com/lanternfeed/ebb/internal/control/trial"
	"github.com/lanternfeed/ebb/internal/harm"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// govern puts a step's reports to the fleet's governor, and keeps what they say of the cells' own cuts.
func (b *Brain) govern(elapsed time.Duration, r *pb.ClientReport) {
	if b.unguarded() {
		return
	}
	for _, p := range b.plans {
		p.noteOlderClients(elapsed, r)
		p.hearCellCuts(elapsed, r)
		b.noteStart(p, elapsed, r)
	}
	b.fillForOlderClients(r)
	covered := time.Duration(ratio(r.GetClientSeconds(), b.traffic.clients) * float64(time.Second))
	s := governor.Step{Elapsed: elapsed, Covered: covered, Endpoints: r.GetEndpoints(), Tried: trial.Covers(r), Stolen: b.stolen()}
	b.urgent = b.scope.Advance(s) || b.urgent
	b.out.Step = new(b.scope.Shared(s))
	if b.trial.SetRival(harm.NoRival); b.out.Step.Probing || b.out.Step.Raising { // Its tests would hide a relapse from the probes.
		b.trial.SetRival(harm.RivalTesting)
	}
	b.cellCuts = keepLast(append(b.cellCuts, r.GetCuts()), int(reportCovers/step))
}

// HoldForOthers replaces the cuts for harm to other services. If it is urgent, a change reaches clients at once.
func (b *Brain) HoldForOthers(held governor.Held, urgent bool) {
	if len(held.Cuts)+len(b.forOthers.Cuts) > 0 {
		b.stale, b.urgent = true, b.urgent || urgent
	}
	b.forOthers = held
}

// fleetCuts returns the leader's cuts. Of two on one plan and endpoint, the deeper holds.
func (b *Brain) fleetCuts() []*pb.CutStatus {
	all := b.scope.Cuts()
	for _, c := range b.forOthers.Cuts {
		if i := slices.IndexFunc(all, func(own *pb.CutStatus) bool { return own.Plan == c.Plan && own.Endpoint == c.Endpoint }); i < 0 {
			all = append(all, c)
		} else if c.Share < all[i].Share {
			all[i] = c
		}
	}
	return all
}

// beginsRest reports whether some cut rests a plan that did not rest before.
func beginsRest(cuts, before []*pb.CutStatus) bool {
	return slices.ContainsFunc(cuts, func(c *pb.CutStatus) bool {
		return c.NextTryS > 0 && !slices.ContainsFunc(before, func(was *pb.CutStatus) bool {
			return was.NextTryS > 0 && was.Cell == c.Cell && was.Plan == c.Plan && was.Endpoint == c.Endpoint
		})
	})
}

// cutTo is the attempts a second that the leader's cuts leave a plan. Clients of version 0.3 obey
// only its toll, so while it has any, a cut on one endpoint must hold on all.
func (b *Brain) cutTo(p *plan) float64 {
	if p.olderFor > 0 {
		return b.scope.Deepest(p.Name)
	}
	return b.scope.Limit(p.Name)
}

// mostAttempts is what a plan's toll must keep it to, so that its most valuable requests go first.
func (b *Brain) mostAttempts(p *plan) float64 { return max(b.cutTo(p), leastTolled) }

// noteOlderClients looks for attempts that no endpoint accounts for.
func (p *plan) noteOlderClients(elapsed time.Duration, r *pb.ClientReport) {
	_, ran := p.attempted(r)
	for _, e := range r.GetEndpoints() {
		if i := slices.IndexFunc(e.Plans, func(c *pb.PlanCount) bool { return c.Plan == p.Name }); i >= 0 {
			ran -= float64(e.Plans[i].Attempts)
		}
	}
	if p.olderFor = max(p.olderFor-elapsed, 0); ran > 0 {
		p.olderFor = clientMemory
	}
}

// fillForOlderClients adds what clients and relays of version 0.3 do not count by endpoint. Every endpoint
// that attempted a plan is taken to have attempted all that it offers.
func (b *Brain) fillForOlderClients(r *pb.ClientReport) {
	for _, e := range r.GetEndpoints() {
		if len(e.Plans) > 0 || e.ClientSeconds > 0 {
			continue
		}
		for _, p := range b.plans {
			offers := func(o *pb.Offer) bool { return spelling.Same(o.Endpoint, e.Name) && named(o.Plans, p.Name) != nil }
			if all, _ := p.attempted(r); all > 0 && slices.ContainsFunc(r.Offers, offers) {
				e.Plans = append(e.Plans, &pb.PlanCount{Plan: p.Name, Attempts: uint64(all)})
			}
		}
	}
}

// cuts lists the leader's cuts, and then those that clients have lately told of in their cells.
func (b *Brain) cuts() []*pb.CutStatus {
	byScope := func(x, y *pb.CutStatus) int {
		return cmp.Or(cmp.Compare(x.Cell, y.Cell), cmp.Compare(x.Endpoint, y.Endpoint), cmp.Compare(x.Plan, y.Plan))
	}
	local := slices.Concat(b.cellCuts...)
	slices.Reverse(local)
	slices.SortStableFunc(local, byScope)
	own := append(b.fleetCuts(), b.trial.Convicted()...)
	return append(own, slices.CompactFunc(local, func(x, y *pb.CutStatus) bool { return byScope(x, y) == 0 })...)
}
