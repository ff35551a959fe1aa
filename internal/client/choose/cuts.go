package choose

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/base/spelling"
	"github.com/lanternfeed/ebb/internal/harm"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// cut enforces one of the governor's limits. Clients do that, and not dispatchers, since a plan may do its harm before its first call.
type cut struct {
	*pb.CutStatus
	// spent is the mono.Time until which the client's rate has been used up. It outlasts the terms.
	spent *atomic.Int64
}

type cuts []cut

// renew returns the successor of old.
func (old cuts) renew(statuses []*pb.CutStatus) (next cuts) {
	for _, s := range statuses {
		c := cut{s, new(atomic.Int64)}
		if i := slices.IndexFunc(old, func(o cut) bool { return o.Plan == s.Plan && o.Endpoint == s.Endpoint }); i >= 0 {
			c.spent = old[i].spent
		}
		next = append(next, c)
	}
	return next
}

func (c cut) binds(endpoint, plan string) bool {
	return c.Plan == plan && (c.Level != nil || spelling.Same(c.Endpoint, endpoint))
}

// turn is the time that one attempt takes of the client's rate.
func (c cut) turn() time.Duration {
	if c.Level != nil {
		return 0
	}
	if seconds := 1 / c.ClientRate; seconds >= 0 && seconds < longestTurn.Seconds() {
		return time.Duration(seconds * float64(time.Second))
	}
	return longestTurn
}

func (c cut) hasRoom(now mono.Time) bool {
	return mono.Time(c.spent.Load()).Sub(now) <= max(c.turn(), cutBurst)
}

// spend counts an attempt. A lost update lets one more through.
func (c cut) spend(now mono.Time) {
	c.spent.Store(int64(max(mono.Time(c.spent.Load()), now).Add(c.turn())))
}

// cellView is the dispatcher's latest terms. It is replaced, never changed.
type cellView struct {
	terms   *pb.CellTerms
	cuts    cuts
	expires mono.Time
	// formerEnds is until when cuts may stand in for those of a dispatcher that has just taken over.
	formerEnds mono.Time
	trial      harm.Schedule
}

// SetCell installs the terms of the client's dispatcher, if they are not nil. It may be called beside any other method.
func (c *Chooser) SetCell(now mono.Time, terms *pb.CellTerms) {
	if terms == nil {
		return
	}
	next := &cellView{terms, c.cellAt(now).cuts.renew(terms.Cuts), now.Add(CellTermsLast), now.Add(CellTermsLast), scheduleOf(terms.Trial)}
	if old := c.cell.Load(); terms.WantsSaved && len(terms.Cuts) == 0 {
		if old == nil {
			next.cuts = c.cellAt(now).cuts
		} else if now < old.formerEnds {
			next.cuts, next.formerEnds = old.cuts, old.formerEnds
			if !old.terms.WantsSaved {
				next.cuts = slices.Concat(old.cuts, cuts(nil).renew(old.terms.Verdicts))
			}
		}
	}
	c.cell.Store(next)
}

// cutoff is the cell's own, or nil if that is not known.
func (v *cellView) cutoff(endpoint string) *pb.CellCutoff {
	for _, c := range v.terms.GetCutoffs() {
		if c.Endpoint == endpoint {
			return c
		}
	}
	return nil
}

func (c *Chooser) cellAt(now mono.Time) *cellView {
	if v := c.cell.Load(); v != nil && now < v.expires {
		return v
	}
	return &c.view.Load().noCell
}

// cutsOf visits the cuts of a plan on an endpoint.
func (r *round) cutsOf(endpoint string, plan int, visit func(cut)) {
	for _, list := range [...]cuts{r.cuts, r.cell.cuts} {
		for _, c := range list {
			if c.binds(endpoint, r.terms.plans[plan].Name) {
				visit(c)
			}
		}
	}
}

// noteCuts reads the cuts' rates once, so that the decision and its token rest on the same reading.
func (r *round) noteCuts(endpoint string) {
	if len(r.cuts)+len(r.cell.cuts) == 0 {
		return
	}
	for i := range r.terms.plans {
		r.cutsOf(endpoint, i, func(c cut) {
			if r.cutPlans |= 1 << i; !c.hasRoom(r.now) {
				r.spentPlans |= 1 << i
			}
		})
	}
}

// passChance is the chance that the request gets past every cut of a plan.
func (r *round) passChance(endpoint string, plan int) float64 {
	cell, fleet := r.doses(plan)
	return max(min(cell, fleet, 1), 0) * r.cutsLeave(endpoint, plan)
}

// cutsLeave is passChance without the trials' schedules.
func (r *round) cutsLeave(endpoint string, plan int) float64 {
	chance := 1.0
	if r.spentPlans&(1<<plan) != 0 {
		return 0
	} else if r.cutPlans&(1<<plan) != 0 {
		r.cutsOf(endpoint, plan, func(c cut) { chance *= min(max(c.Share, 0), 1) })
	}
	return chance
}

// passes reports whether the request gets past every cut of a plan, and if so counts it against their rates.
func (r *round) passes(endpoint string, plan int) bool {
	if !r.dice.roll(r.passChance(endpoint, plan)) {
		return false
	}
	r.cutsOf(endpoint, plan, func(c cut) { c.spend(r.now) })
	return true
}
