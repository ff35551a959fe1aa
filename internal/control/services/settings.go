package services

import (
	"slices"

	"github.com/lanternfeed/ebb/internal/base/spelling"
	"github.com/lanternfeed/ebb/internal/control/policy"
	"github.com/lanternfeed/ebb/internal/ops/config"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// Settings is what operators have decided.
type Settings struct {
	Config  *config.Config
	Stopped bool
	// Limit is the share of spare capacity allowed. 1 is no limit.
	Limit float64
	// Scoped has the stops and limits on single plans and zones.
	Scoped []*pb.LoggedChange
}

// Same reports whether nothing has changed from one to the other.
func (s Settings) Same(other Settings) bool {
	return s.Config == other.Config && s.Stopped == other.Stopped && s.Limit == other.Limit && s.sameScopes(other)
}

func (s Settings) sameScopes(other Settings) bool {
	return slices.EqualFunc(s.Scoped, other.Scoped, func(a, b *pb.LoggedChange) bool { return a.Number == b.Number })
}

// StopOf returns the change that has stopped one plan or one zone, or nil.
func (s Settings) StopOf(plan, zone string) *pb.LoggedChange {
	for _, c := range s.Scoped {
		if c.Kind == pb.ChangeKind_CHANGE_KIND_SCOPED_STOP && spelling.Same(c.Plan, plan) && spelling.Same(c.Zone, zone) {
			return c
		}
	}
	return nil
}

// StoppedPlans lists those that are stopped one by one.
func (s Settings) StoppedPlans() (plans []string) {
	for _, c := range s.Scoped {
		if c.Kind == pb.ChangeKind_CHANGE_KIND_SCOPED_STOP && c.Plan != "" {
			plans = append(plans, c.Plan)
		}
	}
	return plans
}

// scoped returns one service's configuration with its stopped plans off. Each stop or limit that
// concerns the service changes the digest, so that no successor goes on with terms that were made without it.
func (s Settings) scoped(cfg *config.Config) *config.Config {
	next := *cfg
	next.Plans = slices.Clone(cfg.Plans)
	for _, c := range s.Scoped {
		i := slices.IndexFunc(cfg.Plans, func(p config.Plan) bool { return spelling.Same(c.Plan, p.Name) })
		if i >= 0 && c.Limit == 0 { // A limit of 0 is a stop too, and a stop's limit is 0.
			next.Plans[i].Mode = pb.PlanMode_PLAN_MODE_OFF
		}
		if i >= 0 || c.Zone != "" {
			next.Digest = 31*next.Digest + c.Number
		}
	}
	return &next
}

func (s Settings) limits() policy.Limits {
	l := policy.Limits{Plans: map[string]float64{}, Zones: map[string]float64{}}
	for _, c := range s.Scoped {
		if earlier, limited := l.Plans[spelling.Key(c.Plan)]; c.Plan != "" && (!limited || c.Limit < earlier) {
			l.Plans[spelling.Key(c.Plan)] = c.Limit
		}
	}
	for _, z := range s.Zones() {
		if l.Zones[z.Name] = z.Limit; z.Stopped {
			l.Zones[z.Name], l.StoppedZones = 0, append(l.StoppedZones, z.Name)
		}
	}
	return l
}

// Zones lists those that are stopped or limited.
func (s Settings) Zones() (zones []*pb.ZoneAllowance) {
	for _, c := range s.Scoped {
		if c.Zone == "" {
			continue
		}
		i := slices.IndexFunc(zones, func(z *pb.ZoneAllowance) bool { return spelling.Same(z.Name, c.Zone) })
		if i < 0 {
			i, zones = len(zones), append(zones, &pb.ZoneAllowance{Name: spelling.Key(c.Zone), Limit: 1})
		}
		if c.Kind == pb.ChangeKind_CHANGE_KIND_SCOPED_STOP {
			zones[i].Stopped = true
		} else {
			zones[i].Limit = c.Limit
		}
	}
	return zones
}
