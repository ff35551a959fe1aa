package leader

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/client/choose"
	"github.com/lanternfeed/ebb/internal/control/meter"
	"github.com/lanternfeed/ebb/internal/control/services"
	"github.com/lanternfeed/ebb/internal/ops/config"
	"github.com/lanternfeed/ebb/internal/value/uplift"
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
	fitted, leftOut := services.Shrink(terms, proto.Size(terms)-services.MaxTerms)
	if size := proto.Size(fitted); size > services.MaxTerms || size < services.MaxTerms-1024 {
		t.Errorf("the terms are %d bytes, with room for %d", size, services.MaxTerms)
	}
	if kept := len(fitted.Pools[0].Shards) + len(fitted.Pools[1].Shards); kept+leftOut != 2*meter.MaxShards || len(fitted.Pools[2].Shards) != 10 {
		t.Errorf("the large pools keep %d shards and the small one %d, and %d are said to be left out", kept, len(fitted.Pools[2].Shards), leftOut)
	}
	if len(terms.Pools[0].Shards) != meter.MaxShards {
		t.Error("the policy's own terms were changed")
	}
}

func TestANewGateGetsItsShareHoweverLargeThePolicy(t *testing.T) {
	name := strings.Repeat("n", meter.MaxName)
	shards := slices.Repeat([]*ebbv1.ShardTerms{{Name: name, Price: 1}}, meter.MaxShards)
	for _, withdrawals := range []int{100, uplift.MaxCells} {
		large := &ebbv1.PolicyState{Terms: largestTerms(), Withdrawals: slices.Repeat([]*ebbv1.SavedWithdrawal{{Segment: name, Plan: name, Version: name}}, withdrawals)}
		for _, p := range large.Terms.Pools[:4] {
			p.Shards = shards
		}
		now := mono.Time(time.Hour)
		l := New(now, Office{Epoch: 1, Settings: Settings{Config: &config.Config{Pools: []config.Pool{{Name: "model"}}}, Limit: 1}})
		l.Think(now)
		l.Confirm(now)
		renewal := &ebbv1.RelayRequest{Request: 1, Claims: []*ebbv1.GateClaim{{Gate: 7, Pool: "model"}}}
		l.Renew(now, renewal, 1)
		l.save = large
		save := l.TakeSave()
		if size := proto.Size(save); size <= MaxSave {
			l.Saved(now, save)
		}
		if l.Renew(now, renewal, 1).GetAllowances()[0].GetShare() == 0 {
			t.Errorf("the gate has no share, and the save has %d bytes", proto.Size(save))
		}
		if kept := len(save.Withdrawals); kept < min(withdrawals, uplift.MaxCells/2) || len(large.Withdrawals) != withdrawals {
			t.Errorf("the save keeps %d of %d withdrawals, and the policy %d", kept, withdrawals, len(large.Withdrawals))
		}
	}
}
