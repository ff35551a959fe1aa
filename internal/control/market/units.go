package market

import (
	"cmp"
	"math"

	"google.golang.org/protobuf/proto"

	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// ScaleValues multiplies what a plan is worth in every segment.
func ScaleValues(t *pb.Terms, plan int, by float64) {
	if by == 1 {
		return
	}
	t.Plans[plan].ValueScale = cmp.Or(t.Plans[plan].ValueScale, 1) * by
	for _, s := range t.Segments {
		scaleValue(s.Plans[plan], by)
	}
}

func scaleValue(v *pb.ValueTerms, by float64) {
	v.Slope, v.PeerSlope, v.Offset, v.Unhinted = v.Slope*by, v.PeerSlope*by, v.Offset*by, v.Unhinted*by
}

// Unscaled returns a plan's value in the units of its own outcome.
func Unscaled(plan *pb.PlanTerms, v *pb.ValueTerms) *pb.ValueTerms {
	if plan.ValueScale > 0 {
		v = proto.CloneOf(v)
		scaleValue(v, 1/plan.ValueScale)
	}
	return v
}

// UnitOf returns what to multiply the terms' values by, so that a millisecond of their usual work is worth 1.
// Dispatchers serve the most valuable work first, so services whose units differ would otherwise not be equals there.
func UnitOf(t *pb.Terms) float64 {
	var logs, plans float64
	for _, p := range t.Plans {
		var costMs float64
		for _, s := range p.Stages {
			costMs += s.CostMs
		}
		if usual := ratio(p.ExploreBid/exploreBid, costMs); usual > 0 && p.Mode >= pb.PlanMode_PLAN_MODE_DARK {
			logs, plans = logs+math.Log(usual), plans+1
		}
	}
	return math.Exp(-ratio(logs, plans))
}

// ScaledSegment returns a copy of a segment's terms as Scaled would have them.
func ScaledSegment(s *pb.SegmentTerms, by float64) *pb.SegmentTerms {
	s = proto.CloneOf(s)
	s.Bar *= by
	for _, v := range s.Plans {
		scaleValue(v, by)
	}
	return s
}

// Scaled returns a copy of the terms that leads to the same choices in another unit of value.
func Scaled(t *pb.Terms, by float64) *pb.Terms {
	t = proto.CloneOf(t)
	for i, p := range t.Plans {
		ScaleValues(t, i, by)
		p.ExploreBid, p.Toll = p.ExploreBid*by, p.Toll*by
	}
	for _, s := range t.Segments {
		s.Bar *= by
	}
	for _, c := range t.Caps {
		c.Price *= by
	}
	scalePrices(t.Pools, by)
	for _, z := range t.Zones {
		scalePrices(z.Pools, by)
	}
	return t
}

func scalePrices(pools []*pb.PoolTerms, by float64) {
	for _, p := range pools {
		p.Price *= by
		for i := range p.Curve {
			p.Curve[i] *= by
		}
		for _, s := range p.Shards {
			s.Price = float32(float64(s.Price) * by)
		}
	}
}
