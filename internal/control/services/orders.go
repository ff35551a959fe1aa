package services

import (
	"reflect"
	"slices"

	"github.com/lanternfeed/ebb/internal/base/spelling"
	"github.com/lanternfeed/ebb/internal/ops/config"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// Orders are the settings as they concern one service.
type Orders struct {
	Settings
	// Own is its part of the configuration, or nil if that has no such service.
	Own *config.Config
}

// Parts returns each service's part of a configuration, by its name.
func Parts(cfg *config.Config) map[string]*config.Config {
	parts := map[string]*config.Config{}
	for i, own := range cfg.ByService() {
		if i == 0 {
			parts[""] = own
		} else {
			parts[own.Services[0].Name] = own
		}
	}
	return parts
}

// Tightens reports whether terms that were made under the earlier orders may allow what these do not.
func (o Orders) Tightens(earlier Orders) bool {
	switch {
	case earlier.Own == nil || o.Same(earlier.Settings):
		return false
	case o.Stopped && !earlier.Stopped || o.Limit < earlier.Limit:
		return true
	case o.Config != earlier.Config && (o.Own == nil || !allowsAllOf(*o.Own, *earlier.Own)):
		return true
	}
	is, was := o.limits(), earlier.limits()
	for zone := range is.Zones {
		if isLowered(zone, is.Zones, was.Zones) || slices.Contains(is.StoppedZones, zone) && !slices.Contains(was.StoppedZones, zone) {
			return true
		}
	}
	return slices.ContainsFunc(earlier.Own.Plans, func(p config.Plan) bool { return isLowered(spelling.Key(p.Name), is.Plans, was.Plans) })
}

func isLowered(name string, is, was map[string]float64) bool {
	limit, limited := is[name]
	before, wasLimited := was[name]
	return limited && limit < 1 && (!wasLimited || limit < before)
}

// allowsAllOf reports whether one service's configuration differs from the former only in ways that are known to forbid nothing.
// Those are new plans, pools and caps, plans that go live or get more users, raised caps, costs in money, and outcomes.
func allowsAllOf(next, former config.Config) bool {
	for _, was := range former.Plans {
		is, _ := next.Plan(was.Name)
		if is.Users = min(is.Users, was.Users); is.Mode == pb.PlanMode_PLAN_MODE_LIVE {
			is.Mode = was.Mode
		}
		if was.Mode != pb.PlanMode_PLAN_MODE_OFF && !reflect.DeepEqual(is, was) {
			return false
		}
	}
	for _, was := range former.Pools {
		is, _ := next.Pool(was.Name)
		if is.CostPerHour = was.CostPerHour; is != was {
			return false
		}
	}
	for _, was := range former.Caps {
		if !slices.ContainsFunc(next.Caps, func(is config.Cap) bool { return is.Name == was.Name && is.PerSecond >= was.PerSecond }) {
			return false
		}
	}
	next.Plans, next.Pools, next.Caps = former.Plans, former.Pools, former.Caps
	next.Digest, next.CrossZoneCostPerGB, next.Measure.Outcomes = former.Digest, former.CrossZoneCostPerGB, former.Measure.Outcomes
	return reflect.DeepEqual(next, former)
}
