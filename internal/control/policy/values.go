package policy

import (
	"fmt"
	"math"
	"slices"

	"github.com/lanternfeed/ebb/internal/base/spelling"
	"github.com/lanternfeed/ebb/internal/client/choose"
	"github.com/lanternfeed/ebb/internal/value/uplift"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// values holds what each plan is worth in each segment, as the ledger measured it.
type values struct {
	latest    *pb.Estimates
	adopted   map[valueKey]value
	withdrawn withdrawals
	// missingAtRandom is the configuration's.
	missingAtRandom bool
}

// A valueKey is equal for all spellings of its names.
type valueKey struct{ segment, plan, version string }

func keyFor(segment, plan, version string) valueKey {
	return valueKey{spelling.Key(segment), spelling.Key(plan), version}
}

// A keyed is a message about one version of a plan in one segment.
type keyed interface {
	GetSegment() string
	GetPlan() string
	GetVersion() string
}

func keyOf(m keyed) valueKey {
	return keyFor(m.GetSegment(), m.GetPlan(), m.GetVersion())
}

type value struct {
	slope, peerSlope, offset, unhinted float64
	// doubt runs from 0 to 1, and buys holdout and exploration. Beside a wide dither, risk does instead.
	doubt, risk float64
	dither      float32
}

// offer takes e at once, and reports whether it withdrew a plan.
func (v *values) offer(e *pb.Estimates) (withdrew bool) {
	if e == nil {
		return false
	}
	v.latest = e
	for _, estimate := range e.Estimates {
		switch next, ok := valueOf(estimate); {
		case uplift.TooEarly(estimate):
			delete(v.adopted, keyOf(estimate))
		case v.biased(estimate):
			delete(v.adopted, keyOf(estimate))
			withdrew = estimate.HarmsAnyway && v.withdrawn.enter(estimate, false) || withdrew
		case ok:
			v.adopted[keyOf(estimate)] = next
			withdrew = uplift.Harms(estimate) && v.withdrawn.enter(estimate, estimate.Suspect) || withdrew
		}
	}
	return withdrew
}

// adopt drops the values that the latest estimates lack, and lets withdrawn plans return. While the
// ledger is down all stays as it was.
func (v *values) adopt() {
	if v.latest == nil {
		return
	}
	for _, estimate := range v.latest.Estimates {
		v.withdrawn.review(estimate, uplift.BiasOf(estimate, v.missingAtRandom))
	}
	clear(v.adopted)
	v.offer(v.latest)
}

// biased reports whether missing outcomes may have bent an estimate. The plan then goes by its hints.
func (v *values) biased(e *pb.Estimate) bool {
	return uplift.BiasOf(e, v.missingAtRandom) != pb.Bias_BIAS_NONE
}

// biases words the estimates that are left unused, among those of the plans' present versions.
func (v *values) biases(plans []*plan) (notes []string) {
	for _, e := range v.latest.GetEstimates() {
		if v.biased(e) && slices.ContainsFunc(plans, func(p *plan) bool { return p.is(e.Plan, e.Version) }) {
			result := "hints alone decide"
			if v.withdrawn[keyOf(e)] != nil {
				result = "it stays withdrawn"
			}
			notes = append(notes, fmt.Sprintf("The value of %s in segment %q is not measured, so %s. %s", e.Plan, e.Segment, result, uplift.Cause(e.Bias)))
		}
	}
	return notes
}

func valueOf(e *pb.Estimate) (v value, ok bool) {
	if sum := e.A + e.B + e.C + e.Uplift + e.Low + e.High + e.HintsHold; math.IsNaN(sum) || math.IsInf(sum, 0) {
		return v, false
	}
	doubt := uplift.Doubt(e)
	return value{e.A, e.C, e.B, uplift.Unhinted(e), doubt, uplift.Risk(e, holdoutUnsure), choose.DitherFor(doubt)}, true
}

// terms returns a plan's worth in a segment. Explore and Ceiling are upper bounds, for the market to lower.
func (v *values) terms(key valueKey, hinted, mayDither, featured bool, typicalHint float64) *pb.ValueTerms {
	worth, ok := v.adopted[key]
	if !ok {
		if worth = (value{slope: 0.5, peerSlope: 0.5, unhinted: priorUnhinted}); !hinted {
			worth.doubt, worth.risk, worth.dither = 1, 1, choose.MostDither
		}
	}
	if mayDither && !featured { // Features are learned from the holdout, also where they make the choice clear.
		worth.doubt = worth.risk
	}
	t := &pb.ValueTerms{
		Slope: worth.slope, PeerSlope: worth.peerSlope, TypicalHint: typicalHint,
		Offset: worth.offset, Unhinted: worth.unhinted, Ceiling: 1,
		Holdout: holdoutSure + (holdoutUnsure-holdoutSure)*worth.doubt,
		Explore: exploreSure + (exploreUnsure-exploreSure)*worth.doubt,
	}
	if mayDither {
		t.Dither = worth.dither
	}
	if v.withdrawn[key] != nil {
		t.Ceiling = 0
	}
	return t
}

// choosesAmong reports whether terms turn some requests away, or have several plans for them. Only then do features decide anything.
func choosesAmong(t *pb.Terms) bool {
	priced := func(p *pb.PoolTerms) bool { return p.Price > 0 || p.Sharded }
	return len(t.GetPlans()) != 1 || t.Plans[0].Toll > 0 || len(t.Zones) > 0 || slices.ContainsFunc(t.Pools, priced) ||
		slices.ContainsFunc(t.Caps, func(c *pb.CapTerms) bool { return c.Price > 0 }) ||
		slices.ContainsFunc(t.Segments, func(s *pb.SegmentTerms) bool { return s.Bar > 0 })
}

// restore is the inverse of terms.
func (v *values) restore(segment string, p *pb.PlanTerms, t *pb.ValueTerms) {
	key := keyFor(segment, p.Name, p.Version)
	doubt := min(max((t.Holdout-holdoutSure)/(holdoutUnsure-holdoutSure), 0), 1)
	v.adopted[key] = value{t.Slope, t.PeerSlope, t.Offset, t.Unhinted, doubt, doubt, t.Dither}
}
