package policy

import (
	"slices"

	"github.com/lanternfeed/ebb/internal/base/spelling"
	"github.com/lanternfeed/ebb/internal/control/binning"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// featureTerms leaves out the weights of plans that are not configured, and of those whose missing outcomes may have bent them.
func (b *Brain) featureTerms() []*pb.FeatureTerms {
	b.traffic.features.Learned(b.values.latest.GetModels())
	return b.traffic.features.Terms(func(name string) bool {
		i := slices.IndexFunc(b.plans, func(p *plan) bool { return spelling.Same(p.Name, name) })
		return i >= 0 && !slices.ContainsFunc(b.values.latest.GetEstimates(), func(e *pb.Estimate) bool {
			return b.values.biased(e) && b.plans[i].is(e.Plan, e.Version)
		})
	})
}

// Layouts returns those of the service's features.
func (b *Brain) Layouts() *binning.Layouts { return b.traffic.features }
