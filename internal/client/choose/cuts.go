package choose

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/base/spelling"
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
	return c.Plan == plan && spelling.Same(c.Endpoint, endpoint)
}

// take reports whether the client's rate has room for one more attempt, and counts it. A lost update lets one more through.
func (c cut) take(now mono.Time) bool {
	each := longestTurn
	if seconds := 1 / c.ClientRate; seconds >= 0 && seconds < each.Seconds() {
		each = time.Duration(seconds * float64(time.Second))
	}
	spent := max(mono.Time(c.spent.Load()), now)
	if spent.Sub(now) > max(each, cutBurst) {
		return false
	}
	c.spent.Store(int64(spent.Add(each)))
	return true
}

// cellView is the dispatcher's latest terms. It is replaced, never changed.
type cellView struct {
	terms   *pb.CellTerms
	cuts    cuts
	expires mono.Time
}

// SetCell installs the terms of the client's dispatcher, if they are not nil. It may be called beside any other method.
func (c *Chooser) SetCell(now mono.Time, terms *pb.CellTerms) {
	if terms != nil {
		c.cell.Store(&cellView{terms, c.cellAt(now).cuts.renew(terms.Cuts), now.Add(CellTermsLast)})
	}
}

// cutoff is the longest that keeps the latency promise in the cell, or 0 if that is not known.
func (v *cellView) cutoff(endpoint string) time.Duration {
	for _, c := range v.terms.GetCutoffs() {
		if c.Endpoint == endpoint {
			return time.Duration(c.SafeCutoffUs) * time.Microsecond
		}
	}
	return 0
}

var noCell cellView

func (c *Chooser) cellAt(now mono.Time) *cellView {
	if v := c.cell.Load(); v != nil && now < v.expires {
		return v
	}
	return &noCell
}

// passes reports whether the request gets past every cut of a plan. It comes before the coin is
// tossed for the holdout, so that both arms are drawn from the same requests.
func (r *round) passes(endpoint string, plan int) bool {
	for _, list := range [...]cuts{r.cuts, r.cell.cuts} {
		for _, c := range list {
			if c.binds(endpoint, r.terms.plans[plan].Name) && (!r.dice.roll(c.Share) || !c.take(r.now)) {
				return false
			}
		}
	}
	return true
}

// plansCutAt returns the set of plans that have a cut on an endpoint.
func (r *round) plansCutAt(endpoint string) (plans uint16) {
	for _, list := range [...]cuts{r.cuts, r.cell.cuts} {
		for _, c := range list {
			for i := range r.terms.plans {
				if c.binds(endpoint, r.terms.plans[i].Name) {
					plans |= 1 << i
				}
			}
		}
	}
	return plans
}
