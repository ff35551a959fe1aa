package choose

import (
	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/base/spelling"
)

// Leased is for work that another client has chosen. It returns the named plan as this
// client's terms have it, and when they expire. If they do not allow the plan, it returns nil and the reason.
func (c *Chooser) Leased(now mono.Time, name string) (_ *Plan, expires mono.Time, why Reason) {
	v := c.view.Load()
	switch {
	case v.terms != nil && v.terms.terms.Stopped:
		return nil, 0, Stopped
	case v.terms == nil || now >= v.expires:
		return nil, 0, NoLease
	}
	for i := range v.terms.plans {
		if p := &v.terms.plans[i]; p.usable && spelling.Same(p.Name, name) {
			return &p.Plan, v.expires, Chosen
		}
	}
	return nil, 0, NoPlan
}
