package leader

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/lanternfeed/ebb/internal/client/choose"
	"github.com/lanternfeed/ebb/internal/control/meter"
	"github.com/lanternfeed/ebb/internal/ops/config"
	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// largestTerms has all that the limits allow, with the longest names.
func largestTerms() *ebbv1.Terms {
	name := strings.Repeat("n", meter.MaxName)
	stage := &ebbv1.StageTerms{Name: name, Pool: name, Or: name, CostMs: 1, Draws: slices.Repeat([]*ebbv1.DrawTerms{{Cap: name, PerSize: 1}}, choose.MaxCaps)}
	value := &ebbv1.ValueTerms{Slope: 1, Offset: 1, Unhinted: 1, Holdout: 1, Explore: 1, Ceiling: 1, PeerSlope: 1, TypicalHint: 1}
	t := &ebbv1.Terms{
		Caps:      slices.Repeat([]*ebbv1.CapTerms{{Name: name, Price: 1}}, choose.MaxCaps),
		Plans:     slices.Repeat([]*ebbv1.PlanTerms{{Name: name, Version: name, Finish: make([]float32, 32), Served: make([]float32, 32), Stages: slices.Repeat([]*ebbv1.StageTerms{stage}, config.MaxStages)}}, choose.MaxPlans),
		Endpoints: slices.Repeat([]*ebbv1.EndpointTerms{{Name: name, CutoffUs: 1e9, MaxAddedWaitUs: 1e9, MedianUs: 1e9, SafeCutoffUs: 1e9, PaceMargin: 1}}, meter.MaxEndpoints),
		// Listed, seen, and twice as many in which a plan is withdrawn.
		Segments: slices.Repeat([]*ebbv1.SegmentTerms{{Name: name, Skip: 1, Bar: 1, Plans: slices.Repeat([]*ebbv1.ValueTerms{value}, choose.MaxPlans)}}, 4*config.MaxSegments+1),
	}
	for range choose.MaxPools {
		t.Pools = append(t.Pools, &ebbv1.PoolTerms{Name: name, Curve: make([]float64, 32)})
	}
	return t
}

func TestTermsAlwaysFitAGrant(t *testing.T) {
	terms := largestTerms()
	for pool, shards := range []int{meter.MaxShards, meter.MaxShards, 10} {
		for i := range shards {
			terms.Pools[pool].Shards = append(terms.Pools[pool].Shards, &ebbv1.ShardTerms{Name: fmt.Sprintf("%0*d", meter.MaxName, i), Price: 1})
		}
	}
	fitted, leftOut := fit(terms)
	if size := proto.Size(fitted); size > maxTerms || size < maxTerms-1024 {
		t.Errorf("the terms are %d bytes, with room for %d", size, maxTerms)
	}
	if kept := len(fitted.Pools[0].Shards) + len(fitted.Pools[1].Shards); kept+leftOut != 2*meter.MaxShards || len(fitted.Pools[2].Shards) != 10 {
		t.Errorf("the large pools keep %d shards and the small one %d, and %d are said to be left out", kept, len(fitted.Pools[2].Shards), leftOut)
	}
	if len(terms.Pools[0].Shards) != meter.MaxShards {
		t.Error("the policy's own terms were changed")
	}
}
